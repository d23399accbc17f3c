package dev.hitless.controller.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.PutFabricRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One endpoint as HTTP/JSON. The body is read as JSON whatever type the client says that it is. */
final class HttpFront implements HttpService {
  private static final int BODY_SECONDS = 120;

  private final Endpoint<?, ?> endpoint;
  private final Gateway gateway;

  HttpFront(Endpoint<?, ?> endpoint, Gateway gateway) {
    this.endpoint = endpoint;
    this.gateway = gateway;
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    var response = new CompletableFuture<HttpResponse>();
    request
        .aggregate()
        .copy()
        .orTimeout(BODY_SECONDS, TimeUnit.SECONDS)
        .whenComplete(
            (whole, failure) -> {
              if (failure != null) {
                response.completeExceptionally(Exceptions.peel(failure));
                return;
              }
              gateway.call(
                  endpoint,
                  Entrance.callerOf(context),
                  () -> parse(context, whole),
                  answer -> response.complete(respond(answer)));
            });
    return HttpResponse.of(response);
  }

  private Message parse(ServiceRequestContext context, AggregatedHttpRequest whole) {
    Message.Builder request = endpoint.emptyRequest().newBuilderForType();
    if (!whole.content().isEmpty()) {
      JsonReader.read(whole.content().toInputStream(), request);
    } else if (request instanceof CommitRequest.Builder
        || request instanceof PutFabricRequest.Builder) {
      // Most likely a mistyped file name, which must not make a version or empty the fabric.
      throw ProblemException.invalid("the body is empty, and must be a JSON object");
    }
    context.queryParams().forEach((name, value) -> bind(request, name, value));
    context.pathParams().forEach((name, value) -> bind(request, name, value));
    return request.build();
  }

  private static void bind(Message.Builder request, String name, String text) {
    FieldDescriptor field =
        Fields.named(request.getDescriptorForType(), name)
            .filter(found -> !found.isRepeated())
            .orElseThrow(() -> invalid(name, Fields.unknownIn(request.getDescriptorForType())));
    Object value =
        Fields.scalar(field, text).orElseThrow(() -> invalid(name, Fields.wanted(field)));
    if (request.hasField(field) && !request.getField(field).equals(value)) {
      throw invalid(name, "is given twice, with different values");
    }
    request.setField(field, value);
  }

  private static ProblemException invalid(String name, String complaint) {
    return ProblemException.invalid("%.80s %s".formatted(name, complaint));
  }

  static HttpResponse respond(Message answer) {
    var headers = ResponseHeaders.builder(HttpStatus.OK).contentType(MediaType.JSON);
    if (answer instanceof Problem problem) {
      headers.status(status(problem.getReason()));
      if (problem.getReason() == Problem.Reason.UNKNOWN) {
        int seconds = Math.max(1, Math.ceilDiv(problem.getRetryAfterMs(), 1000));
        headers.setInt(HttpHeaderNames.RETRY_AFTER, seconds);
      } else if (problem.getReason() == Problem.Reason.UNAUTHENTICATED) {
        headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      }
    }
    return HttpResponse.of(headers.build(), HttpData.wrap(JsonWriter.write(answer)));
  }

  private static HttpStatus status(Problem.Reason reason) {
    return switch (reason) {
      case UNKNOWN, UNRECOGNIZED -> HttpStatus.SERVICE_UNAVAILABLE;
      case INVALID -> HttpStatus.BAD_REQUEST;
      case CONFLICT, REQUEST_ID_REUSED -> HttpStatus.CONFLICT;
      case TABLE_FULL, SWITCH_UNREACHABLE, TIMED_OUT, QUOTA -> HttpStatus.UNPROCESSABLE_ENTITY;
      case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED;
      case FORBIDDEN -> HttpStatus.FORBIDDEN;
      case NOT_FOUND -> HttpStatus.NOT_FOUND;
    };
  }
}

package dev.hitless.controller.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.PutFabricRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;

/** The endpoints as HTTP/JSON. A body is read as JSON whatever type the client says that it is. */
final class HttpJsonTransport implements ApiTransport {
  @Override
  public Message parse(
      ApiMethod<?, ?> endpoint,
      ServiceRequestContext context,
      ByteString body,
      LongConsumer charge) {
    requireNoSemicolon(context);
    Message.Builder request = endpoint.emptyRequest().newBuilderForType();
    if (!body.isEmpty()) {
      JsonReader.read(body.newInput(), request, charge);
    } else if (request instanceof CommitRequest.Builder
        || request instanceof PutFabricRequest.Builder) {
      // Most likely a mistyped file name, which must not make a version or empty the fabric.
      throw ProblemException.invalid("the body is empty, and must be a JSON object");
    }
    context.queryParams().forEach((name, value) -> bind(request, name, value));
    context.pathParams().forEach((name, value) -> bind(request, name, value));
    return request.build();
  }

  @Override
  public Duration skimTimeout(ServiceRequestContext context, ByteString body) {
    FieldDescriptor field =
        CommitRequest.getDescriptor().findFieldByNumber(CommitRequest.TIMEOUT_MS_FIELD_NUMBER);
    var names = List.of(field.getJsonName(), field.getName());
    try {
      String text =
          JsonReader.skim(body.newInput(), names::contains)
              .or(
                  () ->
                      names.stream()
                          .flatMap(name -> context.queryParams(name).stream())
                          .findFirst())
              .orElse("0");
      return RequestFields.scalar(field, text)
          .map(ms -> CallExecutor.timeoutOf((int) ms))
          .orElse(Duration.ZERO);
    } catch (IOException _) {
      return Duration.ZERO;
    }
  }

  /** The server takes it for a separator, so the id "job;2" would name the commit "job". */
  static void requireNoSemicolon(ServiceRequestContext context) {
    if (context.rawPath().contains(";")) {
      throw ProblemException.invalid("write a semicolon in the URL as %3B");
    }
  }

  static void bind(Message.Builder request, String name, String text) {
    FieldDescriptor field =
        RequestFields.named(request.getDescriptorForType(), name)
            .filter(found -> !found.isRepeated())
            .orElseThrow(
                () -> invalid(name, RequestFields.unknownIn(request.getDescriptorForType())));
    Object value =
        RequestFields.scalar(field, text)
            .orElseThrow(() -> invalid(name, RequestFields.wanted(field)));
    if (request.hasField(field) && !request.getField(field).equals(value)) {
      throw invalid(name, "is given twice, with different values");
    }
    request.setField(field, value);
  }

  private static ProblemException invalid(String name, String complaint) {
    return ProblemException.invalid("%.80s %s".formatted(name, complaint));
  }

  static HttpResponse respond(Message answer) {
    return new HttpJsonTransport().encode(answer).toHttpResponse();
  }

  @Override
  public AggregatedHttpResponse encode(Message answer) {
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
    return AggregatedHttpResponse.of(headers.build(), HttpData.wrap(JsonWriter.write(answer)));
  }

  private static HttpStatus status(Problem.Reason reason) {
    return switch (reason) {
      case UNKNOWN, UNRECOGNIZED -> HttpStatus.SERVICE_UNAVAILABLE;
      case INVALID -> HttpStatus.BAD_REQUEST;
      case CONFLICT, REQUEST_ID_REUSED -> HttpStatus.CONFLICT;
      case TABLE_FULL, SWITCH_UNREACHABLE, TIMED_OUT, QUOTA, CANCELLED ->
          HttpStatus.UNPROCESSABLE_ENTITY;
      case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED;
      case FORBIDDEN -> HttpStatus.FORBIDDEN;
      case NOT_FOUND -> HttpStatus.NOT_FOUND;
    };
  }
}

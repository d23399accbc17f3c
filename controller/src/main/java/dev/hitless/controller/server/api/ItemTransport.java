package dev.hitless.controller.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.hitless.network.source.Section;
import dev.hitless.protocol.Edits;
import dev.hitless.wire.api.CommitRequest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The short form over HTTP of a commit that edits one item. Its other fields go in the query. */
record ItemTransport(Section section, HttpMethod method) implements ApiTransport {
  static final List<ItemTransport> ALL =
      Stream.of(Section.values())
          .flatMap(
              section ->
                  Stream.of(HttpMethod.PUT, HttpMethod.DELETE)
                      .map(method -> new ItemTransport(section, method)))
          .toList();

  private static final HttpJsonTransport JSON = new HttpJsonTransport();

  String path() {
    return "/v1/tenants/{tenant}/" + section.key() + "/{name}";
  }

  @Override
  public Message parse(
      ApiMethod<?, ?> endpoint,
      ServiceRequestContext context,
      ByteString body,
      LongConsumer charge) {
    HttpJsonTransport.requireNoSemicolon(context);
    String name = Objects.requireNonNull(context.pathParam("name"));
    var request =
        CommitRequest.newBuilder().setTenant(Objects.requireNonNull(context.pathParam("tenant")));
    if (method == HttpMethod.PUT) {
      request.setEdit(
          Edits.setting(section.key(), name, JsonReader.readItem(body.newInput(), charge)));
    } else if (body.isEmpty() || body.toStringUtf8().matches("\\s*(\\{\\s*}\\s*)?")) {
      request.setEdit(Edits.removing(section.key(), name));
    } else {
      throw ProblemException.invalid("a DELETE takes no body. Give its options in the query");
    }
    context.queryParams().forEach((field, value) -> HttpJsonTransport.bind(request, field, value));
    return request.build();
  }

  @Override
  public Duration skimTimeout(ServiceRequestContext context, ByteString body) {
    return JSON.skimTimeout(context, ByteString.EMPTY);
  }

  @Override
  public AggregatedHttpResponse encode(Message answer) {
    return JSON.encode(answer);
  }
}

package dev.hitless.controller.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.time.Duration;
import java.util.function.LongConsumer;

/** One way in which requests and answers travel. */
interface ApiTransport {
  /** Tells {@code charge} of the memory that it needs beyond the body, before it takes it. */
  Message parse(
      ApiMethod<?, ?> endpoint,
      ServiceRequestContext context,
      ByteString body,
      LongConsumer charge);

  /** A commit's time-out, without building anything of its body. Zero if that can't tell. */
  Duration skimTimeout(ServiceRequestContext context, ByteString body);

  /** Takes an answer or a Problem. */
  AggregatedHttpResponse encode(Message answer);

  /** As much of that answer as the client of that request can take. */
  default Message fitted(Message answer, RequestHeaders request) {
    return answer;
  }
}

package dev.hitless.controller.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpRequestWriter;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.policy.InvalidPolicyException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/**
 * A commit whose time-out runs while its token is looked up. It may be a stranger's, so only a
 * small body is taken in, and that is parsed only if the ledger is slow. A larger one gets no more
 * time than the shortest time-out would.
 */
final class UnauthenticatedCommit implements Subscriber<HttpObject> {
  private static final int MAX_BYTES = 32 << 10;
  private static final int MAX_PARSED_BYTES = 8 * MAX_BYTES;
  private static final Duration MARGIN = Duration.ofMillis(CallAnswers.MARGIN_MS);

  private final BiFunction<ByteString, LongConsumer, Message> parser;
  private final HttpRequestWriter copy;
  private ByteString start = ByteString.EMPTY;
  private @Nullable Subscription subscription;
  private boolean released;
  private volatile @Nullable Received received;
  private @Nullable Duration timeout;

  /** All of the body, or more than is taken in. */
  private record Received(long nanos, @Nullable ByteString whole) {}

  private UnauthenticatedCommit(
      HttpRequest request, BiFunction<ByteString, LongConsumer, Message> parser) {
    this.parser = parser;
    copy = HttpRequest.streaming(request.headers());
  }

  /** On the connection's thread. */
  static UnauthenticatedCommit of(
      ApiMethod<?, ?> endpoint,
      ApiTransport apiTransport,
      ServiceRequestContext context,
      HttpRequest request) {
    var held =
        new UnauthenticatedCommit(
            request, (body, charge) -> apiTransport.parse(endpoint, context, body, charge));
    request.subscribe(held, context.eventLoop());
    return held;
  }

  /** On the thread that waits for the ledger. */
  boolean isOutOfTime() {
    Received sofar = received;
    if (sofar == null) {
      return false;
    }
    Duration overMargin = Duration.ofNanos(System.nanoTime() - sofar.nanos()).minus(MARGIN);
    if (overMargin.isNegative()) {
      return false;
    }
    if (timeout == null) {
      timeout = sofar.whole() == null ? Duration.ZERO : timeoutIn(sofar.whole());
    }
    return overMargin.compareTo(timeout) >= 0;
  }

  private Duration timeoutIn(ByteString body) {
    var charged = new AtomicLong();
    try {
      return CallExecutor.timeoutOf(
          parser.apply(
              body,
              more ->
                  RequestLimits.requireBytes(
                      Math.toIntExact(charged.addAndGet(more)), MAX_PARSED_BYTES)));
    } catch (ProblemException | InvalidPolicyException _) {
      return Duration.ZERO;
    }
  }

  /** On the connection's thread. The request from its first byte, for whoever reads it now. */
  HttpRequest release() {
    released = true;
    if (subscription != null) {
      subscription.request(Long.MAX_VALUE);
    }
    return copy;
  }

  /** Once the body is whole: when it was. */
  long arrivedNanos() {
    Received sofar = received;
    return sofar != null && sofar.whole() != null ? sofar.nanos() : System.nanoTime();
  }

  @Override
  public void onSubscribe(Subscription given) {
    subscription = given;
    given.request(released ? Long.MAX_VALUE : 1);
  }

  @Override
  public void onNext(HttpObject part) {
    if (!copy.tryWrite(part) || released) {
      return;
    }
    if (part instanceof HttpData data) {
      start = start.concat(ByteString.copyFrom(data.array()));
    }
    if (start.size() > MAX_BYTES) {
      received = new Received(System.nanoTime(), null);
    } else if (subscription != null) {
      subscription.request(1);
    }
  }

  @Override
  public void onError(Throwable failure) {
    copy.abort(failure);
  }

  @Override
  public void onComplete() {
    if (!released && received == null) {
      received = new Received(System.nanoTime(), start);
    }
    copy.close();
  }
}

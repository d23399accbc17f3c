package dev.hitless.controller.api;

import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;
import dev.hitless.controller.access.Permission;
import dev.hitless.controller.access.Principal;
import dev.hitless.controller.access.Tokens;
import dev.hitless.wire.api.Problem;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Checks a call's token before any of its body is read, and bounds the bodies held at once. */
final class Entrance {
  private static final AttributeKey<Gateway.Caller> CALLER = AttributeKey.valueOf("caller");
  private static final String BEARER = "Bearer ";
  private static final int ANONYMOUS_BYTES = 1024;
  private static final int MOST_STRANGERS = 256;

  /** The start of each body is not counted, so that huge changes can't shut out small ones. */
  private static final int FREE_BYTES = 64 << 10;

  private final Semaphore bodyBytes = new Semaphore(2 * Limits.MOST_BYTES);
  private final Semaphore strangers = new Semaphore(MOST_STRANGERS);
  private final Tokens tokens;
  private final Runnable catchUp;
  private final Gateway gateway;

  /** {@code catchUp} blocks until the tokens are up to date, or throws a ProblemException. */
  Entrance(Tokens tokens, Runnable catchUp, Gateway gateway) {
    this.tokens = tokens;
    this.catchUp = catchUp;
    this.gateway = gateway;
  }

  static Gateway.Caller callerOf(ServiceRequestContext context) {
    return Objects.requireNonNull(context.attr(CALLER));
  }

  HttpService guard(
      Endpoint<?, ?> endpoint, HttpService service, Function<Problem, HttpResponse> refusal) {
    return new Guard(endpoint, service, refusal);
  }

  private final class Guard extends SimpleDecoratingHttpService {
    private final Endpoint<?, ?> endpoint;
    private final HttpService service;
    private final Function<Problem, HttpResponse> refusal;

    Guard(Endpoint<?, ?> endpoint, HttpService service, Function<Problem, HttpResponse> refusal) {
      super(service);
      this.endpoint = endpoint;
      this.service = service;
      this.refusal = refusal;
    }

    /** Otherwise the server gathers the whole body before it asks us. */
    @Override
    public ExchangeType exchangeType(RoutingContext routing) {
      return ExchangeType.REQUEST_STREAMING;
    }

    @Override
    public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
      if (endpoint.permission() == Permission.NONE) {
        context.setMaxRequestLength(ANONYMOUS_BYTES);
        return admit(context, request, Principal.NOBODY);
      }
      String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
      if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
        return turnAway(context, unauthenticated("send a token, as Authorization: Bearer TOKEN"));
      }
      String secret = header.substring(BEARER.length()).strip();
      Optional<Principal> known = tokens.find(secret);
      return known.isPresent()
          ? admit(context, request, known.get())
          : lookAgain(context, request, secret);
    }

    /** The token may have been made through another controller a moment ago. */
    private HttpResponse lookAgain(
        ServiceRequestContext context, HttpRequest request, String secret) {
      if (!strangers.tryAcquire()) {
        return turnAway(context, ProblemException.askLater("too many unknown tokens"));
      }
      return HttpResponse.of(
          CompletableFuture.runAsync(catchUp, Gateway.CALL_THREADS)
              .handleAsync(
                  (_, failure) -> {
                    strangers.release();
                    Optional<Principal> found = tokens.find(secret);
                    if (found.isPresent()) {
                      return admit(context, request, found.get());
                    }
                    return turnAway(
                        context,
                        failure == null
                            ? unauthenticated("the token is unknown, or has been revoked")
                            : ProblemException.askElsewhere("the token can't be checked here now"));
                  },
                  context.eventLoop()));
    }

    private HttpResponse admit(ServiceRequestContext context, HttpRequest request, Principal who) {
      context.setAttr(CALLER, new Gateway.Caller(who, address(context)));
      try {
        return service.serve(context, metered(context, request));
      } catch (Exception e) {
        return HttpResponse.ofFailure(e);
      }
    }

    private HttpResponse turnAway(ServiceRequestContext context, ProblemException why) {
      gateway.turnedAway(endpoint, address(context), why.problem());
      return refusal.apply(why.problem());
    }
  }

  private HttpRequest metered(ServiceRequestContext context, HttpRequest request) {
    var seen = new AtomicLong();
    HttpRequest metered =
        request.peekData(
            data -> {
              if (seen.addAndGet(data.length()) > FREE_BYTES) {
                take(context, data.length());
              }
            });
    context.updateRequest(metered);
    return metered;
  }

  private void take(ServiceRequestContext context, int bytes) {
    if (!bodyBytes.tryAcquire(bytes)) {
      throw ProblemException.askLater("too many large requests are under way");
    }
    context.log().whenComplete().thenRun(() -> bodyBytes.release(bytes));
  }

  private static ProblemException unauthenticated(String message) {
    return new ProblemException(Problem.Reason.UNAUTHENTICATED, message);
  }

  private static String address(ServiceRequestContext context) {
    return context.clientAddress().getHostAddress();
  }
}

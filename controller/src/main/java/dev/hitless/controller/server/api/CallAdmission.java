package dev.hitless.controller.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;
import dev.hitless.controller.server.access.Permission;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.CallBudgets.Kind;
import dev.hitless.trust.Secrets;
import dev.hitless.trust.limit.Connection;
import dev.hitless.wire.api.Problem;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Checks a call's token and finds it room, before its body is read: but see {@link
 * UnauthenticatedCommit}.
 */
final class CallAdmission {
  private static final String BEARER = "Bearer ";

  private static final AttributeKey<Supplier<Duration>> STALLED = AttributeKey.valueOf("stalled");

  private final TokenCheck tokens;
  private final OpenCalls calls;
  private final CallExecutor callExecutor;

  CallAdmission(TokenCheck tokens, OpenCalls calls, CallExecutor callExecutor) {
    this.tokens = tokens;
    this.calls = calls;
    this.callExecutor = callExecutor;
  }

  HttpService guard(ApiMethod<?, ?> endpoint, ApiTransport apiTransport) {
    return new Guard(endpoint, apiTransport);
  }

  /** For what is not a call of the API. It needs no token, and counts for its address. */
  HttpService guardPage(HttpService page) {
    return new SimpleDecoratingHttpService(page) {
      /** Otherwise the server gathers the whole body before it asks us. */
      @Override
      public ExchangeType exchangeType(RoutingContext routing) {
        return ExchangeType.BIDI_STREAMING;
      }

      @Override
      public HttpResponse serve(ServiceRequestContext context, HttpRequest request)
          throws Exception {
        OpenCall call = openAnonymous(context, Kind.PAGE, new HttpJsonTransport());
        try {
          call.takeRoom();
          call.memory().resize(CallBudgets.MAX_SMALL_BYTES);
          call.answer(page.serve(context, request), 0);
        } catch (ProblemException e) {
          call.end(e);
        }
        return call.response();
      }
    };
  }

  private OpenCall openAnonymous(
      ServiceRequestContext context, Kind kind, ApiTransport apiTransport) {
    return calls.open(
        context,
        kind,
        Connection.holderOf(context.clientAddress()),
        () -> true,
        problem -> apiTransport.encode(problem).toHttpResponse());
  }

  private final class Guard implements HttpService {
    private final ApiMethod<?, ?> endpoint;
    private final ApiTransport apiTransport;

    Guard(ApiMethod<?, ?> endpoint, ApiTransport apiTransport) {
      this.endpoint = endpoint;
      this.apiTransport = apiTransport;
    }

    @Override
    public ExchangeType exchangeType(RoutingContext routing) {
      return ExchangeType.REQUEST_STREAMING;
    }

    @Override
    public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
      if (endpoint.permission() == Permission.NONE) {
        return ping(context, request);
      }
      context.setAttr(STALLED, ApiConnection.of(context).followStalls());
      String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
      if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
        return turnAway(context, unauthenticated("send a token, as Authorization: Bearer TOKEN"));
      }
      String hash = Secrets.hash(secretIn(header));
      return tokens
          .find(hash)
          .map(who -> admit(context, request, System::nanoTime, who, hash))
          .orElseGet(() -> lookAgain(context, request, hash));
    }

    /** Answered on the network's thread, however busy the others are. */
    private HttpResponse ping(ServiceRequestContext context, HttpRequest request) {
      OpenCall call = openAnonymous(context, Kind.PING, apiTransport);
      try {
        call.takeRoom();
        RequestBody.read(
            request,
            call,
            RequestLimits.maxBytes(endpoint),
            body -> answerPing(context, call, body));
      } catch (ProblemException e) {
        call.end(e);
      }
      return call.response();
    }

    private void answerPing(ServiceRequestContext context, OpenCall call, ByteString body) {
      try {
        Message ping =
            body.isEmpty()
                ? endpoint.emptyRequest()
                : apiTransport.parse(endpoint, context, body, call.memory()::add);
        var pong = endpoint.start(Principal.NOBODY, ping).get();
        call.answer(apiTransport.encode(pong).toHttpResponse(), 0);
      } catch (ProblemException e) {
        call.end(e);
      }
    }

    /** The token may have been made through another controller a moment ago. */
    private HttpResponse lookAgain(
        ServiceRequestContext context, HttpRequest request, String hash) {
      OpenCall waiting = openAnonymous(context, Kind.UNKNOWN_TOKEN, apiTransport);
      try {
        waiting.takeRoom();
        Optional<UnauthenticatedCommit> commit =
            endpoint.isCommit()
                ? Optional.of(UnauthenticatedCommit.of(endpoint, apiTransport, context, request))
                : Optional.empty();
        waiting.work(
            OpenCall.Work.READ,
            () -> {
              boolean current =
                  commit
                      .map(held -> tokens.tryCatchUp(held::isOutOfTime))
                      .orElseGet(tokens::tryCatchUp);
              waiting.handOver(() -> decide(context, request, commit, hash, current));
            });
      } catch (ProblemException e) {
        waiting.end(e);
      }
      return waiting.response();
    }

    private HttpResponse decide(
        ServiceRequestContext context,
        HttpRequest request,
        Optional<UnauthenticatedCommit> commit,
        String hash,
        boolean current) {
      Optional<Principal> found = tokens.find(hash);
      if (found.isPresent()) {
        return commit.isPresent()
            ? admit(context, commit.get().release(), commit.get()::arrivedNanos, found.get(), hash)
            : admit(context, request, System::nanoTime, found.get(), hash);
      }
      return turnAway(
          context,
          current
              ? unauthenticated("the token is unknown, or has been revoked")
              : ProblemException.askElsewhere("the token can't be checked here now"));
    }

    private HttpResponse admit(
        ServiceRequestContext context,
        HttpRequest request,
        LongSupplier arrivedNanos,
        Principal who,
        String hash) {
      var caller = new CallExecutor.Caller(who, hash, address(context));
      if (!who.mayEver(endpoint.permission())) {
        return turnAway(context, caller, CallExecutor.forbidden(endpoint, who, tenantIn(context)));
      }
      Kind kind = kind();
      OpenCall call =
          calls.open(
              context,
              kind,
              hash,
              () -> tokens.find(hash).isPresent(),
              problem -> turnAway(context, caller, new ProblemException(problem)));
      try {
        if (!call.connection().identify(hash) && kind != Kind.ADMINISTRATION) {
          throw ProblemException.askLater("too many connections are busy for this token");
        }
        call.takeRoom();
        Supplier<Duration> stalled = Objects.requireNonNull(context.attr(STALLED));
        RequestBody.read(
            request,
            call,
            RequestLimits.maxBytes(endpoint),
            body ->
                callExecutor.call(
                    endpoint, caller, call, arrivedNanos.getAsLong(), stalled, body, apiTransport));
      } catch (ProblemException e) {
        call.end(e);
      }
      return call.response();
    }

    private Kind kind() {
      if (endpoint.isLongPoll()) {
        return Kind.WATCH;
      }
      return endpoint.permission().isForAdmins() ? Kind.ADMINISTRATION : Kind.ORDINARY;
    }

    private HttpResponse turnAway(ServiceRequestContext context, ProblemException why) {
      return turnAway(
          context, new CallExecutor.Caller(Principal.NOBODY, "", address(context)), why);
    }

    private HttpResponse turnAway(
        ServiceRequestContext context, CallExecutor.Caller caller, ProblemException why) {
      HttpResponse answer = apiTransport.encode(why.problem()).toHttpResponse();
      return HttpResponse.of(
          callExecutor
              .turnedAway(endpoint, caller, tenantIn(context), why.problem())
              .thenApply(_ -> answer));
    }
  }

  static String secretIn(String bearerHeader) {
    return bearerHeader.substring(BEARER.length()).strip();
  }

  private static ProblemException unauthenticated(String message) {
    return new ProblemException(Problem.Reason.UNAUTHENTICATED, message);
  }

  private static String tenantIn(ServiceRequestContext context) {
    return Objects.requireNonNullElse(context.pathParam("tenant"), "");
  }

  private static String address(ServiceRequestContext context) {
    return context.clientAddress().getHostAddress();
  }
}

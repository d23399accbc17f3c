package dev.hitless.controller.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceBindingBuilder;
import com.linecorp.armeria.server.file.FileService;
import dev.hitless.ledger.raft.ClockSample;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.limit.ConnectionBudgets;
import dev.hitless.trust.limit.HandshakePacer;
import dev.hitless.wire.api.OperatorGrpc;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** The operators' port: the API both ways, its descriptions, health, metrics and the web page. */
public final class ApiServer implements AutoCloseable {
  private static final int THREADS = 4;
  private static final int MAX_ANONYMOUS_CONNECTIONS = 6_000;
  private static final int MAX_CONNECTIONS_WITH_TOKEN = 12_000;
  private static final int MAX_CONNECTIONS_PER_TOKEN = 10_000;

  /** More than a token may have calls, so that its pings never wait for a stream. */
  private static final int MAX_STREAMS_PER_CONNECTION = 32_768;

  private static final int PAGE_REQUEST_BYTES = 64 << 10;
  private static final Duration HANDSHAKE_GAP = Duration.ofMillis(1);
  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);
  private static final String WEB_PAGE = "/dev/hitless/controller/web";

  /**
   * What the port serves.
   *
   * @param whyNotReady must not block; {@code metrics} may
   */
  public record Content(
      List<ApiMethod<?, ?>> endpoints,
      CallExecutor callExecutor,
      Supplier<Optional<String>> whyNotReady,
      Supplier<List<String>> restrictions,
      Supplier<String> metrics) {}

  private final EventLoopGroup loops = EventLoopGroups.newEventLoopGroup(THREADS, "api", true);
  private final Server server;

  public ApiServer(InetSocketAddress address, Credentials credentials, Content content) {
    MeterRegistry meters = content.callExecutor().meters();
    var connections =
        ConnectionBudgets.of(
                MAX_ANONYMOUS_CONNECTIONS,
                ConnectionBudgets.withinFileLimit(MAX_CONNECTIONS_WITH_TOKEN),
                ConnectionBudgets.withinFileLimit(MAX_CONNECTIONS_PER_TOKEN))
            .leavingFilesOver();
    CallBudgets.measure(meters, "anonymous_connections", connections.anonymous());
    CallBudgets.measure(meters, "connections", connections.identified());
    var calls = new OpenCalls(new CallBudgets(meters));
    var callAdmission =
        new CallAdmission(content.callExecutor().tokens(), calls, content.callExecutor());
    Map<EventExecutor, StallClock> stalls = startStallClocks();
    var pacers = new ConcurrentHashMap<EventExecutor, HandshakePacer>();
    ServerBuilder builder =
        Server.builder()
            .port(address, SessionProtocol.HTTPS)
            .tls(credentials.keyFactory())
            .workerGroup(loops, false)
            .childChannelPipelineCustomizer(
                pipeline -> {
                  EventExecutor loop = pipeline.channel().eventLoop();
                  ApiConnection.install(
                      pipeline.channel(), connections, Objects.requireNonNull(stalls.get(loop)));
                  pipeline.addFirst(
                      pacers
                          .computeIfAbsent(loop, _ -> new HandshakePacer(loop, HANDSHAKE_GAP))
                          .newHandler());
                })
            .http2MaxStreamsPerConnection(MAX_STREAMS_PER_CONNECTION)
            .maxRequestLength(PAGE_REQUEST_BYTES)
            .idleTimeout(Duration.ofMinutes(2))
            // Hedging clients cancel many calls, which would otherwise count as an attack.
            .http2MaxResetFramesPerWindow(100_000, 10)
            .meterRegistry(new CompositeMeterRegistry())
            .unloggedExceptionsReportIntervalMillis(0)
            .errorHandler(new ProblemPages())
            .disableServerHeader()
            .addHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'")
            .addHeader(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff");
    addEndpoints(builder, content, callAdmission);
    addPages(builder, content, callAdmission);
    server = builder.build();
    server.start().join();
    long periodMs = OpenCalls.CHECK_PERIOD.toMillis();
    loops.scheduleWithFixedDelay(
        () -> calls.check(System.nanoTime()), periodMs, periodMs, TimeUnit.MILLISECONDS);
  }

  private Map<EventExecutor, StallClock> startStallClocks() {
    var clocks = new HashMap<EventExecutor, StallClock>();
    long tickMs = StallClock.TICK.toMillis();
    for (EventExecutor loop : loops) {
      var clock = new StallClock(ClockSample::now);
      loop.scheduleWithFixedDelay(clock::tick, 0, tickMs, TimeUnit.MILLISECONDS);
      clocks.put(loop, clock);
    }
    return clocks;
  }

  public int port() {
    return server.activeLocalPort();
  }

  private static void addEndpoints(
      ServerBuilder builder, Content content, CallAdmission callAdmission) {
    for (ApiMethod<?, ?> endpoint : content.endpoints()) {
      route(builder, endpoint.httpMethod(), endpoint.httpPath())
          .maxRequestLength(RequestLimits.MAX_BYTES)
          .build(callAdmission.guard(endpoint, new HttpJsonTransport()));
      if (endpoint.isCommit()) {
        ItemTransport.ALL.forEach(
            each ->
                route(builder, each.method(), each.path())
                    .maxRequestLength(RequestLimits.MAX_BYTES)
                    .build(callAdmission.guard(endpoint, each)));
      }
      // The server's own refusal of a large body is not in gRPC's form.
      route(builder, HttpMethod.POST, "/" + endpoint.method().getFullMethodName())
          .maxRequestLength(0)
          .build(callAdmission.guard(endpoint, new GrpcTransport()));
    }
    String service = "/" + OperatorGrpc.SERVICE_NAME;
    builder.serviceUnder(service + "/", (context, _) -> GrpcTransport.noSuchCall(context.path()));
    builder.service(service, callAdmission.guardPage(GrpcTransport.description()));
    GrpcTransport.reflection().forEach(each -> builder.service(each, callAdmission::guardPage));
  }

  /** {@link OpenCalls} times the calls. */
  private static ServiceBindingBuilder route(
      ServerBuilder builder, HttpMethod method, String path) {
    return builder.route().methods(method).path(path).requestTimeoutMillis(0);
  }

  private static void addPages(
      ServerBuilder builder, Content content, CallAdmission callAdmission) {
    var scrape = new SingleFlight<>(() -> content.metrics().get().getBytes(UTF_8));
    HttpService metrics =
        (_, _) ->
            HttpResponse.of(
                scrape
                    .next()
                    .thenApply(
                        text -> HttpResponse.of(HttpStatus.OK, MediaType.PLAIN_TEXT_UTF_8, text)));
    HttpService readiness =
        (_, _) ->
            content
                .whyNotReady()
                .get()
                .map(why -> text(HttpStatus.SERVICE_UNAVAILABLE, why + "\n"))
                .orElseGet(() -> text(HttpStatus.OK, readyWith(content.restrictions().get())));
    HttpService noSuchCall =
        (context, _) ->
            HttpJsonTransport.respond(
                ProblemException.notFound(
                        "there is no call %s %.200s. They are listed at /openapi.json"
                            .formatted(context.method(), context.path()))
                    .problem());
    byte[] description = OpenApi.describe(content.endpoints());
    HttpService openApi = (_, _) -> HttpResponse.of(HttpStatus.OK, MediaType.JSON, description);
    // The two health checks are answered at once, so they need no room and are never refused.
    builder
        .service("/livez", (_, _) -> text(HttpStatus.OK, "alive\n"))
        .service("/readyz", readiness)
        .service("/metrics", callAdmission.guardPage(metrics))
        .service("/openapi.json", callAdmission.guardPage(openApi))
        .service("/v1", noSuchCall)
        .serviceUnder("/v1/", noSuchCall)
        .serviceUnder(
            "/",
            callAdmission.guardPage(FileService.of(ApiServer.class.getClassLoader(), WEB_PAGE)));
  }

  /** Anybody may ask, so it names nothing. Operators need the API most when this has news. */
  private static String readyWith(List<String> restrictions) {
    return restrictions.isEmpty()
        ? "ready\n"
        : "ready, but the cluster is held or a switch is quarantined: see hitless cluster status\n";
  }

  private static HttpResponse text(HttpStatus status, String text) {
    return HttpResponse.of(status, MediaType.PLAIN_TEXT_UTF_8, text);
  }

  /** Returns once the connections are closed. The server's own threads idle for 2 s more. */
  @Override
  public void close() {
    server.stop().whenComplete((_, _) -> loops.shutdownGracefully(0, 1, TimeUnit.SECONDS));
    long deadline = System.nanoTime() + CLOSE_PATIENCE.toNanos();
    while ((!server.activePorts().isEmpty() || server.numConnections() > 0)
        && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }
}

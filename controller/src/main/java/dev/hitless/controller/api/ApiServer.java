package dev.hitless.controller.api;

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
import com.linecorp.armeria.server.file.FileService;
import com.linecorp.armeria.server.grpc.GrpcService;
import dev.hitless.controller.access.Tokens;
import dev.hitless.trust.Credentials;
import dev.hitless.wire.api.OperatorGrpc;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** The operators' port: the API both ways, its descriptions, health, metrics and the web page. */
public final class ApiServer implements AutoCloseable {
  private static final int THREADS = 4;
  private static final int MOST_CONNECTIONS = 10_000;
  private static final int PAGE_REQUEST_BYTES = 64 << 10;
  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);
  private static final String WEB_PAGE = "/dev/hitless/controller/web";

  /**
   * What the port serves.
   *
   * @param catchUp blocks until the tokens are up to date
   * @param whyNotReady must not block; {@code metrics} may
   */
  public record Content(
      List<Endpoint<?, ?>> endpoints,
      Gateway gateway,
      Tokens tokens,
      Runnable catchUp,
      Supplier<Optional<String>> whyNotReady,
      Supplier<List<String>> restrictions,
      Supplier<String> metrics) {}

  private final EventLoopGroup loops = EventLoopGroups.newEventLoopGroup(THREADS, "api", true);
  private final Server server;

  public ApiServer(InetSocketAddress address, Credentials credentials, Content content) {
    ServerBuilder builder =
        Server.builder()
            .port(address, SessionProtocol.HTTPS)
            .tls(credentials.keyFactory())
            .workerGroup(loops, false)
            .maxNumConnections(MOST_CONNECTIONS)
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
    addEndpoints(builder, content);
    addPages(builder, content);
    server = builder.build();
    server.start().join();
  }

  private static void addEndpoints(ServerBuilder builder, Content content) {
    var entrance = new Entrance(content.tokens(), content.catchUp(), content.gateway());
    GrpcService grpc = GrpcFront.service(content.endpoints(), content.gateway());
    for (Endpoint<?, ?> endpoint : content.endpoints()) {
      var json = new HttpFront(endpoint, content.gateway());
      route(
          builder,
          endpoint.httpMethod(),
          endpoint.httpPath(),
          entrance.guard(endpoint, json, HttpFront::respond));
      route(
          builder,
          HttpMethod.POST,
          "/" + endpoint.method().getFullMethodName(),
          entrance.guard(endpoint, grpc, GrpcFront::refuse));
    }
    builder.serviceUnder(
        "/" + OperatorGrpc.SERVICE_NAME + "/",
        (context, _) -> GrpcFront.noSuchCall(context.path()));
    GrpcFront.reflection().forEach(builder::service);
  }

  private static void route(ServerBuilder builder, HttpMethod method, String path, HttpService to) {
    builder
        .route()
        .methods(method)
        .path(path)
        .maxRequestLength(Limits.MOST_BYTES)
        // Every call has a deadline of its own, and a commit's is the operator's to choose.
        .requestTimeoutMillis(0)
        .build(to);
  }

  private static void addPages(ServerBuilder builder, Content content) {
    HttpService metrics =
        (_, _) ->
            HttpResponse.of(
                CompletableFuture.supplyAsync(
                    () -> text(HttpStatus.OK, content.metrics().get()), Gateway.CALL_THREADS));
    HttpService readiness =
        (_, _) ->
            content
                .whyNotReady()
                .get()
                .map(why -> text(HttpStatus.SERVICE_UNAVAILABLE, why + "\n"))
                .orElseGet(() -> text(HttpStatus.OK, readyWith(content.restrictions().get())));
    HttpService noSuchCall =
        (context, _) ->
            HttpFront.respond(
                ProblemException.notFound(
                        "there is no call %s %.200s. They are listed at /openapi.json"
                            .formatted(context.method(), context.path()))
                    .problem());
    byte[] description = OpenApi.describe(content.endpoints());
    builder
        .service("/livez", (_, _) -> text(HttpStatus.OK, "alive\n"))
        .service("/readyz", readiness)
        .service("/metrics", metrics)
        .service(
            "/openapi.json", (_, _) -> HttpResponse.of(HttpStatus.OK, MediaType.JSON, description))
        .serviceUnder("/v1/", noSuchCall)
        .serviceUnder("/", FileService.of(ApiServer.class.getClassLoader(), WEB_PAGE));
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

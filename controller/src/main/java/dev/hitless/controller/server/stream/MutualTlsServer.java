package dev.hitless.controller.server.stream;

import com.linecorp.armeria.common.util.EventLoopGroups;
import dev.hitless.protocol.RelayHeader;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Expiry;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.trust.limit.CertifiedConnection;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Relay;
import io.grpc.Attributes;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * A gRPC port for holders of one kind of certificate. The agents' also takes hubs. Calls run on the
 * network's threads, and handshakes on a few threads apart, so a crowd that reconnects can't delay
 * those who are connected. An agent's relayed stream has threads apart too: parsing what an agent
 * chooses to send would otherwise delay the controllers' heartbeats.
 */
final class MutualTlsServer implements AutoCloseable {
  /**
   * Who has made a call: the name in its certificate, that certificate, and from where.
   *
   * @param expiry of that certificate. Only the controller that has the connection knows it
   * @param hall empty unless it is a hub
   */
  record Caller(
      String name,
      SerialNumber certificate,
      String address,
      Optional<Instant> expiry,
      String hall) {
    boolean isHub() {
      return !hall.isEmpty();
    }
  }

  static final int MAX_MESSAGE_BYTES = 64 << 20;

  private static final Context.Key<Caller> CALLER = Context.key("caller");
  private static final Context.Key<Metadata> HEADERS = Context.key("headers");
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int MIN_HANDSHAKE_THREADS = 2;

  private final EventLoopGroup loops;
  private final ExecutorService handshakes;
  private final ExecutorService relayed;
  private final Server server;

  MutualTlsServer(
      InetSocketAddress address,
      Credentials credentials,
      Identity.Kind kind,
      int threads,
      BindableService... services)
      throws IOException {
    loops = EventLoopGroups.newEventLoopGroup(threads, kind + "-port", true);
    handshakes =
        Executors.newFixedThreadPool(
            Math.max(MIN_HANDSHAKE_THREADS, threads / 2),
            Thread.ofPlatform().name(kind + "-tls-", 1).daemon().factory());
    relayed =
        Executors.newFixedThreadPool(
            threads, Thread.ofPlatform().name("relayed-", 1).daemon().factory());
    PortLimits limits = PortLimits.of(kind);
    var builder =
        NettyServerBuilder.forAddress(address)
            .channelFactory(
                CertifiedConnection.listeners(
                    EventLoopGroups.serverChannelType(loops),
                    limits.connections(),
                    credentials.revocations()))
            .bossEventLoopGroup(loops)
            .workerEventLoopGroup(loops)
            .sslContext(
                kind == Identity.Kind.AGENT
                    ? credentials.forAccepting(kind, Identity.Kind.HUB)
                    : credentials.forAccepting(kind))
            .executor(handshakes)
            .callExecutor(new CallThreads(kind, relayed))
            .intercept(new NameCaller())
            // A fixed window: tuning it would add a ping and its answer to most messages.
            .flowControlWindow(WINDOW_BYTES)
            .maxInboundMessageSize(limits.maxMessageBytes())
            .maxConcurrentCallsPerConnection(limits.maxCallsPerConnection())
            .maxRstFramesPerWindow(limits.maxResetsPerMinute(), 60)
            .permitKeepAliveTime(1, TimeUnit.NANOSECONDS)
            .permitKeepAliveWithoutCalls(true)
            // These free the connections, and what is queued on them, of streams that were ended.
            .maxConnectionIdle(30, TimeUnit.SECONDS)
            .keepAliveTime(10, TimeUnit.SECONDS);
    for (BindableService service : services) {
      builder.addService(service);
    }
    server = builder.build().start();
  }

  /** Of the call that is being started. */
  static Caller caller() {
    return CALLER.get();
  }

  /** Of the call that is being started. */
  static Optional<Relay> relayHeader() {
    return RelayHeader.read(HEADERS.get());
  }

  /** Empty unless the caller is one of those that read and write its connections. */
  Optional<Executor> currentThread() {
    for (EventExecutor loop : loops) {
      if (loop.inEventLoop()) {
        return Optional.of(loop);
      }
    }
    return Optional.empty();
  }

  EventLoopGroup loops() {
    return loops;
  }

  @Override
  public void close() {
    server.shutdownNow();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    handshakes.shutdown();
    relayed.shutdown();
  }

  private record CallThreads(Identity.Kind callers, Executor relayed)
      implements ServerCallExecutorSupplier {
    @Override
    public <Q, A> Executor getExecutor(ServerCall<Q, A> call, Metadata headers) {
      String service = call.getMethodDescriptor().getServiceName();
      return callers == Identity.Kind.CONTROLLER && AgentStreamGrpc.SERVICE_NAME.equals(service)
          ? relayed
          : Runnable::run;
    }
  }

  private static final class NameCaller implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
      Attributes from = call.getAttributes();
      var session = Objects.requireNonNull(from.get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
      Identity identity = Identity.ofPeer(session).orElseThrow();
      var caller =
          new Caller(
              identity.name(),
              SerialNumber.ofPeer(session),
              String.valueOf(from.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)).replaceFirst(".*/", ""),
              Optional.of(Expiry.ofPeer(session)),
              identity.hall());
      return Contexts.interceptCall(
          Context.current().withValues(CALLER, caller, HEADERS, headers), call, headers, next);
    }
  }
}

package dev.hitless.hub.server;

import com.google.protobuf.BytesValue;
import dev.hitless.protocol.RawReports;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Expiry;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.trust.limit.CertifiedConnection;
import dev.hitless.trust.limit.ConnectionBudgets;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.ChannelStart;
import dev.hitless.wire.agent.Orders;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** The gRPC port that a hub's agents dial. */
final class AgentPort implements AutoCloseable {
  /** What a controller takes, less the room for the hub's wrapping. */
  private static final int MAX_MESSAGE_BYTES = (4 << 20) - (4 << 10);

  private static final int WINDOW_BYTES = 4 << 20;
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);
  private static final Context.Key<ChannelStart> CALLER = Context.key("caller");

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          THREADS, new DefaultThreadFactory("agent-port", true), NioIoHandler.newFactory());

  /** Apart, so that a crowd that reconnects can't delay those who are connected. */
  private final ExecutorService handshakes =
      Executors.newFixedThreadPool(
          THREADS, Thread.ofPlatform().name("agent-tls-", 1).daemon().factory());

  private final Server server;

  /**
   * @param open is given each new stream, and what is known of its agent
   */
  AgentPort(
      InetSocketAddress address,
      Credentials credentials,
      BiFunction<ServerCallStreamObserver<Orders>, ChannelStart, StreamObserver<BytesValue>> open)
      throws IOException {
    var service =
        ServerServiceDefinition.builder(AgentStreamGrpc.SERVICE_NAME)
            .addMethod(
                RawReports.CONNECT,
                ServerCalls.asyncBidiStreamingCall(
                    orders -> open.apply((ServerCallStreamObserver<Orders>) orders, CALLER.get())))
            .build();
    server =
        NettyServerBuilder.forAddress(address)
            .channelFactory(
                CertifiedConnection.listeners(
                    NioServerSocketChannel.class,
                    ConnectionBudgets.of(6_000, 250_000, 4).leavingFilesOver(),
                    credentials.revocations()))
            .bossEventLoopGroup(loops)
            .workerEventLoopGroup(loops)
            .sslContext(credentials.forAccepting(Identity.Kind.AGENT))
            .executor(handshakes)
            .callExecutor(new OnNetworkThread())
            .intercept(new NameCaller())
            .flowControlWindow(WINDOW_BYTES)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            // One, and the next that is opened while it ends.
            .maxConcurrentCallsPerConnection(2)
            .maxRstFramesPerWindow(2_000, 60)
            .maxConnectionIdle(30, TimeUnit.SECONDS)
            .keepAliveTime(10, TimeUnit.SECONDS)
            .addService(service)
            .build()
            .start();
  }

  @Override
  public void close() {
    server.shutdownNow();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    handshakes.shutdown();
  }

  private static final class OnNetworkThread implements ServerCallExecutorSupplier {
    @Override
    public <Q, A> Executor getExecutor(ServerCall<Q, A> call, Metadata headers) {
      return Runnable::run;
    }
  }

  private static final class NameCaller implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
      var session =
          Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
      var agent =
          ChannelStart.newBuilder()
              .setSwitch(Identity.ofPeer(session).orElseThrow().name())
              .setCertificate(SerialNumber.ofPeer(session).toString())
              .setAddress(
                  String.valueOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR))
                      .replaceFirst(".*/", ""))
              .setExpiryMs(Expiry.ofPeer(session).toEpochMilli());
      return Contexts.interceptCall(
          Context.current().withValue(CALLER, agent.build()), call, headers, next);
    }
  }
}

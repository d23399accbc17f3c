package dev.hitless.agent.server.stream;

import dev.hitless.agent.server.disk.RevokedFolder;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import javax.net.ssl.X509TrustManager;

/**
 * What one agent's links have in common: its certificate, whom it refuses, its threads and the
 * process's pacing.
 *
 * @param id the agent's switch or the hub's name, for the log
 */
public record ConnectionContext(
    String id,
    SslContext tls,
    X509TrustManager trust,
    EventLoop loop,
    ReconnectPacer reconnectPacer,
    HandshakeQueue handshakes,
    HostResolver hostResolver,
    RevokedFolder revoked,
    Executor disk) {
  private static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int CONNECT_TIMEOUT_MS = 1_000;

  /** Whether anything listens there, for a fraction of what a channel costs. */
  ChannelFuture knock(InetSocketAddress address) {
    return new Bootstrap()
        .group(loop)
        .channelFactory(NioSocketChannel::new)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .handler(new ChannelInboundHandlerAdapter())
        .connect(address)
        .addListener(ChannelFutureListener.CLOSE);
  }

  /** A fresh channel for each attempt, because gRPC's own back-off starts at a second. */
  ManagedChannel open(InetSocketAddress address) {
    return NettyChannelBuilder.forAddress(address)
        .eventLoopGroup(loop)
        .channelType(NioSocketChannel.class)
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .sslContext(tls)
        .executor(loop)
        .offloadExecutor(loop)
        .disableRetry()
        .flowControlWindow(WINDOW_BYTES)
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .build();
  }
}

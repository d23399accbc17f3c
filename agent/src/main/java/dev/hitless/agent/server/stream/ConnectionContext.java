package dev.hitless.agent.server.stream;

import dev.hitless.agent.server.disk.RevokedFolder;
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
  private static final int CONNECT_TIMEOUT_MS = 1_000;

  /** Whether anything listens there, for a fraction of what a connection with TLS costs. */
  ChannelFuture knock(InetSocketAddress address) {
    return dialer()
        .handler(new ChannelInboundHandlerAdapter())
        .connect(address)
        .addListener(ChannelFutureListener.CLOSE);
  }

  GrpcConnection open(InetSocketAddress address) {
    return GrpcConnection.open(
        dialer().option(ChannelOption.SO_KEEPALIVE, true), loop, tls, address);
  }

  private Bootstrap dialer() {
    return new Bootstrap()
        .group(loop)
        .channelFactory(NioSocketChannel::new)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
  }
}

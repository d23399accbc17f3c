package dev.hitless.trust.limit;

import dev.hitless.trust.Expiry;
import dev.hitless.trust.Identity;
import dev.hitless.trust.Revocations;
import dev.hitless.trust.SerialNumber;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSession;

/**
 * A connection with mutual TLS. After its handshake it counts for the certificate's holder, and it
 * ends when that certificate is revoked or expires.
 */
public final class CertifiedConnection extends Connection {
  private final Revocations revocations;
  private boolean awaitingHandshake;

  private CertifiedConnection(Channel channel, ConnectionBudgets budgets, Revocations revocations) {
    super(channel, budgets);
    this.revocations = revocations;
  }

  /** Makes listening channels whose connections keep to the budgets. */
  public static ChannelFactory<ServerChannel> listeners(
      Class<? extends ServerChannel> type, ConnectionBudgets budgets, Revocations revocations) {
    return () -> {
      ServerChannel listener = new ReflectiveChannelFactory<>(type).newChannel();
      listener.pipeline().addLast(new Acceptor(budgets, revocations));
      return listener;
    };
  }

  /** gRPC adds its TLS handler later, and tells nobody before it of the handshake. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    SslHandler tls = awaitingHandshake ? null : context.pipeline().get(SslHandler.class);
    if (tls != null) {
      awaitingHandshake = true;
      tls.handshakeFuture()
          .addListener(
              handshake -> {
                if (handshake.isSuccess()) {
                  admit(context.channel(), tls.engine().getSession());
                }
              });
    }
    context.fireChannelRead(bytes);
  }

  /** A resumed session shows its certificate to no trust manager, so this looks once more. */
  private void admit(Channel channel, SSLSession session) {
    Runnable end = this::abort;
    Duration left = Duration.between(Instant.now(), Expiry.ofPeer(session));
    if (revocations.watch(SerialNumber.ofPeer(session), end) && left.isPositive()) {
      Identity.ofPeer(session).ifPresent(this::identify);
      var expiry = channel.eventLoop().schedule(end, left.toMillis(), TimeUnit.MILLISECONDS);
      channel.closeFuture().addListener(_ -> expiry.cancel(false));
    } else {
      abort();
    }
    channel.closeFuture().addListener(_ -> revocations.forget(end));
  }

  private static final class Acceptor extends ChannelInboundHandlerAdapter {
    private final ConnectionBudgets budgets;
    private final Revocations revocations;

    Acceptor(ConnectionBudgets budgets, Revocations revocations) {
      this.revocations = revocations;
      this.budgets = budgets;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      var channel = (Channel) accepted;
      channel.pipeline().addFirst(new CertifiedConnection(channel, budgets, revocations));
      context.fireChannelRead(channel);
    }
  }
}

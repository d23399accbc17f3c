package dev.hitless.trust.limit;

import dev.hitless.trust.Identity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslHandler;

/** A connection with mutual TLS. After its handshake it counts for the certificate's holder. */
public final class CertifiedConnection extends Connection {
  private boolean awaitingHandshake;

  private CertifiedConnection(Channel channel, ConnectionBudgets budgets) {
    super(channel, budgets);
  }

  /** Makes listening channels whose connections keep to the budgets. */
  public static ChannelFactory<ServerChannel> listeners(
      Class<? extends ServerChannel> type, ConnectionBudgets budgets) {
    return () -> {
      ServerChannel listener = new ReflectiveChannelFactory<>(type).newChannel();
      listener.pipeline().addLast(new Acceptor(budgets));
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
                  Identity.ofPeer(tls.engine().getSession()).ifPresent(this::identify);
                }
              });
    }
    context.fireChannelRead(bytes);
  }

  private static final class Acceptor extends ChannelInboundHandlerAdapter {
    private final ConnectionBudgets budgets;

    Acceptor(ConnectionBudgets budgets) {
      this.budgets = budgets;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      var channel = (Channel) accepted;
      channel.pipeline().addFirst(new CertifiedConnection(channel, budgets));
      context.fireChannelRead(channel);
    }
  }
}

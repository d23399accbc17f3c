package dev.hitless.controller.server.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.linecorp.armeria.common.util.EventLoopGroups;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Orders;
import io.grpc.stub.ServerCallStreamObserver;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.util.Optional;

/**
 * A trial: the agents' port speaks frames of a length and a message in place of gRPC. It has no
 * relays, budgets or inbound window, so it shows the most that frames could gain.
 */
final class FramePort {
  private FramePort() {}

  static void listen(
      InetSocketAddress address, Credentials credentials, int threads, ConnectedAgents agents) {
    EventLoopGroup loops = EventLoopGroups.newEventLoopGroup(threads, "agent-port", true);
    SslContext tls = credentials.forAccepting(Identity.Kind.AGENT);
    new ServerBootstrap()
        .group(loops)
        .channel(EventLoopGroups.serverChannelType(loops))
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        tls.newHandler(channel.alloc()),
                        new LengthFieldBasedFrameDecoder(4 << 20, 0, 4, 0, 4),
                        new Reader(agents, new Writer(channel)));
              }
            })
        .bind(address)
        .syncUninterruptibly();
  }

  private static final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
    private final ConnectedAgents agents;
    private final Writer writer;
    private AgentConnection link;

    Reader(ConnectedAgents agents, Writer writer) {
      this.agents = agents;
      this.writer = writer;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent done && done.isSuccess()) {
        var session = context.pipeline().get(SslHandler.class).engine().getSession();
        var caller =
            new MutualTlsServer.Caller(
                Identity.ofPeer(session).orElseThrow().name(),
                SerialNumber.ofPeer(session),
                context.channel().remoteAddress().toString(),
                Optional.empty());
        link = agents.open(writer, caller, java.util.List.of());
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      link.onNext(BytesValue.of(ByteString.copyFrom(frame.nioBuffer())));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      context.executor().execute(writer.onReady);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      writer.onCancel.run();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private static final class Writer extends ServerCallStreamObserver<Orders> {
    private final Channel channel;
    private Runnable onReady = () -> {};
    private Runnable onCancel = () -> {};

    Writer(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void onNext(Orders orders) {
      byte[] bytes = orders.toByteArray();
      channel
          .eventLoop()
          .execute(
              () ->
                  channel.writeAndFlush(
                      channel
                          .alloc()
                          .directBuffer(4 + bytes.length)
                          .writeInt(bytes.length)
                          .writeBytes(bytes)));
    }

    @Override
    public void onError(Throwable why) {
      channel.close();
    }

    @Override
    public void onCompleted() {
      channel.close();
    }

    @Override
    public boolean isCancelled() {
      return !channel.isActive();
    }

    @Override
    public boolean isReady() {
      return channel.isWritable();
    }

    @Override
    public void setOnCancelHandler(Runnable handler) {
      onCancel = handler;
    }

    @Override
    public void setOnReadyHandler(Runnable handler) {
      onReady = handler;
    }

    @Override
    public void setCompression(String name) {}

    @Override
    public void setMessageCompression(boolean on) {}

    @Override
    public void disableAutoInboundFlowControl() {}

    @Override
    public void disableAutoRequest() {}

    @Override
    public void request(int count) {}
  }
}

package dev.hitless.agent.server.stream;

import com.google.protobuf.MessageLite;
import dev.hitless.wire.agent.Orders;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** A trial: one stream of frames, each a length and a message, behind gRPC's interface. */
final class FrameChannel extends ManagedChannel {
  private final ConnectionContext dialer;
  private final InetSocketAddress address;
  private Channel socket;

  FrameChannel(ConnectionContext dialer, InetSocketAddress address) {
    this.dialer = dialer;
    this.address = address;
  }

  @Override
  public <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method, CallOptions options) {
    return new Call<>();
  }

  @Override
  public String authority() {
    return address.toString();
  }

  @Override
  public ConnectivityState getState(boolean connect) {
    return ConnectivityState.SHUTDOWN;
  }

  @Override
  public ManagedChannel shutdown() {
    return shutdownNow();
  }

  @Override
  public ManagedChannel shutdownNow() {
    socket.close();
    return this;
  }

  @Override
  public boolean isShutdown() {
    return !socket.isOpen();
  }

  @Override
  public boolean isTerminated() {
    return isShutdown();
  }

  @Override
  public boolean awaitTermination(long time, TimeUnit unit) {
    return isShutdown();
  }

  private final class Call<Q, A> extends ClientCall<Q, A> {
    @Override
    public void start(Listener<A> listener, Metadata headers) {
      ChannelFuture dial =
          new Bootstrap()
              .group(dialer.loop())
              .channel(NioSocketChannel.class)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      channel
                          .pipeline()
                          .addLast(
                              dialer
                                  .tls()
                                  .newHandler(
                                      channel.alloc(), address.getHostString(), address.getPort()),
                              new LengthFieldBasedFrameDecoder(64 << 20, 0, 4, 0, 4),
                              new Reader<>(listener));
                    }
                  })
              .connect(address);
      socket = dial.channel();
      socket
          .closeFuture()
          .addListener(
              _ ->
                  dialer
                      .loop()
                      .execute(
                          () ->
                              listener.onClose(
                                  Status.UNAVAILABLE.withCause(dial.cause()), new Metadata())));
    }

    @Override
    public void sendMessage(Q message) {
      byte[] bytes = ((MessageLite) message).toByteArray();
      socket.writeAndFlush(
          socket.alloc().directBuffer(4 + bytes.length).writeInt(bytes.length).writeBytes(bytes));
    }

    @Override
    public Attributes getAttributes() {
      return Attributes.newBuilder()
          .set(
              Grpc.TRANSPORT_ATTR_SSL_SESSION,
              socket.pipeline().get(SslHandler.class).engine().getSession())
          .build();
    }

    @Override
    public boolean isReady() {
      return socket.isWritable();
    }

    @Override
    public void cancel(String why, Throwable cause) {
      socket.close();
    }

    @Override
    public void halfClose() {
      socket.close();
    }

    @Override
    public void request(int count) {}
  }

  private static final class Reader<A> extends SimpleChannelInboundHandler<ByteBuf> {
    private final ClientCall.Listener<A> listener;

    Reader(ClientCall.Listener<A> listener) {
      this.listener = listener;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent done && done.isSuccess()) {
        listener.onReady();
      }
    }

    @Override
    @SuppressWarnings("unchecked")
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
      listener.onMessage((A) Orders.parseFrom(frame.nioBuffer()));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}

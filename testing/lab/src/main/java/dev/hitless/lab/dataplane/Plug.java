package dev.hitless.lab.dataplane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.hitless.openflow.connection.Endpoint;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The lab's connection to one port of an Open vSwitch. It dials again until it is closed. */
final class Plug implements Inlet.Socket, AutoCloseable {
  private static final int LENGTH_BYTES = 2;
  private static final int LONGEST_FRAME = 0xffff;
  private static final int RETRY_MS = 20;

  private final Endpoint socket;
  private final Consumer<byte[]> receiver;
  private volatile @Nullable Channel channel;
  private volatile @Nullable Channel shrunk;
  private volatile boolean wasRefused;
  private volatile boolean closed;

  Plug(Endpoint socket, Consumer<byte[]> receiver) {
    this.socket = socket;
    this.receiver = receiver;
    dial();
  }

  boolean isConnected() {
    return channel instanceof Channel open && open.isActive();
  }

  /** Whether it is connected, or has found the switch to be off. */
  boolean hasDialled() {
    return channel != null || wasRefused;
  }

  /** Returns false if the frame is lost because the switch is off, or far behind. */
  boolean send(byte[] frame) {
    if (channel instanceof Channel open && open.isWritable()) {
      open.writeAndFlush(Unpooled.wrappedBuffer(frame));
      return true;
    }
    return false;
  }

  void sendHoweverFarBehind(byte[] frame) {
    if (channel instanceof Channel open) {
      open.writeAndFlush(Unpooled.wrappedBuffer(frame));
    }
  }

  @Override
  public void write(byte[] frame, Runnable then) {
    if (channel instanceof Channel open) {
      open.eventLoop().execute(() -> write(open, frame, then));
    } else {
      Loops.SHARED.execute(then);
    }
  }

  /** The smallest buffer holds about six frames, so a write ends only as the switch reads. */
  private void write(Channel open, byte[] frame, Runnable then) {
    if (!open.equals(shrunk) && open.isActive()) {
      open.config().setOption(ChannelOption.SO_SNDBUF, 1);
      shrunk = open;
    }
    open.writeAndFlush(Unpooled.wrappedBuffer(frame)).addListener(_ -> then.run());
  }

  @Override
  public void close() {
    closed = true;
    if (channel instanceof Channel open) {
      open.close();
    }
  }

  private void dial() {
    socket
        .connect(Loops.SHARED, this::setUp)
        .whenComplete(
            (opened, refused) -> {
              if (refused != null) {
                wasRefused = true;
                dialLater();
                return;
              }
              channel = opened;
              opened.closeFuture().addListener(_ -> dialLater());
              if (closed) {
                opened.close();
              }
            });
  }

  private void dialLater() {
    if (!closed) {
      Loops.SHARED.schedule(this::dial, RETRY_MS, MILLISECONDS);
    }
  }

  private void setUp(Channel opened) {
    opened
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(LONGEST_FRAME, 0, LENGTH_BYTES, 0, LENGTH_BYTES),
            new LengthFieldPrepender(LENGTH_BYTES),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                receiver.accept(ByteBufUtil.getBytes(bytes));
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
                context.close();
              }
            });
  }
}

package dev.hitless.softswitch.host;

import dev.hitless.openflow.connection.OpenFlowHandler;
import dev.hitless.openflow.wire.Messages;
import dev.hitless.softswitch.control.Datapath;
import dev.hitless.softswitch.control.Outbox;
import dev.hitless.softswitch.control.Session;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Joins a {@link Session} to a socket. It stops reading while the switch is paused or the peer is
 * not taking its replies, so what waits stays in the kernel's bounded buffers.
 */
final class OpenFlowConnection extends OpenFlowHandler implements Outbox {
  private static final int MAX_BACKLOG_BYTES = 128 << 10;

  private final Channel channel;
  private final Session session;
  private final BooleanSupplier paused;
  private final Executor turn;
  private final HeldPacketIns packetIns;

  /** {@code turn} runs a task at once, while no frame is being forwarded. */
  OpenFlowConnection(Channel channel, Datapath datapath, BooleanSupplier paused, Executor turn) {
    this.channel = channel;
    this.session = new Session(datapath, this);
    this.paused = paused;
    this.turn = turn;
    packetIns = new HeldPacketIns(channel);
  }

  /** Takes up the messages that have been waiting, if it may. */
  void carryOn() {
    if (channel.isActive()) {
      channel.config().setAutoRead(true);
      channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
    }
  }

  void close() {
    channel.close();
  }

  @Override
  protected void onGreeted(ChannelHandlerContext context) {}

  @Override
  protected void onMessage(ChannelHandlerContext context, ByteBuf message) {
    if (Messages.type(message) == Messages.PACKET_OUT) {
      packetIns.expectOne();
    }
    turn.execute(() -> session.on(message));
  }

  @Override
  protected boolean wantsMessages(ChannelHandlerContext context) {
    boolean wanted = channel.isWritable() && !paused.getAsBoolean();
    if (!wanted) {
      channel.config().setAutoRead(false);
    }
    return wanted;
  }

  /** The inherited method would read on until it had decoded something, and so without bound. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      // Later, because a flush inside the decoder can be what made room.
      channel.eventLoop().execute(session::caughtUp);
      channel.eventLoop().execute(this::carryOn);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    session.close();
  }

  @Override
  public boolean isBackedUp() {
    return channel.bytesBeforeWritable() > MAX_BACKLOG_BYTES;
  }

  @Override
  public void offer(Consumer<ByteBuf> writer) {
    if (channel.bytesBeforeUnwritable() > channel.config().getWriteBufferLowWaterMark()) {
      packetIns.add(writer);
    }
  }

  @Override
  public void send(Consumer<ByteBuf> writer) {
    ByteBuf out = channel.alloc().ioBuffer();
    try {
      writer.accept(out);
      channel.writeAndFlush(out.retain(), channel.voidPromise());
    } finally {
      out.release();
    }
  }
}

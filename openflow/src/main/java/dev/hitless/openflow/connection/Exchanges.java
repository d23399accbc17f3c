package dev.hitless.openflow.connection;

import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.openflow.flow.OpenFlowException;
import dev.hitless.openflow.flow.PortState;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.wire.FlowMonitorCodec;
import dev.hitless.openflow.wire.Messages;
import dev.hitless.openflow.wire.PacketCodec;
import dev.hitless.openflow.wire.PortCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFRoleStatus;

/** The client's end of a connection: routes each reply to its request. Confined to the loop. */
final class Exchanges extends OpenFlowHandler {
  /** All the messages that share one xid. */
  abstract static class Exchange<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();

    abstract void start(ByteBuf out, int xid);

    /** Handles a reply, and may write more to the switch. Completing the result ends it all. */
    abstract void onReply(ByteBuf reply, ByteBuf out);

    void onError(OpenFlowException refusal) {
      result.completeExceptionally(refusal);
    }
  }

  final CompletableFuture<Void> greeted = new CompletableFuture<>();
  final CompletableFuture<RoleState> demoted = new CompletableFuture<>();
  final CompletableFuture<Void> closed = new CompletableFuture<>();
  volatile Consumer<List<FlowUpdate>> monitor = _ -> {};
  volatile Consumer<PortFrame> frames = _ -> {};
  volatile Consumer<PortState> ports = _ -> {};

  /** Of the request for a flow monitor, which Open vSwitch 2.17 refuses under the xid 0. */
  int monitorXid;

  final AtomicBoolean heard = new AtomicBoolean();
  private final Endpoint peer;
  private final Map<Integer, Exchange<?>> open = new HashMap<>();
  private int lastXid;
  private boolean willFlush;
  private @Nullable Throwable whyClosed;

  Exchanges(Endpoint peer) {
    this.peer = peer;
  }

  void start(Channel channel, Exchange<?> exchange) {
    if (closed.isDone()) {
      exchange.result.completeExceptionally(lost());
      return;
    }
    // Stays positive: openflowj takes an xid as unsigned, and 0 marks what nobody asked for.
    lastXid = lastXid == Integer.MAX_VALUE ? 1 : lastXid + 1;
    ByteBuf out = channel.alloc().ioBuffer();
    exchange.start(out, lastXid);
    if (!exchange.result.isDone()) {
      open.put(lastXid, exchange);
    }
    channel.write(out);
    // The requests that one event has caused share a system call, and a wake-up of the switch.
    if (!willFlush) {
      willFlush = true;
      channel.eventLoop().execute(() -> flush(channel));
    }
  }

  private void flush(Channel channel) {
    willFlush = false;
    channel.flush();
  }

  @Override
  protected void onGreeted(ChannelHandlerContext context) {
    greeted.complete(null);
  }

  @Override
  protected void onMessage(ChannelHandlerContext context, ByteBuf message) {
    if (Messages.type(message) == Messages.PACKET_IN) {
      Messages.read(message, PacketCodec::readIn).ifPresent(frames);
      return;
    }
    heard.set(true);
    if (Messages.type(message) == Messages.ROLE_STATUS) {
      OFRoleStatus status = Messages.parse(message, OFRoleStatus.class);
      Role role = Role.values()[status.getRole().ordinal()];
      if (role == Role.SLAVE) {
        demoted.complete(new RoleState(role, status.getGenerationId().getValue()));
      }
      return;
    }
    if (Messages.type(message) == Messages.PORT_STATUS) {
      ports.accept(Messages.read(message, PortCodec::readStatus));
      return;
    }
    if (FlowMonitorCodec.hasUpdates(message)) {
      List<FlowUpdate> updates = FlowMonitorCodec.readUpdates(message);
      if (!updates.isEmpty()) {
        monitor.accept(updates);
      }
    }
    int xid = requestOf(message);
    Exchange<?> exchange = open.get(xid);
    if (exchange == null) {
      return;
    }
    if (Messages.type(message) == Messages.ERROR) {
      exchange.onError(new OpenFlowException(Messages.readError(message)));
    } else {
      deliver(context, exchange, message);
    }
    if (exchange.result.isDone()) {
      open.remove(xid);
    }
  }

  /** A refusal that names no request would leave one waiting for ever, so it ends them all. */
  private int requestOf(ByteBuf message) {
    if (Messages.type(message) != Messages.ERROR || Messages.xid(message) != 0) {
      return Messages.xid(message);
    } else if (open.containsKey(monitorXid)) {
      return monitorXid;
    }
    throw new DecoderException("the switch refused something: " + Messages.readError(message));
  }

  private static void deliver(ChannelHandlerContext context, Exchange<?> exchange, ByteBuf reply) {
    ByteBuf out = context.alloc().ioBuffer();
    try {
      exchange.onReply(reply, out);
      if (out.isReadable()) {
        context.writeAndFlush(out.retain());
      }
    } finally {
      out.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    whyClosed =
        cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
    super.exceptionCaught(context, cause);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    List<Exchange<?>> unanswered = List.copyOf(open.values());
    open.clear();
    closed.complete(null);
    greeted.completeExceptionally(lost());
    unanswered.forEach(exchange -> exchange.result.completeExceptionally(lost()));
  }

  IOException lost() {
    String why = whyClosed == null ? "" : ": " + whyClosed.getMessage();
    return new IOException("the connection to " + peer + " is closed" + why);
  }
}

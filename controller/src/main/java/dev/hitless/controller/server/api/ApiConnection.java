package dev.hitless.controller.server.api;

import com.google.common.collect.Comparators;
import com.linecorp.armeria.server.ServiceRequestContext;
import dev.hitless.trust.limit.Connection;
import dev.hitless.trust.limit.ConnectionBudgets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * A connection to the API. A client that sends and doesn't read leaves refusals, pongs and the like
 * here that belong to no call. The connection counts for more by as much, until it is ended.
 */
final class ApiConnection extends Connection {
  private static final AttributeKey<ApiConnection> OWN = AttributeKey.valueOf("connection");
  private static final int UNREAD_BYTES_PER_CONNECTION = 1024;

  private final StallClock stalls;
  private long greetedAt;
  private long lastDataTicks;

  /** A reading of the stalls after which its socket has been empty. */
  private volatile long emptyAt;

  private boolean wasReading;
  private int calls;
  private long receivedWhileBackedUp;
  private long weight = 1;

  private ApiConnection(Channel channel, ConnectionBudgets budgets, StallClock stalls) {
    super(channel, budgets);
    this.stalls = stalls;
  }

  static void install(Channel channel, ConnectionBudgets budgets, StallClock stalls) {
    var connection = new ApiConnection(channel, budgets, stalls);
    channel.attr(OWN).set(connection);
    channel.pipeline().addFirst(connection.new FirstWrite(), connection);
  }

  static ApiConnection of(ServiceRequestContext context) {
    Channel channel = Objects.requireNonNull(context.log().partial().channel());
    if (!context.sessionProtocol().isMultiplex()) {
      PipeliningLimit.install(channel.pipeline(), channel.attr(OWN).get()::abort);
    }
    return channel.attr(OWN).get();
  }

  /** For the call whose headers have just been read. */
  Supplier<Duration> followStalls() {
    return stalls.follow(greetedAt);
  }

  /** As much of that stall as the latest request can have spent in this socket. */
  Duration heldUpOf(Duration stall) {
    return stall.isZero() ? stall : Comparators.min(stall, stalls.follow(emptyAt).get());
  }

  /** No request is sent before the server has had its turn in the TLS handshake. */
  private final class FirstWrite extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      greetedAt = stalls.read();
      context.write(message, promise);
      context.pipeline().remove(this);
    }
  }

  /** Counts the calls that have room of their own in the {@link CallBudgets}. */
  void countCalls(int change) {
    calls += change;
    if (calls == 0 || calls == change) {
      setBusy(calls > 0);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    long foundEmptyAt = wasReading ? stalls.foundEmptyAfter(lastDataTicks) : 0;
    if (foundEmptyAt > 0) {
      emptyAt = foundEmptyAt;
    }
    lastDataTicks = stalls.ticks();
    receivedWhileBackedUp += ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.fireChannelReadComplete();
    wasReading = context.channel().config().isAutoRead();
    ChannelOutboundBuffer output = context.channel().unsafe().outboundBuffer();
    long unsent = output == null ? 0 : output.totalPendingWriteBytes();
    // A large answer has its call's room. Only what more input has caused is counted here.
    receivedWhileBackedUp = Math.min(receivedWhileBackedUp, unsent);
    var http2 = context.pipeline().get(Http2ConnectionHandler.class);
    int otherStreams = http2 == null ? 0 : http2.connection().numActiveStreams() - calls;
    long now = 1 + Math.max(0, otherStreams) + receivedWhileBackedUp / UNREAD_BYTES_PER_CONNECTION;
    if (now != weight) {
      weight = now;
      weigh(now);
    }
  }
}

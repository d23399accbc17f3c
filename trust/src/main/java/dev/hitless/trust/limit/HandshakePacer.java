package dev.hitless.trust.limit;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets one network thread begin one TLS handshake at a time, with a turn for all its other
 * connections in between. A crowd of newcomers then waits before it has sent its requests, and the
 * busier the thread, the fewer it lets in. Nobody waits on an idle port. Confined to that thread.
 */
public final class HandshakePacer {
  private final EventExecutor thread;
  private final Duration gap;

  /** Bounded by the port's {@link ConnectionBudgets}. */
  private final LinkedHashSet<Newcomer> waiting = new LinkedHashSet<>();

  private boolean isPausing;

  /** {@code gap} is the least time from one handshake's beginning to the next. */
  public HandshakePacer(EventExecutor thread, Duration gap) {
    this.thread = thread;
    this.gap = gap;
  }

  /** For a new connection of that thread, ahead of TLS. */
  public ChannelHandler newHandler() {
    return new Newcomer();
  }

  private void admitNext() {
    isPausing = !waiting.isEmpty();
    if (isPausing) {
      waiting.getFirst().admit();
      thread.schedule(this::admitNext, gap.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** Holds the first bytes. One that sends more passes at once, so nothing piles up here. */
  private final class Newcomer extends ChannelInboundHandlerAdapter {
    private record Hello(ChannelHandlerContext context, Object bytes) {}

    private @Nullable Hello held;

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      if (held != null) {
        admit();
        context.fireChannelRead(bytes);
        return;
      }
      held = new Hello(context, bytes);
      waiting.add(this);
      if (!isPausing) {
        admitNext();
      }
    }

    void admit() {
      if (held instanceof Hello(var context, var bytes)) {
        held = null;
        context.fireChannelRead(bytes).fireChannelReadComplete();
        if (!context.isRemoved()) {
          context.pipeline().remove(this);
        }
      }
    }

    /** Also when the connection closes, so a caller that has given up costs no handshake. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      waiting.remove(this);
      if (held != null) {
        ReferenceCountUtil.release(held.bytes());
        held = null;
      }
    }
  }
}

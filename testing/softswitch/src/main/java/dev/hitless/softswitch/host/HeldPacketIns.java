package dev.hitless.softswitch.host;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the answers to one round of an agent's questions share a write. They come back from many
 * processes, and each would otherwise wake a thread here and another in the agent. Thread-safe. See
 * journal/decisions/hubs.md.
 */
final class HeldPacketIns {
  /** After this the missing answers are not waited for. */
  private static final long MAX_HOLD_MS = 5;

  private static final int MAX_HELD_BYTES = 16 << 10;

  private final Channel channel;
  private int expected;
  private @Nullable ByteBuf held;

  HeldPacketIns(Channel channel) {
    this.channel = channel;
  }

  /** A packet-out has come, which will probably be answered. */
  synchronized void expectOne() {
    expected++;
  }

  synchronized void add(Consumer<ByteBuf> writer) {
    boolean isFirst = held == null;
    ByteBuf batch = held == null ? channel.alloc().ioBuffer() : held;
    held = batch;
    writer.accept(batch);
    if (--expected <= 0 || batch.readableBytes() > MAX_HELD_BYTES) {
      release();
    } else if (isFirst) {
      try {
        var _ = channel.eventLoop().schedule(this::release, MAX_HOLD_MS, TimeUnit.MILLISECONDS);
      } catch (RejectedExecutionException _) {
        // The process is closing.
        release();
      }
    }
  }

  private synchronized void release() {
    expected = 0;
    if (held != null) {
      channel.writeAndFlush(held, channel.voidPromise());
      held = null;
    }
  }
}

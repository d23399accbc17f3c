package dev.hitless.agent.process;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lets the agents of one loop take their switches over one at a time. All at once, each switch
 * would be without an agent for as long as all of them take. Confined to the loop.
 */
final class Turnstile {
  /** A frozen switch holds up no other. A slow one does, or on a busy core all would overlap. */
  private static final long STALL_TIMEOUT_MS = 3_000;

  /** The next waits this long, while the controllers survey the switch and catch up on writes. */
  private static final long SPACING_MS = 10;

  private record Turn(Supplier<CompletableFuture<Void>> takeover, LongSupplier progress) {}

  private final EventLoop loop;
  private final Deque<Turn> waiting = new ArrayDeque<>();
  private boolean busy;

  Turnstile(EventLoop loop) {
    this.loop = loop;
  }

  EventLoop loop() {
    return loop;
  }

  /**
   * The turn lasts until the future that the takeover returns is done.
   *
   * @param progress rises for as long as the takeover gets anywhere
   */
  void enter(Supplier<CompletableFuture<Void>> takeover, LongSupplier progress) {
    waiting.add(new Turn(takeover, progress));
    if (!busy) {
      admitNext();
    }
  }

  private void admitNext() {
    busy = !waiting.isEmpty();
    if (busy) {
      Turn turn = waiting.remove();
      CompletableFuture<Void> over = turn.takeover().get().copy();
      over.whenComplete(
          (_, _) -> loop.schedule(this::admitNext, SPACING_MS, TimeUnit.MILLISECONDS));
      endIfStalled(turn, over, -1);
    }
  }

  private void endIfStalled(Turn turn, CompletableFuture<Void> over, long seen) {
    long progress = turn.progress().getAsLong();
    if (progress == seen) {
      over.complete(null);
    } else if (!over.isDone()) {
      loop.schedule(
          () -> endIfStalled(turn, over, progress), STALL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }
  }
}

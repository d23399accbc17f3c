package dev.hitless.agent.server.process;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lets some agents of one loop take their switches over one at a time. All at once, each switch
 * would be without an agent for as long as all of them take. Confined to the loop.
 */
final class TakeoverQueue {
  /** A frozen switch holds up no other. A slow one does, or on a busy core all would overlap. */
  private static final long STALL_TIMEOUT_MS = 3_000;

  /** The next waits this long, while the controllers survey the switch and catch up on writes. */
  private static final long SPACING_MS = 10;

  private record Turn(Supplier<CompletableFuture<Void>> takeover, LongSupplier progress) {}

  private final EventLoop loop;
  private final Deque<Turn> waiting = new ArrayDeque<>();
  private final Deque<Turn> waitingAhead = new ArrayDeque<>();
  private boolean busy;

  TakeoverQueue(EventLoop loop) {
    this.loop = loop;
  }

  EventLoop loop() {
    return loop;
  }

  int waitingCount() {
    return waiting.size() + waitingAhead.size();
  }

  /**
   * The turn lasts until the future that the takeover returns is done.
   *
   * @param progress rises for as long as the takeover gets anywhere
   */
  void enter(Supplier<CompletableFuture<Void>> takeover, LongSupplier progress) {
    join(waiting, new Turn(takeover, progress));
  }

  /** For a switch that has no agent, which must not wait for those that still have one. */
  void enterAhead(Supplier<CompletableFuture<Void>> takeover, LongSupplier progress) {
    join(waitingAhead, new Turn(takeover, progress));
  }

  private void join(Deque<Turn> line, Turn turn) {
    line.add(turn);
    if (!busy) {
      admitNext();
    }
  }

  private void admitNext() {
    Deque<Turn> line = waitingAhead.isEmpty() ? waiting : waitingAhead;
    busy = !line.isEmpty();
    if (busy) {
      Turn turn = line.remove();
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

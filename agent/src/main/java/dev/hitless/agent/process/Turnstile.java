package dev.hitless.agent.process;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets the agents of one loop take their switches over one at a time. All at once, each switch
 * would be without an agent for as long as all of them take. Confined to the loop.
 */
final class Turnstile {
  /** After this the next goes ahead anyway, so that a frozen switch holds up no other. */
  private static final long TURN_LIMIT_MS = 3_000;

  /** The next waits this long, while the controllers survey the switch and catch up on writes. */
  private static final long SPACING_MS = 10;

  private final EventLoop loop;
  private final Deque<Supplier<CompletableFuture<Void>>> waiting = new ArrayDeque<>();
  private boolean busy;

  Turnstile(EventLoop loop) {
    this.loop = loop;
  }

  EventLoop loop() {
    return loop;
  }

  /** The turn lasts until the future that the takeover returns is done. */
  void enter(Supplier<CompletableFuture<Void>> takeover) {
    waiting.add(takeover);
    if (!busy) {
      admitNext();
    }
  }

  private void admitNext() {
    busy = !waiting.isEmpty();
    if (busy) {
      waiting
          .remove()
          .get()
          .copy()
          .orTimeout(TURN_LIMIT_MS, TimeUnit.MILLISECONDS)
          .whenComplete(
              (_, _) -> loop.schedule(this::admitNext, SPACING_MS, TimeUnit.MILLISECONDS));
    }
  }
}

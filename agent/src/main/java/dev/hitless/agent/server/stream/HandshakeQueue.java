package dev.hitless.agent.server.stream;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets some agents of one thread shake hands with a controller one at a time. Side by side on a
 * starved thread, all would outlast TLS's time-out and begin again, and the open streams would fall
 * silent behind them. Confined to that thread.
 */
public final class HandshakeQueue {
  private static final long TURN_MS = 50;

  /** Counted in the thread's turns, so only an idle one gives up waiting for a controller. */
  private static final int PATIENCE_TURNS = 20;

  private final EventLoop loop;

  /** Each connection waits once at most. A controller has a line while one is under way. */
  private final Map<ControllerAddress, Deque<Supplier<CompletableFuture<Void>>>> lines =
      new HashMap<>();

  public HandshakeQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** The dial returns what completes, on this thread, when it has succeeded or failed. */
  void enter(ControllerAddress address, Supplier<CompletableFuture<Void>> dial) {
    boolean isFirst = !lines.containsKey(address);
    var line = lines.computeIfAbsent(address, _ -> new ArrayDeque<>());
    line.add(dial);
    if (isFirst) {
      admitNext(address, line);
    }
  }

  private void admitNext(ControllerAddress address, Deque<Supplier<CompletableFuture<Void>>> line) {
    if (line.isEmpty()) {
      lines.remove(address);
      return;
    }
    CompletableFuture<Void> over = line.remove().get().copy();
    over.thenRunAsync(() -> admitNext(address, line), loop);
    endAfter(PATIENCE_TURNS, over);
  }

  private void endAfter(int turns, CompletableFuture<Void> over) {
    if (turns == 0) {
      over.complete(null);
    } else if (!over.isDone()) {
      loop.schedule(() -> endAfter(turns - 1, over), TURN_MS, TimeUnit.MILLISECONDS);
    }
  }
}

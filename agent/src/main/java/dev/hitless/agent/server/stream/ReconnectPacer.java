package dev.hitless.agent.server.stream;

import io.netty.channel.EventLoopGroup;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Paces the agents of one process that have lost a controller. While it is away only one of them
 * dials at a time, so hundreds cost no more than one. Once it is back, each that hears from it lets
 * the next dial, and so does each period: all at once, their handshakes would hold up the other
 * controllers' orders. Thread-safe.
 */
public final class ReconnectPacer {
  private static final long SHORTEST_PERIOD_MS = 50;

  /**
   * For an agent that has a process to itself. A dial costs it milliseconds, and every agent in the
   * fabric begins just when the other controllers need its prompt answers.
   */
  private static final long LONGEST_PERIOD_MS = 600;

  /** How many periods a dial may stay undecided before another agent tries too. */
  private static final int PATIENCE_PERIODS = 20;

  private final Map<ControllerAddress, Line> lines = new HashMap<>();
  private final Set<ControllerAddress> refusing = ConcurrentHashMap.newKeySet();
  private final EventLoopGroup timer;
  private final long longestPeriodMs;

  /** Each link is in one line, once at most. */
  private static final class Line {
    final Deque<Runnable> waiting = new ArrayDeque<>();
    int patience;
  }

  public ReconnectPacer(EventLoopGroup timer, int agents) {
    longestPeriodMs = Math.max(SHORTEST_PERIOD_MS, LONGEST_PERIOD_MS / agents);
    this.timer = timer;
  }

  /** Runs the dial later, on any thread. It must lead to {@link #reached} or {@link #missed}. */
  synchronized void enqueue(ControllerAddress address, Runnable dial) {
    Line line = lines.get(address);
    if (line == null) {
      line = new Line();
      lines.put(address, line);
      scheduleNext(address, line);
    }
    line.waiting.add(dial);
  }

  /** Whether the last attempt of any of these agents found that port closed. */
  boolean isRefusing(ControllerAddress address) {
    return refusing.contains(address);
  }

  void setRefusing(ControllerAddress address, boolean isRefusing) {
    var _ = isRefusing ? refusing.add(address) : refusing.remove(address);
  }

  synchronized void reached(ControllerAddress address) {
    Line line = lines.get(address);
    if (line != null && !line.waiting.isEmpty()) {
      line.waiting.remove().run();
    }
    missed(address);
  }

  synchronized void missed(ControllerAddress address) {
    Line line = lines.get(address);
    if (line != null) {
      line.patience = 0;
    }
  }

  private void scheduleNext(ControllerAddress address, Line line) {
    long periodMs = ThreadLocalRandom.current().nextLong(SHORTEST_PERIOD_MS, longestPeriodMs + 1);
    timer.schedule(() -> letOneDial(address, line), periodMs, TimeUnit.MILLISECONDS);
  }

  private synchronized void letOneDial(ControllerAddress address, Line line) {
    if (line.waiting.isEmpty()) {
      lines.remove(address);
      return;
    }
    if (--line.patience < 0) {
      line.patience = PATIENCE_PERIODS;
      line.waiting.remove().run();
    }
    scheduleNext(address, line);
  }
}

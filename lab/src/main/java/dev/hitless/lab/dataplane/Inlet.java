package dev.hitless.lab.dataplane;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Queues the frames for one Open vSwitch while it is frozen, and then lets them in one at a time. A
 * switch that woke to full sockets would overrun its own ports, which queue 100 frames, and lose
 * probes that were sent after the pause. See journal/paused-open-vswitch.md.
 */
final class Inlet {
  /** So that the switch does wake up to frames that it has yet to read, and can carry. */
  static final int LEFT_IN_SOCKETS = 32;

  static final int MOST_QUEUED = 10_000;

  private final Executor afterAGap;
  private final Queue<Runnable> queued = new ArrayDeque<>();
  private boolean frozen;
  private boolean draining;
  private int sinceFreezing;

  Inlet(Executor afterAGap) {
    this.afterAGap = afterAGap;
  }

  /**
   * Once the switch runs, a new frame overtakes the queue. Behind it, it could outlive its version,
   * with no fault to blame.
   */
  synchronized void pass(Runnable delivery) {
    if (!frozen || sinceFreezing++ < LEFT_IN_SOCKETS) {
      delivery.run();
    } else if (queued.size() < MOST_QUEUED) {
      queued.add(delivery);
    }
  }

  synchronized void freeze() {
    frozen = true;
    sinceFreezing = 0;
  }

  synchronized void thaw() {
    frozen = false;
    if (!draining) {
      drain();
    }
  }

  private synchronized void drain() {
    draining = !frozen && !queued.isEmpty();
    if (draining) {
      queued.remove().run();
      afterAGap.execute(this::drain);
    }
  }
}

package dev.hitless.controller.server.loop;

import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that wait for the deciding thread, which alone takes them. Those that go ahead stand in
 * both queues, so none of them runs later than its turn. A rebooted switch's hosts are cut off for
 * a dozen passes through here. See journal/bugs/late-returns.md.
 */
final class Inbox {
  /** It does its work only the first time. */
  static final class Task {
    private final long queuedNanos = System.nanoTime();
    private @Nullable Runnable work;

    private Task(Runnable work) {
      this.work = work;
    }

    long queuedNanos() {
      return queuedNanos;
    }

    void run() {
      Runnable due = work;
      work = null;
      if (due != null) {
        due.run();
      }
    }
  }

  private final BlockingQueue<Task> all = new LinkedBlockingQueue<>();
  private final Queue<Task> ahead = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWoken = new AtomicBoolean();

  void add(Runnable work) {
    all.add(new Task(work));
  }

  void addAhead(Runnable work) {
    var task = new Task(work);
    ahead.add(task);
    all.add(task);
  }

  /** Ends the present or the next {@link #await}. */
  void wakeUp() {
    if (isWoken.compareAndSet(false, true)) {
      add(() -> isWoken.set(false));
    }
  }

  /** The oldest task, or null if none comes in that time. */
  @Nullable Task await(long nanos) throws InterruptedException {
    return all.poll(nanos, TimeUnit.NANOSECONDS);
  }

  /**
   * @param mayPass whether a task that goes ahead comes before older ones
   */
  @Nullable Task poll(boolean mayPass) {
    while (ahead.peek() instanceof Task first && first.work == null) {
      ahead.remove();
    }
    Task passing = mayPass ? ahead.poll() : null;
    return passing == null ? all.poll() : passing;
  }

  int size() {
    return all.size();
  }

  long longestWaitNanos() {
    return all.peek() instanceof Task oldest ? System.nanoTime() - oldest.queuedNanos : 0;
  }
}

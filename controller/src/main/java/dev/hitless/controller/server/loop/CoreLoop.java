package dev.hitless.controller.server.loop;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.CoreProgress;
import dev.hitless.controller.core.queue.CallMemoryPool;
import dev.hitless.controller.server.api.AgreedTime;
import dev.hitless.ledger.state.ReadAhead;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.peer.Call;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that runs the core: it takes what has arrived, flushes, and hands on the effects.
 *
 * <p>The inbox never refuses, because the log's records can't be dropped. It is bounded at each
 * source instead: streams by their windows, and records by the log. New calls wait apart from it,
 * in {@link CallLines}. After each batch the core gets the commits that it can begin at once, and a
 * few more calls of any kind.
 */
public final class CoreLoop implements Executor, AutoCloseable {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Under a flood effects go out this often, unless that leaves events under half the time. */
  private static final long MIN_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The further it is behind, the more events share a flush, and the more orders a message. */
  private static final long MAX_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Of new calls, after one batch. What they cost is spent in the flush, so time can't tell. */
  private static final int MAX_TURNS = 32;

  private static final int MAX_CALLS_IN_TURNS = 512;

  /** While it is behind: enough to let in a token that sends little. */
  private static final int MIN_TURNS = 4;

  /** A commit makes some two dozen tasks, so this still lets in more than can be carried out. */
  private static final int TASKS_PER_TURN = 8;

  /** On busy machines batches are long and few, and still the calls must get in. */
  private static final long NANOS_PER_TURN = TimeUnit.MILLISECONDS.toNanos(4);

  /** Beside those turns. Planning so many takes about as long as the longest batch. */
  private static final int MAX_COMMITS_TO_BEGIN = 256;

  /** One log entry may hold a whole backlog, whose first writes shouldn't wait for all of it. */
  private static final long MAX_UNFLUSHED_NANOS = 4 * MAX_BATCH_NANOS;

  private static final long LONG_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Far from 0, which the core takes for long ago. */
  private static final long STOPWATCH_START_MS = 1_000_000_000;

  /** Carries out effects on the deciding thread, without blocking. */
  public interface Outside {
    /** In the middle of a flush, so it must not touch the core. */
    void carryOut(List<Effect> effects);

    void onFlushed(long beganNanos);
  }

  private final Inbox inbox = new Inbox();
  private final CallLines newCalls = new CallLines(System::nanoTime);
  private final CallReadAhead callReadAhead = new CallReadAhead();
  private final long startNanos = System.nanoTime();
  final AgreedTime agreedTime = new AgreedTime();
  private final Controller core;
  private final Thread thread;
  private volatile boolean closed;
  private volatile CoreProgress progress = CoreProgress.NONE;
  private final AtomicReference<@Nullable ClusterHealth> verdict = new AtomicReference<>();
  private @Nullable Outside outside;
  private long lastFlushNanos;
  private long unflushedSinceNanos;
  private boolean behind;

  /** After a failure the core's state can't be trusted, so {@code onFailure} ends the process. */
  public CoreLoop(Controller core, Consumer<Throwable> onFailure) {
    this.core = core;
    thread =
        Thread.ofPlatform()
            .name("decider")
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> onFailure.accept(failure))
            .start(this::run);
  }

  /** Until this is called the core only follows the log: it decides nothing and says nothing. */
  public void connect(Outside to) {
    execute(() -> outside = to);
  }

  @Override
  public void execute(Runnable task) {
    inbox.add(task);
  }

  /**
   * Has a call delivered in its token's turn. Returns false, and does nothing, if it would wait too
   * long. A cancellation never waits, since it is most needed when there are too many calls.
   *
   * @param identity the same for a call that is sent again
   */
  public boolean offer(Call call, Object identity, Runnable delivery) {
    if (call.getKind() == Call.Kind.CANCEL) {
      execute(delivery);
      return true;
    }
    boolean isLookup = call.getKind() != Call.Kind.COMMIT && call.getKind() != Call.Kind.VALIDATE;
    var line = new CallLines.Name(CallMemoryPool.tokenOf(call), isLookup);
    boolean isTaken = newCalls.offer(line, call, identity, delivery);
    // An idle deciding thread would get there first.
    if (isTaken && backlog() > 1) {
      callReadAhead.offer(call);
    }
    inbox.wakeUp();
    return isTaken;
  }

  /** Whenever the core has a new ledger. */
  public void readCallsAhead(ReadAhead ledger) {
    callReadAhead.follow(ledger);
  }

  List<QueuedCommit> commitsInLines() {
    return newCalls.commits();
  }

  /** Whether a commit of that token would wait too long, whichever its tenant is. */
  boolean isCrowdedBy(String token) {
    return newCalls.isTooLong(token);
  }

  /** These tasks keep their order among themselves, and may pass any other. */
  public void executeAhead(Runnable task) {
    inbox.addAhead(task);
  }

  /** For one source, whose tasks go ahead for so long from now, and always keep their order. */
  public Executor aheadFor(Duration time) {
    long untilNanos = System.nanoTime() + time.toNanos();
    return task -> {
      if (System.nanoTime() - untilNanos < 0) {
        executeAhead(task);
      } else {
        execute(task);
      }
    };
  }

  /** For a thread that does a part of this one's work: its failure counts as this one's. */
  public void fail(Throwable failure) {
    execute(
        () -> {
          throw new IllegalStateException(failure);
        });
  }

  public void post(Event event) {
    execute(() -> deliver(event));
  }

  /** On the deciding thread only. */
  public void deliver(Event event) {
    core().on(event, nowMs());
  }

  /** On the deciding thread only. */
  public Controller core() {
    if (Thread.currentThread() != thread) {
      throw new IllegalStateException("the core was touched by " + Thread.currentThread());
    }
    return core;
  }

  public int backlog() {
    return inbox.size() + newCalls.size();
  }

  /** As of the last batch. Any thread. */
  CoreProgress progress() {
    return progress;
  }

  long oldestEventMs() {
    return TimeUnit.NANOSECONDS.toMillis(inbox.longestWaitNanos());
  }

  long cpuMs() {
    return TimeUnit.NANOSECONDS.toMillis(
        ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()));
  }

  /** It passes the inbox by, so that the core never acts on an old verdict. Any thread. */
  void follow(ClusterHealth latest) {
    verdict.set(latest);
  }

  private void run() {
    try {
      while (!closed) {
        runBatch(inbox.await(newCalls.size() == 0 ? TICK_NANOS : 0));
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nobody may interrupt the deciding thread", e);
    }
  }

  private void runBatch(Inbox.@Nullable Task first) {
    long began = System.nanoTime();
    long waitedNanos = first == null ? 0 : began - first.queuedNanos();
    behind = waitedNanos > TICK_NANOS;
    if (behind) {
      deliver(new Event.Lagged(TimeUnit.NANOSECONDS.toMillis(waitedNanos)));
    }
    unflushedSinceNanos = began;
    long longest =
        Math.max(Math.clamp(waitedNanos / 2, MIN_BATCH_NANOS, MAX_BATCH_NANOS), lastFlushNanos);
    int tasks = 0;
    for (Inbox.Task task = first; task != null; tasks++) {
      task.run();
      long spentNanos = System.nanoTime() - began;
      task = spentNanos < longest ? inbox.poll(spentNanos < longest / 2) : null;
    }
    int room = Math.min(core.roomForCommits(), MAX_COMMITS_TO_BEGIN);
    takeTurns(room, room, newCalls::takeTurnOfCommits);
    long sinceTurnsNanos = System.nanoTime() - began + lastFlushNanos;
    long earned = MIN_TURNS + tasks / TASKS_PER_TURN + sinceTurnsNanos / NANOS_PER_TURN;
    int turns = behind ? (int) Math.min(earned, MAX_TURNS) : MAX_TURNS;
    takeTurns(turns, MAX_CALLS_IN_TURNS, newCalls::takeTurn);
    flush();
  }

  private void takeTurns(int maxTurns, int maxCalls, Supplier<List<Runnable>> nextTurn) {
    for (int turns = 0, calls = 0; turns < maxTurns && calls < maxCalls; turns++) {
      List<Runnable> turn = newCalls.size() == 0 ? List.of() : nextTurn.get();
      if (turn.isEmpty()) {
        return;
      }
      turn.forEach(Runnable::run);
      calls += turn.size();
    }
  }

  /**
   * For a task that has more to do, which the core needn't wait for. So a wide commit's writes go
   * out before its records are counted and stored. On the deciding thread only.
   */
  public void flushIfLate(boolean restIsLong) {
    long spentNanos = System.nanoTime() - unflushedSinceNanos;
    long lateNanos = Math.max(behind ? MAX_UNFLUSHED_NANOS : LONG_TASK_NANOS, lastFlushNanos);
    if ((!behind && restIsLong) || spentNanos >= lateNanos) {
      flush();
    }
  }

  private void flush() {
    if (outside != null) {
      long flushing = System.nanoTime();
      deliver(new Event.WallClockRead(System.currentTimeMillis()));
      Optional.ofNullable(verdict.getAndSet(null)).map(Event.Judged::new).ifPresent(this::deliver);
      // When it is behind, larger batches let more orders share a message.
      outside.carryOut(behind ? core.flush(nowMs()) : core.flush(nowMs(), outside::carryOut));
      outside.onFlushed(unflushedSinceNanos);
      progress = core.progress();
      OptionalLong leadMs = core.agreedTimeLeadMs();
      agreedTime.follow(leadMs, nowMs());
      agreedTime.setDisputedMs(leadMs.isEmpty() ? core.clockSkewMs() : 0);
      unflushedSinceNanos = System.nanoTime();
      lastFlushNanos = unflushedSinceNanos - flushing;
    }
  }

  /** The core's stopwatch. Any thread may read it. */
  public long nowMs() {
    return stopwatchMs(System.nanoTime());
  }

  long stopwatchMs(long nanoTime) {
    return STOPWATCH_START_MS + TimeUnit.NANOSECONDS.toMillis(nanoTime - startNanos);
  }

  /** Stops the core deciding. The log's tasks still run, so that the log can be closed. */
  public void disconnect() {
    execute(() -> outside = null);
  }

  @Override
  public void close() {
    closed = true;
  }
}

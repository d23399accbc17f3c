package dev.hitless.controller.server.loop;

import com.google.common.collect.Comparators;
import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.AgreedTime;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.ledger.raft.ReplicatedLog;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.peer.Answer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Where other threads bring their questions for the core, and wait. A query runs on the deciding
 * thread, so it must be quick and return only what is immutable.
 */
public final class CoreQueries {
  private static final Duration READ_PATIENCE = Duration.ofSeconds(5);

  /** A call's room is shared out only once the core has taken it. */
  private static final long MAX_BACKLOG_MS = 2_000;

  private final CoreLoop coreLoop;
  private final ReplicatedLog log;
  private final AtomicLong lastCall = new AtomicLong();
  private final Map<CallId, CompletableFuture<Answer>> waiting = new ConcurrentHashMap<>();

  public CoreQueries(CoreLoop coreLoop, ReplicatedLog log) {
    this.coreLoop = coreLoop;
    this.log = log;
  }

  /** Throws the answer for a client whose call would only lengthen the wait for the core. */
  public void requireKeepingUp() {
    if (coreLoop.oldestEventMs() > MAX_BACKLOG_MS) {
      throw ProblemException.askLater("this controller is seconds behind with its work");
    }
  }

  /** Whether that token's commits wait so long that the next is not worth reading. */
  public boolean isCrowdedBy(Principal caller) {
    return coreLoop.isCrowdedBy(caller.isInLedger() ? caller.tokenKey() : caller.name());
  }

  /** Those that the core has yet to take. A query that follows finds any that it has taken. */
  public List<QueuedCommit> commitsInLines() {
    return coreLoop.commitsInLines();
  }

  /** That reading of {@link System#nanoTime} on the core's stopwatch. */
  public long stopwatchMs(long nanoTime) {
    return coreLoop.stopwatchMs(nanoTime);
  }

  public AgreedTime agreedTime() {
    return coreLoop.agreedTime;
  }

  /** Sends an event that the core doesn't answer. */
  public void tell(Event event) {
    coreLoop.post(event);
  }

  /** Sends an event that the core answers. */
  public Answer ask(Function<CallId, Event> question, Duration patience) {
    return ask(question, answer -> await(answer, patience));
  }

  /** For a call that the core ends at its deadline, if the deciding thread is at work by then. */
  public Answer askWithin(Function<CallId, Event> question, Duration timeLeft) {
    return ask(question, answer -> awaitWhileWorking(answer, timeLeft));
  }

  private Answer awaitWhileWorking(CompletableFuture<Answer> answer, Duration timeLeft) {
    Duration silence = Duration.ofMillis(CallAnswers.SILENCE_MS);
    long lastNanos = System.nanoTime() + timeLeft.plusMillis(CallAnswers.PATIENCE_MS).toNanos();
    boolean done = isDoneWithin(answer, timeLeft);
    while (!done) {
      long batches = coreLoop.progress().batches();
      done = isDoneWithin(answer, silence);
      if (!done
          && (coreLoop.progress().batches() == batches || System.nanoTime() - lastNanos > 0)) {
        throw ProblemException.askElsewhere("this controller is stuck, or far behind");
      }
    }
    return await(answer, Duration.ZERO);
  }

  private Answer ask(
      Function<CallId, Event> question, Function<CompletableFuture<Answer>, Answer> wait) {
    var id = new CallId(lastCall.incrementAndGet());
    var answer = new CompletableFuture<Answer>();
    waiting.put(id, answer);
    try {
      Event event = question.apply(id);
      if (!(event instanceof Event.Called called)) {
        coreLoop.post(event);
      } else if (!coreLoop.offer(called.call(), id, () -> deliverIfAwaited(called))) {
        throw ProblemException.tooManyWaiting();
      }
      return wait.apply(answer);
    } finally {
      waiting.remove(id);
    }
  }

  private void deliverIfAwaited(Event.Called called) {
    if (waiting.containsKey(called.id())) {
      coreLoop.deliver(called);
    }
  }

  /** Sees everything that was committed before the call. */
  public <T> T read(Function<Ledger, T> query) {
    return readWithin(READ_PATIENCE, query);
  }

  /** The same, for a caller that may have less time left. */
  public <T> T readWithin(Duration timeLeft, Function<Ledger, T> query) {
    Duration patience = Comparators.min(timeLeft, READ_PATIENCE);
    return query(log::read, core -> query.apply(core.ledger()), patience);
  }

  /** Returns once this replica has all that was committed before the call. */
  public void catchUp() {
    read(Ledger::adminRevision);
  }

  /** Sees this replica as it is, which may be behind. */
  public <T> T peek(Function<Controller, T> query) {
    return query(coreLoop, query, READ_PATIENCE);
  }

  private <T> T query(Executor when, Function<Controller, T> query, Duration patience) {
    return await(CompletableFuture.supplyAsync(() -> query.apply(coreLoop.core()), when), patience);
  }

  public void deliver(Effect.Reply reply) {
    CompletableFuture<Answer> answer = waiting.get(reply.id());
    if (answer != null) {
      answer.complete(reply.answer());
    }
  }

  /** Tells everybody who still waits that the outcome is unknown. */
  public void abandonAll() {
    var stopping = ProblemException.askElsewhere("this controller is stopping");
    waiting.values().forEach(answer -> answer.completeExceptionally(stopping));
  }

  /** Waits, unless the call is ended first. */
  public static void pause(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException _) {
      throw ProblemException.askElsewhere("the call was ended");
    }
  }

  /** Waits for it to succeed or fail, unless the call is ended first. */
  public static boolean isDoneWithin(CompletableFuture<?> future, Duration patience) {
    try {
      future.get(patience.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | TimeoutException _) {
      return future.isDone();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw ProblemException.askElsewhere("this controller is stopping");
    }
  }

  /** Throws what the future failed with, or that the outcome is unknown if it takes too long. */
  public static <T> T await(CompletableFuture<T> future, Duration patience) {
    try {
      return future.get(patience.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (TimeoutException _) {
      throw ProblemException.askElsewhere(
          "the cluster didn't answer within " + patience.toMillis() + " ms");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw ProblemException.askElsewhere("this controller is stopping");
    }
  }
}

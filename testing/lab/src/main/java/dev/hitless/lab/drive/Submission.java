package dev.hitless.lab.drive;

import dev.hitless.checker.history.Event;
import dev.hitless.client.Outcome;
import dev.hitless.lab.observe.Activity;
import dev.hitless.lab.observe.Recorder;
import dev.hitless.lab.report.CommitTiming;
import dev.hitless.lab.workload.CommitLine;
import dev.hitless.openflow.frame.WallClock;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One commit of a run, which is asked about until it is refused or collected. */
final class Submission {
  /** What all the submissions of a run share. */
  record Context(
      Clients clients,
      JsonCommits json,
      Recorder recorder,
      Activity activity,
      CollectionPolls polls,
      Absences planned,
      long startNanos) {}

  /** An answer which said that it was in force at all edges but those. */
  private record Elsewhere(double atMs, List<String> pending) {}

  /** Such an answer comes at once, so asking again soon would be a load of its own. */
  private static final long MIN_ASKING_GAP_MS = 500;

  private static final Executor AFTER_A_BREATH =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Runnable::run);

  final CommitLine line;
  final String requestId;

  /** It waits to be collected as a caller would, which hastens that. */
  private final boolean demandsCollection;

  private final Context context;
  private CollectionPolls.@Nullable Poll poll;
  private volatile long sentWallNanos;
  private volatile double sentMs = CommitTiming.NEVER;
  private volatile double answeredMs = CommitTiming.NEVER;
  private volatile double inForceMs = CommitTiming.NEVER;
  private volatile double collectedMs = CommitTiming.NEVER;
  private volatile List<CommitTiming.ClientCall> calls = List.of();
  private final List<Elsewhere> elsewhere = new CopyOnWriteArrayList<>();
  private volatile boolean isLanded;
  private volatile int edges;
  private volatile boolean committed;
  private volatile boolean over;

  Submission(CommitLine line, String requestId, boolean demandsCollection, Context context) {
    this.demandsCollection = demandsCollection;
    this.line = line;
    this.requestId = requestId;
    this.context = context;
  }

  void send(CommitRequest request) {
    context.activity().onSubmitted(line.tenant());
    sentWallNanos = WallClock.nanos();
    sentMs = nowMs();
    ask(request);
  }

  boolean wasSent() {
    return sentMs != CommitTiming.NEVER;
  }

  boolean isOver() {
    return over;
  }

  /** Answers that come after this are ignored. */
  synchronized void abandon() {
    end();
  }

  long sentWallNanos() {
    return sentWallNanos;
  }

  /** How many switches had to be written to: those that it names, or all that flip. */
  int switchesTouched() {
    return Math.max(line.switches(), edges);
  }

  CommitTiming timing(Absences absences) {
    double excusedMs =
        elsewhere.stream()
            .filter(answer -> absences.excuse(answer.pending(), answer.atMs()))
            .mapToDouble(Elsewhere::atMs)
            .findFirst()
            .orElse(CommitTiming.NEVER);
    return new CommitTiming(
        requestId,
        line.label(),
        line.expectation(),
        line.atMs(),
        sentMs,
        Math.min(answeredMs, excusedMs),
        Math.min(inForceMs, excusedMs),
        inForceMs,
        collectedMs,
        committed,
        line.tenant(),
        calls);
  }

  private void ask(CommitRequest request) {
    if (over) {
      return;
    }
    String unparsed = line.unparsed();
    CompletableFuture<Outcome> answer =
        unparsed == null
            ? commit(request)
            : context.json().send(line.tenant(), requestId, request.getWait(), unparsed);
    answer.thenAccept(outcome -> onAnswer(outcome, () -> ask(request)));
  }

  private CompletableFuture<Outcome> commit(CommitRequest request) {
    double madeMs = nowMs();
    return context
        .clients()
        .of(line.tenant())
        .commitTimed(request)
        .thenApply(
            timed -> {
              var call =
                  new CommitTiming.ClientCall(
                      madeMs, nowMs(), timed.attempts(), timed.atControllers());
              calls = Stream.concat(calls.stream(), Stream.of(call)).toList();
              return timed.outcome();
            });
  }

  /** Once it is committed the request id says it all, and a large change needn't travel again. */
  private void await(CommitState state) {
    if (!over) {
      context
          .clients()
          .of(line.tenant())
          .await(line.tenant(), requestId, state)
          .thenAccept(outcome -> onAnswer(outcome, () -> await(state)));
    }
  }

  private synchronized void onAnswer(Outcome outcome, Runnable askAgain) {
    double nowMs = nowMs();
    if (over) {
      return;
    }
    Event.Outcome kind = Answers.kind(outcome);
    record(outcome, kind);
    if ((kind.inForce() || kind == Event.Outcome.REFUSED) && answeredMs == CommitTiming.NEVER) {
      answeredMs = nowMs;
      inForceMs = kind.inForce() ? nowMs : CommitTiming.NEVER;
      land();
    }
    if (outcome instanceof Outcome.Committed made && made.isInForceElsewhere()) {
      List<String> pending = made.status().getPendingSwitchesList();
      elsewhere.add(new Elsewhere(nowMs, pending));
      land();
      double waitMs = context.planned().backAtMs(pending, nowMs) - nowMs;
      CompletableFuture.delayedExecutor(
              (long) Math.max(MIN_ASKING_GAP_MS, waitMs), TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> await(CommitState.IN_FORCE));
      return;
    }
    switch (kind) {
      case COLLECTED -> {
        collectedMs = nowMs;
        end();
      }
      case REFUSED -> end();
      case IN_FORCE -> followCollection();
      case COMMITTED -> AFTER_A_BREATH.execute(() -> await(CommitState.IN_FORCE));
      case UNKNOWN, NOT_FOUND -> AFTER_A_BREATH.execute(askAgain);
    }
  }

  private void land() {
    if (!isLanded) {
      isLanded = true;
      context.activity().onAnswered(line.tenant());
    }
  }

  private void followCollection() {
    if (demandsCollection) {
      await(CommitState.COLLECTED);
    } else if (poll == null) {
      poll = context.polls().begin(line.tenant(), () -> await(CommitState.IN_FORCE));
    } else {
      poll.onNotYet();
    }
  }

  boolean demandsCollection() {
    return demandsCollection;
  }

  private void record(Outcome outcome, Event.Outcome kind) {
    long nanos = WallClock.nanos();
    if (outcome instanceof Outcome.Committed(CommitStatus status)) {
      context.recorder().learn(status.getTenantNumber(), line.tenant());
      committed = true;
      edges = Math.max(edges, status.getEdgeCount());
      if (status.getInForceElsewhere()) {
        List<String> pending = List.copyOf(status.getPendingSwitchesList());
        context
            .recorder()
            .recordSoon(
                () ->
                    new Event.InForceElsewhere(line.tenant(), nanos, status.getVersion(), pending));
      }
    }
    context
        .recorder()
        .recordSoon(
            () ->
                new Event.Answered(
                    line.tenant(),
                    requestId,
                    nanos,
                    kind,
                    Answers.version(outcome),
                    Answers.describe(outcome)));
  }

  private double nowMs() {
    return (System.nanoTime() - context.startNanos()) / 1e6;
  }

  private void end() {
    over = true;
    if (poll != null) {
      context.polls().end(poll);
    }
  }
}

package dev.hitless.lab.drive;

import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.observe.BusyTenants;
import dev.hitless.lab.workload.CommitLine;
import dev.hitless.lab.workload.Workload.Scheduled;
import dev.hitless.wire.api.CommitRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Submits commits on schedule, whether or not earlier ones have been answered. */
final class CommitDriver {
  /** A large request takes milliseconds to build, so it gets a thread and a head start. */
  private static final long HEAD_START_NANOS = 200_000_000;

  /** Of so many commits, one waits to be collected. */
  private static final int ONE_DEMAND_IN = 100;

  private final List<Submission> submissions = new ArrayList<>();

  /** When each fault began, in nanoseconds after the start. */
  private final Map<Scheduled, CompletableFuture<Long>> beginnings = new HashMap<>();

  private final long startNanos;
  private final BusyTenants landing;
  private final int mostUnanswered;
  private volatile boolean gaveUp;

  CommitDriver(
      List<CommitLine> lines,
      Submission.Context context,
      List<Scheduled> faults,
      int mostUnanswered) {
    faults.forEach(fault -> beginnings.put(fault, new CompletableFuture<>()));
    this.mostUnanswered = mostUnanswered;
    landing = context.activity().landing();
    startNanos = context.startNanos();
    for (CommitLine line : lines) {
      int number = submissions.size() + 1;
      submissions.add(new Submission(line, "r-" + number, number % ONE_DEMAND_IN == 1, context));
    }
  }

  /** In the order of the workload's lines. */
  List<Submission> submissions() {
    return submissions;
  }

  void onBeginning(Scheduled fault) {
    Objects.requireNonNull(beginnings.get(fault)).complete(System.nanoTime() - startNanos);
  }

  /** Returns once the last one is sent, or too many are unanswered. */
  void submitAll() {
    try (var progress = new Progress("Committing", submissions.size());
        ExecutorService senders =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory())) {
      Runnable large =
          () -> {
            for (Submission next : ofSize(true)) {
              Waiting.untilNanos(gaveUp ? System.nanoTime() : dueNanos(next) - HEAD_START_NANOS);
              senders.execute(() -> sendWhenDue(next, progress));
            }
          };
      Parallel.run(large, () -> ofSize(false).forEach(next -> sendWhenDue(next, progress)));
    }
  }

  /** Waits until all are refused or collected, and gives up on those that aren't by the limit. */
  void finish(Duration limit) {
    Waiting.within(limit, () -> submissions.reversed().stream().allMatch(Submission::isOver));
    submissions.forEach(Submission::abandon);
  }

  private List<Submission> ofSize(boolean large) {
    return submissions.stream().filter(one -> one.line.large() == large).toList();
  }

  private void sendWhenDue(Submission submission, Progress progress) {
    if (gaveUp || landing.commitCount() >= mostUnanswered) {
      gaveUp = true;
      submission.abandon();
      return;
    }
    CommitRequest request = submission.line.request(submission.requestId);
    Waiting.untilNanos(dueNanos(submission));
    submission.send(request);
    progress.advance(1);
  }

  /** Waits for any fault that holds it. The commits that were held keep their distances. */
  private long dueNanos(Submission submission) {
    long delayNanos = 0;
    for (var fault : beginnings.entrySet()) {
      long fromMs = fault.getKey().holdsCommitsFromMs();
      if (fromMs <= submission.line.atMs()) {
        delayNanos = Math.max(delayNanos, fault.getValue().join() - fromMs * 1_000_000);
      }
    }
    return startNanos + delayNanos + (long) (submission.line.atMs() * 1e6);
  }
}

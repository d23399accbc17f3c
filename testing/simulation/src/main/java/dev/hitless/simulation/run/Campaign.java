package dev.hitless.simulation.run;

import dev.hitless.simulation.engine.Coverage;
import dev.hitless.simulation.engine.Timeline;
import dev.hitless.simulation.run.Simulation.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Runs consecutive seeds in parallel. Seeds start in order, so the lowest one that fails is always
 * found, however the threads are scheduled.
 */
final class Campaign {
  private final List<Outcome> failures = new ArrayList<>();
  private final Coverage coverage = Simulation.expectedPaths();
  private final AtomicLong started = new AtomicLong();
  private final long firstSeed;
  private final long seeds;
  private final Selection selection;
  private final int mostFailures;
  private long finished;

  private Campaign(long firstSeed, long seeds, Selection selection, int mostFailures) {
    this.firstSeed = firstSeed;
    this.seeds = seeds;
    this.selection = selection;
    this.mostFailures = mostFailures;
  }

  /** Starts no more seeds once that many have failed. */
  static Campaign run(
      long firstSeed, long seeds, Selection selection, int threads, int mostFailures) {
    var campaign = new Campaign(firstSeed, seeds, selection, mostFailures);
    List<? extends Future<?>> workers;
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      workers = Stream.generate(() -> pool.submit(campaign::work)).limit(threads).toList();
    }
    for (Future<?> worker : workers) {
      if (worker.state() != Future.State.SUCCESS) {
        throw new IllegalStateException("the simulation itself failed", worker.exceptionNow());
      }
    }
    return campaign;
  }

  private void work() {
    for (long next; goesOn() && (next = started.getAndIncrement()) < seeds; ) {
      add(Simulation.run(firstSeed + next, selection, Timeline.discarded()));
    }
  }

  private synchronized boolean goesOn() {
    return failures.size() < mostFailures;
  }

  private synchronized void add(Outcome outcome) {
    finished++;
    coverage.addAll(outcome.coverage());
    if (outcome.failure().isPresent()) {
      failures.add(outcome);
    }
  }

  synchronized long seedsRun() {
    return finished;
  }

  /** Lowest seed first. */
  synchronized List<Outcome> failures() {
    return failures.stream().sorted(Comparator.comparingLong(Outcome::seed)).toList();
  }

  synchronized Coverage coverage() {
    return coverage;
  }
}

package dev.hitless.lab.fault;

import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Tap;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.observe.Observer;
import dev.hitless.lab.process.Build;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.workload.Workload.Scheduled;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Does a workload's faults to a lab on this machine, each at its time, whether or not earlier ones
 * are over, unless it says so.
 *
 * @param upgrades the builds that successive upgrades go to; the last serves for all later ones
 */
public record Injector(
    Lab lab, Network network, List<Scheduled> schedule, List<Build> upgrades, FaultLog log)
    implements Faults {

  @Override
  public void beforeClockStarts() {
    lab.controllers().requireTestDisks();
    if (schedule.stream().map(Scheduled::fault).anyMatch(Equipment::needsOldDisk)) {
      lab.controllers().keepOldDisks();
    }
  }

  @Override
  public Tap inFrontOf(Tap tap) {
    return network.cables().map(cables -> cables.inFrontOf(tap)).orElse(tap);
  }

  @Override
  public void run(
      long startNanos,
      Observer observer,
      Supplier<String> leader,
      Consumer<Scheduled> onBeginning) {
    var runner = new FaultRunner(lab, network, Optional.of(observer), log, leader);
    Map<Scheduled, CompletableFuture<Void>> ends = new IdentityHashMap<>();
    schedule.forEach(one -> ends.put(one, new CompletableFuture<>()));
    Parallel.forEach(
        schedule,
        schedule.size(),
        one -> {
          try {
            Waiting.untilNanos(startNanos + TimeUnit.MILLISECONDS.toNanos(one.atMs()));
            ends.forEach(
                (other, end) -> {
                  if (one.afterEarlier() && other.atMs() < one.atMs()) {
                    end.join();
                  }
                });
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            Progress.say("%7.1f s  %s".formatted(seconds, one.fault().name()));
            onBeginning.accept(one);
            log.add(runner.inflict(one.fault(), nextBuild(one), one.atMs(), new Cancellation()));
          } finally {
            Objects.requireNonNull(ends.get(one)).complete(null);
          }
        });
  }

  private Jvm nextBuild(Scheduled upgrade) {
    Jvm first = lab.site().jvm();
    long earlier =
        schedule.stream()
            .filter(one -> one.fault().name().equals(upgrade.fault().name()))
            .filter(one -> one.atMs() < upgrade.atMs())
            .count();
    return upgrades.isEmpty()
        ? first
        : first.withBuild(upgrades.get((int) Math.min(earlier, upgrades.size() - 1)));
  }
}

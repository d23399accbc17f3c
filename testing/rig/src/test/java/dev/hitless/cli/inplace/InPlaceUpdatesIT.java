package dev.hitless.cli.inplace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Json;
import dev.hitless.checker.verdict.Breach;
import dev.hitless.checker.verdict.Verdict;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.command.CheckCommand;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.dataplane.Tap;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.OwnLab;
import dev.hitless.lab.generate.Generator;
import dev.hitless.lab.generate.Recipe;
import dev.hitless.lab.generate.Scenario;
import dev.hitless.lab.observe.Activity;
import dev.hitless.lab.observe.Observer;
import dev.hitless.lab.observe.Prober;
import dev.hitless.lab.observe.Recorder;
import dev.hitless.lab.observe.TableWatch;
import dev.hitless.lab.workload.JsonLines;
import dev.hitless.lab.workload.Workload;
import dev.hitless.openflow.frame.WallClock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The lab's own probes and checker, against real switches that are updated the usual way. */
class InPlaceUpdatesIT {
  private static final int PROBES_PER_SECOND = 2_000;
  private static final int PROBES_BETWEEN_SWITCHES = 16;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path folder;

  private final Activity activity = new Activity();
  private final Map<String, Integer> versions = new HashMap<>();
  private final AtomicLong probesSent = new AtomicLong();

  @ParameterizedTest
  @EnumSource(Dataplane.class)
  void mixesAndDropsAreCaughtAndOnlyWhileUpdatesAreUnderWay(Dataplane dataplane) {
    Generator.write(
        Recipe.of(Scenario.STEADY, 0.0001, 1).lasting(10).atRate(20), folder.resolve("workload"));
    Workload workload = Workload.in(folder.resolve("workload"));
    try (var own = new OwnLab(folder.resolve("lab"), workload, dataplane)) {
      Lab lab = own.lab();
      lab.switches().start(lab.site().layout().groups());
      try (var updater = new InPlaceUpdater(workload.fabric(), lab.switches()::openflow)) {
        workload
            .tenantFiles()
            .forEach(file -> changes(file).forEach(policy -> updater.apply(policy, () -> {})));

        Verdict atRest = probe(lab, workload, updater, List.of());
        assertThat(atRest.clean()).as(atRest.describe()).isTrue();
        assertThat(atRest.probesSent()).isGreaterThanOrEqualTo(1_000);

        Verdict updating = probe(lab, workload, updater, changes(workload.commitFile()));
        System.out.println(updating.describe());
        assertThat(updating.count(Breach.MIXED)).isPositive();
        assertThat(updating.count(Breach.DROPPED)).isPositive();
      }
    }
  }

  private Verdict probe(Lab lab, Workload workload, InPlaceUpdater updater, List<Change> commits) {
    Path history = lab.site().dir().history();
    try (var recorder = new Recorder(history, workload.fabric())) {
      for (JsonLines file : workload.tenantFiles()) {
        for (Change policy : changes(file)) {
          recorder.learn(updater.number(policy.tenant()), policy.tenant());
          recorder.record(new Event.Loaded(policy));
          versions.put(policy.tenant(), 1);
        }
      }
      boolean traced = Dataplane.named(lab.site().layout().dataplane()).isTransparent();
      var prober =
          new Prober(workload.probes(), activity, recorder, PROBES_PER_SECOND, PATIENCE, traced);
      var tables = new TableWatch(recorder, activity, workload.fabric());
      try (var observer = new Observer(lab.describe(), recorder, prober, tables)) {
        Tap tap = counting(observer.tap());
        Runnable update =
            () -> {
              awaitMore(1_000);
              commits.forEach(change -> commit(change, updater, recorder));
              prober.stop();
            };
        Parallel.run(() -> prober.run(tap), update);
      }
    }
    return CheckCommand.check(history);
  }

  private void commit(Change change, InPlaceUpdater updater, Recorder recorder) {
    String tenant = change.tenant();
    int version = versions.merge(tenant, 1, Integer::sum);
    String id = "r-" + version;
    recorder.learn(updater.number(tenant), tenant);
    recorder.record(
        new Event.Submitted(
            id, WallClock.nanos(), change, Event.Expectation.COMMIT, Event.Submitted.NO_BASE));
    activity.landing().enter(tenant);
    updater.apply(change, () -> awaitMore(PROBES_BETWEEN_SWITCHES));
    activity.landing().leave(tenant);
    recorder.record(
        new Event.Answered(tenant, id, WallClock.nanos(), Event.Outcome.IN_FORCE, version, ""));
  }

  private static List<Change> changes(JsonLines file) {
    return file.parseAll(Json::change);
  }

  private Tap counting(Tap tap) {
    return tap.sendingBy(
        (switchId, port, frame) -> {
          probesSent.incrementAndGet();
          return tap.send(switchId, port, frame);
        });
  }

  /** The test waits for probes rather than for time, so that a slow machine shows the same. */
  private void awaitMore(int probes) {
    long enough = probesSent.get() + probes;
    Waiting.require(PATIENCE, () -> probesSent.get() >= enough, () -> "no probes are being sent");
  }
}

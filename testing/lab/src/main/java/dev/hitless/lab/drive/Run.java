package dev.hitless.lab.drive;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.model.Json;
import dev.hitless.lab.LabException;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Coverage;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.dataplane.Tap;
import dev.hitless.lab.deploy.Health;
import dev.hitless.lab.deploy.WitnessServers;
import dev.hitless.lab.fault.Excuses;
import dev.hitless.lab.fault.Faults;
import dev.hitless.lab.fault.Span;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.observe.Activity;
import dev.hitless.lab.observe.BlindSpots;
import dev.hitless.lab.observe.FinalTables;
import dev.hitless.lab.observe.Gauges;
import dev.hitless.lab.observe.Observer;
import dev.hitless.lab.observe.Prober;
import dev.hitless.lab.observe.Recorder;
import dev.hitless.lab.observe.TableWatch;
import dev.hitless.lab.observe.Witnesses;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.report.Measurements;
import dev.hitless.lab.report.Report;
import dev.hitless.lab.report.RequestTiming;
import dev.hitless.lab.report.Spread;
import dev.hitless.lab.workload.ExpectedChanges;
import dev.hitless.lab.workload.Fault;
import dev.hitless.lab.workload.Traffic;
import dev.hitless.lab.workload.Workload;
import dev.hitless.openflow.frame.WallClock;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.CommitStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Drives one workload through a lab that is up, and writes down all that happens. */
public final class Run {
  /**
   * @param supervisor of the processes that this command started, if any
   * @param countdown time for other hosts to be told when the clock starts
   * @param mostUnanswered with so many commits unanswered, the rest are not sent
   * @param remembered how long the controllers must know a request id
   */
  public record Setup(
      LabFile lab,
      LabDir dir,
      Supervisor supervisor,
      Traffic traffic,
      Faults faults,
      int probeRate,
      Duration warmUp,
      Duration countdown,
      int mostUnanswered,
      Duration remembered) {}

  private static final Duration LEAD_IN = Duration.ofMillis(500);
  private static final Duration ANSWER_LIMIT = Duration.ofMinutes(2);
  private static final Duration SETTLE_LIMIT = Duration.ofMinutes(1);

  private static final Duration QUIET = Duration.ofMillis(1500);

  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(10);

  private final Setup setup;
  private final Cluster cluster;
  private final Recorder recorder;
  private final Activity activity = new Activity();
  private final TableWatch tables;
  private final Prober prober;
  private final Map<String, Spread> floors = new TreeMap<>();
  private final List<RequestTiming> requestTimings = new ArrayList<>();
  private final List<String> troubles = new ArrayList<>();

  private Report.Moves moves = new Report.Moves(0, 0);
  private volatile long forgotten;

  private Run(Setup setup, Cluster cluster, Recorder recorder) {
    this.setup = setup;
    this.cluster = cluster;
    this.recorder = recorder;
    tables = new TableWatch(recorder, activity, setup.traffic().workload().fabric());
    Duration patience = PROBE_PATIENCE.plus(timePaused(setup.faults()));
    prober =
        new Prober(
            setup.traffic().probes(),
            activity,
            recorder,
            setup.probeRate(),
            patience,
            Dataplane.named(setup.lab().dataplane()).isTransparent());
  }

  /** Afterwards the history is complete in the lab's folder. */
  public static Measurements drive(Setup setup) {
    try (var cluster = new Cluster(setup.lab());
        var recorder = new Recorder(setup.dir().history(), setup.traffic().workload().fabric())) {
      return new Run(setup, cluster, recorder).drive();
    }
  }

  private Measurements drive() {
    try (var gauges =
            new Gauges(setup.supervisor()::children, setup.dir()::controllerDisk, tables);
        var observer = new Observer(setup.lab(), recorder, prober, tables);
        var polls = new CollectionPolls(activity);
        var clients = new Clients(cluster.client(), setup.lab(), setup.traffic())) {
      Report.Load load = new Loader(cluster, this::onLoaded).load(setup.traffic().workload());
      prepare(observer);
      ClusterStatus before = cluster.status();
      countDown();
      long startNanos = System.nanoTime() + LEAD_IN.toNanos();
      long startWallNanos = WallClock.nanos() + LEAD_IN.toNanos();
      var commits =
          new CommitDriver(
              setup.traffic().commits(),
              new Submission.Context(
                  clients,
                  new JsonCommits(setup.lab()),
                  recorder,
                  activity,
                  polls,
                  Absences.planned(setup.faults().schedule()),
                  startNanos),
              setup.faults().schedule(),
              setup.mostUnanswered());
      Tap tap = setup.faults().inFrontOf(observer.tap());
      var requests = new RequestDriver(clients, startNanos);
      Parallel.run(() -> prober.run(tap), () -> play(commits, requests, startNanos, observer));
      var span = new Span(startWallNanos, WallClock.nanos());
      Coverage coverage = observer.tap().coverage();
      noting(() -> moves = movesSince(before));
      Witnesses witnesses = completeHistory(commits.submissions(), before.getLevel());
      troubles.addAll(setup.supervisor().crashes());
      Absences absences = Absences.logged(setup.faults().log(), startWallNanos);
      return new Measurements(
          span,
          moves,
          load,
          commits.submissions().stream().map(one -> one.timing(absences)).toList(),
          commits.submissions().stream()
              .filter(Submission::demandsCollection)
              .map(one -> one.timing(absences))
              .toList(),
          requestTimings,
          forgotten,
          floors,
          setup.faults().log().occurrences(),
          witnesses,
          tables,
          gauges,
          cluster.client().counters(),
          troubles,
          coverage.clocks(),
          blindSpots(span, coverage, witnesses));
    }
  }

  private void countDown() {
    if (setup.countdown().isPositive()) {
      long startMs = System.currentTimeMillis() + setup.countdown().plus(LEAD_IN).toMillis();
      Progress.say("The clock starts at " + startMs + " ms of Unix time");
      Waiting.pause(setup.countdown());
    }
  }

  private List<String> blindSpots(Span span, Coverage coverage, Witnesses witnesses) {
    var spots =
        new BlindSpots(span.fromNanos(), span.untilNanos(), excuses().events(recorder::name));
    List<String> switchIds = setup.lab().switches().stream().map(LabFile.Switch::id).toList();
    return Stream.of(
            spots.ofDriver(prober.longestStall()),
            spots.ofSwitches(coverage.gaps()),
            spots.ofAgents(switchIds, witnesses.switches()))
        .flatMap(Optional::stream)
        .toList();
  }

  private Report.Moves movesSince(ClusterStatus before) {
    ClusterStatus now = cluster.status();
    return Report.Moves.of(now.getTerm() - before.getTerm(), now.getEpoch() - before.getEpoch());
  }

  private void onLoaded(String line, CommitStatus status) {
    recorder.learn(status.getTenantNumber(), status.getTenant());
    recorder.record(new Event.Loaded(Json.change(line)));
  }

  private void prepare(Observer observer) {
    if (cluster.tenants().stream().anyMatch(tenant -> tenant.getVersion() > 1)) {
      throw new LabException("this lab's tenants have been changed, and a run needs a fresh one");
    }
    Progress.say("Warming up for " + setup.warmUp().toSeconds() + " s");
    List<String> ids = setup.lab().switches().stream().map(LabFile.Switch::id).toList();
    Parallel.run(
        () -> new WarmUp(cluster.client(), ids).run(setup.warmUp()),
        () -> prober.warmUp(observer.tap(), setup.warmUp()));
    // The garbage of loading is the lab's own, and shouldn't be collected on the system's time.
    System.gc();
    setup.faults().beforeClockStarts();
    Waiting.require(SETTLE_LIMIT, () -> tables.quietFor(QUIET), () -> "the tables still change");
    observer.watchTables();
  }

  private void play(
      CommitDriver commits, RequestDriver requests, long startNanos, Observer observer) {
    try (var timer = Executors.newSingleThreadScheduledExecutor()) {
      if (!setup.faults().schedule().isEmpty()) {
        // So that a fault that begins during an election knows who led last.
        timer.scheduleWithFixedDelay(cluster::leader, 0, 500, TimeUnit.MILLISECONDS);
      }
      Parallel.run(
          commits::submitAll,
          () -> requestTimings.addAll(requests.sendAll(setup.traffic().requests())),
          () ->
              noting(
                  () ->
                      setup
                          .faults()
                          .run(startNanos, observer, cluster::leader, commits::onBeginning)));
    }
    Progress.say("Waiting for the fabric to settle");
    commits.finish(ANSWER_LIMIT);
    noting(this::requireControllersReady);
    noting(() -> floors.putAll(Floors.measure(cluster.client(), commits.submissions())));
    // Probes go on past the last excuse, to show that what was rebuilt or mended works.
    Waiting.pause(Duration.ofNanos(Math.max(0, excuses().lastNanos() - WallClock.nanos())));
    Waiting.pause(LEAD_IN);
    Waiting.within(SETTLE_LIMIT, () -> tables.quietFor(QUIET));
    prober.stop();
  }

  private void requireControllersReady() {
    var health = new Health(Path.of(setup.lab().ca()));
    for (LabFile.Controller one : setup.lab().controllers()) {
      if (one.pid() != null) {
        Waiting.require(
            SETTLE_LIMIT, () -> health.isReady(one.url()), () -> one.name() + " isn't ready");
      }
    }
  }

  private Witnesses completeHistory(List<Submission> submissions, int firstLevel) {
    Workload workload = setup.traffic().workload();
    UnaryOperator<String> expected =
        firstLevel == FormatLevel.SUPPORTED
            ? new ExpectedChanges(workload)::of
            : UnaryOperator.identity();
    var answers = new FinalAnswers(cluster, recorder, submissions);
    noting(answers::recordVersions);
    Parallel.run(
        () -> answers.recordChanges(workload.commitFile(), expected),
        () -> forgotten = answers.recordOutcomes(setup.remembered()),
        () -> noting(() -> FinalTables.record(setup.lab().switches(), recorder)));
    excuses().events(recorder::name).forEach(recorder::record);
    return Witnesses.read(WitnessServers.collect(setup.dir()), recorder::record);
  }

  private Excuses excuses() {
    return new Excuses(setup.faults().log(), setup.lab().controllers().size());
  }

  /** The run fails if this step does, but goes on, because its history will say why. */
  private void noting(Runnable step) {
    try {
      step.run();
    } catch (LabException trouble) {
      Progress.say("Trouble: " + trouble.getMessage());
      troubles.add(trouble.getMessage());
    }
  }

  private static Duration timePaused(Faults faults) {
    return faults.schedule().stream()
        .map(one -> one.fault() instanceof Fault.Freeze pause ? pause.length() : Duration.ZERO)
        .max(Duration::compareTo)
        .orElse(Duration.ZERO);
  }
}

package dev.hitless.lab.report;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.hitless.checker.verdict.Breach;
import dev.hitless.checker.verdict.Finding;
import dev.hitless.checker.verdict.Verdict;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.fault.FaultLog.Occurrence;
import dev.hitless.lab.fault.Span;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.observe.Gauges;
import dev.hitless.lab.observe.Tally;
import dev.hitless.lab.workload.Fault;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Makes a run's report of what was measured and what the checker found. */
public record Reporter(Measurements run, Verdict verdict, LabFile lab) {
  /** Repair that a fault causes may come this long after it. */
  private static final Duration AFTERMATH = Duration.ofSeconds(5);

  private static final Duration LONGEST_REFILL = Duration.ofSeconds(30);
  private static final int SLOWEST_LISTED = 100;
  private static final int NAMES_LISTED = 5;

  public Report report(Path workload, Minimums minimums) {
    List<String> failures = failures(minimums);
    double seconds = run.ms(run.span().untilNanos()) / 1000;
    var bystanders =
        new Bystanders(
            run.commits(), run.requests(), run.faults().stream().map(this::period).toList());
    List<Report.FaultCost> faults =
        run.faults().stream().map(fault -> cost(fault, bystanders)).toList();
    return new Report(
        failures.isEmpty() && run.unobserved().isEmpty(),
        failures,
        run.unobserved(),
        commits(),
        byClass(CommitTiming::wasSent, Reporter::counts),
        withAll(CommitTiming::expectsCommit, CommitTiming::latencyMs),
        withAll(CommitTiming::wasSent, CommitTiming::answerLatencyMs),
        bystanders.byCompany(),
        requests(),
        Throughput.byLabel(run.commits()),
        collection(run.commits()),
        collection(run.demandingCollection()),
        Spread.of(commits(CommitTiming::wasRefused).mapToDouble(c -> c.answeredMs() - c.atMs())),
        Spread.of(commits(CommitTiming::wasSent).mapToDouble(c -> c.sentMs() - c.atMs())),
        run.floors(),
        Breakdown.typicalByLabel(run.commits()),
        new Report.Probes(
            verdict.probesSent(), verdict.probesExcused(), (long) (verdict.probesSent() / seconds)),
        counts(true),
        verdict.findings().stream().map(Finding::toString).toList(),
        faults,
        repair(run.span().fromNanos(), run.span().untilNanos()),
        run.moves(),
        run.load(),
        run.gauges().peakMiB(),
        HostLoad.over(samples()),
        run.client(),
        new Report.Setting(
            workload.toString(),
            lab.dataplane(),
            lab.controllers().size(),
            lab.switches().size(),
            (int) lab.switches().stream().map(LabFile.Switch::frames).distinct().count(),
            run.witnesses().switches().size(),
            Parallel.CORES,
            run.span().fromNanos() / 1_000_000,
            Spread.round(seconds)),
        run.clocks(),
        slowest(faults),
        timeline());
  }

  private List<String> failures(Minimums minimums) {
    List<String> failures = new ArrayList<>();
    for (Breach breach : Breach.values()) {
      if (verdict.count(breach) > 0) {
        failures.add(breach.reportName() + ": " + verdict.count(breach));
      }
    }
    failures.addAll(run.troubles());
    run.requests().stream()
        .filter(one -> one.failure() != null)
        .forEach(one -> failures.add(one.label() + " at " + one.atMs() + " ms: " + one.failure()));
    long judged = verdict.probesSent() - verdict.probesExcused();
    failures.addAll(minimums.shortfalls(verdict.committed(), judged, run.faults().size()));
    return failures;
  }

  private Map<String, Long> commits() {
    Map<String, Long> commits = new LinkedHashMap<>();
    commits.put("submitted", verdict.submitted());
    commits.put("committed", verdict.committed());
    commits.put("refused", verdict.refused());
    commits.putAll(counts(false));
    commits.put("unsent", commits(one -> !one.wasSent()).count());
    commits.put("forgotten", run.forgotten());
    return commits;
  }

  private Map<String, Long> counts(boolean ofViolations) {
    Map<String, Long> counts = new LinkedHashMap<>();
    Stream.of(Breach.values())
        .filter(breach -> breach.isViolation() == ofViolations)
        .forEach(breach -> counts.put(breach.reportName(), verdict.count(breach)));
    return counts;
  }

  private static Spread collection(List<CommitTiming> commits) {
    return Spread.of(
        commits.stream().filter(CommitTiming::wasInForce).mapToDouble(CommitTiming::collectionMs));
  }

  private <T> Map<String, T> byClass(
      Predicate<CommitTiming> which, Function<List<CommitTiming>, T> summary) {
    return commits(which.and(one -> !one.label().isEmpty()))
        .collect(
            groupingBy(CommitTiming::label, TreeMap::new, collectingAndThen(toList(), summary)));
  }

  private Map<String, Spread> withAll(
      Predicate<CommitTiming> which, ToDoubleFunction<CommitTiming> ms) {
    Map<String, Spread> spreads = byClass(which, some -> Spread.of(some.stream().mapToDouble(ms)));
    spreads.put("all", Spread.of(commits(which).mapToDouble(ms)));
    return spreads;
  }

  private static Report.Counts counts(List<CommitTiming> commits) {
    return new Report.Counts(
        commits.size(),
        commits.stream().filter(CommitTiming::committed).count(),
        commits.stream().filter(CommitTiming::wasRefused).count());
  }

  private List<Gauges.Sample> samples() {
    return run.gauges().samples().stream().filter(one -> run.span().contains(one.nanos())).toList();
  }

  private Map<String, Spread> requests() {
    Map<String, Spread> latencies = new TreeMap<>();
    run.requests().stream()
        .collect(groupingBy(RequestTiming::label))
        .forEach(
            (label, ofClass) ->
                latencies.put(
                    label, Spread.of(ofClass.stream().mapToDouble(RequestTiming::latencyMs))));
    return latencies;
  }

  private Bystanders.Period period(Occurrence fault) {
    return new Bystanders.Period(
        run.ms(fault.span().fromNanos()), run.ms(fault.span().untilNanos()));
  }

  private Report.FaultCost cost(Occurrence fault, Bystanders bystanders) {
    double fromMs = run.ms(fault.span().fromNanos());
    double untilMs = run.ms(fault.span().untilNanos());
    Spread during =
        latency(
            commits(
                one -> one.expectsCommit() && one.atMs() <= untilMs && one.answeredMs() >= fromMs));
    List<String> hit = new ArrayList<>(fault.hit());
    if (fault.fault() instanceof Fault.KillController kill) {
      hit.add("disk " + kill.disk().name().toLowerCase(Locale.ROOT));
    }
    if (fault.fault() instanceof Fault.SlowDisk slow) {
      hit.add(slow.delay().toMillis() + " ms");
    }
    if (fault.fault() instanceof Fault.CutFromSwitches cut) {
      hit.add("from " + cut.switches().size() + " of the switches");
    }
    return new Report.FaultCost(
        fault.fault().name(),
        hit.size() > NAMES_LISTED ? hit.size() + " switches" : String.join(", ", hit),
        fromMs,
        untilMs,
        commits(CommitTiming::wasSent).anyMatch(one -> one.atMs() >= untilMs),
        during.max(),
        bystanders.during(period(fault)),
        bystanders.onceSettled(period(fault)),
        fault.restart().map(restart -> recovery(fault.fault(), restart)).orElse(Map.of()),
        repair(fault.span().fromNanos(), fault.span().untilNanos() + AFTERMATH.toNanos()));
  }

  private Map<String, Double> recovery(Fault fault, Span restart) {
    long from = restart.fromNanos();
    double fromMs = run.ms(from);
    Map<String, Double> times = new TreeMap<>();
    if (fault instanceof Fault.Kill kill) {
      times.put("voting", run.ms(restart.untilNanos()));
      if (kill.target() == Fault.Target.ALL) {
        DoubleStream later =
            commits(one -> one.inForceMs() > fromMs).mapToDouble(CommitTiming::inForceMs);
        later.min().ifPresent(first -> times.put("commitsFlow", first));
      }
    } else if (fault instanceof Fault.RebootSwitches && sawTables()) {
      long limit =
          run.faults().stream()
              .filter(next -> next.fault() instanceof Fault.RebootSwitches)
              .mapToLong(next -> next.span().fromNanos())
              .filter(nanos -> nanos > from)
              .reduce(from + LONGEST_REFILL.toNanos(), Math::min);
      times.put("refilled", run.ms(run.tables().rewritten().lastBetween(from, limit)));
    }
    times.replaceAll((_, atMs) -> Spread.round(atMs - fromMs));
    return times;
  }

  private Report.Repair repair(long fromNanos, long untilNanos) {
    return new Report.Repair(
        run.witnesses().readBack().between(fromNanos, untilNanos),
        run.witnesses().learned().between(fromNanos, untilNanos),
        run.witnesses().listed().between(fromNanos, untilNanos),
        sawTables() ? run.tables().rewritten().between(fromNanos, untilNanos) : null,
        run.witnesses().repaired().between(fromNanos, untilNanos),
        run.witnesses().rejected().between(fromNanos, untilNanos));
  }

  private List<Report.Slow> slowest(List<Report.FaultCost> faults) {
    return commits(CommitTiming::expectsCommit)
        .sorted(comparingDouble(CommitTiming::latencyMs).reversed())
        .limit(SLOWEST_LISTED)
        .map(commit -> new Breakdown(commit, faults, this::controllerAt).describe())
        .toList();
  }

  /** Every commit, described as the report's slowest are. */
  public Stream<Report.Slow> everyCommit(Report report) {
    return run.commits().stream()
        .map(commit -> new Breakdown(commit, report.faults(), this::controllerAt).describe());
  }

  private String controllerAt(URI url) {
    return lab.controllers().stream()
        .filter(controller -> controller.url().equals(url.toString()))
        .map(LabFile.Controller::name)
        .findFirst()
        .orElse(url.toString());
  }

  private List<Report.Moment> timeline() {
    Tally uncollected = run.tables().uncollected();
    List<Report.Moment> moments = new ArrayList<>();
    for (Gauges.Sample sample : samples()) {
      var use =
          new Report.TableUse(
              Spread.round(sample.tables().overall()),
              Spread.round(sample.tables().fullest()),
              uncollected.between(0, sample.nanos()));
      moments.add(
          new Report.Moment(
              run.ms(sample.nanos()),
              sample.totalMiB(),
              sample.partsMiB(),
              sample.disksMiB(),
              sawTables() ? use : null));
    }
    return moments;
  }

  private boolean sawTables() {
    return Dataplane.named(lab.dataplane()).isTransparent();
  }

  private Stream<CommitTiming> commits(Predicate<CommitTiming> which) {
    return run.commits().stream().filter(which);
  }

  private static Spread latency(Stream<CommitTiming> commits) {
    return Spread.of(commits.mapToDouble(CommitTiming::latencyMs));
  }
}

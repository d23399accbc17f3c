package dev.hitless.lab.report;

import dev.hitless.lab.workload.CommitLine;
import dev.hitless.lab.workload.RequestLine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The latency of the commits that nothing should delay, by what was going on. It leaves out the
 * costly tenant's commits, and those that may have to wait for a troubled switch.
 */
final class Bystanders {
  /** The time that the cluster has to work around a fault, and to come back from it. */
  private static final int SETTLING_MS = 5_000;

  /** A request may go on costing after its answer. */
  private static final int AFTERMATH_MS = 1_000;

  private static final int COLLECTING_MS = 2_000;

  /** A stretch of the run's clock. */
  record Period(double fromMs, double untilMs) {
    boolean meets(CommitTiming commit) {
      return commit.atMs() <= untilMs && commit.answeredMs() >= fromMs;
    }
  }

  private final List<CommitTiming> commits;
  private final List<Period> faults;
  private final List<Period> costly;
  private final List<Period> edits;

  Bystanders(List<CommitTiming> all, List<RequestTiming> requests, List<Period> faults) {
    commits =
        all.stream()
            .filter(one -> one.expectsCommit() && !isCostly(one.label()))
            .filter(one -> !one.label().startsWith(CommitLine.AFFECTED))
            .toList();
    this.faults =
        faults.stream().map(one -> new Period(one.fromMs, one.untilMs + SETTLING_MS)).toList();
    costly =
        Stream.concat(
                all.stream()
                    .filter(one -> one.wasSent() && isCostly(one.label()))
                    .flatMap(Bystanders::periodsOf),
                periods(requests, one -> isCostly(one.label())))
            .toList();
    edits = periods(requests, one -> one.kind() == RequestLine.Kind.FABRIC_EDIT).toList();
  }

  /** Beside a costly request and beside an edit, no fault is going on. */
  Map<String, Spread> byCompany() {
    Predicate<CommitTiming> noFault = meeting(faults).negate();
    Map<String, Spread> spreads = new LinkedHashMap<>();
    spreads.put("all", latency(_ -> true));
    spreads.put("noFault", latency(noFault));
    spreads.put("usual", latency(noFault.and(meeting(costly).or(meeting(edits)).negate())));
    spreads.put("besideCostlyRequest", latency(noFault.and(meeting(costly))));
    spreads.put(
        "besideFabricEdit", latency(noFault.and(meeting(edits)).and(meeting(costly).negate())));
    return spreads;
  }

  /** Those under way at any time in the fault. */
  Spread during(Period fault) {
    return latency(fault::meets);
  }

  /** Those due from 5 s into the fault until its end. */
  Spread onceSettled(Period fault) {
    return latency(one -> one.atMs() >= fault.fromMs + SETTLING_MS && one.atMs() <= fault.untilMs);
  }

  private Spread latency(Predicate<CommitTiming> which) {
    return Spread.of(commits.stream().filter(which).mapToDouble(CommitTiming::latencyMs));
  }

  private static Predicate<CommitTiming> meeting(List<Period> periods) {
    return commit -> periods.stream().anyMatch(period -> period.meets(commit));
  }

  private static Stream<Period> periods(
      List<RequestTiming> requests, Predicate<RequestTiming> which) {
    return requests.stream()
        .filter(which)
        .map(one -> new Period(one.atMs(), one.answeredMs() + AFTERMATH_MS));
  }

  /** Between its answer and its collection, a commit costs nothing. */
  private static Stream<Period> periodsOf(CommitTiming commit) {
    var landing = new Period(commit.atMs(), commit.answeredMs() + AFTERMATH_MS);
    double collectedMs = commit.collectedMs();
    return collectedMs == CommitTiming.NEVER
        ? Stream.of(landing)
        : Stream.of(
            landing,
            new Period(
                Math.max(commit.answeredMs(), collectedMs - COLLECTING_MS),
                collectedMs + AFTERMATH_MS));
  }

  private static boolean isCostly(String label) {
    return label.startsWith(CommitLine.COSTLY);
  }
}

package dev.hitless.lab.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The tables of a report that both the terminal and the web page show. The first row heads each.
 */
final class Tables {
  private static final int MAX_SLOWEST_SHOWN = 5;

  private Tables() {}

  static List<List<String>> latency(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Submit to in force", "commits", "p50 ms", "p99 ms", "max ms", "floor p99"));
    report
        .inForceMs()
        .forEach(
            (label, spread) -> {
              Spread floor = report.floorMs().get(label);
              rows.add(row(label, spread, floor == null ? "" : ms(floor.p99())));
            });
    rows.add(row("(then collected)", report.collectedMs(), ""));
    rows.add(row("(on demand)", report.collectedOnDemandMs(), ""));
    report.requestsMs().forEach((label, spread) -> rows.add(row("(" + label + ")", spread, "")));
    return rows;
  }

  /** The classes of which a commit was refused. */
  static List<List<String>> refusals(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Refusals", "submitted", "committed", "refused"));
    report
        .commitsByClass()
        .forEach(
            (label, counts) -> {
              if (counts.refused() > 0) {
                rows.add(
                    List.of(
                        label,
                        format("%,d", counts.submitted()),
                        format("%,d", counts.committed()),
                        format("%,d", counts.refused())));
              }
            });
    return rows;
  }

  /** What the faults and the costly requests cost those whom they need not have touched. */
  static List<List<String>> bystanders(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Bystanders", "commits", "p50 ms", "p99 ms", "max ms", "p99 from 5 s"));
    report.bystandersMs().forEach((company, spread) -> rows.add(row(company, spread, "")));
    rows.removeIf(row -> row.get(1).equals("0"));
    int number = 0;
    for (Report.FaultCost fault : report.faults()) {
      Spread settled = fault.bystandersFrom5sMs();
      String label = ++number + ". " + fault.name() + " " + fault.hit();
      rows.add(
          row(
              fault.endedUnderLoad() ? label : label + " (outlasted the commits)",
              fault.bystandersMs(),
              settled.count() == 0 ? "" : ms(settled.p99())));
    }
    return rows;
  }

  static List<List<String>> throughput(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Commits a second, during", "offered", "done", "least done"));
    report
        .perSecond()
        .forEach(
            (label, rate) ->
                rows.add(
                    List.of(
                        label,
                        format("%,d", rate.offered()),
                        format("%,d", rate.done()),
                        format("%,d", rate.leastDone()))));
    return rows;
  }

  static List<List<String>> faults(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "Fault", "at s", "for s", "slowest ms", "read back", "rewritten", "stale rejected"));
    for (Report.FaultCost fault : report.faults()) {
      rows.add(
          List.of(
              rows.size() + ". " + fault.name() + " " + fault.hit(),
              format("%.1f", fault.atMs() / 1000),
              format("%.1f", (fault.untilMs() - fault.atMs()) / 1000),
              ms(fault.slowestCommitMs()),
              format("%,d", fault.repair().rulesReadBack()),
              fault.repair().rulesRewritten() == null
                  ? "unseen"
                  : format("%,d", fault.repair().rulesRewritten()),
              format("%,d", fault.repair().staleWritesRejected())));
    }
    return rows;
  }

  /** A line for each of the slowest commits. */
  static List<String> slowest(Report report) {
    return report.slowest().stream().limit(MAX_SLOWEST_SHOWN).map(Tables::sentence).toList();
  }

  private static String sentence(Report.Slow commit) {
    long hedges = commit.attempts().stream().filter(Report.Sending::hedge).count();
    return format(
        "%s at %.1f s, %s: %s.%s%s",
        commit.requestId(),
        commit.atMs() / 1000,
        commit.inForceMs() == CommitTiming.NEVER
            ? "never in force"
            : ms(commit.inForceMs()) + " ms",
        commit.summary().isEmpty() ? "not timed" : commit.summary(),
        commit.attempts().size() < 2
            ? ""
            : format(" Attempts: %d, hedges: %d.", commit.attempts().size(), hedges),
        commit.faults().isEmpty() ? "" : " During " + String.join(", ", commit.faults()) + ".");
  }

  /** What was run, and how it ended. */
  static List<String> sentences(Report report) {
    Report.Setting setting = report.setting();
    return List.of(
        format(
            "%d controllers, %,d switches in %,d processes, %,d tenants, %,d rules; %.0f s on %d cores.",
            setting.controllers(),
            setting.switches(),
            setting.switchProcesses(),
            report.load().tenants(),
            report.load().rules(),
            setting.seconds(),
            setting.cores()),
        format("Commits: %s.", words(report.commits())),
        format("Probes: %,d sent, %,d excused.", report.probes().sent(), report.probes().excused()),
        format(
            "Elections: %d. New epochs: %d.", report.moves().elections(), report.moves().epochs()),
        format("Peak memory in MiB: %s.", words(report.peakMemoryMiB())),
        format(
            "Cores at work: %.1f. Taken away by the host: %.1f, and %.1f in the worst second.",
            report.host().busyCores(),
            report.host().stolenCores(),
            report.host().mostStolenCores()),
        outcome(report));
  }

  private static String outcome(Report report) {
    String failures = String.join("; ", report.failures());
    if (!report.unobserved().isEmpty()) {
      return "NOT OBSERVED: "
          + String.join("; ", report.unobserved())
          + (failures.isEmpty() ? "." : ". Counted all the same: " + failures);
    }
    return report.passed() ? "PASSED: every promise was kept." : "FAILED: " + failures;
  }

  private static String words(Map<String, Long> counts) {
    return counts.entrySet().stream()
        .map(count -> format("%s %,d", count.getKey(), count.getValue()))
        .collect(Collectors.joining(", "));
  }

  private static List<String> row(String label, Spread spread, String floor) {
    return List.of(
        label,
        format("%,d", spread.count()),
        ms(spread.p50()),
        ms(spread.p99()),
        ms(spread.max()),
        floor);
  }

  private static String ms(double value) {
    return value == CommitTiming.NEVER ? "never" : format("%,.1f", value);
  }

  private static String format(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}

package dev.hitless.lab.report;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.hitless.client.Attempt;
import dev.hitless.lab.report.CommitTiming.ClientCall;
import dev.hitless.protocol.Phases;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.api.PhaseTime;
import dev.hitless.wire.api.TimeSpent;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Says where one commit's time went. The controllers time the inner phases, and each layer around
 * them gets what is left of its own time, so no two clocks are ever compared.
 */
record Breakdown(
    CommitTiming commit, List<Report.FaultCost> faults, Function<URI, String> controllerNames) {
  private static final int MAX_PHASES_IN_SUMMARY = 4;
  private static final Pattern NEXT_WORD = Pattern.compile(" (.)");

  private record Part(String name, String description, double ms) {
    Part(String name, double ms) {
      this(name, name, ms);
    }
  }

  /** The mean of each phase over the half of a class's commits that are nearest to its median. */
  static Map<String, Map<String, Double>> typicalByLabel(List<CommitTiming> commits) {
    return commits.stream()
        .filter(CommitTiming::wasInForce)
        .sorted(Comparator.comparingDouble(CommitTiming::latencyMs))
        .collect(
            groupingBy(
                CommitTiming::label,
                TreeMap::new,
                collectingAndThen(toList(), Breakdown::typical)));
  }

  private static Map<String, Double> typical(List<CommitTiming> sorted) {
    List<CommitTiming> middle =
        sorted.subList(sorted.size() / 4, sorted.size() - sorted.size() / 4);
    Map<String, Double> meanMs = new LinkedHashMap<>();
    for (CommitTiming commit : middle) {
      new Breakdown(commit, List.of(), URI::toString)
          .parts()
          .forEach(
              part -> meanMs.merge(camelCase(part.name()), part.ms() / middle.size(), Double::sum));
    }
    meanMs.replaceAll((_, ms) -> Spread.round(ms));
    return meanMs;
  }

  Report.Slow describe() {
    TimeSpent spent =
        lastCall().map(ClientCall::atControllers).orElse(TimeSpent.getDefaultInstance());
    List<Part> parts = parts();
    Map<String, Double> spentMs = new LinkedHashMap<>();
    parts.forEach(part -> spentMs.merge(camelCase(part.name()), part.ms(), Double::sum));
    spentMs.replaceAll((_, ms) -> Spread.round(ms));
    return new Report.Slow(
        commit.requestId(),
        commit.label(),
        commit.atMs(),
        Spread.round(commit.latencyMs()),
        commit.tenant(),
        spentMs,
        spent.getController(),
        spent.getOwner(),
        spent.getHeldFor(),
        spent.getLastPrepared(),
        spent.getLastFlipped(),
        attempts(),
        faults.stream()
            .filter(
                fault -> fault.atMs() <= commit.answeredMs() && fault.untilMs() >= commit.atMs())
            .map(fault -> (fault.name() + " " + fault.hit()).strip())
            .toList(),
        summary(parts));
  }

  private Optional<ClientCall> lastCall() {
    return commit.calls().reversed().stream().findFirst();
  }

  private List<Part> parts() {
    var parts = new ArrayList<Part>();
    if (commit.wasSent()) {
      parts.add(new Part("late start", commit.sentMs() - commit.atMs()));
    }
    lastCall().ifPresent(call -> addPartsOf(call, parts));
    parts.removeIf(part -> part.ms() <= 0);
    return parts;
  }

  private void addPartsOf(ClientCall call, List<Part> parts) {
    TimeSpent spent = call.atControllers();
    double insideMs = (double) Phases.totalMs(spent);
    double attemptMs =
        call.attempts().stream()
            .flatMap(attempt -> attempt.timeToOutcome().stream())
            .map(Breakdown::ms)
            .reduce(insideMs, Math::max);
    parts.add(new Part("client", call.endedMs() - commit.sentMs() - attemptMs));
    parts.add(new Part("network", attemptMs - insideMs));
    for (PhaseTime each : spent.getPhasesList()) {
      CommitPhase phase = each.getPhase();
      parts.add(new Part(Phases.name(phase), Phases.describe(phase, spent), each.getMs()));
    }
    if (commit.wasInForce() && commit.inForceMs() - call.endedMs() >= 1) {
      parts.add(new Part("after the answer", commit.inForceMs() - call.endedMs()));
    }
  }

  private List<Report.Sending> attempts() {
    var sendings = new ArrayList<Report.Sending>();
    for (ClientCall call : commit.calls()) {
      double madeMs = call.madeMs() - commit.atMs();
      for (Attempt attempt : call.attempts()) {
        sendings.add(
            new Report.Sending(
                controllerNames.apply(attempt.controller()),
                attempt.hedge(),
                Spread.round(madeMs + ms(attempt.sent())),
                attempt.end().map(end -> Spread.round(madeMs + ms(end.at()))).orElse(null),
                attempt.end().map(end -> end.failure().orElse("answered")).orElse("unanswered")));
      }
    }
    return sendings;
  }

  private static String summary(List<Part> parts) {
    return parts.stream()
        .filter(part -> part.ms() >= 1)
        .sorted(Comparator.comparingDouble(Part::ms).reversed())
        .limit(MAX_PHASES_IN_SUMMARY)
        .map(part -> String.format(Locale.ROOT, "%,.0f %s", part.ms(), part.description()))
        .collect(joining(", "));
  }

  private static String camelCase(String words) {
    return NEXT_WORD.matcher(words).replaceAll(next -> next.group(1).toUpperCase(Locale.ROOT));
  }

  private static double ms(Duration time) {
    return time.toNanos() / 1e6;
  }
}

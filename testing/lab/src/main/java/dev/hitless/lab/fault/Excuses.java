package dev.hitless.lab.fault;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.history.Event.Outage;
import dev.hitless.lab.fault.FaultLog.Absence;
import dev.hitless.lab.fault.FaultLog.Damage;
import dev.hitless.lab.fault.FaultLog.Occurrence;
import dev.hitless.lab.workload.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Works out where and when faults excuse a lost probe. A fault of a controller or an agent excuses
 * nothing by itself, and only puts off the repair of a switch that was rebooted or corrupted.
 */
public record Excuses(FaultLog log, int controllers) {
  private static final Duration REBUILD = Duration.ofSeconds(5);
  private static final Duration MENDING = Duration.ofSeconds(5);

  public List<Event> events(IntFunction<String> tenantNames) {
    List<Event> events = new ArrayList<>(outages());
    for (Damage damage : log.damages) {
      long from = damage.span().fromNanos();
      long until = mendedBy(damage);
      for (int tenant : damage.tenants()) {
        events.add(new Event.Corrupted(damage.switchId(), tenantNames.apply(tenant), from, until));
      }
    }
    return events;
  }

  /** When the last excuse runs out; 0 if there is none. */
  public long lastNanos() {
    return Math.max(
        outages().stream().mapToLong(Outage::untilNanos).max().orElse(0),
        log.damages.stream().mapToLong(this::mendedBy).max().orElse(0));
  }

  private List<Outage> outages() {
    List<Outage> outages = new ArrayList<>();
    for (Occurrence occurrence : log.occurrences()) {
      long from = occurrence.span().fromNanos();
      long until = occurrence.span().untilNanos();
      long made = log.madeNanos.getOrDefault(from, from);
      switch (occurrence.fault()) {
        case Fault.CutLink(String id, int port, _) ->
            outages.add(new Outage(id, port, Outage.Kind.LINK_CUT, from, until, made));
        case Fault.Freeze freeze ->
            freeze
                .switches()
                .forEach(
                    id -> outages.add(new Outage(id, 0, Outage.Kind.PAUSED, from, until, made)));
        case Fault.RebootSwitches(List<String> ids, _, _) -> {
          for (String id : ids) {
            long rebuilt = rebuiltBy(id, occurrence.held().untilNanos());
            outages.add(new Outage(id, 0, Outage.Kind.REBOOTED, from, rebuilt, made));
          }
        }
        default -> {}
      }
    }
    return outages;
  }

  /**
   * The time for a rebuild runs from when switch and agent were started, and only while a working
   * cluster is in reach. Nothing starts it again.
   */
  private long rebuiltBy(String id, long poweredOnNanos) {
    long startedNanos = after(Duration.ZERO, poweredOnNanos, heldBy(id, Excuses::killsAgent));
    Stream<Span> outOfReach =
        Stream.concat(
            standstills().stream(),
            heldBy(id, one -> one instanceof Fault.CutControl || one instanceof Fault.Freeze));
    return after(REBUILD, startedNanos, outOfReach);
  }

  private static boolean killsAgent(Fault fault) {
    return fault instanceof Fault.KillAgents || fault instanceof Fault.RebootSwitches;
  }

  private Stream<Span> heldBy(String switchId, Predicate<Fault> kind) {
    return log.occurrences().stream()
        .filter(one -> kind.test(one.fault()) && one.hit().contains(switchId))
        .map(Occurrence::held);
  }

  /** When that much time has passed, not counting the hindrances. */
  private static long after(Duration length, long fromNanos, Stream<Span> hindrances) {
    long countedToNanos = fromNanos;
    long endNanos = fromNanos + length.toNanos();
    for (Span hindrance : hindrances.sorted(Comparator.comparingLong(Span::fromNanos)).toList()) {
      if (hindrance.contains(countedToNanos)
          || hindrance.overlaps(new Span(countedToNanos, endNanos))) {
        endNanos += hindrance.untilNanos() - Math.max(countedToNanos, hindrance.fromNanos());
        countedToNanos = hindrance.untilNanos();
      }
    }
    return endNanos;
  }

  /** When the switch has had 5 s in all with an agent that could reach a controller. */
  private long mendedBy(Damage damage) {
    return after(MENDING, damage.span().untilNanos(), unattended(damage.switchId()).stream());
  }

  /** When the switch had no agent, or that could reach no controller. */
  private List<Span> unattended(String switchId) {
    var gaps = new ArrayList<Span>();
    for (Occurrence one : log.occurrences()) {
      long from = one.span().fromNanos();
      if (one.hit().contains(switchId)) {
        // An agent counts from when it is started again, however slowly it starts.
        switch (one.fault()) {
          case Fault.KillAgents(_, Duration off) -> gaps.add(new Span(from, from + off.toNanos()));
          case Fault.RebootSwitches(_, Duration off, _) ->
              gaps.add(new Span(from, from + off.toNanos()));
          case Fault.CutControl _ -> gaps.add(one.span());
          default -> {}
        }
      }
    }
    for (Span standstill : standstills()) {
      if (absentAt(standstill.fromNanos(), _ -> true) == controllers) {
        gaps.add(standstill);
      }
    }

    return gaps;
  }

  private List<Span> standstills() {
    long[] edges =
        log.absences.stream()
            .flatMapToLong(
                one ->
                    LongStream.of(
                        one.span().fromNanos(), one.votesFromNanos(), one.span().untilNanos()))
            .sorted()
            .toArray();
    return IntStream.range(1, edges.length)
        .mapToObj(index -> new Span(edges[index - 1], edges[index]))
        .filter(span -> !worksAt(span.fromNanos()))
        .toList();
  }

  /** A majority votes, and some controller serves. */
  private boolean worksAt(long nanos) {
    return 2 * absentAt(nanos, absence -> nanos < absence.votesFromNanos()) < controllers
        && absentAt(nanos, _ -> true) < controllers;
  }

  private long absentAt(long nanos, Predicate<Absence> counted) {
    return log.absences.stream()
        .filter(absence -> absence.span().contains(nanos) && counted.test(absence))
        .map(Absence::controller)
        .distinct()
        .count();
  }
}

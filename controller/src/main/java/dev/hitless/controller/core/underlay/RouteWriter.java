package dev.hitless.controller.core.underlay;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.protocol.RouteOrders;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the switches to a {@link RoutePlan}, a round at a time. It begins again whenever the plan
 * changes, or a switch turns out to hold something else than it last confirmed.
 */
final class RouteWriter {
  /** Longer than an agent takes to restart. */
  private static final long PATIENCE_MS = 3_000;

  /** With an agent that has no stream, while other switches wait for routes. */
  private static final long PATIENCE_WITH_ABSENT_MS = 200;

  private static final long STALLED_AFTER_MS = 1_000;
  private static final long FILL_EARLY_AFTER_MS = 200;
  private static final long DECLINED_RETRY_MS = 30_000;
  private static final long LOOK_EVERY_MS = 100;

  /** What is known of one switch's routes. It outlasts the agent's stream, as they do. */
  private static final class Target {
    OptionalLong digest = OptionalLong.empty();

    /** The planned routes which it is known to hold. */
    @Nullable PlannedRoutes holds;

    /** The last that it held while it drew traffic. */
    @Nullable PlannedRoutes served;

    /** What its neighbours send there says nothing, until it holds a whole plan again. */
    boolean isWrong;

    /** It draws no traffic until it has had an order after which no more follow. */
    boolean awaitsMore;

    boolean isLabelled;
    boolean isWriting;
    long retryMs;
  }

  private final AgentSessions sessions;
  private final Outbox out;
  private final Predicate<SwitchId> isWritable;
  private final Function<SwitchId, BitSet> committedTargets;
  private final boolean clears;
  private final Map<SwitchId, Target> targets = new HashMap<>();

  /** As {@link Topology} has them. */
  private final SortedMap<SwitchId, RouteTable> unwritable = new TreeMap<>();

  /** Those that will be unwritable, once their neighbours have told what they must hold. */
  private final SortedMap<SwitchId, RouteInquiry> inquiries = new TreeMap<>();

  /** Those that may not hold the plan. */
  private final SortedMap<SwitchId, PlannedRoutes> behind = new TreeMap<>();

  /** Those that have yet to confirm this round, and of them those that have yet to be sent it. */
  private final Set<SwitchId> awaited = new HashSet<>();

  private final SortedSet<SwitchId> unsent = new TreeSet<>();

  /** Those that have been sent what they may of the plan out of turn. */
  private final Set<SwitchId> filledEarly = new HashSet<>();

  private @Nullable RoutePlan plan;
  private int round = RoutePlan.END;
  private long roundNumber;
  private long progressMs;
  private long nextLookMs;
  private boolean mustBeginAgain;

  /**
   * A predecessor is taken to have told those switches their labels.
   *
   * @param clears whether it removes the routes to labels that the plan lacks
   */
  RouteWriter(
      AgentSessions sessions,
      Outbox out,
      List<SwitchId> labelled,
      Predicate<SwitchId> isWritable,
      Function<SwitchId, BitSet> committedTargets,
      boolean clears) {
    this.committedTargets = committedTargets;
    this.isWritable = isWritable;
    this.clears = clears;
    this.sessions = sessions;
    this.out = out;
    labelled.forEach(id -> target(id).isLabelled = true);
  }

  Map<SwitchId, RouteTable> unwritable() {
    return unwritable;
  }

  Set<SwitchId> unlabelled() {
    return unwritable.keySet().stream()
        .filter(id -> !target(id).isLabelled)
        .collect(Collectors.toSet());
  }

  boolean isDone() {
    return round == RoutePlan.END && !mustBeginAgain;
  }

  /** To begin again at every change of a link might never get to the last round. */
  boolean isGettingOn() {
    return !isDone()
        && out.nowMs() - progressMs < STALLED_AFTER_MS
        && Collections.disjoint(awaited, unwritable.keySet());
  }

  /** Whether some switch's hosts are cut off, or the rounds stand still, until the next plan. */
  boolean needsPlanSoon() {
    return !Collections.disjoint(awaited, unwritable.keySet())
        || targets.entrySet().stream()
            .anyMatch(each -> each.getValue().awaitsMore && isWritable.test(each.getKey()));
  }

  /**
   * Whether that port's switch takes no routes, and may have a shortest path that leads through the
   * other switch to an edge beyond it.
   */
  boolean isStuckSending(Port from, Fabric.Switch through, Predicate<SwitchId> isEdge) {
    SwitchId id = from.switchId();
    Target target = target(id);
    if ((isWritable.test(id) && !unwritable.containsKey(id))
        || target.isWrong
        || !target.isLabelled) {
      return false;
    } else if (target.holds == null || plan == null) {
      // Nobody can tell what it holds. But no path crosses a leaf that has only spines around it.
      return !isEdge.test(through.id())
          || through.links().values().stream()
              .map(link -> link.peer().switchId())
              .anyMatch(beyond -> !beyond.equals(id) && isEdge.test(beyond));
    }
    List<SwitchId> names = plan.topology().fabric().labels().names();
    return target.holds.table().runs().stream()
        .filter(run -> run.ports().contains(from.number()))
        .flatMapToInt(run -> IntStream.rangeClosed(run.first(), run.last()))
        .takeWhile(key -> key <= names.size())
        .mapToObj(label -> names.get(label - 1))
        .anyMatch(beyond -> !beyond.equals(through.id()) && isEdge.test(beyond));
  }

  void follow(RoutePlan next) {
    plan = next;
    targets.keySet().retainAll(next.bySwitch().keySet());
    unwritable.keySet().retainAll(next.bySwitch().keySet());
    inquiries.keySet().retainAll(next.bySwitch().keySet());
    mustBeginAgain = true;
  }

  /** Returns whether it holds something else than it last confirmed. */
  boolean onSurveyed(SwitchId id, long digest) {
    Target target = target(id);
    boolean differs = !target.digest.equals(OptionalLong.of(digest));
    if (differs) {
      // One that has never been asked may since have taken an order of the last epoch.
      forget(id, target.digest.isPresent() || digest == 0);
    }
    return differs;
  }

  /**
   * @param isWrong whether there is a sign that it has lost the routes that it had
   */
  private void forget(SwitchId id, boolean isWrong) {
    Target target = target(id);
    mustBeginAgain |= target.digest.isPresent() && !unwritable.containsKey(id);
    target.digest = OptionalLong.empty();
    target.holds = null;
    if (isWrong) {
      target.isWrong = true;
      inquiries.remove(id);
      unwritable.replace(id, RouteTable.NONE);
    }
  }

  void flush() {
    if (plan == null) {
      return;
    }
    if (mustBeginAgain) {
      beginAgain(plan);
    }
    while (awaited.isEmpty() && round != RoutePlan.END) {
      beginNextRound();
    }
    if (out.nowMs() >= nextLookMs) {
      nextLookMs = out.nowMs() + LOOK_EVERY_MS;
      SwitchLabels labels = plan.topology().fabric().labels();
      unsent.stream().filter(this::isReady).toList().forEach(id -> sendRound(id, labels.of(id)));
      unwritable.keySet().stream()
          .filter(this::isReady)
          .toList()
          .forEach(id -> send(id, labels.of(id), List.of(), () -> unwritable.remove(id)));
      if (out.nowMs() - progressMs >= FILL_EARLY_AFTER_MS && !awaited.isEmpty()) {
        fillBlankSwitches(labels);
      }
      if (out.nowMs() - progressMs >= PATIENCE_WITH_ABSENT_MS
          && awaited.stream().anyMatch(sessions::hasNoAgent)
          && othersAwaitRoutes()) {
        // Also those of later rounds, so that one new plan goes around them all.
        Fabric fabric = plan.topology().fabric();
        behind.keySet().stream().filter(sessions::hasNoAgent).forEach(id -> giveUp(id, fabric));
      }
      if (out.nowMs() - progressMs > PATIENCE_MS) {
        progressMs = out.nowMs();
        Fabric fabric = plan.topology().fabric();
        awaited.stream().sorted().forEach(id -> giveUp(id, fabric));
      }
      for (SwitchId id : List.copyOf(inquiries.keySet())) {
        RouteInquiry inquiry = Objects.requireNonNull(inquiries.get(id));
        if (inquiry.isOver(out.nowMs())) {
          inquiries.remove(id);
          unwritable.put(id, inquiry.result());
        }
      }
    }
  }

  /**
   * Their hosts are cut off meanwhile. They need not wait for their rounds, since they draw no
   * traffic until the last of those. None gets a new target so: its agent takes a route as proof
   * that the whole way has been written.
   */
  private void fillBlankSwitches(SwitchLabels labels) {
    behind.forEach(
        (id, routes) -> {
          if (target(id).awaitsMore
              && routes.nextRound(round + 1) < RoutePlan.CLEARING_ROUND
              && isReady(id)
              && filledEarly.add(id)) {
            BitSet known = committedTargets.apply(id);
            if (target(id).served instanceof PlannedRoutes served) {
              known.or(served.targets());
            }
            List<RouteTable.Run> runs = routes.towards(known);
            if (!runs.isEmpty()) {
              send(id, labels.of(id), runs, () -> {});
            }
          }
        });
  }

  /** If none do, as after a takeover, going around an agent that restarts would be idle work. */
  private boolean othersAwaitRoutes() {
    return behind.entrySet().stream()
        .anyMatch(
            each -> {
              Target target = target(each.getKey());
              return isWritable.test(each.getKey())
                  && (target.awaitsMore
                      || target.digest.orElse(each.getValue().digest())
                          != each.getValue().digest());
            });
  }

  private void giveUp(SwitchId id, Fabric fabric) {
    Target target = target(id);
    if (unwritable.containsKey(id) || inquiries.containsKey(id)) {
      return;
    } else if (target.holds != null) {
      unwritable.put(id, target.holds.table());
    } else if (target.isWrong || !target.isLabelled) {
      unwritable.put(id, RouteTable.NONE);
    } else {
      inquiries.put(id, new RouteInquiry(id, fabric, sessions, out.nowMs()));
    }
  }

  /** The round before the first asks for the digests that are not known. */
  private void beginAgain(RoutePlan wanted) {
    mustBeginAgain = false;
    filledEarly.clear();
    behind.clear();
    behind.putAll(wanted.bySwitch());
    behind.keySet().removeAll(wanted.topology().unwritable().keySet());
    begin(-1, behind.keySet().stream().filter(id -> target(id).digest.isEmpty()).toList());
  }

  private void beginNextRound() {
    behind
        .entrySet()
        .removeIf(
            each -> {
              Target target = target(each.getKey());
              PlannedRoutes routes = each.getValue();
              if (target.awaitsMore && routes.nextRound(round + 1) != RoutePlan.END) {
                return false;
              } else if (!target.isWriting
                  && (routes.nextRound(round + 1) == RoutePlan.END
                      || target.digest.equals(OptionalLong.of(routes.digest())))) {
                target.holds = routes;
                target.served = target.awaitsMore ? target.served : routes;
                target.isWrong = false;
              }
              return (target.holds == null ? 0 : target.holds.digest()) == routes.digest();
            });
    int next =
        behind.values().stream()
            .mapToInt(routes -> routes.nextRound(round + 1))
            .filter(each -> clears || each < RoutePlan.CLEARING_ROUND)
            .min()
            .orElse(RoutePlan.END);
    begin(
        next,
        behind.entrySet().stream()
            .filter(each -> each.getValue().nextRound(next) == next)
            .map(Map.Entry::getKey)
            .toList());
  }

  private void begin(int next, List<SwitchId> switches) {
    round = next;
    roundNumber++;
    progressMs = out.nowMs();
    nextLookMs = out.nowMs();
    for (Set<SwitchId> each : List.of(awaited, unsent)) {
      each.clear();
      each.addAll(next == RoutePlan.END ? List.of() : switches);
    }
  }

  private boolean isReady(SwitchId id) {
    return !sessions.hasNoAgent(id)
        && !target(id).isWriting
        && out.nowMs() >= target(id).retryMs
        && isWritable.test(id);
  }

  private void sendRound(SwitchId id, int label) {
    unsent.remove(id);
    long number = roundNumber;
    List<RouteTable.Run> runs =
        round < 0 ? List.of() : Objects.requireNonNull(behind.get(id)).in(round);
    send(
        id,
        label,
        runs,
        () -> {
          if (number == roundNumber) {
            awaited.remove(id);
            progressMs = out.nowMs();
          }
        });
  }

  private void send(SwitchId id, int label, List<RouteTable.Run> runs, Runnable onConfirmed) {
    Target target = target(id);
    target.isWriting = true;
    boolean moreFollow =
        runs.isEmpty()
            || Objects.requireNonNull(behind.get(id)).nextRound(round + 1)
                < RoutePlan.CLEARING_ROUND
            || !Objects.requireNonNull(plan).reachesAsFarAsItsNeighbours(id);
    target.holds = runs.isEmpty() ? target.holds : null;
    out.count(CoreCounters.Name.ROUTE_ORDERS);
    sessions.send(
        id,
        Order.newBuilder().setSetRoutes(RouteOrders.write(label, runs, moreFollow)),
        answer -> {
          target.isWriting = false;
          if (answer.filter(Report::hasRouted).isPresent()) {
            var digest = OptionalLong.of(answer.get().getRouted().getDigest());
            target.holds = digest.equals(target.digest) ? target.holds : null;
            inquiries.remove(id);
            target.digest = digest;
            target.isLabelled = true;
            target.awaitsMore = answer.get().getRouted().getAwaitsMore();
            onConfirmed.run();
          } else {
            // What it held may be gone too, and the next survey couldn't tell.
            forget(id, answer.isPresent());
            target.retryMs = out.nowMs() + (answer.isPresent() ? DECLINED_RETRY_MS : 0);
          }
          if (awaited.contains(id)) {
            unsent.add(id);
          }
        });
  }

  private Target target(SwitchId id) {
    return targets.computeIfAbsent(id, _ -> new Target());
  }
}

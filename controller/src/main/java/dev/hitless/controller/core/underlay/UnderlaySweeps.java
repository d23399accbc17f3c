package dev.hitless.controller.core.underlay;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.ReplyAddress;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.PacketDrain;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.DrainUnderlay;
import dev.hitless.wire.peer.PeerMessage;
import dev.hitless.wire.peer.UnderlayDrained;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drains the routes for the old versions of all controllers. One sweep serves all that are waiting
 * when it begins, and covers only the routes between their switches. The larger it is, the later
 * the next begins, so no number of commits makes them cost more.
 */
final class UnderlaySweeps {
  private static final String WORKERS_TURN = JobScheduler.duty("underlay");
  private static final TenantId NO_TENANT = new TenantId("sweeps");
  private static final int FRAMES_PER_MS = 100;
  private static final long SHORTEST_GAP_MS = 40;
  private static final long LONGEST_GAP_MS = 400;

  /** Those beyond it come again. */
  private static final int MAX_REQUESTS = 10_000;

  private static final int MAX_RECENT_PLANS = 16;

  private record Request(ReplyAddress from, BitSet sources, BitSet targets, long arrivedMs) {}

  private record Planned(
      Sweep sweep, SweepPlan sweepPlan, List<Map<SwitchId, List<Integer>>> hops) {}

  private static final class Sweep {
    final List<Request> served;

    /** It also covers whatever earlier routes may have left anywhere. */
    final boolean isWhole;

    @Nullable SweepPlan sweepPlan;
    @Nullable PacketDrain drain;
    long timelyMs;

    Sweep(List<Request> served, boolean isWhole) {
      this.served = served;
      this.isWhole = isWhole;
    }

    void cancel() {
      if (drain != null) {
        drain.cancel();
      }
    }
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final PeerMessenger peers;
  private final JobScheduler jobScheduler;
  private final Outbox out;
  private final CoreSettings settings;
  private final Set<ReplyAddress> known = new HashSet<>();

  /** Each list is for one sweep. New requests join the last. */
  private final Deque<List<Request>> waiting = new ArrayDeque<>(List.of(new ArrayList<>()));

  private final List<Sweep> sweeps = new ArrayList<>();
  private Optional<RoutePlan> inPlace = Optional.empty();

  /** Until then frames may be where no present route leads. */
  private long straysUntilMs;

  /** All plans that may have left such frames; empty if they are not known. */
  private final List<RoutePlan> recent = new ArrayList<>();

  /** They need a whole sweep, and came after the one that is under way had begun. */
  private final List<Request> forNextWhole = new ArrayList<>();

  private long nextSweepMs;

  UnderlaySweeps(
      LedgerReplica replica,
      AgentSessions sessions,
      PeerMessenger peers,
      JobScheduler jobScheduler,
      Outbox out,
      CoreSettings settings) {
    this.replica = replica;
    this.sessions = sessions;
    this.peers = peers;
    this.jobScheduler = jobScheduler;
    this.out = out;
    this.settings = settings;
  }

  void take(ReplyAddress from, DrainUnderlay request) {
    if (known.size() < MAX_REQUESTS && known.add(from)) {
      waiting
          .getLast()
          .add(
              new Request(
                  from,
                  BitSet.valueOf(request.getSources().toByteArray()),
                  BitSet.valueOf(request.getTargets().toByteArray()),
                  out.nowMs()));
    }
  }

  void onPlanned(RoutePlan plan) {
    if (!recent.isEmpty()
        && recent.size() < MAX_RECENT_PLANS
        && plan.hasLabelsOf(recent.getLast().topology())) {
      recent.add(plan);
    } else {
      recent.clear();
    }
  }

  /** Some switch may have had routes that are of no recent plan. */
  void onUnknownRoutes() {
    recent.clear();
  }

  /** Frames have left the routes, though no plan has changed. */
  void onDetours() {
    onUnknownRoutes();
    expectStrays();
  }

  private void expectStrays() {
    straysUntilMs = out.nowMs() + PacketDrain.WITHOUT_EVIDENCE_MS;
    sweeps.forEach(this::giveUp);
    sweeps.clear();
  }

  /**
   * @param plan what the switches hold; empty while that changes
   * @param stalled the links that are down, and may yet pass on what they were given
   */
  void flush(Optional<RoutePlan> plan, Supplier<Set<Port>> stalled) {
    if (!plan.equals(inPlace)) {
      inPlace = plan;
      expectStrays();
    }
    if (plan.isPresent() && out.nowMs() >= straysUntilMs) {
      recent.clear();
      recent.add(plan.get());
    }
    if (known.isEmpty()) {
      return;
    }
    sweeps.removeIf(this::advance);
    if (!isSweepingWhole()) {
      waiting.getLast().addAll(forNextWhole);
      forNextWhole.clear();
    }
    if (out.nowMs() >= nextSweepMs
        && !(isSweepingWhole() && recent.isEmpty())
        && sweeps.stream().noneMatch(each -> each.drain == null)) {
      nextSweepMs = out.nowMs() + SHORTEST_GAP_MS;
      waiting.forEach(requests -> remove(requests, this::hasExpired));
      plan.ifPresent(routes -> beginNext(routes, stalled));
    }
  }

  private boolean isSweepingWhole() {
    return sweeps.stream().anyMatch(each -> each.isWhole);
  }

  private void beginNext(RoutePlan plan, Supplier<Set<Port>> stalled) {
    var unplanned = new Sweep(waiting.removeFirst(), false);
    if (waiting.isEmpty()) {
      waiting.add(new ArrayList<>());
    }
    if (unplanned.served.isEmpty()) {
      return;
    }
    sweeps.add(unplanned);
    List<Request> requests = List.copyOf(unplanned.served);
    List<RoutePlan> earlier = List.copyOf(recent);
    Set<Port> links = earlier.equals(List.of(plan)) ? Set.of() : stalled.get();
    Supplier<List<Map<SwitchId, List<Integer>>>> fromAnywhere =
        isSweepingWhole() ? List::of : () -> SweepPlan.hopsFromAnywhere(plan, links);
    jobScheduler.submit(
        new JobScheduler.Job<>(
            WORKERS_TURN,
            NO_TENANT,
            () -> sweeps.contains(unplanned),
            () -> planFor(requests, plan, earlier, fromAnywhere),
            planned -> {
              sweeps.remove(unplanned);
              planned.forEach(this::begin);
            }));
  }

  /** Frames whose routes were the same in all the earlier plans can be nowhere else. */
  private static List<Planned> planFor(
      List<Request> requests,
      RoutePlan plan,
      List<RoutePlan> earlier,
      Supplier<List<Map<SwitchId, List<Integer>>>> fromAnywhere) {
    SweepPlan sweepPlan = scopeOf(requests, plan);
    Map<Integer, BitSet> changes = sweepPlan.changesSince(earlier);
    var steady = new ArrayList<Request>();
    var moved = new ArrayList<Request>();
    for (Request each : requests) {
      (earlier.isEmpty() || sweepPlan.meets(changes, each.sources(), each.targets())
              ? moved
              : steady)
          .add(each);
    }
    var planned = new ArrayList<Planned>();
    if (!steady.isEmpty()) {
      SweepPlan own = moved.isEmpty() ? sweepPlan : scopeOf(steady, plan);
      planned.add(new Planned(new Sweep(steady, false), own, own.hops()));
    }
    if (!moved.isEmpty()) {
      planned.add(new Planned(new Sweep(moved, true), sweepPlan, fromAnywhere.get()));
    }
    return planned;
  }

  private static SweepPlan scopeOf(List<Request> requests, RoutePlan plan) {
    var sources = new BitSet();
    var targets = new BitSet();
    for (Request request : requests) {
      sources.or(request.sources());
      targets.or(request.targets());
    }
    return new SweepPlan(plan, sources, targets);
  }

  private void begin(Planned planned) {
    Sweep sweep = planned.sweep();
    remove(sweep.served, each -> !planned.sweepPlan().knowsRoutes(each.sources(), each.targets()));
    if (sweep.served.isEmpty()) {
      return;
    } else if (sweep.isWhole && planned.hops().isEmpty()) {
      forNextWhole.addAll(sweep.served);
      return;
    }
    sweeps.add(sweep);
    out.count(CoreCounters.Name.UNDERLAY_SWEEPS);
    sweep.sweepPlan = planned.sweepPlan();
    sweep.timelyMs = out.nowMs();
    sweep.drain =
        sessions
            .drains()
            .begin(
                planned.hops(),
                id -> !sessions.reaches(id) && replica.ledger().evicted().contains(id));
    long frames =
        planned.hops().stream().flatMap(hop -> hop.values().stream()).mapToLong(List::size).sum();
    nextSweepMs = out.nowMs() + Math.clamp(frames / FRAMES_PER_MS, SHORTEST_GAP_MS, LONGEST_GAP_MS);
  }

  /** Returns whether it has ended. */
  private boolean advance(Sweep sweep) {
    PacketDrain drain = sweep.drain;
    if (drain == null) {
      return false;
    } else if (drain.isOver()) {
      // Packets that were held up get as much slack as the others.
      if (out.nowMs() >= drain.lateMs() + settings.graceMs()) {
        straysUntilMs = sweep.isWhole ? Math.min(straysUntilMs, out.nowMs()) : straysUntilMs;
        remove(sweep.served, _ -> true).forEach(this::answer);
      }
    } else if (!drain.isLate()) {
      sweep.timelyMs = out.nowMs();
    } else if (sweep.isWhole && out.nowMs() >= straysUntilMs) {
      giveUp(sweep);
    } else if (out.nowMs() - sweep.timelyMs >= PacketDrain.LATE_MS) {
      sweep.timelyMs = out.nowMs();
      remove(sweep.served, this::hasExpired);
      releaseBystanders(sweep, drain);
    }
    if (sweep.served.isEmpty()) {
      sweep.cancel();
    }
    return sweep.served.isEmpty();
  }

  /** One tenant's silent leaf must not hold up the others. They get a sweep that nobody joins. */
  private void releaseBystanders(Sweep sweep, PacketDrain drain) {
    SweepPlan sweepPlan = Objects.requireNonNull(sweep.sweepPlan);
    SwitchLabels labels = replica.ledger().fabric().labels();
    if (sweep.isWhole || drain.awaitsAmong(id -> sweepPlan.passesThrough(labels.of(id)))) {
      return;
    }
    var free = new ArrayList<Request>();
    for (Request request : sweep.served) {
      IntPredicate mayHold =
          label ->
              sweepPlan.passesThrough(label)
                  || request.sources().get(label)
                  || request.targets().get(label);
      if (!drain.awaitsAmong(id -> mayHold.test(labels.of(id)))) {
        free.add(request);
      }
    }
    if (sweep.served.removeAll(new HashSet<>(free))) {
      waiting.addFirst(free);
    }
  }

  private void giveUp(Sweep sweep) {
    sweep.cancel();
    waiting.getLast().addAll(sweep.served);
    sweep.served.clear();
  }

  private boolean hasExpired(Request request) {
    return out.nowMs() - request.arrivedMs() > PacketDrain.WITHOUT_EVIDENCE_MS;
  }

  private List<Request> remove(List<Request> from, Predicate<Request> which) {
    List<Request> removed = from.stream().filter(which).toList();
    from.removeIf(which);
    removed.forEach(request -> known.remove(request.from()));
    return removed;
  }

  private void answer(Request request) {
    ReplyAddress to = request.from();
    peers.send(
        to.controller(),
        PeerMessage.newBuilder()
            .setIncarnation(to.incarnation())
            .setCallId(to.id().value())
            .setUnderlayDrained(UnderlayDrained.getDefaultInstance()));
  }
}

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

  private record Request(ReplyAddress from, BitSet sources, BitSet targets, long arrivedMs) {}

  private record Planned(SweepPlan scope, List<Map<SwitchId, List<Integer>>> hops) {}

  private static final class Sweep {
    final List<Request> served;

    /** It also covers whatever earlier routes may have left anywhere. */
    final boolean isWhole;

    @Nullable SweepPlan scope;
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
  private final JobScheduler workers;
  private final Outbox out;
  private final CoreSettings settings;
  private final Set<ReplyAddress> known = new HashSet<>();

  /** Each list is for one sweep. New requests join the last. */
  private final Deque<List<Request>> waiting = new ArrayDeque<>(List.of(new ArrayList<>()));

  private final List<Sweep> sweeps = new ArrayList<>();
  private Optional<RoutePlan> inPlace = Optional.empty();

  /** Until then frames may be where no present route leads. */
  private long straysUntilMs;

  private long nextSweepMs;

  UnderlaySweeps(
      LedgerReplica replica,
      AgentSessions sessions,
      PeerMessenger peers,
      JobScheduler workers,
      Outbox out,
      CoreSettings settings) {
    this.replica = replica;
    this.sessions = sessions;
    this.peers = peers;
    this.workers = workers;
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

  /**
   * @param plan what the switches hold; empty while that changes
   * @param stalled the links that are down, and may yet pass on what they were given
   */
  void flush(Optional<RoutePlan> plan, Supplier<Set<Port>> stalled) {
    if (!plan.equals(inPlace)) {
      inPlace = plan;
      straysUntilMs = out.nowMs() + PacketDrain.WITHOUT_EVIDENCE_MS;
      sweeps.forEach(this::giveUp);
      sweeps.clear();
    }
    if (known.isEmpty()) {
      return;
    }
    sweeps.removeIf(this::advance);
    if (out.nowMs() >= nextSweepMs
        && sweeps.stream().noneMatch(each -> each.isWhole || each.drain == null)) {
      nextSweepMs = out.nowMs() + SHORTEST_GAP_MS;
      waiting.forEach(requests -> remove(requests, this::hasExpired));
      plan.ifPresent(routes -> beginNext(routes, stalled));
    }
  }

  private void beginNext(RoutePlan plan, Supplier<Set<Port>> stalled) {
    var sweep = new Sweep(waiting.removeFirst(), out.nowMs() < straysUntilMs);
    if (waiting.isEmpty()) {
      waiting.add(new ArrayList<>());
    }
    if (sweep.served.isEmpty()) {
      return;
    }
    sweeps.add(sweep);
    var sources = new BitSet();
    var targets = new BitSet();
    for (Request request : sweep.served) {
      sources.or(request.sources());
      targets.or(request.targets());
    }
    Set<Port> links = sweep.isWhole ? stalled.get() : Set.of();
    workers.submit(
        new JobScheduler.Job<>(
            WORKERS_TURN,
            NO_TENANT,
            () -> sweeps.contains(sweep),
            () -> {
              var scope = new SweepPlan(plan, sources, targets);
              return new Planned(
                  scope, sweep.isWhole ? SweepPlan.hopsFromAnywhere(plan, links) : scope.hops());
            },
            planned -> begin(sweep, planned)));
  }

  private void begin(Sweep sweep, Planned planned) {
    remove(sweep.served, each -> !planned.scope().knowsRoutes(each.sources(), each.targets()));
    if (sweep.served.isEmpty()) {
      sweeps.remove(sweep);
      return;
    }
    out.count(CoreCounters.Name.UNDERLAY_SWEEPS);
    sweep.scope = planned.scope();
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
        straysUntilMs = Math.min(straysUntilMs, out.nowMs());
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
    SweepPlan scope = Objects.requireNonNull(sweep.scope);
    SwitchLabels labels = replica.ledger().fabric().labels();
    if (sweep.isWhole || drain.awaitsAmong(id -> scope.passesThrough(labels.of(id)))) {
      return;
    }
    var free = new ArrayList<Request>();
    for (Request request : sweep.served) {
      IntPredicate mayHold =
          label ->
              scope.passesThrough(label)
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

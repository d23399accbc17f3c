package dev.hitless.controller.core.underlay;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.ReplyAddress;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.links.LinkStates;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.PacketDrain;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.ClosedLinks;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.peer.DrainUnderlay;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the routes true of the fabric and its links. The owner of shard 0 does this, and keeps
 * nothing in the ledger: its successor works the same routes out again, and finds them in place. A
 * fabric has no underlay until a commit needs one.
 */
public final class Underlay {
  /** In the workers' turns. No token can have this name. */
  private static final String WORKERS_TURN = JobScheduler.duty("underlay");

  private static final TenantId NO_TENANT = new TenantId("underlay");

  /** The ends of a link, and the links of a switch, are reported at about the same time. */
  private static final long SHORTEST_GAP_MS = 50;

  private static final long LONGEST_GAP_MS = 1_600;
  private static final long URGENT_GAP_MS = 100;

  /** A look takes the deciding thread about a microsecond for each link that is down. */
  private static final int DOWN_LINKS_PER_MS = 50;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final JobScheduler jobScheduler;
  private final Outbox out;
  private final LinkDamper damper = new LinkDamper();
  private final UnderlaySweeps sweeps;

  /** The links that switches have gone around by themselves, on detours that no sweep follows. */
  private final Set<Port> unplannedFailures = new HashSet<>();

  private @Nullable RouteWriter writer;
  private Optional<RoutePlan> latest = Optional.empty();
  private Epoch ownedSince = Epoch.NONE;
  private @Nullable Topology planned;
  private ClosedLinks down = new ClosedLinks(Set.of(), Set.of());
  private Set<Port> flapping = Set.of();
  private Set<SwitchId> leavingSwitches = Set.of();
  private long seenLinkChanges = -1;
  private long seenAdminRevision = -1;
  private long nextLookMs;
  private long plannedMs;
  private long gapMs = SHORTEST_GAP_MS;
  private boolean isPlanning;
  private boolean servesRestore;

  /** No plan could be made at the last look, so there may be a change that none has yet. */
  private boolean isPlanOverdue;

  private LedgerReplica.@Nullable Proposal proposal;

  public Underlay(
      LedgerReplica replica,
      AgentSessions sessions,
      PeerMessenger peers,
      JobScheduler jobScheduler,
      Outbox out,
      CoreSettings settings) {
    this.replica = replica;
    this.sessions = sessions;
    this.jobScheduler = jobScheduler;
    this.out = out;
    sweeps = new UnderlaySweeps(replica, sessions, peers, jobScheduler, out, settings);
  }

  public void drain(ReplyAddress from, DrainUnderlay request) {
    sweeps.take(from, request);
  }

  public void onSurveyed(SwitchId id, long routesDigest) {
    if (writer != null && planned != null) {
      if (writer.onSurveyed(id, routesDigest)) {
        sweeps.onUnknownRoutes();
      }
    } else if (writer != null
        && replica.ledger().distrusts(id)
        && LostRoutes.show(routesDigest, replica.ledger().fabric())
        && sessions.reaches(id)) {
      // A restore went on without it. Its links are closed, so its routes carry nothing.
      sessions.send(id, LostRoutes.clearing(), _ -> {});
    }
  }

  /** A snapshot may hide that the record on its way has applied. */
  public void onRestored() {
    if (proposal != null) {
      proposal.abandon();
      proposal = null;
    }
  }

  /** Whether this controller is changing routes, or is about to. */
  public boolean isBusy() {
    return writer != null && (isPlanning || isPlanOverdue || !writer.isDone());
  }

  /** If so it writes routes in spite of the hold, and removes none that lost versions may use. */
  public void serveRestore(boolean serves) {
    if (servesRestore != serves) {
      servesRestore = serves;
      writer = null;
    }
  }

  /** Whether this controller has written all routes that it can. */
  public boolean isSettled() {
    return writer != null && planned != null && !isBusy();
  }

  public void flush() {
    Ledger ledger = replica.ledger();
    followOwnership(ledger);
    recordWantedTargets(ledger);
    Set<Port> failed = sessions.linkStates().takeJustFailed();
    if (ledger.fabric().labels().isEmpty()) {
      return;
    }
    for (Port link : failed) {
      if (writer != null && planned != null && !planned.avoids(link)) {
        unplannedFailures.add(link);
      }
    }
    if (out.nowMs() >= nextLookMs) {
      followLinks(ledger);
      nextLookMs = out.nowMs() + SHORTEST_GAP_MS + down.ends().size() / DOWN_LINKS_PER_MS;
      isPlanOverdue = writer != null && writer.isGettingOn();
      if (writer != null && !isPlanning && !isPlanOverdue && isGapOver(writer)) {
        planIfChanged(writer, ledger.fabric());
      }
    }
    if (writer != null) {
      writer.flush();
    }
    boolean isFollowed = isSettled() && !servesRestore && unplannedFailures.isEmpty();
    sweeps.flush(latest.filter(_ -> isFollowed), this::stalledLinks);
  }

  private boolean isGapOver(RouteWriter current) {
    long passedMs = out.nowMs() - plannedMs;
    return passedMs >= gapMs
        || (passedMs >= URGENT_GAP_MS
            && (current.needsPlanSoon()
                || latest.filter(plan -> plan.lacksTargetReachableDespite(down)).isPresent()));
  }

  private Set<Port> stalledLinks() {
    var stalled = new TreeMap<>(sessions.linkStates().down());
    stalled.values().removeIf(state -> !LinkFaults.mayBeAStall(state));
    stalled.keySet().removeIf(this::isLongDown);
    return stalled.keySet();
  }

  /** By {@linkplain LinkStates#nameOf name}, those that are down for longer than any stall. */
  public Set<Port> deadLinks() {
    return sessions.linkStates().down().keySet().stream()
        .filter(this::isLongDown)
        .collect(Collectors.toSet());
  }

  private boolean isLongDown(Port link) {
    return damper.isDownSince(link, out.nowMs() - PacketDrain.WITHOUT_EVIDENCE_MS);
  }

  private void followOwnership(Ledger ledger) {
    if (!replica.hasJoined()
        || !replica.owns(0)
        || (sessions.quarantines().isHeld() && !servesRestore)
        || sessions.awaitsAgents()) {
      writer = null;
    } else if (writer == null || !ownedSince.equals(ledger.ownership().since(0))) {
      ownedSince = ledger.ownership().since(0);
      writer =
          new RouteWriter(
              sessions,
              out,
              ledger.fabric().labels().names(),
              this::isWritable,
              this::committedTargetsOf,
              !servesRestore);
      planned = null;
      sweeps.onUnknownRoutes();
      isPlanning = false;
    }
  }

  /** The plan may be older than the switch's removal. */
  private BitSet committedTargetsOf(SwitchId id) {
    Ledger ledger = replica.ledger();
    return ledger.fabric().find(id).isPresent() ? ledger.targetsOf(id) : new BitSet();
  }

  private boolean isWritable(SwitchId id) {
    return servesRestore
        ? sessions.isOpen(id) && !replica.ledger().distrusts(id)
        : sessions.reaches(id);
  }

  private void recordWantedTargets(Ledger ledger) {
    SortedSet<SwitchId> wanted = sessions.wantedTargets();
    if (proposal != null || wanted.isEmpty()) {
      return;
    }
    wanted.removeIf(
        id -> ledger.fabric().labels().isTarget(id) || ledger.fabric().find(id).isEmpty());
    if (!wanted.isEmpty() && !ledger.isTooOldToCommit()) {
      var record = AdminRecord.newBuilder().setReadRevision(ledger.adminRevision());
      wanted.forEach(id -> record.getRouteToBuilder().addSwitches(id.value()));
      proposal = replica.propose(LedgerRecord.newBuilder().setAdmin(record), _ -> proposal = null);
    }
  }

  /** Every controller does, so that a successor holds back the same links. */
  private void followLinks(Ledger ledger) {
    LinkStates links = sessions.linkStates();
    if (seenLinkChanges != links.changes()
        || seenAdminRevision != ledger.adminRevision()
        || out.nowMs() >= damper.nextChangeMs()) {
      seenLinkChanges = links.changes();
      seenAdminRevision = ledger.adminRevision();
      var faulty = new HashSet<>(links.down().keySet());
      flapping = damper.follow(faulty, out.nowMs());
      faulty.removeAll(flapping);
      down = ledger.unreadyLinks().and(faulty);
      leavingSwitches = Set.copyOf(ledger.isolations().inStage(Isolation.Stage.LEAVING));
      leavingSwitches.forEach(id -> flapping.addAll(links.linksOf(id)));
    }
  }

  /** Whether no route that can avoid a switch that is leaving still leads through it. */
  public boolean hasGoneAround(SwitchId leaving) {
    return replica.ledger().fabric().labels().isEmpty()
        || (planned != null
            && writer != null
            && isSettled()
            && planned.unwritable().keySet().equals(writer.unwritable().keySet())
            && planned.leaving().contains(leaving));
  }

  /**
   * Whether a neighbour that takes no routes may still send other switches' packets through one
   * that is leaving. It would lose them for as long as its agent is away.
   */
  public boolean isUsedBySilentNeighbour(SwitchId leaving) {
    Ledger ledger = replica.ledger();
    Fabric fabric = ledger.fabric();
    Predicate<SwitchId> isEdge =
        id -> fabric.find(id).isPresent() && ledger.use(id).attachments() > 0;
    return writer instanceof RouteWriter current
        && !fabric.labels().isEmpty()
        && fabric.require(leaving).links().entrySet().stream()
            .filter(link -> !down.includes(new Port(leaving, link.getKey())))
            .map(link -> link.getValue().peer())
            .filter(peer -> !down.includes(peer))
            .filter(peer -> ledger.isolations().isInUse(peer.switchId()))
            .anyMatch(peer -> current.isStuckSending(peer, fabric.require(leaving), isEdge));
  }

  private void planIfChanged(RouteWriter current, Fabric fabric) {
    var now =
        new Topology(
            fabric,
            down,
            flapping,
            leavingSwitches,
            Map.copyOf(current.unwritable()),
            current.unlabelled());
    if (!unplannedFailures.stream().allMatch(now::avoids)) {
      sweeps.onDetours();
    }
    unplannedFailures.clear();
    if (now.equals(planned)) {
      return;
    }
    boolean wasCalm = out.nowMs() - plannedMs > 2 * LONGEST_GAP_MS;
    gapMs = wasCalm ? SHORTEST_GAP_MS : Math.min(2 * gapMs, LONGEST_GAP_MS);
    planned = now;
    isPlanning = true;
    Optional<RoutePlan> before = latest;
    jobScheduler.submit(
        new JobScheduler.Job<>(
            WORKERS_TURN,
            NO_TENANT,
            () -> writer == current,
            () -> before.map(old -> old.changedTo(now)).orElseGet(() -> RoutePlan.of(now)),
            plan -> {
              isPlanning = false;
              plannedMs = out.nowMs();
              latest = Optional.of(plan);
              sweeps.onPlanned(plan);
              current.follow(plan);
            }));
  }
}

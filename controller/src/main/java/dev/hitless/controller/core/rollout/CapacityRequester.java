package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.PeerMessage;
import dev.hitless.wire.peer.RoomWanted;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells every owner's {@link CapacityDemand} and {@link CapacityHolds} what one tenant's commits
 * are short of. Room is held for one of them at a time, and only if that would let it in.
 */
final class CapacityRequester {
  /** With no other commit about, collection would have made room in half of that. */
  private static final int STARVED_AFTER_GRACE_PERIODS = 2;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final PeerMessenger peerMessenger;
  private final Outbox out;
  private final CoreSettings coreSettings;

  /** Where that commit has lacked room. It needs them all at once, so none is taken out. */
  private final Set<SwitchId> starvedOn = new TreeSet<>();

  private @Nullable PendingCommit starved;
  private Set<SwitchId> asked = Set.of();
  private long askedMs;

  CapacityRequester(
      LedgerReplica replica,
      AgentSessions sessions,
      PeerMessenger peerMessenger,
      Outbox out,
      CoreSettings coreSettings) {
    this.replica = replica;
    this.sessions = sessions;
    this.peerMessenger = peerMessenger;
    this.out = out;
    this.coreSettings = coreSettings;
  }

  boolean isStarved(PendingCommit pendingCommit) {
    return pendingCommit == starved;
  }

  /** Called again and again while those commits wait for room. The earliest comes first. */
  void askFor(List<PendingCommit> requests, Tenant tenant) {
    var switches = new TreeSet<SwitchId>();
    requests.forEach(pendingCommit -> switches.addAll(shortOn(pendingCommit)));
    if (switches.isEmpty()
        || (out.nowMs() - askedMs < CapacityDemand.REPEAT_MS && asked.containsAll(switches))) {
      return;
    }
    asked = switches;
    askedMs = out.nowMs();
    PendingCommit first =
        requests.stream()
            .filter(pendingCommit -> needsAHold(pendingCommit, tenant))
            .findFirst()
            .orElse(null);
    if (first != starved) {
      starved = first;
      starvedOn.clear();
    }
    if (first != null) {
      starvedOn.addAll(shortOn(first));
    }
    var wanted = RoomWanted.newBuilder().setTenant(tenant.id().value());
    var lackingRoom = new TreeSet<SwitchId>();
    var holders = new TreeSet<TenantId>();
    for (PendingCommit each : requests) {
      List<TenantId> inTheWay = holdersFor(each, tenant);
      holders.addAll(inTheWay);
      lackingRoom.addAll(inTheWay.isEmpty() ? shortOn(each) : List.of());
    }
    lackingRoom.forEach(id -> wanted.addSwitches(id.value()));
    holders.forEach(id -> wanted.addHolders(id.value()));
    starvedOn.forEach(id -> wanted.addStarvedOn(id.value()));
    for (var member : replica.ledger().ownership().members().keySet()) {
      peerMessenger.send(member, PeerMessage.newBuilder().setRoomWanted(wanted));
    }
  }

  /**
   * Those whose attachments it waits for. To drain every tenant of their switches instead would
   * take thousands of questions if one of those is wide, and the holders' would queue among them.
   */
  private List<TenantId> holdersFor(PendingCommit pendingCommit, Tenant tenant) {
    return replica.ledger().has(Feature.NAMED_HOLDERS)
            && pendingCommit.waitsFor() instanceof Wait.Room room
        ? pendingCommit.holdersBehind(room.why(), tenant).stream().map(Tenant::id).toList()
        : List.of();
  }

  private static List<SwitchId> shortOn(PendingCommit pendingCommit) {
    return pendingCommit.waitsFor() instanceof Wait.Room room ? room.on() : List.of();
  }

  private boolean needsAHold(PendingCommit pendingCommit, Tenant tenant) {
    return pendingCommit.waitsFor() instanceof Wait.Room room
        && !room.on().isEmpty()
        && room.why().getReason() != Refusal.Reason.CONFLICT
        && pendingCommit.times.forRoomMs() >= STARVED_AFTER_GRACE_PERIODS * coreSettings.graceMs()
        && pendingCommit.edits().orElse(null) instanceof ResolvedChange.Edits edits
        && room.on().stream()
            .allMatch(
                id ->
                    replica.ledger().wouldFit(tenant, edits.result(), id, this::keepsOldVersions));
  }

  /** Holding other commits back frees none of what is kept for a silent switch. */
  private boolean keepsOldVersions(Tenant tenant) {
    return tenant.live().size() > 1
        && (!tenant.pins().isEmpty()
            || !tenant.live().getFirst().switches().stream().allMatch(sessions::isUp));
  }
}

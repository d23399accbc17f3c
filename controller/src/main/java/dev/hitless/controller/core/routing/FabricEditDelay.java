package dev.hitless.controller.core.routing;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.PeerMessage;
import dev.hitless.wire.peer.RoomWanted;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An edit of the fabric that old versions may be in the way of has them drained, and waits for that
 * rather than be refused. So a switch can be removed as soon as its tenants have moved off it.
 */
final class FabricEditDelay {
  private static final long MAX_DELAY_MS = 2_000;
  private static final long POLL_MS = 200;

  private final LedgerReplica replica;
  private final PeerMessenger peerMessenger;
  private final Outbox out;
  private @Nullable CallId call;
  private long untilMs;
  private long nextLookMs;

  FabricEditDelay(LedgerReplica replica, PeerMessenger peerMessenger, Outbox out) {
    this.replica = replica;
    this.peerMessenger = peerMessenger;
    this.out = out;
  }

  /** Called again and again for the edit whose turn it is. */
  boolean holdsBack(CallId id, PutFabric edit) {
    long nowMs = out.nowMs();
    if (!id.equals(call)) {
      call = id;
      untilMs = nowMs + MAX_DELAY_MS;
      nextLookMs = nowMs;
    }
    if (nowMs >= untilMs || nowMs < nextLookMs) {
      return nowMs < untilMs;
    }
    List<SwitchId> inTheWay = replica.ledger().switchesAgainst(edit);
    if (inTheWay.isEmpty() || !inTheWay.stream().allMatch(this::hasOldVersions)) {
      return false;
    }
    nextLookMs = nowMs + POLL_MS;
    var wanted = RoomWanted.newBuilder();
    inTheWay.forEach(each -> wanted.addSwitches(each.value()));
    for (var member : replica.ledger().ownership().members().keySet()) {
      peerMessenger.send(member, PeerMessage.newBuilder().setRoomWanted(wanted));
    }
    return true;
  }

  private boolean hasOldVersions(SwitchId id) {
    return replica.ledger().unfinishedTenants().stream()
        .anyMatch(tenant -> tenant.live().size() > 1 && tenant.untidy().contains(id));
  }
}

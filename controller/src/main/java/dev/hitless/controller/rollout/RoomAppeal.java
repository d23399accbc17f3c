package dev.hitless.controller.rollout;

import dev.hitless.controller.reach.Surroundings;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.peer.PeerMessage;
import dev.hitless.wire.peer.RoomWanted;
import java.util.List;

/** Tells every owner's {@link RoomNeeds} what one tenant's commits are short of. */
final class RoomAppeal {
  private final Surroundings around;

  RoomAppeal(Surroundings around) {
    this.around = around;
  }

  /**
   * Called again and again while the request is held back. One that takes its tenant off a silent
   * switch mends an outage, so it doesn't wait for that switch to wake.
   */
  void makeFor(Request request, Tenant tenant) {
    if (around.nowMs() - request.appealedMs < RoomNeeds.REPEAT_MS
        || !(request.drafter().latest().orElse(null) instanceof Draft.Edits edits)) {
      return;
    }
    request.appealedMs = around.nowMs();
    var wanted =
        RoomWanted.newBuilder()
            .setTenant(tenant.id().value())
            .setPressing(around.nowMs() >= request.halfTimeMs());
    for (SwitchId id : edits.difference().edits().keySet()) {
      if (around.ledger().fabric().find(id).isEmpty()) {
        continue;
      } else if (around.ledger().obstacleTo(tenant, edits.result(), List.of(id)).isPresent()) {
        wanted.addSwitches(id.value());
      }
      if (edits.result().sliceOn(id).isEmpty() && !around.switches().isUp(id)) {
        wanted.setPressing(true);
      }
    }
    if (wanted.getSwitchesCount() > 0) {
      for (var member : around.ledger().ownership().members().keySet()) {
        around.post().send(member, PeerMessage.newBuilder().setRoomWanted(wanted));
      }
    }
  }
}

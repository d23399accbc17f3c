package dev.hitless.controller.core.rollout;

import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.PeerConsents;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Peering;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.Optional;

/** Keeps whoever gets a deleted tenant's name from the peers that had agreed to that tenant. */
record InheritedPeers(Call call, Tenant tenant, ResolvedChange.Edits edits, Ledger ledger) {

  Optional<Blocker> obstacle() {
    for (var edit : edits.difference().edits().entrySet()) {
      SwitchId on = edit.getKey();
      for (Peering half : PeerConsents.halvesIn(edit.getValue().put()).toList()) {
        if (half.tenant().equals(tenant.id())
            && half.in(edits.basis().policy().sliceOn(on)).isEmpty()
            && !Rollback.isReserved(call.getRequestId())
            && ledger.peerConsents().exists(half.otherHalf(), on)) {
          Optional<String> why = whyNotJoined(half, on);
          if (why.isPresent()) {
            return why.map(text -> Blocker.lasting(Refusal.Reason.CONFLICT, text));
          }
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> whyNotJoined(Peering half, SwitchId on) {
    PeerConsents consents = ledger.peerConsents();
    if (call.getBounded()
        && consents.isOutdated(half.otherHalf())
        && !consents.wasDeletedBy(tenant.id(), call.getTokenKey())) {
      return Optional.of(
          ("tenant %s has been deleted since %s named it as its peer on %s. That peer must remove"
                  + " its endpoint and add it again, or an admin can make this commit")
              .formatted(tenant.id(), half.peer(), on));
    } else if (PeerConsents.goesBack(edits.provenance()) && consents.isOutdated(half)) {
      return Optional.of(
          ("that version has a peering on %s with %s, whose name has passed to another holder since."
                  + " Send its file without that peer, or with it to agree to the present tenant")
              .formatted(on, half.peer()));
    }
    return Optional.empty();
  }
}

package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.compile.TenantFiles;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Reserved;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Slice;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.PackedChange;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.Optional;

/**
 * What the rollback of an unconfirmed version needs after an edit in its window. It is found by
 * drafting that very rollback, so an edit is never what makes the cluster give it up.
 *
 * @param change to what was reserved before the edit; empty at a level that can't store it
 */
record WayBack(Reserved reserved, Optional<PackedChange> change) {

  /** The edit with its way back, or why it has none. */
  static ResolvedChange addTo(
      ResolvedChange.Edits edits,
      Call edit,
      Rollback due,
      Tenant tenant,
      Archive archive,
      TenantFiles files) {
    ResolvedChange draft =
        ResolvedChange.of(
            ConfirmTimer.callFor(due, tenant).build(),
            edits.basisOfNext(),
            tenant,
            archive,
            files.tryingOut(edit, edits.result(), edits.provenance()));
    if (!(draft instanceof ResolvedChange.Edits rollback)) {
      Refusal why = ((ResolvedChange.Invalid) draft).obstacle().refusal();
      return refusal(edits, due, tenant, why.getMessage());
    } else if (Admission.obstacleOfSize(rollback).orElse(null) instanceof Blocker tooLarge) {
      return refusal(edits, due, tenant, tooLarge.refusal().getMessage());
    }
    Reserved reserved = Reserved.toMake(rollback.difference());
    // A slice remembers its flow entries, so the deciding thread needn't make them.
    reserved.slices().values().forEach(slice -> slice.asFlows().byteCount());
    Optional<PackedChange> change =
        Feature.RESERVING_EDITS.isOnAt(edits.basis().level())
            ? Optional.of(PackedChanges.pack(files.reserved().differenceTo(reserved)))
            : Optional.empty();
    ResolvedChange.Edits result = edits.with(new WayBack(reserved, change));
    if (result.recordedBytes() > PackedChanges.MAX_BYTES) {
      return refusal(edits, due, tenant, "it adds too much to that rollback at once");
    }
    files.onReserved(reserved);
    return result;
  }

  private static ResolvedChange refusal(
      ResolvedChange.Edits edits, Rollback due, Tenant tenant, String why) {
    return new ResolvedChange.Invalid(
        edits.basis(),
        Blocker.lasting(
            Refusal.Reason.CONFLICT,
            "version %s awaits confirmation, and its rollback could not keep this edit: %s. Wait for the rollback, or run: hitless confirm %s"
                .formatted(due.unconfirmed(), why, tenant.id())));
  }

  int recordedBytes() {
    return change.map(PackedChange::getSerializedSize).orElse(0);
  }

  long bytes() {
    return recordedBytes() + reserved.slices().values().stream().mapToLong(Slice::byteCount).sum();
  }
}

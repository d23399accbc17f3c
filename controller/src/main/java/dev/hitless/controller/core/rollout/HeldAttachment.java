package dev.hitless.controller.core.rollout;

import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.PackedChange;
import dev.hitless.wire.ledger.PackedEdit;
import dev.hitless.wire.peer.RemovalQuery;
import java.util.List;
import java.util.Optional;

/** An attachment of one tenant that a commit of another wants. */
record HeldAttachment(TenantId holder, SwitchId switchId, int port, int vlan) {
  static HeldAttachment of(RemovalQuery query) {
    return new HeldAttachment(
        new TenantId(query.getHolder()),
        new SwitchId(query.getSwitch()),
        query.getPort(),
        query.getVlan());
  }

  /** The first in that commit's latest draft that one of those tenants keeps. */
  static Optional<HeldAttachment> firstOf(PendingCommit taker, List<Tenant> holders) {
    for (Tenant holder : holders) {
      for (var edit : taker.edits().orElseThrow().difference().edits().entrySet()) {
        for (var wanted : edit.getValue().put().attachments()) {
          var held = new HeldAttachment(holder.id(), edit.getKey(), wanted.port(), wanted.vlan());
          if (held.isKeptBy(holder)) {
            return Optional.of(held);
          }
        }
      }
    }
    return Optional.empty();
  }

  RemovalQuery.Builder asQuery() {
    return RemovalQuery.newBuilder()
        .setHolder(holder.value())
        .setSwitch(switchId.value())
        .setPort(port)
        .setVlan(vlan);
  }

  /** As far as the ledger knows. */
  boolean isKeptBy(Tenant tenant) {
    return isIn(tenant.committed()) && tenant.open().map(Wave::result).map(this::isIn).orElse(true);
  }

  boolean isGivenUpBy(PackedChange change) {
    Optional<PackedEdit> edit =
        change.getEditsList().stream()
            .filter(each -> each.getSwitch().equals(switchId.value()))
            .findFirst();
    if (edit.filter(each -> isIn(PackedChanges.unpack(each.getPut()))).isPresent()) {
      return false;
    }
    return change.getReplace()
        || edit.filter(each -> isIn(PackedChanges.unpack(each.getDelete()))).isPresent();
  }

  boolean isIn(Policy policy) {
    return isIn(policy.sliceOn(switchId));
  }

  boolean isIn(Slice slice) {
    return slice.hasAttachment(port, vlan);
  }
}

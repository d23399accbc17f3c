package dev.hitless.controller.rollout;

import dev.hitless.controller.reach.Surroundings;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Trial;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.TenantRecord;
import java.util.Optional;

/** Waves that are prepared before the ledger has heard of them ({@link Trial#ONE_WRITE}). */
record HeadStart(Surroundings around) {
  /** Takes a begin that claims no attachment, and goes to no switch that is new to the tenant. */
  boolean takes(Tenant tenant, TenantRecord.Builder record) {
    if (!Trial.ONE_WRITE.isOn() || !record.hasBegin() || record.getRefusalsCount() > 0) {
      return false;
    }
    Begin begin = record.getBegin().toBuilder().setSentAhead(true).build();
    Tenant supposed = tenant.supposing(begin, around.ledger().fabric());
    Wave wave = supposed.open().orElseThrow();
    for (SwitchId id : wave.touched()) {
      Slice before = tenant.committed().sliceOn(id);
      if (before.isEmpty()
          || !before.attachments().equals(wave.result().sliceOn(id).attachments())) {
        return false;
      }
    }
    around.switches().doubts().onSentAhead(supposed);
    return true;
  }

  /** The tenant with its unrecorded wave open, if it has one. */
  Optional<Tenant> of(Tenant tenant) {
    return around.switches().doubts().sentAhead(tenant);
  }
}

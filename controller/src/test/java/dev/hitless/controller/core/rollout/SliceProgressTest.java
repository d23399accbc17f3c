package dev.hitless.controller.core.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Declined;
import org.junit.jupiter.api.Test;

class SliceProgressTest {
  @Test
  void theMismatchOfADifferenceIsNoRefusalEvenIfARepairCameMeanwhile() {
    Tenant tenant = Tenant.unborn(new TenantId("acme"));
    var proof = SliceProgress.Proof.of(tenant);
    var progress = new SliceProgress(new SwitchId("spine"), new DigestKey(1, 2), tenant);
    Declined mismatch = Declined.newBuilder().setCause(Declined.Cause.MISMATCH).build();

    progress.onSent(proof);
    progress.suspect(true);
    progress.onDeclined(mismatch, proof, 0);
    assertThat(progress.lastDecline()).isEmpty();

    progress.onSent(proof);
    progress.onDeclined(mismatch, proof, 0);
    assertThat(progress.lastDecline()).contains(mismatch);
  }
}

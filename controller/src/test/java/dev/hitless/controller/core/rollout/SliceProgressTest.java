package dev.hitless.controller.core.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Declined;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceProgressTest {
  @Test
  void theMismatchOfADifferenceIsNoRefusalEvenIfARepairCameMeanwhile() {
    Tenant tenant = Tenant.unborn(new TenantId("acme"));
    var proof = SliceProgress.Proof.of(tenant);
    var progress = new SliceProgress(new SwitchId("spine"), new DigestKey(1, 2), tenant);
    Declined mismatch = Declined.newBuilder().setCause(Declined.Cause.MISMATCH).build();

    progress.onSent(proof);
    progress.suspect(true);
    progress.onDeclined(mismatch, proof, false, 0);
    assertThat(progress.lastDecline()).isEmpty();

    progress.onSent(proof);
    progress.onDeclined(mismatch, proof, false, 0);
    assertThat(progress.lastDecline()).contains(mismatch);
  }

  @ParameterizedTest
  @CsvSource({"true, true, false", "true, false, true", "false, true, true"})
  void aSliceThatIsInNobodysWayOutlastsAnotherTenantsLateRemoval(
      boolean hasConfirmed, boolean missedCommits, boolean isCleared) {
    Tenant tenant = Tenant.unborn(new TenantId("acme"));
    var proof = SliceProgress.Proof.of(tenant);
    var progress = new SliceProgress(new SwitchId("leaf"), new DigestKey(1, 2), tenant);
    Declined inUse = Declined.newBuilder().setCause(Declined.Cause.ATTACHMENT_IN_USE).build();
    if (hasConfirmed) {
      progress.onSent(proof);
      progress.onWritten(1, proof, proof);
    }

    for (int tries = 0; tries < 20; tries++) {
      progress.onSent(proof);
      progress.onDeclined(inUse, proof, missedCommits, 0);
    }

    assertThat(progress.needsClearing()).isEqualTo(isCleared);
  }
}

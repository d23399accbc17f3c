package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.policy.Change;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** A commit with a window takes the last of the room for a token's bytes and for request ids. */
class ConfirmationAtABoundTest extends ThreeSwitches {
  @Override
  CoreSettings coreSettings() {
    return retaining(limits -> limits.setTokenBytes(1).setCommitIdBytes(1));
  }

  @Test
  void itCanBeConfirmedAndNoMore() {
    assertThat(byAna(new Change.Builder().put(CORE, rule(1)), 60_000).hasCommitted()).isTrue();
    assertOverQuota(byAna(new Change.Builder().put(CORE, rule(2)), 0));
    assertOverQuota(byAna(new Change.Builder(), 60_000));

    assertThat(byAna(new Change.Builder(), 0).getCommitted().getVersion()).isEqualTo(2);

    assertOverQuota(byAna(new Change.Builder(), 0));
  }

  private Answer byAna(Change.Builder change, int confirmWithinMs) {
    Call.Builder call = call(change, Stage.COMMITTED).setTenant("bolt").setBounded(true);
    call.setProvenance(Provenance.newBuilder().setAuthor("ana"));
    return bench.await(
        submit(call.setConfirmWithinMs(confirmWithinMs).setConfirmsUpTo(Integer.MAX_VALUE)));
  }

  private static void assertOverQuota(Answer answer) {
    assertThat(answer.getRefused().getReason()).isEqualTo(Refusal.Reason.QUOTA);
  }
}

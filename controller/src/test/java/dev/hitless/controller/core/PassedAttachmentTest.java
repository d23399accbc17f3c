package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** Another tenant asks for an attachment that acme has given up. */
class PassedAttachmentTest extends TwoSpines {
  @Test
  void aLateCollectionGetsNoCommitRefused() {
    for (Fabric.Switch each : bench.ledger().fabric().switches()) {
      each.links().keySet().forEach(port -> bench.agent(each.id()).linkDelaysMs.put(port, 20_000L));
      bench.connect(each.id());
    }
    assertCommitted(commit(new Change.Builder().delete(EAST, HOST), Stage.IN_FORCE));
    Call.Builder taking =
        call(new Change.Builder().put(EAST, HOST), Stage.COMMITTED).setTenant("bolt");

    assertThat(bench.await(submit(taking)).hasUndecided()).isTrue();
    assertCommitted(untilDecided(taking));
  }

  @Test
  void butASilentEdgeThatMayStillStampTheOldVersionDoes() {
    bench.disconnect(EAST);
    assertCommitted(commit(new Change.Builder().delete(WEST, HOST), Stage.COMMITTED));

    Answer answer =
        bench.await(
            submit(call(new Change.Builder().put(WEST, HOST), Stage.COMMITTED).setTenant("bolt")));

    assertThat(answer.getRefused().getReason()).isEqualTo(Refusal.Reason.CONFLICT);
  }
}

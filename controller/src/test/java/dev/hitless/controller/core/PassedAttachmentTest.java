package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Another tenant asks for acme's attachment on east, while the controllers are late. */
class PassedAttachmentTest extends TwoSpines {
  @Test
  void aLateCollectionGetsNoCommitRefused() {
    for (Fabric.Switch each : bench.ledger().fabric().switches()) {
      each.links().keySet().forEach(port -> bench.agent(each.id()).linkDelaysMs.put(port, 20_000L));
      bench.connect(each.id());
    }
    assertCommitted(commit(new Change.Builder().delete(EAST, HOST), Stage.IN_FORCE));
    Call.Builder taking = taking("take");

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

  @Test
  void norDoesARemovalThatWasTurnedAwayAndIsStillToCome() {
    Call.Builder removal = turnAwayRemoval();
    Call.Builder taking = taking("take");

    assertThat(bench.await(submit(taking)).hasUndecided()).isTrue();
    assertCommitted(untilDecided(removal));
    assertCommitted(untilDecided(taking));
  }

  @Test
  void anotherTokenIsRefusedMeanwhileAndSoIsTheSameOneLater() {
    turnAwayRemoval();
    Call.Builder ofAnother = taking("other");
    ofAnother.getProvenanceBuilder().setAuthor("another");

    assertThat(bench.await(submit(ofAnother)).hasRefused()).isTrue();
    bench.run(10_000);
    assertThat(bench.await(submit(taking("later"))).hasRefused()).isTrue();
  }

  /** It waits behind a wave whose record is held up, at an owner that is behind. */
  private Call.Builder turnAwayRemoval() {
    bench.controllers.keySet().forEach(id -> bench.lag(id, 50));
    bench.recordsHeldUntilMs = bench.nowMs() + 1_500;
    submit(call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED));
    bench.run(10);
    Call.Builder removal =
        call(new Change.Builder().delete(EAST, HOST), Stage.COMMITTED).setTimeoutMs(1_000);
    assertThat(bench.await(submit(removal)).hasUndecided()).isTrue();
    bench.run(2_000);
    return removal;
  }

  private Call.Builder taking(String requestId) {
    Ownership ownership = bench.ledger().ownership();
    TenantId neighbour =
        IntStream.range(0, 100)
            .mapToObj(number -> new TenantId("bolt-" + number))
            .filter(id -> ownership.owners().get(ownership.shardOf(id)).equals(owner()))
            .findFirst()
            .orElseThrow();
    Change change = new Change.Builder().put(EAST, HOST).build(false);
    return Bench.commitOf(neighbour, requestId, change, Stage.COMMITTED);
  }
}

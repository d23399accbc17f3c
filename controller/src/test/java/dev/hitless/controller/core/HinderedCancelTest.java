package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Change;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** A commit that waits can be cancelled during an operator's hold, and past a flood of refusals. */
class HinderedCancelTest {
  private static final TenantId ACME = new TenantId("acme");

  @Test
  void aCommitCanBeCancelledWhileTheClusterIsHeld() {
    var bench = new Bench(Bench.oneSwitch());
    submitOneThatWaits(bench);
    var hold = AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR);
    assertThat(bench.await(bench.administer(hold)).hasDone()).isTrue();

    Answer answer = cancel(bench, "waiting");

    assertCancelled(answer);
  }

  @Test
  void noCancellationIsPromisedByALedgerThatMayHaveLostTheCommit() {
    var bench = new Bench(Bench.oneSwitch());
    submitOneThatWaits(bench);
    var hold = AdminRecord.newBuilder().setHold(Hold.Cause.FORCED_START);
    assertThat(bench.await(bench.administer(hold)).hasDone()).isTrue();

    assertThat(cancel(bench, "waiting").hasUndecided()).isTrue();
  }

  @Test
  void aCommitCanBeCancelledThoughItsTenantsRefusalsHaveNoRoom() {
    CoreSettings usual = CoreSettings.DEFAULT;
    var coreSettings =
        new CoreSettings(
            usual.shardCount(),
            usual.silenceMs(),
            usual.graceMs(),
            usual.repairEntriesPerSecond(),
            usual.refillEntriesPerSecond(),
            usual.queuedCalls(),
            usual.fewEdges(),
            usual.window(),
            usual.retention().toBuilder().setRefusalBytes(5_000).build(),
            usual.restoreMargin(),
            usual.inlineSteps());
    var bench = new Bench(Bench.oneSwitch(), coreSettings);
    submitOneThatWaits(bench);
    for (int number = 0; number < 10; number++) {
      Call.Builder malformed =
          Bench.commitOf(ACME, "bad" + number, Change.NOTHING, Stage.COMMITTED)
              .setMalformed("?".repeat(100_000));
      bench.await(bench.call(bench.controllers.firstKey(), malformed));
    }

    Answer answer = cancel(bench, "waiting");

    assertCancelled(answer);
  }

  private static void submitOneThatWaits(Bench bench) {
    ControllerId first = bench.controllers.firstKey();
    bench.await(bench.call(first, Bench.commitOf(ACME, "first", Change.NOTHING, Stage.COMMITTED)));
    bench.disconnect(Bench.LEAF);
    Change change = new Change.Builder().put(Bench.LEAF, ThreeSwitches.rule(1)).build(false);
    CallId waiting =
        bench.call(
            first, Bench.commitOf(ACME, "waiting", change, Stage.COMMITTED).setTimeoutMs(600_000));
    bench.run(100);
    assertThat(bench.isAnswered(waiting)).isFalse();
  }

  private static Answer cancel(Bench bench, String requestId) {
    var cancel = Call.newBuilder().setKind(Call.Kind.CANCEL).setTenant(ACME.value());
    return bench.await(
        bench.call(
            bench.controllers.firstKey(), cancel.setRequestId(requestId).setTimeoutMs(5_000)));
  }

  private static void assertCancelled(Answer answer) {
    assertThat(answer.getRefused().getReason())
        .as("%s", answer)
        .isEqualTo(Refusal.Reason.CANCELLED);
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Event;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilentSwitchTest extends ThreeSwitches {
  @Test
  void aCommitThatNeedsADeadSwitchIsRefusedByNameAndOvertaken() {
    bench.disconnect(CORE);
    CallId stuck = submit(call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE));

    assertThat(
            commit(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE)
                .getCommitted()
                .getVersion())
        .isEqualTo(2);
    assertThat(bench.isAnswered(stuck)).isFalse();
    assertThat(bench.await(stuck).getRefused().getReason())
        .isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
    assertThat(bench.await(stuck).getRefused().getMessage())
        .contains("core", "Version 2 stays in force");
  }

  @Test
  void commitsThatFailAsSwitchesFallSilentStopNoOther() {
    bench.agent(CORE).connected = false;
    bench.agent(EAST).connected = false;
    for (SwitchId silent : List.of(CORE, CORE, EAST)) {
      Call.Builder doomed = call(new Change.Builder().put(silent, rule(2)), Stage.COMMITTED);
      assertThat(bench.await(submit(doomed.setTimeoutMs(100))).hasRefused()).isTrue();
    }

    for (int version = 2; version < 5; version++) {
      Answer answer = commit(new Change.Builder().put(WEST, rule(version)), Stage.COMMITTED);
      assertThat(answer.getCommitted().getVersion()).isEqualTo(version);
    }
    assertThat(acme().stamp()).isEqualTo(new Stamp(new Version(4), new Version(1)));

    List.of(CORE, EAST).forEach(bench::connect);
    assertSettles();
    commit(new Change.Builder().put(CORE, rule(2)), Stage.COLLECTED);
    assertThat(acme().stamp()).isEqualTo(Stamp.firstOf(new Version(5)));
  }

  private void failACommitOn(SwitchId silent) {
    bench.agent(silent).connected = false;
    Call.Builder doomed = call(new Change.Builder().put(silent, rule(2)), Stage.COMMITTED);
    assertThat(bench.await(submit(doomed.setTimeoutMs(100))).hasRefused()).isTrue();
  }

  @Test
  void commitsThatWaitForADeadSwitchShutOutNoneThatWaitsOnlyForAnEcho() {
    failACommitOn(CORE);
    bench.disconnect(CORE);
    for (int blocked = 0; blocked < 1_000; blocked++) {
      submit(call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED));
    }
    bench.run(20);

    assertThat(commit(new Change.Builder().put(WEST, rule(2)), Stage.COMMITTED).hasCommitted())
        .isTrue();
  }

  @Test
  void aSwitchThatHasOnlyJustBeenAskedIsNotCalledUnreachable() {
    failACommitOn(CORE);
    Call.Builder hasty = call(new Change.Builder().put(WEST, rule(2)), Stage.COMMITTED);

    assertThat(bench.await(submit(hasty.setTimeoutMs(1))).getRefused().getReason())
        .isEqualTo(Refusal.Reason.TIMED_OUT);
  }

  @Test
  void aSwitchThatCameBackIsNotBlamedForACommitThatRanOutOfTimeBehindAnother() {
    bench.disconnect(CORE);
    CallId late =
        submit(call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED).setTimeoutMs(500));
    bench.run(20);
    bench.agent(EAST).connected = false;
    submit(call(needing(EAST, rule(2)), Stage.COMMITTED));
    bench.run(20);
    bench.connect(CORE);

    assertThat(bench.await(late).getUndecided().getMessage()).contains("its turn");
  }

  @Test
  void aChangeThatFollowedAFailedOneIsWorkedOutAgain() {
    bench.disconnect(EAST);
    CallId first = submit(call(needing(EAST, rule(3)), Stage.COMMITTED));
    bench.run(20);
    long begun = bench.total(CoreCounters.Name.COMMITS_BEGUN);
    var doomed = new Change.Builder().put(CORE, HOST).put(WEST, rule(7));
    submit(call(doomed, Stage.COMMITTED));
    CallId last = submit(call(new Change.Builder().put(WEST, rule(7)), Stage.COMMITTED));
    bench.run(1);
    bench.connect(EAST);
    bench.runUntil(() -> bench.total(CoreCounters.Name.COMMITS_BEGUN) == begun + 2);

    // Their record is outrun by one that drains core, and east is up by then.
    Fabric drained =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, 100, true)
            .add(EAST, 100, false)
            .build();
    var edit =
        AdminRecord.newBuilder()
            .setReadRevision(bench.ledger().adminRevision())
            .setPutFabric(PutFabric.newBuilder().setFabric(FabricSpecs.write(drained)));
    bench.tellAll(
        new Event.Recorded(LedgerRecord.newBuilder().setAdmin(edit).build().toByteString()));

    assertThat(bench.await(first).getCommitted().getVersion()).isEqualTo(2);
    assertThat(bench.await(last).getCommitted().getVersion()).isEqualTo(3);
    // The owner applies its own draft, and so may be the only one that has the rule.
    bench.run(200);
    for (var controller : bench.controllers.values()) {
      var policy = controller.ledger().tenantOrUnborn(ACME).committed();
      assertThat(policy.sliceOn(WEST).rules()).as("west's rules").contains(rule(7));
      assertThat(policy.edges()).as("the edges, beside west's rules").doesNotContain(CORE);
    }
  }

  @Test
  void noSwitchIsBlamedForALedgerWithoutAMajority() {
    bench.disconnect(CORE);
    Call.Builder late = call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE);
    submit(late);
    bench.run(20);

    // Its agent is back in good time, and nothing may be sent to it before the ledger is read.
    bench.connect(CORE);
    bench.standStill(5_000);
    bench.run(100);

    assertThat(bench.records).noneMatch(record -> record.getTenant().getRefusalsCount() > 0);
    assertThat(bench.await(submit(late)).hasCommitted()).isTrue();
  }

  /** The others may vote, and yet be unable to sign. */
  @Test
  void norForAnAgentThatNobodyTellsToObeyThisController() {
    bench.disconnect(CORE);
    Call.Builder unvouched = call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE);
    CallId first = submit(unvouched);
    for (int second = 0; second < 12; second++) {
      bench.tellAll(new Event.Unvouched());
      bench.run(1_000);
    }

    assertThat(bench.await(first).getUndecided().getMessage()).contains("vouch");
    assertThat(bench.records).noneMatch(record -> record.getTenant().getRefusalsCount() > 0);

    bench.run(5_000);
    Call.Builder later = call(new Change.Builder().put(CORE, rule(3)), Stage.IN_FORCE);
    assertThat(bench.await(submit(later)).getRefused().getReason())
        .isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
  }

  @Test
  void aSilentEdgePinsOneVersionWhileHundredsAreCollected() {
    bench.demandCollection();
    bench.disconnect(EAST);
    for (int i = 0; i < 300; i++) {
      Answer answer =
          commit(
              new Change.Builder().delete(CORE, rule(i + 1)).put(CORE, rule(i + 2)),
              Stage.COMMITTED);
      assertThat(answer.getCommitted().getPendingSwitchesList()).contains("east");
    }
    bench.run(1_000);
    assertThat(acme().live())
        .extracting(policy -> policy.version().value())
        .containsExactly(1, 301);

    bench.connect(EAST);
    assertSettles();
  }

  @Test
  void aTenantCanLeaveADeadEdgeAndEvictionFreesItsVersion() {
    bench.disconnect(EAST);
    assertThat(
            commit(new Change.Builder().delete(EAST, HOST), Stage.COMMITTED)
                .getCommitted()
                .getVersion())
        .isEqualTo(2);
    bench.run(1_000);
    assertThat(acme().live()).hasSize(2);

    assertThat(bench.await(bench.administer(AdminRecord.newBuilder().setEvict("east"))).hasDone())
        .isTrue();
    bench.run(1_000);
    assertThat(acme().live()).hasSize(1);
    bench.connect(EAST);
    assertSettles();
    assertThat(bench.ledger().evicted()).isEmpty();
  }
}

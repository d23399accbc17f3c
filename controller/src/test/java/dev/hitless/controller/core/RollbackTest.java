package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.event.Counters;
import dev.hitless.policy.Change;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

class RollbackTest extends Unconfirmed {
  @Test
  void anUnconfirmedCommitIsRolledBackByTheNextOwner() {
    commitUnconfirmed(2, 3_000);
    bench.kill(owner());

    assertSettles();
    assertThat(acme().version()).isEqualTo(new Version(3));
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1));
    assertThat(bench.rollbacks).singleElement().matches(told -> told.newVersion() == 3);
  }

  @Test
  void anotherTenantCannotTakeTheRoomThatARollbackNeeds() {
    dropRulesUnconfirmed();

    Answer greedy = bench.await(submit(call(rules(1, 90), Stage.IN_FORCE).setTenant("bolt")));
    Answer modest = bench.await(submit(call(rules(1, 89), Stage.IN_FORCE).setTenant("bolt")));

    assertThat(greedy.getRefused().getReason()).isEqualTo(Refusal.Reason.TABLE_FULL);
    assertThat(greedy.getRefused().getMessage()).contains("Room for 10 is kept");
    assertThat(modest.hasCommitted()).isTrue();
    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
    assertThat(bench.alarms).isEmpty();
  }

  @Test
  void anAttachmentThatARollbackMayNeedIsFreeOnlyOnceTheCommitIsConfirmed() {
    var drop = call(new Change.Builder().delete(EAST, HOST), Stage.COLLECTED);
    bench.await(submit(drop.setConfirmWithinMs(600_000)));
    var claim = new Change.Builder().put(EAST, HOST);

    Answer early = bench.await(submit(call(claim, Stage.IN_FORCE).setTenant("bolt")));
    commit(new Change.Builder(), Stage.COMMITTED);
    Answer late = bench.await(submit(call(claim, Stage.IN_FORCE).setTenant("bolt")));

    assertThat(early.getRefused().getReason()).isEqualTo(Refusal.Reason.CONFLICT);
    assertThat(late.hasCommitted()).isTrue();
  }

  @Test
  void aCommitWithAWindowGoesBackToAVersionThatHadItsRoom() {
    submit(call(rules(2, 2), Stage.COMMITTED));
    submit(call(rules(3, 3), Stage.COMMITTED));
    var drop = call(new Change.Builder().delete(CORE, rule(3)), Stage.COMMITTED);
    bench.await(submit(drop.setConfirmWithinMs(600_000)));

    assertThat(acme().live().stream().map(Policy::version))
        .contains(acme().rollback().orElseThrow().to());
  }

  @Test
  void aRollbackBringsRulesBackToASwitchThatIsDraining() {
    dropRulesUnconfirmed();
    assertThat(setCore(100, true).hasDone()).isTrue();

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
  }

  @Test
  void aCapacityCannotBeLoweredBelowWhatARollbackNeeds() {
    dropRulesUnconfirmed();

    assertThat(setCore(10, false).getRefused().getMessage()).contains("hitless confirm acme");
    assertThat(setCore(11, false).hasDone()).isTrue();
    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
  }

  @Test
  void theNextOwnerTakesNoStallOffAWindow() {
    commitThroughAStall();
    bench.run(1_000);
    bench.kill(owner());

    assertRolledBackBetween(4_900, 5_900);
  }

  @Test
  void aRollbackMayTakeAsLongAsItsSwitchNeeds() {
    dropRulesUnconfirmed();
    bench.pause(CORE, 20_000);

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
    assertThat(bench.total(Counters.Name.WAVES_ABORTED)).isZero();
  }

  @Test
  void aSlowRollbackMakesWayForAConfirmation() {
    dropRulesUnconfirmed();
    bench.pause(CORE, 25_000);
    bench.run(15_000);

    assertThat(commit(new Change.Builder(), Stage.COMMITTED).hasCommitted()).isTrue();
    assertThat(acme().rollback()).isEmpty();
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1));
  }

  @Test
  void aRollbackIsOnTimeEvenJustAfterAnother() {
    commitUnconfirmed(2, 100);
    bench.runUntil(() -> acme().version().equals(new Version(3)));

    commitUnconfirmed(3, 100);
    bench.run(1_000);

    assertThat(acme().version()).isEqualTo(new Version(5));
  }

  @Test
  void aCommitWithAWindowOfItsOwnConfirmsTheOneBefore() {
    commitUnconfirmed(2, 600_000);
    commitUnconfirmed(3, 1_000);

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1), rule(2));
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RollbackTest extends ThreeSwitches {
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
  void aRollbackOutlastsALackOfRoom() {
    dropRulesUnconfirmed();
    setCapacityOfCore(5);
    bench.run(30_000);
    setCapacityOfCore(100);

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
    assertThat(bench.alarms).isEmpty();
  }

  @Test
  void aRollbackThatIsRefusedIsGivenUpWithAnAlarm() {
    dropRulesUnconfirmed();
    setCapacityOfCore(5);
    bench.run(300_000);
    assertThat(acme().rollback()).isPresent();
    bench.run(120_000);

    assertSettles();
    assertThat(acme().version()).isEqualTo(new Version(3));
    assertThat(acme().reserved()).isEmpty();
    assertThat(bench.alarms).singleElement().asString().contains("acme could not be rolled back");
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

  /** Leaves acme at version 3, with one rule of its eleven. */
  private void dropRulesUnconfirmed() {
    commit(rules(2, 11), Stage.COLLECTED);
    var drop = new Change.Builder();
    IntStream.rangeClosed(2, 11).forEach(priority -> drop.delete(CORE, rule(priority)));
    bench.await(submit(call(drop, Stage.COLLECTED).setConfirmWithinMs(3_000)));
  }

  private static Change.Builder rules(int first, int last) {
    var change = new Change.Builder();
    IntStream.rangeClosed(first, last).forEach(priority -> change.put(CORE, rule(priority)));
    return change;
  }

  private void setCapacityOfCore(int capacity) {
    Fabric fabric =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, capacity, false)
            .add(EAST, 100, false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    assertThat(bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put))).hasDone())
        .isTrue();
  }

  private void commitUnconfirmed(int priority, int confirmWithinMs) {
    var change = new Change.Builder().put(CORE, rule(priority));
    bench.await(submit(call(change, Stage.IN_FORCE).setConfirmWithinMs(confirmWithinMs)));
  }
}

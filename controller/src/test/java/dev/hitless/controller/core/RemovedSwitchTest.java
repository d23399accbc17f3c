package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.ReplaceHardware;
import dev.hitless.wire.ledger.Resume;
import dev.hitless.wire.ledger.Setting;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovedSwitchTest extends ThreeSwitches {
  @Test
  void anEdgeWithTheOldVersionIsRemovedOnlyOnceItIsSaidToBePoweredOff() {
    bench.disconnect(EAST);
    Change withoutEast = new Change.Builder().put(WEST, HOST).build(true);
    var leave = Bench.commitOf(ACME, "leave", withoutEast, Stage.COMMITTED);
    assertThat(bench.await(submit(leave)).hasCommitted()).isTrue();
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(EAST.value())));
    bench.run(5_000);
    Fabric rest = new Fabric.Builder().add(WEST, 100, false).add(CORE, 100, false).build();
    var removal = PutFabric.newBuilder().setFabric(FabricSpecs.write(rest));

    Answer refused = bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(removal)));

    assertThat(refused.getRefused().getMessage()).contains("acme", "remove --powered-off east");
    assertThat(bench.agent(EAST).slices).isNotEmpty();
    assertThat(bench.await(submit(leave)).getCommitted().getInForceVersion()).isOne();

    var poweredOff = AdminRecord.newBuilder().setPutFabric(removal.setPoweredOff(true));
    assertThat(bench.await(bench.administer(poweredOff)).hasDone()).isTrue();
    assertThat(
            bench.await(submit(leave.setWait(Stage.IN_FORCE))).getCommitted().getInForceVersion())
        .isEqualTo(2);
  }

  @Test
  void itsAgentIsToldToEmptyItOnceItIsHeardEvenWithAnEmptyDisk() {
    removeEastAsPoweredOff();
    FakeAgent east = withOwnTables(EAST);

    bench.connect(EAST, Report.newBuilder().setClaim(east.claim).build());
    bench.run(1_000);
    bench.connect(EAST);
    bench.run(1_000);

    assertThat(east.verdicts).anyMatch(Order::hasAdmit);
    assertThat(east.verdicts.getLast().getTurnAway().getEmptyAsOf().getPosition()).isPositive();
  }

  @Test
  void butNotIfItsTablesHaveBecomeAnotherClusters() {
    removeEastAsPoweredOff();
    FakeAgent east = withOwnTables(EAST);
    east.claim.setClusterId(east.claim.getClusterId() + 1);

    bench.connect(EAST);
    bench.run(1_000);

    assertThat(east.verdicts).isNotEmpty().noneMatch(order -> order.getTurnAway().hasEmptyAsOf());
  }

  @Test
  void norUntilAHoldHasEnded() {
    removeEastAsPoweredOff();
    bench.await(bench.administer(AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR)));
    FakeAgent east = withOwnTables(EAST);

    bench.connect(EAST);
    bench.run(1_000);
    assertThat(east.verdicts).isNotEmpty().noneMatch(order -> order.getTurnAway().hasEmptyAsOf());

    bench.await(bench.administer(AdminRecord.newBuilder().setResume(Resume.getDefaultInstance())));
    bench.run(1_000);
    assertThat(east.verdicts).anyMatch(order -> order.getTurnAway().hasEmptyAsOf());
  }

  @Test
  void norIfItHasReturnedAndIsThenReplaced() {
    removeEastAsPoweredOff();
    Fabric all =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, 100, false)
            .add(EAST, 100, false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(all));
    bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
    FakeAgent east = withOwnTables(EAST);
    bench.connect(EAST);
    bench.run(2_000);

    var replace = ReplaceHardware.newBuilder().setSwitch(EAST.value()).setDatapathId(0xab);
    bench.await(bench.administer(AdminRecord.newBuilder().setReplaceHardware(replace)));
    bench.run(1_000);

    assertThat(east.verdicts)
        .anyMatch(Order::hasTurnAway)
        .noneMatch(order -> order.getTurnAway().hasEmptyAsOf());
  }

  @Test
  void unlessItWasRemovedFromItsQuarantineForThose() {
    MemoryStore old = bench.copyLedger();
    List.of(WEST, CORE).forEach(bench::disconnect);
    bench.await(
        bench.administer(AdminRecord.newBuilder().setSetting(Setting.newBuilder().setKey("lost"))));
    Mark lost = bench.ledger().markForSwitches();
    bench.agent(EAST).mark = lost;
    bench.startFrom(old);
    List.of(WEST, CORE, EAST).forEach(bench::connect);
    bench.runUntil(() -> bench.ledger().quarantines().current().containsKey(EAST));
    bench.disconnect(EAST);
    Change withoutEast = new Change.Builder().put(WEST, HOST).build(true);
    bench.await(submit(Bench.commitOf(ACME, "leave", withoutEast, Stage.COMMITTED)));
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(EAST.value())));
    bench.run(5_000);
    Fabric rest = new Fabric.Builder().add(WEST, 100, false).add(CORE, 100, false).build();
    var removal = PutFabric.newBuilder().setFabric(FabricSpecs.write(rest)).setPoweredOff(true);
    assertThat(
            bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(removal))).hasDone())
        .isTrue();
    FakeAgent east = withOwnTables(EAST);

    bench.connect(EAST);
    bench.run(1_000);

    assertThat(east.verdicts.getLast().getTurnAway().getEmptyAsOf()).isEqualTo(lost);
  }

  @Test
  void oneThatStaysSilentHoldsNoOldRulesUnderInForce() {
    removeEastAsPoweredOff();

    KnownBug.shows(
        "K33", "old rules", () -> assertThat(bench.agent(EAST).slices).as("old rules").isEmpty());
  }

  @Test
  void norIfItHasBeenWrittenByCommitsThatTheLedgerHasLost() {
    removeEastAsPoweredOff();
    FakeAgent east = withOwnTables(EAST);
    Mark newest = bench.ledger().markForSwitches();
    east.mark = newest.toBuilder().setRecordHash(newest.getRecordHash() + 1).build();

    bench.connect(EAST, Report.newBuilder().setClaim(east.claim).build());
    bench.run(1_000);
    bench.connect(EAST);
    bench.run(1_000);

    assertThat(east.verdicts)
        .anyMatch(Order::hasTurnAway)
        .noneMatch(order -> order.getTurnAway().hasEmptyAsOf());
  }

  private FakeAgent withOwnTables(SwitchId id) {
    FakeAgent agent = bench.agent(id);
    agent.claim.setClusterId(bench.ledger().clusterId().value());
    agent.claim.setNameHash(SwitchIdentity.hashOf(id));
    agent.verdicts.clear();
    return agent;
  }

  private void removeEastAsPoweredOff() {
    anEdgeWithTheOldVersionIsRemovedOnlyOnceItIsSaidToBePoweredOff();
  }
}

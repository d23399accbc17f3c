package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.SwitchBinding;
import dev.hitless.policy.Change;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.TurnAway.Reason;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.ReplaceHardware;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdentityTest extends ThreeSwitches {
  private static final SwitchId SPARE = new SwitchId("spare");
  private static final ControllerId C1 = new ControllerId("c1");
  private static final ControllerId C3 = new ControllerId("c3");

  @Test
  void otherHardwareGetsNoOrderUntilAnOperatorReplacesTheSwitch() {
    FakeAgent spare = newcomer(CORE);
    spare.claim.setDatapathId(99);
    sayHello(spare);

    assertTurnedAway(spare, Reason.WRONG_DATAPATH);
    assertThat(spare.verdicts.getFirst().getTurnAway().getMessage())
        .contains("hitless switch replace core --datapath-id 0000000000000063");
    assertCommitsReach(bench.agent(CORE));

    assertThat(replace(CORE, 99).hasDone()).isTrue();
    bench.agent(CORE).writes.clear();
    assertCommitsReach(spare);
    assertThat(bench.agent(CORE).writes).isEmpty();
    assertThat(reasons(bench.agent(CORE))).containsOnly(Reason.WRONG_DATAPATH);
  }

  @Test
  void anAgentThatDoesNotKnowTheClustersFormatLevelIsTurnedAway() {
    bench.disconnect(CORE);
    FakeAgent older = newcomer(CORE);
    older.level = FormatLevel.SECOND_RELEASE - 1;
    sayHello(older);

    assertTurnedAway(older, Reason.OLDER_RELEASE);
  }

  @Test
  void anAgentOfTheReleaseBeforeIsNotAdmittedToOustTheServingOne() {
    var older = new FakeAgent(CORE);
    older.claim.clearLevel().setConnectionId(2);
    older.claim.setClusterId(bench.ledger().clusterId().value());
    older.claim.setNameHash(SwitchIdentity.hashOf(CORE));

    claim(older, List.of(C1, C3));

    assertTurnedAway(older, Reason.OLDER_RELEASE);
    assertCommitsReach(bench.agent(CORE));
  }

  @Test
  void aBlankCloneIsFoundOutByAControllerThatDoesNotReachTheOriginal() {
    bench.disconnect(CORE);
    bench.connect(bench.agent(CORE), bench.agent(CORE).hello(), List.of(C1));
    FakeAgent clone = newcomer(CORE);

    claim(clone, List.of(C3));

    assertTurnedAway(clone, Reason.CLONE);
    assertThat(binding(CORE).instance()).isEqualTo(1);
  }

  @Test
  void aKnownCloneDoesNotSlipInWhileTheOriginalsAgentRestarts() {
    FakeAgent clone = newcomer(CORE);
    claim(clone, List.of(C3));

    bench.disconnect(CORE);
    claim(clone, List.of(C1));
    bench.run(5_000);

    assertTurnedAway(clone, Reason.CLONE);
    bench.connect(CORE);
    assertCommitsReach(bench.agent(CORE));
  }

  @Test
  void aRebootedSwitchIsAdmittedThoughItsOldStreamIsOpenAndAControllerIsDead() {
    bench.agent(CORE).connected = false;
    bench.kill(C1);
    FakeAgent rebooted = newcomer(CORE);

    claim(rebooted, List.of(C3));
    bench.run(1_500);

    assertThat(rebooted.verdicts).singleElement().matches(Order::hasAdmit);
    sayHello(rebooted);
    assertCommitsReach(rebooted);
  }

  @Test
  void aRebootedSwitchDoesNotWaitForAControllerThatNobodyHasHeardForSeconds() {
    bench.disconnect(CORE);
    bench.kill(C1);
    bench.run(3_000);
    FakeAgent rebooted = newcomer(CORE);

    bench.connect(rebooted, Report.newBuilder().setClaim(rebooted.claim).build(), List.of(C3));
    bench.run(100);

    assertThat(rebooted.verdicts).singleElement().matches(Order::hasAdmit);
  }

  @Test
  void aStreamThatARebootLeftOpenDoesNotWinTheBindingBack() {
    bench.agent(CORE).connected = false;
    bench.records.clear();
    FakeAgent rebooted = newcomer(CORE);

    claim(rebooted, List.of(C3));
    bench.run(1_500);
    assertThat(binding(CORE).instance()).isEqualTo(2);
    sayHello(rebooted);

    assertThat(rebooted.surveys).isPositive();
    assertThat(bench.records).filteredOn(LedgerRecord::hasBindings).hasSize(1);
  }

  @Test
  void whenTheOriginalComesBackToFindACloneInItsPlaceNeitherIsWrittenTo() {
    bench.disconnect(CORE);
    FakeAgent clone = newcomer(CORE);
    sayHello(clone);

    bench.connect(CORE);
    bench.run(500);

    assertThat(reasons(clone)).containsOnly(Reason.DISPUTED);
    assertThat(reasons(bench.agent(CORE))).containsOnly(Reason.DISPUTED);
    assertThat(bench.controllers.values()).noneMatch(each -> each.reaches(CORE));

    clone.connected = false;
    replace(CORE, binding(CORE).datapath().value());
    assertThat(bench.ledger().distrusts(CORE)).isTrue();
    assertCommitsReach(bench.agent(CORE));
  }

  @Test
  void aCopyOfTheTablesIsNoUpgradeSinceTheOldMasterStillAnswers() {
    FakeAgent copy = new FakeAgent(CORE);
    copy.claim.setConnectionId(2);

    sayHello(copy);

    assertTurnedAway(copy, Reason.DISPUTED);
  }

  @Test
  void anUpgradeNeedsNoRecordAndRaisesNoAlarm() {
    FakeAgent successor = new FakeAgent(CORE);
    successor.claim.setConnectionId(2);
    successor.slices.putAll(bench.agent(CORE).slices);
    bench.records.clear();

    bench.agent(CORE).connected = false;
    sayHello(successor);

    assertThat(bench.records).isEmpty();
    assertThat(successor.verdicts).isEmpty();
    assertCommitsReach(successor);
  }

  @Test
  void aSwitchThatIsNotBoundYetCanTakeNeitherAnothersDatapathNorItsTables() {
    putFabric(three().add(SPARE, 100, false));
    FakeAgent onDatapath = newcomer(SPARE);
    onDatapath.claim.setDatapathId(binding(CORE).datapath().value());
    FakeAgent onTables = newcomer(SPARE);
    onTables.claim.setClusterId(bench.ledger().clusterId().value());
    onTables.claim.setNameHash(SwitchIdentity.hashOf(CORE));

    claim(onDatapath, List.of(C1));
    claim(onTables, List.of(C1));

    assertTurnedAway(onDatapath, Reason.DATAPATH_TAKEN);
    assertTurnedAway(onTables, Reason.TABLES_OF_ANOTHER_SWITCH);
    assertThat(replace(SPARE, binding(CORE).datapath().value()).hasRefused()).isTrue();
  }

  @Test
  void aSwitchOfAnotherClusterIsLeftToItsAgentOrQuarantinedAlone() {
    bench.disconnect(CORE);
    FakeAgent stranger = newcomer(CORE);
    stranger.claim.setClusterId(12345).setNameHash(SwitchIdentity.hashOf(CORE));

    claim(stranger, List.of(C1));
    assertTurnedAway(stranger, Reason.TABLES_OF_ANOTHER_CLUSTER);
    sayHello(stranger);

    assertThat(bench.ledger().quarantines().current().values())
        .extracting(Quarantine::getReason)
        .containsExactly(Quarantine.Reason.OTHER_CLUSTER);
    assertThat(stranger.surveys).isZero();
    assertThat(bench.controllers.values()).allMatch(each -> each.reaches(WEST));
  }

  @Test
  void theFabricsWordPrevailsAndARemovedSwitchLosesItsBinding() {
    putFabric(three().add(SPARE, 100, false));
    FakeAgent first = newcomer(SPARE);
    sayHello(first);
    assertThat(binding(SPARE).datapath().value()).isEqualTo(first.claim.getDatapathId());

    putFabric(three().add(SPARE, 100, false, new DatapathId(5)));
    assertThat(reasons(first)).containsOnly(Reason.WRONG_DATAPATH);
    assertThat(replace(SPARE, 6).getRefused().getMessage()).contains("Change it there");

    putFabric(three());
    assertThat(binding(SPARE).datapath()).isEqualTo(DatapathId.NONE);
  }

  @Test
  void aWholeFabricIsBoundByAFewRecords() {
    var fabric = new Fabric.Builder();
    IntStream.range(0, 2_400).forEach(n -> fabric.add(new SwitchId("s" + n), 10, false));

    var large = new Bench(fabric.build());

    assertThat(large.controllers.values())
        .allMatch(each -> each.activity().reachableSwitches() == 2_400);
    assertThat(large.records).filteredOn(LedgerRecord::hasBindings).hasSizeLessThanOrEqualTo(3);
  }

  private static FakeAgent newcomer(SwitchId id) {
    var agent = new FakeAgent(id);
    agent.claim.setInstance(2).setConnectionId(2);
    return agent;
  }

  private void claim(FakeAgent agent, List<ControllerId> to) {
    bench.connect(agent, Report.newBuilder().setClaim(agent.claim).build(), to);
    bench.run(500);
  }

  private void sayHello(FakeAgent agent) {
    bench.connect(agent, agent.hello(), bench.controllers.keySet());
    bench.run(500);
  }

  private static Fabric.Builder three() {
    return new Fabric.Builder().add(WEST, 100, false).add(CORE, 100, false).add(EAST, 100, false);
  }

  private void putFabric(Fabric.Builder fabric) {
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric.build()));
    assertThat(bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put))).hasDone())
        .isTrue();
    bench.run(100);
  }

  private Answer replace(SwitchId id, long datapath) {
    var replace = ReplaceHardware.newBuilder().setSwitch(id.value()).setDatapathId(datapath);
    return bench.await(bench.administer(AdminRecord.newBuilder().setReplaceHardware(replace)));
  }

  private SwitchBinding binding(SwitchId id) {
    return bench.ledger().bindings().of(id);
  }

  private static List<Reason> reasons(FakeAgent agent) {
    return agent.verdicts.stream().map(order -> order.getTurnAway().getReason()).toList();
  }

  private static void assertTurnedAway(FakeAgent agent, Reason why) {
    assertThat(agent.verdicts).allMatch(Order::hasTurnAway);
    assertThat(reasons(agent)).containsOnly(why);
    assertThat(agent.surveys).isZero();
    assertThat(agent.writes).isEmpty();
  }

  private void assertCommitsReach(FakeAgent agent) {
    int priority = 1 + acme().version().value();
    Answer answer = commit(new Change.Builder().put(CORE, rule(priority)), Stage.COLLECTED);

    assertThat(answer.getCommitted().getStage()).isEqualTo(Stage.COLLECTED);
    assertThat(agent.slices).containsEntry(acme().number().value(), acme().sliceOn(CORE));
  }
}

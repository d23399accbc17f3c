package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Event;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.agent.Drifted;
import dev.hitless.wire.agent.Highest;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Commits that leave the core alone, while there are signs that it is wrong. */
class SwitchInDoubtTest extends ThreeSwitches {
  private static final SwitchId SPINE = new SwitchId("spine");

  private final FakeAgent core = bench.agent(CORE);

  @Test
  void aSwitchThatHasDriftedIsPutRightBeforeTheAnswer() {
    core.slices.clear();
    core.declinesSurveys = true;
    reportDrift();

    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(core.slices).containsValue(acme().sliceOn(CORE));
  }

  @Test
  void oneThatFallsSilentAfterItsDriftIsPendingAlsoForTheNextOwner() {
    core.connected = false;
    reportDrift();
    bench.disconnect(CORE);
    assertCoreIsPending();

    bench.kill(owner());
    bench.run(2_000);
    assertCoreIsPending();
    bench.connect(CORE);
    assertSettles();
  }

  @Test
  void oneWhoseRepairIsNotDoneIsPending() {
    core.slices.clear();
    core.declinesWrites = true;
    bench.disconnect(CORE);
    bench.connect(CORE);
    bench.runUntil(() -> bench.total(CoreCounters.Name.SLICES_SUSPECTED) > 0);
    assertCoreIsPending();
    bench.disconnect(CORE);
    assertCoreIsPending();

    core.declinesWrites = false;
    bench.connect(CORE);
    assertSettles();
  }

  @Test
  void nothingIsCollectedWhileASwitchIsKnownToBeWrong() {
    var request = call(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE);
    bench.await(submit(request));
    CallId collected = submit(request.setWait(Stage.COLLECTED));
    core.slices.clear();
    core.declinesWrites = true;
    reportDrift();

    assertThat(bench.await(collected).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
    core.declinesWrites = false;
    assertSettles();
  }

  @Test
  void oneThatWasFoundRightAfterItsDriftIsNotWaitedFor() {
    reportDrift();
    bench.disconnect(CORE);

    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(core.writes).isEmpty();
  }

  @Test
  void aWriteOnItsWayDuringTheSurveyLeavesTheNextOwnerNoDoubt() {
    bench.slowDown(CORE, 300);
    reportDrift();
    commit(new Change.Builder().put(CORE, rule(2)), Stage.COLLECTED);
    bench.run(3_000);
    bench.disconnect(CORE);
    bench.kill(owner());
    bench.run(2_000);

    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void aSilentSwitchThatWasFoundWrongIsStillPendingAfterAHandover() {
    loseCoreAfterItWasFoundWrong();
    Call.Builder request = call(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE);
    assertThat(bench.await(submit(request)).getCommitted().getPendingSwitchesList())
        .containsExactly(CORE.value());

    bench.kill(owner());
    bench.run(2_000);
    Answer again = bench.await(submit(request));

    assertThat(core.slices).isEmpty();
    assertThat(again.getCommitted().getStage()).isEqualTo(Stage.COMMITTED);
  }

  @Test
  void itIsPendingThoughItsOwnerDiedBeforeItCouldRecordThat() {
    bench.recordsLostUntilMs = Long.MAX_VALUE;
    loseCoreAfterItWasFoundWrong();

    killOwnerBeforeItsRecord();

    assertCoreIsPending();
    core.declinesWrites = false;
    bench.connect(CORE);
    assertSettles();
  }

  @Test
  void soIsOneThatHadOnlySaidHelloWithBlankTables() {
    bench.recordsLostUntilMs = Long.MAX_VALUE;
    core.declinesSurveys = true;
    rebootCore();
    bench.run(20);
    bench.disconnect(CORE);

    killOwnerBeforeItsRecord();

    assertCoreIsPending();
  }

  private void killOwnerBeforeItsRecord() {
    bench.kill(owner());
    bench.recordsLostUntilMs = 0;
    bench.run(5_000);
  }

  @Test
  void itIsPendingAfterAllControllersHaveRestartedUntilItIsPutRight() {
    loseCoreAfterItWasFoundWrong();
    bench.run(200);
    bench.restartAll(1_000);
    bench.run(10_000);
    assertCoreIsPending();

    core.declinesWrites = false;
    bench.connect(CORE);
    assertSettles();
    bench.disconnect(CORE);
    bench.kill(owner());
    bench.run(2_000);

    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void oneThatSaysHelloWithBlankTablesIsPendingBeforeItsFirstSurvey() {
    bench.pause(CORE, 10_000);
    rebootCore();

    assertCoreIsPending();
    assertSettles();
  }

  @Test
  void oneThatHasBeenFilledAgainIsNotWaitedForByTheNextOwner() {
    rebootCore();
    bench.run(500);
    bench.disconnect(CORE);
    bench.kill(owner());
    bench.run(2_000);

    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void aSliceThatIsListedWrongStaysInDoubtWhileItsRepairIsOnItsWay() {
    bench.disconnect(CORE);
    core.slices.replaceAll((_, _) -> acme().sliceOn(WEST));
    bench.agent(EAST).declinesWrites = true;
    commit(new Change.Builder().put(WEST, rule(2)), Stage.COMMITTED);
    core.declinesWrites = true;
    int surveys = core.surveys;
    bench.connect(CORE);
    bench.runUntil(() -> core.surveys > surveys);
    bench.pause(CORE, 1_000);
    bench.run(2_000);
    bench.agent(EAST).declinesWrites = false;

    assertCoreIsPending();
  }

  @Test
  void oneThatDiesAfterItsDriftIsNamedAndCanBeEvicted() {
    sendFromWestThrough(CORE);
    loseCoreAfterItsDrift();
    assertCoreIsPending();
    bench.run(1_000);
    assertThat(bench.alarms).isNotEmpty().allMatch(alarm -> alarm.endsWith("evict core"));

    evict(CORE);

    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(bench.agent(WEST).openLinks).isEmpty();
    bench.runUntil(() -> !acme().isUnfinished());
    bench.connect(CORE);
    bench.runUntil(() -> !bench.agent(WEST).openLinks.isEmpty());
  }

  @Test
  void aPauseOfAllControllersDuringARefillRaisesNoAlarm() {
    bench.pause(CORE, 1_000);
    rebootCore();
    bench.run(200);

    bench.standStill(70_000);
    bench.pause(CORE, 1_000);
    bench.run(10_000);

    assertThat(core.slices).containsValue(acme().sliceOn(CORE));
    assertThat(bench.alarms).isEmpty();
  }

  @Test
  void theAlarmOfASilentOneCountsFromWhenItFellSilent() {
    core.declinesWrites = true;
    rebootCore();
    bench.run(10_000);
    bench.disconnect(CORE);

    bench.run(4_500);
    assertThat(bench.alarms).isEmpty();

    bench.run(1_000);
    assertThat(bench.alarms).singleElement().asString().endsWith("evict core");
  }

  @Test
  void oneThatAnswersAndStaysWrongIsNamedAfterAMinute() {
    core.declinesWrites = true;
    rebootCore();

    bench.run(59_000);
    assertThat(bench.alarms).isEmpty();

    bench.run(2_000);
    assertThat(bench.alarms).singleElement().asString().endsWith("evict core");
  }

  @Test
  void aRefillWhoseConfirmationWasLostLeavesNoDoubtOnceItIsListedRight() {
    bench.slowDownWrites(CORE, 300);
    rebootCore();
    bench.run(200);
    bench.disconnect(CORE);
    bench.run(500);
    assertThat(core.slices).containsValue(acme().sliceOn(CORE));
    int stray = acme().number().value() + bench.ledger().ownership().shardCount();
    core.slices.put(stray, acme().sliceOn(CORE));

    bench.connect(CORE);
    bench.run(1_000);
    bench.disconnect(CORE);
    bench.run(6_000);

    assertThat(bench.alarms).isEmpty();
    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
  }

  @Test
  void oneThatAnswersAndStaysWrongCanBeEvicted() {
    sendFromWestThrough(CORE);
    core.slices.clear();
    core.declinesWrites = true;
    reportDrift();
    assertCoreIsPending();

    evict(CORE);

    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(bench.agent(WEST).openLinks).isEmpty();
  }

  @Test
  void aSilentNeighbourThatMayStillSendThereIsPendingInItsPlace() {
    sendFromWestThrough(SPINE, CORE);
    loseCoreAfterItsDrift();
    bench.disconnect(SPINE);
    bench.run(200);

    evict(CORE);
    assertThat(changeWest().getPendingSwitchesList()).containsExactly(SPINE.value());

    evict(SPINE);
    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(bench.agent(WEST).openLinks).isEmpty();
  }

  private void sendFromWestThrough(SwitchId... path) {
    var fabric = new Fabric.Builder();
    List.of(WEST, CORE, EAST, SPINE).forEach(id -> fabric.add(id, 100, false));
    var onwards = new Action.Output(49, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
    var change = new Change.Builder();
    SwitchId from = WEST;
    for (SwitchId next : path) {
      fabric.link(new Port(from, 49), new Port(next, 50), false);
      change.put(from, new Rule(1, Match.ALL, onwards));
      from = next;
    }
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric.build()));
    bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
    bench.connect(SPINE);
    assertThat(commit(change, Stage.COLLECTED).hasCommitted()).isTrue();
  }

  private void rebootCore() {
    bench.disconnect(CORE);
    core.slices.clear();
    Report.Builder hello = core.hello().toBuilder();
    hello.getHelloBuilder().setHighest(Highest.getDefaultInstance());
    bench.connect(CORE, hello.build());
  }

  private void evict(SwitchId id) {
    Answer answer = bench.await(bench.administer(AdminRecord.newBuilder().setEvict(id.value())));
    assertThat(answer.hasDone()).as("%s", answer).isTrue();
    bench.run(100);
  }

  private void loseCoreAfterItsDrift() {
    core.connected = false;
    reportDrift();
    bench.disconnect(CORE);
  }

  private void loseCoreAfterItWasFoundWrong() {
    core.slices.clear();
    core.declinesWrites = true;
    bench.disconnect(CORE);
    bench.connect(CORE);
    bench.runUntil(() -> bench.total(CoreCounters.Name.SLICES_SUSPECTED) > 0);
    bench.disconnect(CORE);
  }

  private void reportDrift() {
    var drifted = Report.newBuilder().setDrifted(Drifted.getDefaultInstance()).build();
    bench.tellAll(new Event.AgentSaid(bench.streamsOf(CORE).getLast(), drifted));
    bench.run(100);
  }

  private Standing changeWest() {
    var change = new Change.Builder().put(WEST, rule(acme().version().value() + 1));
    return commit(change, Stage.IN_FORCE).getCommitted();
  }

  private void assertCoreIsPending() {
    Standing standing = changeWest();
    assertThat(standing.getStage()).isEqualTo(Stage.COMMITTED);
    assertThat(standing.getPendingSwitchesList()).containsExactly(CORE.value());
  }
}

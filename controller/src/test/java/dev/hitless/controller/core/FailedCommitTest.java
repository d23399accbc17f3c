package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.SwitchesReady;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commits that don't change a silent switch, after one that failed on it. */
class FailedCommitTest extends ThreeSwitches {
  private static final SwitchId SPARE = new SwitchId("spare");
  private static final int SERIES_LIMIT = 16_384;

  @BeforeEach
  void linkASpareSwitch() {
    setSpare(100);
    bench.connect(SPARE);
    bench.runUntil(() -> bench.agent(WEST).openLinks.contains(49));
  }

  private void setSpare(int capacity) {
    Fabric fabric =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, 100, false)
            .add(EAST, 100, false)
            .add(SPARE, capacity, false)
            .link(new Port(WEST, 49), new Port(SPARE, 49), false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
  }

  @Test
  void aWaveDoesNotBeginOnTheWordOfAnOldEcho() {
    assertCommits(SPARE, 1);
    failOn(SPARE);
    bench.agent(EAST).connected = false;
    var both = new Change.Builder().put(CORE, rule(3)).put(EAST, rule(3));
    CallId second = submit(call(both, Stage.COMMITTED));
    bench.run(1_000);
    bench.agent(CORE).connected = false;
    bench.run(200);
    bench.connect(EAST);
    assertThat(bench.await(second).hasRefused()).isTrue();
    bench.disconnect(CORE);
    bench.connect(SPARE);
    bench.run(2_000);

    assertCommitted(changeWest());
  }

  @Test
  void aFailedFirstCommitOnASwitchThatTheTenantSendsToStopsNoOther() {
    assertCommitted(commit(sendingToSpare(), Stage.COLLECTED));
    CallId first = submit(call(new Change.Builder().put(SPARE, rule(2)), Stage.COMMITTED));
    bench.runUntil(() -> acme().open().isPresent());
    LiveSlice prepared = acme().sliceOn(SPARE);
    bench.disconnect(SPARE);
    assertThat(bench.await(first).hasRefused()).isTrue();

    assertCommitted(changeWest());
    assertThat(prepared.seenBy(acme().stamp()).isEmpty()).isTrue();

    bench.connect(SPARE);
    assertCommits(SPARE, 2);
    assertSettles();
  }

  @Test
  void aSecondSwitchThatFallsSilentJustAfterItsEchoIsNamedAndCanBeEvicted() {
    putSpareInTheWay();

    assertRefusedWithTheWayOut(SPARE);
    assertRefusedWithTheWayOut(SPARE);
    assertThat(bench.alarms).singleElement().asString().contains("acme", "evict spare");
    assertThat(bench.alarmsForEveryToken).isEmpty();
    evict(SPARE);

    assertCommitted(changeWest());
    assertThat(bench.agent(WEST).openLinks).isEmpty();
    assertCommitted(changeWest());
    bench.connect(SPARE);
    assertSettles();
    bench.runUntil(() -> bench.agent(WEST).openLinks.contains(49));
  }

  @Test
  void noAlarmNamesASwitchThatDialsAgainAfterAPauseOfAllControllers() {
    putSpareInTheWay();
    bench.pause(SPARE, 100);
    bench.connect(SPARE);
    bench.run(20);

    bench.standStill(9_000);
    bench.disconnect(SPARE);
    bench.run(1_000);
    CallId waiting = submit(call(new Change.Builder().put(WEST, rule(9)), Stage.COMMITTED));
    bench.run(1_000);
    bench.connect(SPARE);

    assertCommitted(bench.await(waiting));
    assertThat(bench.alarms).isEmpty();
  }

  @Test
  void theAlarmWaitsForFiveSecondsOfSilenceEvenIfTheCommitDoesNot() {
    putSpareInTheWay();
    Call.Builder hasty = call(new Change.Builder().put(WEST, rule(9)), Stage.COMMITTED);
    bench.run(10_000);
    bench.pause(SPARE, 1_000);
    bench.connect(SPARE);
    bench.run(100);
    bench.disconnect(SPARE);

    assertThat(bench.await(submit(hasty.setTimeoutMs(500))).hasRefused()).isTrue();
    bench.run(4_000);
    assertThat(bench.alarms).isEmpty();

    bench.run(1_000);
    assertThat(bench.alarms).singleElement().asString().contains("acme", "evict spare");
  }

  @Test
  void noCommitPassesAnEvictedSwitchWhileANeighbourMayStillSendToIt() {
    putSpareInTheWay();
    bench.disconnect(WEST);
    evict(SPARE);

    Answer answer = commit(new Change.Builder().put(EAST, rule(9)), Stage.COMMITTED);
    assertThat(answer.getRefused().getMessage()).contains("hitless switch evict west");

    evict(WEST);
    assertCommitted(commit(new Change.Builder().put(EAST, rule(9)), Stage.COMMITTED));
  }

  @Test
  void aCommitThatIsWaitingAtTheEvictionGoesOnlyOnceTheLinksAreClosed() {
    putSpareInTheWay();
    CallId waiting = submit(call(new Change.Builder().put(EAST, rule(9)), Stage.COMMITTED));
    bench.run(500);
    bench.pause(WEST, 2_000);

    evict(SPARE);
    bench.run(1_000);

    assertThat(bench.isAnswered(waiting)).isFalse();
    assertCommitted(bench.await(waiting));
    assertThat(bench.agent(WEST).openLinks).isEmpty();
  }

  @Test
  void aSwitchThatAnswersAndKeepsTheFailedCommitCanBeEvicted() {
    putSpareInTheWay();
    bench.agent(SPARE).declinesWrites = true;
    bench.connect(SPARE);
    bench.run(100);

    assertThat(changeWest().getRefused().getMessage()).contains("hitless switch evict spare");
    evict(SPARE);

    assertCommitted(changeWest());
  }

  @Test
  void itsLinksStayClosedWhileItIsALeftoverWhateverASurveyOnceShowed() {
    putSpareInTheWay();
    evict(SPARE);

    var ready = SwitchesReady.newBuilder().setSurveyRevision(bench.ledger().surveyRevision());
    bench.await(
        bench.administer(AdminRecord.newBuilder().setSwitchesReady(ready.addSwitches("spare"))));

    assertThat(bench.ledger().distrusts(SPARE)).isTrue();
  }

  @Test
  void evictingASwitchThatIsInNoCommitsWayClosesNoLink() {
    assertCommits(SPARE, 1);
    failOn(SPARE);

    evict(SPARE);

    assertThat(bench.ledger().distrusts(SPARE)).isFalse();
  }

  @Test
  void aSwitchThatIsStillSilentAtTheEndOfASeriesIsNamedAndCanBeEvictedAgain() {
    approachTheEndOfASeries();
    failOn(CORE);
    evict(CORE);
    assertCommits(WEST, 1);

    assertRefusedWithTheWayOut(CORE);
    evict(CORE);

    assertCommitted(changeWest());
  }

  @Test
  void aSecondSwitchThatFallsSilentJustAfterItsEchoStopsNoOtherCommit() {
    putSpareInTheWay();

    Answer answer = changeWest();

    KnownBug.shows("K14", "SWITCH_UNREACHABLE", () -> assertCommitted(answer));
  }

  @Test
  void aFailedCommitStopsNoOtherAtTheEndOfASeries() {
    approachTheEndOfASeries();
    failOn(CORE);
    assertCommits(WEST, 1);

    Answer answer = changeWest();

    KnownBug.shows("K14", "SWITCH_UNREACHABLE", () -> assertCommitted(answer));
  }

  @Test
  void aFailedFirstCommitOnASwitchStopsNoneThatOnlyBeginsToSendThere() {
    failOn(SPARE);
    assertCommitted(changeWest());

    assertCommitted(commit(sendingToSpare(), Stage.COMMITTED));
  }

  @Test
  void aSwitchThatStopsACommitWhichBeginsToSendThereIsNamedAndCanBeEvicted() {
    failOnSpareWithNoRoomForAnEmptyRow();

    Answer refused = commit(sendingToSpare(), Stage.COMMITTED);
    assertThat(refused.getRefused().getMessage()).contains("hitless switch evict spare");
    assertThat(bench.alarms).singleElement().asString().contains("acme", "evict spare");
    bench.kill(owner());
    bench.run(2_000);
    evict(SPARE);

    assertCommitted(commit(sendingToSpare(), Stage.IN_FORCE));
    assertThat(bench.agent(WEST).openLinks).isEmpty();
    bench.connect(SPARE);
    assertSettles();
    bench.runUntil(() -> bench.agent(WEST).openLinks.contains(49));
  }

  @Test
  void soCanOneThatAnswersAndKeepsTheFailedFirstCommit() {
    failOnSpareWithNoRoomForAnEmptyRow();
    bench.agent(SPARE).declinesWrites = true;
    bench.connect(SPARE);
    bench.run(100);

    assertThat(commit(sendingToSpare(), Stage.COMMITTED).hasRefused()).isTrue();
    evict(SPARE);

    assertCommitted(commit(sendingToSpare(), Stage.COMMITTED));
  }

  @Test
  void evictingTheSwitchOfAFailedFirstCommitClosesNoLinkWhileNoCommitSendsThere() {
    failOn(SPARE);
    assertThat(commit(new Change.Builder().put(SPARE, rule(2)), Stage.COMMITTED).hasRefused())
        .isTrue();

    evict(SPARE);

    assertThat(bench.ledger().distrusts(SPARE)).isFalse();
  }

  @Test
  void aCommitCanBeginToSendToASilentSwitchOnWhichNoneHasFailed() {
    bench.disconnect(SPARE);

    assertCommitted(commit(sendingToSpare(), Stage.COMMITTED));
  }

  @Test
  void aTenantThatCanBeNeitherRolledBackNorConfirmedCanBeMovedOff() {
    approachTheEndOfASeries();
    Call.Builder unconfirmed = call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE);
    assertCommitted(bench.await(submit(unconfirmed.setConfirmWithinMs(1_000))));
    bench.agent(CORE).connected = false;
    bench.runUntil(() -> acme().open().isPresent());
    bench.disconnect(CORE);
    assertThat(confirmAcme().hasRefused()).isTrue();
    assertThat(changeWest().hasRefused()).isTrue();

    assertCommitted(
        commit(new Change.Builder().delete(CORE, rule(1)).delete(CORE, rule(2)), Stage.COMMITTED));

    assertThat(bench.alarms).anyMatch(alarm -> alarm.contains("acme is not rolled back"));
  }

  private void failOnSpareWithNoRoomForAnEmptyRow() {
    setSpare(2);
    bench.run(1_000);
    failOn(SPARE);
  }

  private void approachTheEndOfASeries() {
    while (acme().version().value() < SERIES_LIMIT - 2) {
      IntStream.range(0, Math.min(200, SERIES_LIMIT - 2 - acme().version().value()))
          .mapToObj(_ -> submit(call(new Change.Builder(), Stage.COMMITTED)))
          .toList()
          .forEach(id -> assertCommitted(bench.await(id)));
    }
    assertSettles();
  }

  /** West sends to it, and it falls silent in a wave that continues a series. */
  private void putSpareInTheWay() {
    assertCommitted(commit(sendingToSpare().put(SPARE, rule(1)), Stage.COLLECTED));
    failOn(CORE);
    CallId second = submit(call(new Change.Builder().put(SPARE, rule(3)), Stage.COMMITTED));
    bench.runUntil(() -> acme().open().isPresent());
    bench.disconnect(SPARE);
    assertThat(bench.await(second).hasRefused()).isTrue();
    bench.connect(CORE);
  }

  private static Change.Builder sendingToSpare() {
    var toSpare = new Action.Output(49, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
    return new Change.Builder().put(WEST, new Rule(1, Match.ALL, toSpare));
  }

  private void assertRefusedWithTheWayOut(SwitchId id) {
    Refusal refusal = changeWest().getRefused();
    assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
    assertThat(refusal.getMessage()).contains("hitless switch evict " + id);
  }

  private void evict(SwitchId id) {
    Answer answer = bench.await(bench.administer(AdminRecord.newBuilder().setEvict(id.value())));
    assertThat(answer.hasDone()).as("%s", answer).isTrue();
  }

  /** The switch falls silent unnoticed, and a commit that has begun on it is aborted. */
  private void failOn(SwitchId id) {
    bench.agent(id).connected = false;
    Call.Builder doomed = call(new Change.Builder().put(id, rule(2)), Stage.COMMITTED);
    assertThat(bench.await(submit(doomed.setTimeoutMs(100))).hasRefused()).isTrue();
    bench.disconnect(id);
  }

  private Answer changeWest() {
    return commit(new Change.Builder().put(WEST, rule(9)), Stage.COMMITTED);
  }

  private void assertCommits(SwitchId id, int priority) {
    assertCommitted(commit(new Change.Builder().put(id, rule(priority)), Stage.IN_FORCE));
  }

  private static void assertCommitted(Answer answer) {
    assertThat(answer.hasCommitted()).as("%s", answer).isTrue();
  }
}

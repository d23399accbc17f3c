package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.Version;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.TakenAddresses;
import dev.hitless.wire.agent.Write;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Resume;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The ledger is held as after a forced start, while the switches hold what it never had. */
class RestoreTest extends ThreeSwitches {
  private static final Version LOST = new Version(7);
  private static final int LOST_TENANT = 5_000_000;

  @Test
  void aForcedStartEndsOnlyInARestore() {
    startByForce();

    Answer resumed =
        bench.await(
            bench.administer(AdminRecord.newBuilder().setResume(Resume.getDefaultInstance())));

    assertThat(resumed.getRefused().getMessage()).contains("hitless restore");
  }

  @Test
  void aTenantThatDoesNotDifferIsNotWrittenAndItsHistorySpansTheSkip() {
    startByForce();
    accept();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    assertThat(bench.agents.values()).allMatch(agent -> agent.writes.isEmpty());

    var next =
        new Version(
            commit(new Change.Builder().put(CORE, rule(2)), Stage.COLLECTED)
                .getCommitted()
                .getVersion());

    Archive archive = bench.ledger().archive();
    assertThat(next).isGreaterThan(LOST);
    assertThat(archive.before(acme(), next)).isEqualTo(new Version(1));
    assertThat(archive.policyAt(acme(), new Version(1))).map(Policy::ruleCount).hasValue(1);
    assertThat(archive.policyAt(acme(), LOST)).isEmpty();
  }

  @Test
  void aSilentSwitchRefusesTheRestoreUnlessItIsNamedAndThenNoVersionIsInForce() {
    startByForce();
    bench.disconnect(WEST);
    assertThat(accept().getRefused().getMessage()).contains("west", "--without-unreachable");

    accept(WEST);
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    bench.run(2_000);
    assertThat(bench.ledger().distrusts(WEST)).isTrue();
    assertThat(acme().inForce()).isEqualTo(Version.NONE);

    bench.connect(WEST);
    assertSettles();
    bench.runUntil(() -> !bench.ledger().distrusts(WEST));
  }

  @Test
  void aSuccessorFinishesWithTheRowsThatPacketsStillUse() {
    startByForce();
    var lost =
        new LiveSlice(
            List.of(new LiveSlice.Row(LOST, Slice.of(HOST, rule(9)))), true, Stamp.firstOf(LOST));
    Map<Integer, LiveSlice> west = bench.agent(WEST).slices;
    int number = acme().number().value();
    west.put(number, lost);
    west.put(LOST_TENANT, lost);
    accept();
    bench.runUntil(() -> west.getOrDefault(number, lost).rows().size() == 2);
    bench.kill(bench.ledger().ownership().owners().get(Ledger.RESTORING_SHARD));
    assertThat(west.getOrDefault(number, LiveSlice.ABSENT).at(LOST)).isEqualTo(lost.at(LOST));

    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());

    assertThat(west).containsOnlyKeys(number).containsValue(acme().sliceOn(WEST));
    assertThat(acme().version()).isGreaterThan(LOST).isEqualTo(acme().collected());
  }

  @Test
  void everyEdgeForgetsTheConnectionsOfAnAddressThatHadAnotherHolder() {
    commit(new Change.Builder().put(EAST, HOST), Stage.COLLECTED);
    startByForce();
    bench.agent(EAST).writes.clear();
    var machine = new Attachment(2, 10, 9, Addressing.of(Prefix.parse("10.0.0.9")));
    var row = new LiveSlice.Row(LOST, Slice.of(HOST, machine));
    bench
        .agent(WEST)
        .slices
        .put(acme().number().value(), new LiveSlice(List.of(row), true, Stamp.firstOf(LOST)));

    accept();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());

    Write flip =
        bench.agent(EAST).writes.stream().filter(Write::hasStamp).findFirst().orElseThrow();
    assertThat(flip.getTakenList())
        .singleElement()
        .returns(acme().version().value(), TakenAddresses::getVersion)
        .returns(List.of("10.0.0.9"), TakenAddresses::getPrefixesList);
  }

  @Test
  void theLostRowsStayWhileASwitchMayHoldTheirPackets() {
    startByForce();
    var lost =
        new LiveSlice(
            List.of(new LiveSlice.Row(LOST, Slice.of(HOST, rule(9)))), true, Stamp.firstOf(LOST));
    Map<Integer, LiveSlice> west = bench.agent(WEST).slices;
    int number = acme().number().value();
    west.put(number, lost);
    accept();
    bench.runUntil(() -> !west.getOrDefault(number, lost).stamp().equals(lost.stamp()));

    bench.pause(CORE, 2_000);
    bench.run(2_100);
    assertThat(west.getOrDefault(number, LiveSlice.ABSENT).at(LOST)).isEqualTo(lost.at(LOST));

    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    assertThat(west).containsValue(acme().sliceOn(WEST));
  }

  @Test
  void theLostRowsStayWhileTheirPacketsGoFromOnePausedSwitchToTheNext() {
    startByForce();
    var lost =
        new LiveSlice(
            List.of(new LiveSlice.Row(LOST, Slice.of(HOST, rule(9)))), true, Stamp.firstOf(LOST));
    Map<Integer, LiveSlice> west = bench.agent(WEST).slices;
    int number = acme().number().value();
    west.put(number, lost);

    accept();
    bench.runUntil(() -> !west.getOrDefault(number, lost).stamp().equals(lost.stamp()));
    bench.pause(CORE, 2_000);
    bench.run(1_990);
    bench.pause(EAST, 5_000);
    bench.run(5_000);
    assertThat(west.getOrDefault(number, LiveSlice.ABSENT).at(LOST)).isEqualTo(lost.at(LOST));

    bench.run(2_000);
    assertThat(bench.ledger().quarantines().isHeld()).isFalse();
  }

  @Test
  void aLostMarkIsNoEvidenceAfterwardsThoughTheSwitchHasTakenTheNewEpoch() {
    startByForce();
    accept();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());

    bench.agent(CORE).mark = Mark.newBuilder().setEpoch(1).setPosition(1_000).build();
    bench.connect(CORE);
    bench.run(1_000);

    assertThat(bench.ledger().quarantines().current()).isEmpty();
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Core may be holding packets of acme's version 1, which need that version's rules on east. */
class StalledSwitchTest extends ThreeSwitches {
  private static final Version FIRST = new Version(1);

  enum Agent {
    ALIVE,
    DEAD,
    LONG_DEAD,
    CHANGING_ITS_STREAM
  }

  @BeforeEach
  void demandCollection() {
    bench.demandCollection();
  }

  @ParameterizedTest
  @EnumSource
  void aVersionOutlastsALongPause(Agent agent) {
    switch (agent) {
      case ALIVE -> bench.agent(CORE).connected = false;
      case DEAD, LONG_DEAD -> bench.disconnect(CORE);
      case CHANGING_ITS_STREAM -> {
        bench.disconnect(CORE);
        bench.connect(CORE);
        bench.agent(CORE).connected = false;
      }
    }
    bench.run(agent == Agent.LONG_DEAD ? 70_000 : 1);
    commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    bench.run(11_500);
    assertThat(oldest()).isEqualTo(FIRST);

    // What it held is only now on its way.
    bench.connect(CORE);
    bench.run(400);
    assertThat(oldest()).isEqualTo(FIRST);
    bench.run(1_000);
    assertThat(acme().live()).hasSize(1);
  }

  /** Too short for its answer to be late, it may end just before the period would. */
  @ParameterizedTest
  @ValueSource(ints = {200, 300, 400, 450, 490})
  void packetsHaveTimeToArriveAfterAShortPause(int pauseMs) {
    commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    bench.pause(CORE, pauseMs);
    bench.run(pauseMs + 100);

    assertThat(oldest()).isEqualTo(FIRST);
    assertSettles();
  }

  /** East stalls just before core passes the packets on. */
  @ParameterizedTest
  @ValueSource(ints = {100, 130, 200, 255, 260, 300, 370, 380, 450, 490, 510})
  void aShortPauseAndThenALongOneFurtherOnLoseNoPacket(int shortMs) {
    commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    bench.pause(CORE, shortMs);
    bench.run(shortMs - 2);

    bench.pause(EAST, 10_000);
    bench.run(9_900);

    assertThat(oldest()).isEqualTo(FIRST);
    assertSettles();
  }

  /** West passes on other edges' packets too, and east has answered by the time that it does. */
  @Test
  void aShortPauseOfAnEdgeAndThenALongOneFurtherOnLoseNoPacket() {
    commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    bench.pause(WEST, 300);
    bench.run(280);

    bench.pause(EAST, 10_000);
    bench.run(9_900);

    assertThat(oldest()).isEqualTo(FIRST);
  }

  @Test
  void aNewOwnerWaitsForAPausedSwitchToo() {
    bench.disconnect(CORE);
    commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    bench.run(2_000);
    bench.kill(owner());
    bench.run(10_000);
    assertThat(oldest()).isEqualTo(FIRST);

    bench.connect(CORE);
    assertSettles();
  }

  @Test
  void anEdgeThatStallsJustAfterItsFlipIsWaitedFor() {
    commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    bench.disconnect(EAST);
    bench.run(10_000);

    assertThat(oldest()).isEqualTo(FIRST);
  }

  @Test
  void packetsThatGoFromOneStalledSwitchToTheNextAreWaitedFor() {
    bench.disconnect(CORE);
    commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    bench.run(2_000);
    bench.disconnect(EAST);
    bench.connect(CORE);
    bench.run(8_000);

    assertThat(oldest()).isEqualTo(FIRST);
  }

  @Test
  void theRowsOfABusyTenantLastForALongPauseAndADeadSwitchRefusesItNothing() {
    var calls = new ArrayList<CallId>();
    bench.disconnect(CORE);
    for (int i = 2; i < 1_000; i++) {
      var change = new Change.Builder().put(EAST, rule(2 + i % 2));
      calls.add(submit(call(change, Stage.COMMITTED)));
      bench.run(25);
      if (i * 25 < 11_000) {
        assertThat(oldest()).isEqualTo(FIRST);
      }
    }

    assertThat(calls).allMatch(call -> bench.await(call).hasCommitted());
  }

  /** Rollbacks go to the workers, so each takes a wave and a row of its own. */
  @Test
  void aPauseBesideManyCommitsThatShareNoWaveLosesNoPacket() {
    bench.pause(CORE, 10_000);

    for (int ms = 0; ms < 9_900; ms += 50) {
      submit(call(new Change.Builder(), Stage.COMMITTED).clearChange().setRollbackTo(1));
      bench.run(50);
    }

    assertThat(oldest()).isEqualTo(FIRST);
    assertSettles();
  }

  @Test
  void hastyCommitsGetEveryRowThatIsFreeAndTakeNone() {
    bench.disconnect(CORE);
    for (int i = 2; i <= LiveSlice.MAX_ROWS + 1; i++) {
      var call = call(new Change.Builder().put(EAST, rule(i)), Stage.COMMITTED).setTimeoutMs(400);
      assertThat(bench.await(submit(call)).hasCommitted()).isEqualTo(i <= LiveSlice.MAX_ROWS);
    }

    assertThat(oldest()).isEqualTo(FIRST);
  }

  @Test
  void aPauseOnAFullTableLosesNoPacket() {
    commit(sixtyRules(EAST), Stage.COLLECTED);
    Version held = acme().version();
    bench.pause(CORE, 10_000);
    var emptying = new Change.Builder();
    IntStream.range(100, 160).forEach(priority -> emptying.delete(EAST, rule(priority)));
    commit(emptying, Stage.IN_FORCE);

    CallId elsewhere = submitAsNeighbour("r1", sixtyRules(WEST).put(WEST, rule(1)));
    CallId needy = submitAsNeighbour("r2", sixtyRules(EAST));
    bench.run(9_900);

    assertThat(oldest()).isEqualTo(held);
    assertThat(bench.await(elsewhere).hasCommitted()).isTrue();
    assertThat(bench.await(needy).getRefused().getReason()).isEqualTo(Refusal.Reason.TABLE_FULL);
    assertThat(bench.await(submitAsNeighbour("r3", sixtyRules(EAST))).hasCommitted()).isTrue();
  }

  @Test
  void aDeadSwitchLeavesNoRulesBehind() {
    bench.disconnect(CORE);
    commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    bench.run(12_500);

    assertThat(acme().isUnfinished()).isFalse();
  }

  @Test
  void anEvictedSwitchIsNotWaitedFor() {
    bench.disconnect(CORE);
    commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    bench.run(2_000);
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(CORE.value())));
    bench.run(1_000);

    assertThat(acme().isUnfinished()).isFalse();
  }

  @Test
  void anEvictedEdgeThatItsTenantHasLeftCanBeRemovedOnceNoOtherSwitchIsSilent() {
    bench.disconnect(EAST);
    bench.disconnect(CORE);
    commit(new Change.Builder().delete(EAST, HOST), Stage.COMMITTED);
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(EAST.value())));
    bench.run(2_000);
    assertThat(removeEast().getRefused().getMessage())
        .contains("another of its switches is silent");

    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(CORE.value())));
    bench.run(1_500);

    assertThat(removeEast().hasDone()).isTrue();
  }

  private Answer removeEast() {
    Fabric rest = new Fabric.Builder().add(WEST, 100, false).add(CORE, 100, false).build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(rest)).setPoweredOff(true);
    return bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
  }

  private Version oldest() {
    return acme().live().getFirst().version();
  }

  private static Change.Builder sixtyRules(SwitchId on) {
    var change = new Change.Builder();
    IntStream.range(100, 160).forEach(priority -> change.put(on, rule(priority)));
    return change;
  }

  private CallId submitAsNeighbour(String requestId, Change.Builder change) {
    Ownership ownership = bench.ledger().ownership();
    TenantId neighbour =
        IntStream.range(0, 100)
            .mapToObj(i -> new TenantId("t" + i))
            .filter(id -> !ownership.owners().get(ownership.shardOf(id)).equals(owner()))
            .findFirst()
            .orElseThrow();
    return submit(Bench.commitOf(neighbour, requestId, change.build(false), Stage.COMMITTED));
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The disks of a ledger at format level 9 may be old, and only the tenant's edges, west and east,
 * could show it.
 */
class SilentEdgesAfterColdStartTest extends ThreeSwitches {
  private int priority = 1;

  @Override
  int level() {
    return FormatLevel.SIXTH_RELEASE;
  }

  @Test
  void noVersionIsMadeThatASilentEdgeMayStampAlready() {
    MemoryStore old = bench.copyLedger();
    commit(new Change.Builder().put(WEST, rule(9)), Stage.COLLECTED);

    startFrom(old, CORE);

    assertWaitsForAnEdge();
    assertThat(acme().version().value()).isOne();
  }

  @Test
  void oneEdgeThatShowsItsTablesIsEnough() {
    startFrom(bench.copyLedger(), CORE);
    CallId waiting = submit(call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED));
    bench.run(1_000);

    bench.connect(EAST);

    assertThat(bench.await(waiting).hasCommitted()).isTrue();
  }

  @Test
  void aBlankEdgeIsNoWitnessEvenAfterItIsRefilledAndEveryControllerHasRestarted() {
    bench.agent(EAST).slices.clear();
    bench.agent(EAST).mark = Mark.getDefaultInstance();
    startFrom(bench.copyLedger(), CORE, EAST);
    assertThat(bench.agent(EAST).slices).isNotEmpty();
    assertWaitsForAnEdge();

    restartOneByOne(CORE, EAST);
    assertWaitsForAnEdge();

    bench.connect(WEST);
    assertThat(commitToCore().hasCommitted()).isTrue();
  }

  @Test
  void norIsOneThatWasPinned() {
    bench.disconnect(EAST);
    commitToCore();
    bench.runUntil(() -> acme().pins().containsKey(EAST));
    bench.agent(EAST).declinesWrites = true;

    startFrom(bench.copyLedger(), CORE, EAST);

    assertWaitsForAnEdge();
  }

  @Test
  void anOperatorCanGiveTheEdgesUp() {
    startFrom(bench.copyLedger(), CORE);

    for (SwitchId id : List.of(WEST, EAST)) {
      bench.await(bench.administer(AdminRecord.newBuilder().setEvict(id.value())));
    }

    assertThat(commitToCore().hasCommitted()).isTrue();
  }

  @Test
  void aRollingRestartBringsNoDoubt() {
    List.of(WEST, EAST).forEach(bench::disconnect);

    restartOneByOne(CORE);

    assertThat(commitToCore().hasCommitted()).isTrue();
  }

  private void restartOneByOne(SwitchId... heard) {
    for (ControllerId id : List.copyOf(bench.controllers.keySet())) {
      bench.kill(id);
      bench.restart(id);
      for (SwitchId each : heard) {
        bench.disconnect(each);
        bench.connect(each);
      }
      bench.run(5_000);
    }
  }

  private void assertWaitsForAnEdge() {
    Refusal refusal = commitToCore().getRefused();
    assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
    assertThat(refusal.getMessage()).contains("west", "since all controllers started");
  }

  private Answer commitToCore() {
    return commit(new Change.Builder().put(CORE, rule(++priority)), Stage.COMMITTED);
  }

  private void startFrom(MemoryStore ledger, SwitchId... heard) {
    bench.startFrom(ledger);
    List.of(heard).forEach(bench::connect);
    bench.run(5_000);
  }
}

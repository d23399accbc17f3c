package dev.hitless.controller.core;

import static dev.hitless.controller.core.Bench.LEAF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a restarted controller counts as there, so that an upgrade may stop the next. */
class ArrivalTest {

  private final Bench bench = new Bench(Bench.oneSwitch());

  private Controller restartUnfound() {
    ControllerId last = bench.controllers.lastKey();
    bench.kill(last);
    Controller restarted = bench.restart(last);
    bench.run(5_000);
    assertThat(restarted.isReady()).isTrue();
    assertThat(restarted.hasArrived()).isFalse();
    return restarted;
  }

  @Test
  void aControllerArrivesOnceTheAgentsHaveFoundIt() {
    Controller restarted = restartUnfound();
    bench.connect(LEAF);
    bench.run(2_000);

    assertThat(restarted.hasArrived()).isTrue();
  }

  @Test
  void aControllerArrivesOnlyWithItsWholeShare() {
    commit();
    Controller restarted = restartUnfound();

    bench.connect(LEAF);
    bench.runUntil(restarted::hasArrived);

    assertThat(bench.ledger().ownership().owners())
        .filteredOn(bench.controllers.lastKey()::equals)
        .hasSize(20);
  }

  @Test
  void afterAColdStartNoCommitsTimeRunsUntilTheAgentsAreBack() {
    List.copyOf(bench.controllers.keySet()).forEach(bench::restart);
    bench.run(2_000);
    assertThat(commit().hasUndecided()).isTrue();

    bench.connect(LEAF);
    bench.run(100);
    assertThat(commit().hasCommitted()).isTrue();
  }

  @Test
  void afterAColdStartACommitWaitsForTheAgentsInTheQueue() {
    List.copyOf(bench.controllers.keySet()).forEach(bench::restart);
    bench.run(1_000);
    var call = Call.newBuilder().setTenant("acme").setRequestId("r").setTimeoutMs(10_000);
    CallId waiting = bench.call(bench.controllers.firstKey(), call);
    bench.run(1_500);
    assertThat(bench.isAnswered(waiting)).isFalse();

    bench.connect(LEAF);
    assertThat(bench.await(waiting).hasCommitted()).isTrue();
  }

  @Test
  void agentsThatStayAwayHoldCommitsUpOnlyBriefly() {
    List.copyOf(bench.controllers.keySet()).forEach(bench::restart);
    bench.run(4_000);

    assertThat(commit().hasCommitted()).isTrue();
  }

  @Test
  void aSwitchThatHasBeenEvictedIsNotWaitedFor() {
    var away = new SwitchId("away");
    var two = new Bench(Bench.oneSwitch().toBuilder().add(away, 100, false).build());
    two.disconnect(away);
    two.await(two.administer(AdminRecord.newBuilder().setEvict(away.value())));
    List.copyOf(two.controllers.keySet()).forEach(two::restart);
    two.connect(LEAF);
    two.run(500);

    assertThat(commit(two).hasCommitted()).isTrue();
  }

  private Answer commit() {
    return commit(bench);
  }

  private static Answer commit(Bench bench) {
    var call = Call.newBuilder().setTenant("acme").setRequestId("r").setTimeoutMs(1_000);
    return bench.await(bench.call(bench.controllers.firstKey(), call));
  }

  @Test
  void oneThatTheyNeverFindArrivesInTheEnd() {
    bench.runUntil(restartUnfound()::hasArrived);
  }
}

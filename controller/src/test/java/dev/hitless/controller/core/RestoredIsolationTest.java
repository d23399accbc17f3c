package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.switches.SurveyScheduler;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup was made while east was isolated. */
class RestoredIsolationTest extends IsolatingEast {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSwitchThatHasReturnedSinceKeepsItsLinks(boolean byAnOperator) {
    if (byAnOperator) {
      administer(EAST, Isolation.Stage.LEAVING);
      bench.runUntil(() -> isolated().contains(EAST));
      bench.run(500);
    } else {
      isolateEast();
    }
    assertCommitted(commit(new Change.Builder().put(EAST, rule(2)), Stage.COMMITTED));
    MemoryStore backup = bench.copyLedger();
    if (byAnOperator) {
      administer(EAST, Isolation.Stage.IN);
    } else {
      lightEast();
    }
    bench.runUntil(() -> isolated().isEmpty() && bench.ledger().unready().isEmpty());
    assertCommitted(commit(new Change.Builder().put(EAST, rule(3)), Stage.IN_FORCE));

    restore(backup);

    bench.runUntil(
        () -> {
          assertThat(bench.agent(CORE).openLinks).containsExactlyInAnyOrder(1, 2);
          assertThat(bench.agent(EAST).openLinks).containsExactlyInAnyOrder(TO_CORE, TO_SPINE);
          return !bench.ledger().quarantines().isHeld();
        });
    assertSettles();
    assertThat(bench.ledger().isolations().all()).isEmpty();
    assertThat(bench.ledger().evicted()).isEmpty();
    assertThat(bench.agent(CORE).openLinks).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void oneThatIsStillOutStaysSoAndThePlanNamesIt() {
    administer(EAST, Isolation.Stage.LEAVING);
    bench.runUntil(() -> isolated().contains(EAST));
    bench.run(500);

    assertThat(restore(bench.copyLedger())).singleElement().asString().contains("[east]");

    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    assertThat(isolated()).containsExactly(EAST);
    assertThat(bench.agent(CORE).openLinks).containsExactly(1);
  }

  @Test
  void switchesKeepARaisedCapacityUntilTheRestoreHasEnded() {
    restore(bench.copyLedger());
    assertThat(SurveyScheduler.orderFor(bench.ledger(), WEST).getKeepsCapacity()).isTrue();

    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    assertThat(SurveyScheduler.orderFor(bench.ledger(), WEST).getKeepsCapacity()).isFalse();
  }

  /** Gives the plan's warnings. */
  private List<String> restore(MemoryStore backup) {
    bench.startFrom(backup);
    bench.run(3_000);
    startByForce();
    List.of(WEST, CORE, EAST, SPINE).forEach(bench::connect);
    bench.run(500);
    List<String> warnings = bench.controllers.lastEntry().getValue().restoreWarnings();
    assertThat(accept().hasDone()).isTrue();
    return warnings;
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.RouteTable;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredRoutesTest extends TwoSpines {
  @Test
  void aRestoreGivesARebootedLeafItsRoutesWithItsRules() {
    startByForce();
    bench.agent(EAST).slices.put(acme().number().value(), RestoredUnderlayTest.LOST_SLICE);
    FakeAgent west = bench.agent(WEST);
    assertThat(west.routes.runs()).isNotEmpty();
    bench.disconnect(WEST);
    west.slices.clear();
    west.routes = RouteTable.NONE;
    bench.connect(WEST);
    bench.run(1_000);

    assertThat(accept().hasDone()).isTrue();
    bench.runUntil(() -> !west.slices.isEmpty());
    bench.pause(EAST, 3_000);
    bench.run(2_000);
    assertThat(bench.ledger().quarantines().isRestoring()).isTrue();

    assertThat(west.routes.runs()).as("west's routes").isNotEmpty();
  }

  @Test
  void theRoutesThatALeafLacksComeBeforeTheFlipAndTheLostOnesGoAfterTheRestore() {
    FakeAgent east = bench.agent(EAST);
    RouteTable wanted = east.routes;
    var lost = new RouteTable.Run(20, 20, List.of(TO_CORE));
    int number = acme().number().value();
    startByForce();
    east.slices.put(number, RestoredUnderlayTest.LOST_SLICE);
    east.routes = RouteTable.of(bench.ledger().fabric().labels().of(EAST), List.of(lost));

    accept();
    bench.runUntil(
        () ->
            east.slices.values().stream()
                .noneMatch(slice -> slice.stamp().equals(RestoredUnderlayTest.LOST_SLICE.stamp())));

    assertThat(east.routes.runs()).contains(lost).containsAll(wanted.runs());
    bench.runUntil(() -> east.routes.equals(wanted));
  }
}

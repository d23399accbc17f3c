package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.RouteTable;
import org.junit.jupiter.api.Test;

class KnownUnderlayBugsTest extends TwoSpines {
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

    KnownBug.shows(
        "3-O6", "routes", () -> assertThat(west.routes.runs()).as("west's routes").isNotEmpty());
    bench.runUntil(() -> !west.routes.runs().isEmpty());
  }
}

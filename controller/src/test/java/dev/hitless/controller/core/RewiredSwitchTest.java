package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.event.Counters;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

class RewiredSwitchTest {
  private static final int SWITCHES = 300;

  @Test
  void itHearsOfItsLinksBeforeTheRestOfTheFabricDoes() {
    var fabric = new Fabric.Builder();
    for (int each = 0; each < SWITCHES; each++) {
      fabric.add(new SwitchId("s%03d".formatted(each)), 100, false);
    }
    var bench = new Bench(fabric.build());
    var last = new SwitchId("s299");
    Change first = new Change.Builder().put(last, ThreeSwitches.HOST).build(false);
    bench.await(
        bench.call(
            new ControllerId("c1"),
            Bench.commitOf(new TenantId("a"), "r", first, Stage.COLLECTED)));
    long surveyed = bench.total(Counters.Name.SWITCHES_SURVEYED);

    fabric.link(new Port(new SwitchId("s150"), 49), new Port(last, 49), false);
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric.build()));
    bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
    assertThat(bench.ledger().unready()).hasSize(2);
    bench.runUntil(() -> bench.ledger().unready().isEmpty());

    assertThat(bench.total(Counters.Name.SWITCHES_SURVEYED) - surveyed).isLessThan(SWITCHES / 3);
  }
}

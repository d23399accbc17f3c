package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.RouteTable;
import dev.hitless.wire.agent.Cabling;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A spine has restarted blank, so its neighbours find BFD down until it has its routes. */
class BlankSpineTest extends TwoSpines {
  private RouteTable before = RouteTable.NONE;

  @BeforeEach
  void restart() {
    before = bench.agent(SPINE).routes;
    bench.disconnect(SPINE);
    say(WEST, Cabling.newBuilder().addBfdDown(TO_SPINE));
    say(EAST, Cabling.newBuilder().addBfdDown(TO_SPINE));
    bench.run(5_000);
    bench.agent(SPINE).routes = RouteTable.NONE;
    bench.agent(SPINE).awaitsMoreRoutes = true;
    bench.connect(SPINE);
    bench.run(5_000);
  }

  @Test
  void itGetsRoutesOverTheLinksWhoseBfdItWithholds() {
    assertThat(bench.agent(SPINE).awaitsMoreRoutes).isTrue();

    say(SPINE, withholding());
    bench.run(5_000);

    assertThat(bench.agent(SPINE).routes).isEqualTo(before);
    assertThat(bench.agent(SPINE).awaitsMoreRoutes).isFalse();
  }

  @Test
  void linksThatAreAlsoUnprovenStayOutOfItsRoutes() {
    say(SPINE, withholding().addUnproven(1).addUnproven(2));
    bench.run(5_000);

    assertThat(bench.agent(SPINE).routes.portsOf(bench.ledger().fabric().labels().of(EAST)))
        .isEmpty();
    assertThat(bench.agent(SPINE).awaitsMoreRoutes).isTrue();
  }

  @Test
  void theyComeIntoItsRoutesOnceTheyAreProven() {
    say(SPINE, withholding().addUnproven(1).addUnproven(2));
    bench.run(5_000);

    say(SPINE, withholding());
    bench.run(5_000);

    assertThat(bench.agent(SPINE).routes).isEqualTo(before);
  }

  @Test
  void aNewOwnerEndsTheWaitOfOneThatHasAllItsRoutes() {
    say(SPINE, withholding());
    bench.run(5_000);
    say(WEST, Cabling.newBuilder());
    say(EAST, Cabling.newBuilder());
    bench.agent(SPINE).awaitsMoreRoutes = true;

    bench.kill(bench.ledger().ownership().owners().getFirst());
    bench.run(10_000);

    assertThat(bench.agent(SPINE).awaitsMoreRoutes).isFalse();
  }

  private static Cabling.Builder withholding() {
    return Cabling.newBuilder().addBfdDown(1).addBfdDown(2).setWithholdsBfd(true);
  }
}

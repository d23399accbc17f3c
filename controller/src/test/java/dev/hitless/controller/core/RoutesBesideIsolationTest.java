package dev.hitless.controller.core;

import static dev.hitless.wire.peer.Stage.COMMITTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Change;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.ledger.Isolation.Stage;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Compile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routes and paths lose nothing to a planned isolation, and little after a return. */
class RoutesBesideIsolationTest extends IsolatingEast {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpineKeepsItsLinksWhileAMuteLeafStillSendsThroughIt(boolean afterATakeover) {
    silence(WEST, afterATakeover);
    administer(SPINE, Stage.LEAVING);
    bench.run(20_000);
    assertThat(waysToEast(WEST)).contains(TO_SPINE);
    assertThat(isolated()).isEmpty();

    bench.slowDown(WEST, 200);
    bench.connect(WEST);
    bench.runUntil(() -> isolated().contains(SPINE));
    assertThat(waysToEast(WEST)).containsExactly(TO_CORE);
  }

  @Test
  void itGoesOnceThatLeafIsIsolatedToo() {
    silence(WEST, false);
    administer(SPINE, Stage.LEAVING);
    administer(WEST, Stage.LEAVING);

    bench.runUntil(() -> isolated().containsAll(List.of(SPINE, WEST)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeafDoesNotWaitForAMuteSpine(boolean afterATakeover) {
    silence(SPINE, afterATakeover);
    administer(EAST, Stage.LEAVING);

    bench.runUntil(() -> isolated().contains(EAST));
  }

  @Test
  void aSpineThatWasRefilledMeanwhileGetsItsRouteToAReturnedLeafAtOnce() {
    isolateEast();
    // Changes that follow each other make the plans wait for longer and longer.
    for (int reboots = 0; reboots < 8; reboots++) {
      bench.disconnect(SPINE);
      bench.agent(SPINE).routes = RouteTable.NONE;
      bench.run(500);
      bench.connect(SPINE);
      say(SPINE, Cabling.newBuilder().addNoCarrier(2));
      administer(CORE, reboots % 2 == 0 ? Stage.LEAVING : Stage.IN);
      bench.runUntil(() -> !bench.agent(SPINE).routes.isNone());
    }
    assertThat(waysToEast(SPINE)).isEmpty();

    lightEast();
    bench.runUntil(() -> isolated().isEmpty());
    bench.run(400);

    assertThat(waysToEast(SPINE)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"core", "spine"})
  void aFileThatWaitsForAMuteSpineGoesAroundItOnceThatIsIsolated(String name) {
    var mute = new SwitchId(name);
    SwitchId other = mute.equals(CORE) ? SPINE : CORE;
    var shop = new TenantId("shop");
    String file =
        """
        tenant: shop
        paths: {explicit: true}
        endpoints:
          web: {switch: west, port: 7, address: 10.0.1.1, mac: "52:54:00:00:01:01"}
          db: {switch: east, port: 7, address: 10.0.1.2, mac: "52:54:00:00:01:02"}
        rules: [{allow: {from: web, to: db}}]
        """;
    List.of(CORE, SPINE).forEach(id -> silence(id, false));
    CallId applied =
        submit(
            Bench.commitOf(shop, "file", Change.NOTHING, COMMITTED)
                .setTimeoutMs(30_000)
                .setCompile(Compile.newBuilder().setFileName("shop.yaml"))
                .setProvenance(Provenance.newBuilder().setSource(file)));
    bench.run(500);

    administer(mute, Stage.LEAVING);
    bench.connect(other);

    assertCommitted(bench.await(applied));
    assertThat(bench.ledger().tenantOrUnborn(shop).committed().switches())
        .containsExactlyInAnyOrder(WEST, other, EAST);
  }

  private void silence(SwitchId id, boolean beforeATakeover) {
    bench.disconnect(id);
    if (beforeATakeover) {
      bench.handOver(bench.ledger().ownership().owners().getFirst());
    }
    bench.run(10_000);
  }

  private List<Integer> waysToEast(SwitchId from) {
    return bench.agent(from).routes.portsOf(bench.ledger().fabric().labels().of(EAST));
  }
}

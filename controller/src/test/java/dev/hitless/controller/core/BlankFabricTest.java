package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every switch comes back blank at once. */
class BlankFabricTest {
  private static final int TENANTS = 120;
  private static final int RULES = 19;
  private static final int SECONDS = 2;
  private static final List<SwitchId> SWITCHES =
      IntStream.range(0, 100).mapToObj(index -> new SwitchId("s" + index)).toList();

  @Test
  void tenantsAreWholeOneAfterAnotherAndAllAtTheRefillRate() {
    var fabric = new Fabric.Builder();
    var change = new Change.Builder();
    for (SwitchId id : SWITCHES) {
      fabric.add(id, TENANTS * RULES, false);
      IntStream.rangeClosed(1, RULES)
          .forEach(priority -> change.put(id, new Rule(priority, Match.ALL, Action.DROP)));
    }
    var bench =
        new Bench(
            fabric.build(),
            RebuildTest.refillingAt(SWITCHES.size() * TENANTS * (1 + RULES) / SECONDS));
    Call.Builder call =
        Bench.commitOf(new TenantId("t"), "first", change.build(false), Stage.COLLECTED);
    IntStream.range(0, TENANTS)
        .mapToObj(index -> bench.call(bench.controllers.firstKey(), call.setTenant("t" + index)))
        .toList()
        .forEach(bench::await);

    SWITCHES.forEach(bench::disconnect);
    SWITCHES.forEach(id -> bench.agent(id).slices.clear());
    SWITCHES.forEach(bench::connect);

    bench.run(SECONDS * 500);
    assertThat(wholeTenants(bench)).isBetween(TENANTS / 3L, TENANTS * 2L / 3);
    bench.run(SECONDS * 1_000);
    assertThat(wholeTenants(bench)).isEqualTo(TENANTS);
  }

  private static long wholeTenants(Bench bench) {
    return bench.agent(SWITCHES.getFirst()).slices.keySet().stream()
        .filter(
            tenant -> SWITCHES.stream().allMatch(id -> bench.agent(id).slices.containsKey(tenant)))
        .count();
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulation has too few switches for a policy to find them by hashing. */
class WideCommitTest {
  private static final TenantId TENANT = new TenantId("acme");

  @Test
  void eachOfManySwitchesGetsItsOwnRulesAndItsSumsAreRight() {
    List<SwitchId> ids = IntStream.range(0, 300).mapToObj(at -> new SwitchId("s" + at)).toList();
    var fabric = new Fabric.Builder();
    ids.forEach(id -> fabric.add(id, 100, false));
    var bench = new Bench(fabric.build());

    for (int version = 1; version <= 8; version++) {
      var change = new Change.Builder();
      for (int at = version % 3; at < ids.size(); at++) {
        change.put(ids.get(at), rule(version, at));
        if (at % 2 == 0) {
          change.put(ids.get(at), new Attachment(1, 1 + version / 4, Attachment.NO_MAC));
        }
      }
      var commit = Bench.commitOf(TENANT, "r" + version, change.build(true), Stage.IN_FORCE);
      assertThat(bench.await(bench.call(bench.controllers.firstKey(), commit)).hasCommitted())
          .isTrue();
      bench.run(2_500);

      Tenant tenant = bench.ledger().tenantOrUnborn(TENANT);
      for (int at = version % 3; at < ids.size(); at++) {
        SwitchId id = ids.get(at);
        assertThat(tenant.committed().sliceOn(id).rules()).containsExactly(rule(version, at));
        assertThat(bench.agent(id).slices.values()).containsExactly(tenant.sliceOn(id));
      }
      assertThat(new Ledger(bench.copyLedger()).findWrongSum()).isEmpty();
    }
    assertThat(bench.total(CoreCounters.Name.VERSIONS_COLLECTED)).isPositive();
    assertThat(bench.total(CoreCounters.Name.WRITES_MISMATCHED)).isZero();
  }

  private static Rule rule(int version, int at) {
    return new Rule(10 * at + version, Match.ALL, Action.DROP);
  }
}

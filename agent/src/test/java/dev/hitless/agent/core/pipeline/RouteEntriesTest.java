package dev.hitless.agent.core.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.Action;
import dev.hitless.policy.Match;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.RouteTable.Run;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.policy.TenantNumber;
import dev.hitless.softswitch.table.FlowTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class RouteEntriesTest {
  @Test
  void routesAreReadBackWhicheverLinksAreClosedOrDoubted() {
    var random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      var runs = new ArrayList<Run>();
      for (int run = random.nextInt(8); run > 0; run--) {
        int last = random.nextInt(RouteTable.LAYERS * RouteTable.KEYS_PER_LAYER);
        runs.add(
            new Run(
                Math.max(0, last - random.nextInt(1 << random.nextInt(16))),
                last,
                List.copyOf(ports(random))));
      }
      RouteTable routes = RouteTable.NONE.with(1 + random.nextInt(SwitchLabels.HIGHEST), runs);
      var tables = new FlowTables(10_000);
      tables.apply(
          RouteEntries.of(routes, ports(random), ports(random), ports(random)).stream()
              .map(FlowMod::add)
              .toList());

      assertThat(tables.flows(FlowFilter.ALL)).allMatch(RouteEntries::isAt);
      assertThat(RouteEntries.read(tables.flows(FlowFilter.ALL))).isEqualTo(routes);
    }
  }

  @Test
  void aRuleKeepsEveryBitOfItsLabel() {
    for (int bit = 0; bit < SwitchLabels.BITS; bit++) {
      var rule = new Rule(1, Match.ALL, new Action.ToLabel(1 << bit, bit - 1));

      assertThat(RuleFlows.read(RuleFlows.write(new TenantNumber(Integer.MAX_VALUE), rule, 0)))
          .isEqualTo(rule);
    }
  }

  private static SortedSet<Integer> ports(Random random) {
    return new TreeSet<>(random.ints(random.nextInt(5), 1, 6).boxed().toList());
  }
}

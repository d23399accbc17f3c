package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.Costs;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Timeline;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.scenario.Scenario;
import dev.hitless.simulation.workload.Administrator;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What one commit may cost on a quiet cluster, sent to a controller that doesn't own its tenant.
 * Each budget has two figures: until the answer, and in all, until the old version is gone. Lower a
 * figure when a change saves something.
 */
class CommitBudgetTest {
  private static final int LEAVES = 20;
  private static final int VLAN = 1;
  private static final int UP = Scenario.LINK_PORTS_ABOVE + 1;
  private static final SwitchId SPINE = new SwitchId("spine");

  private final Engine engine = new Engine(1, Timeline.discarded());
  private final Scenario scenario =
      new Scenario(fabric(), 3, CoreSettings.DEFAULT, 1, 1, 0, 0, 0, Scenario.Weather.FAIR);
  private final Referee referee = new Referee(engine, scenario);
  private final Cluster cluster = new Cluster(engine, scenario, referee);
  private final Operators operators = new Operators(cluster, referee);
  private final Settling settling = new Settling(cluster, referee, operators);
  private final TenantHistory tenant = referee.histories().getFirst();

  @Test
  void aSmallCommitChangesOneRuleOfATenantWithTwoEdges() {
    createTenant(2);
    assertCosts(
        List.of(denial(leaf(0), 1)),
        """
        PEER_MESSAGES      2     2
        PEER_BYTES       220   220
        APPENDS            3     5
        APPENDED_BYTES   320   440
        SYNCS              9    15
        ORDERS             3     4
        ORDER_BYTES      330   420
        REPORTS            3     4
        BUNDLES            3     4
        FLOW_MODS          8    12
        """);
  }

  @Test
  void aPinpointCommitChangesOneRuleOfATenantWithTwentyEdges() {
    createTenant(LEAVES);
    assertCosts(
        List.of(denial(leaf(0), 1)),
        """
        PEER_MESSAGES      2     2
        PEER_BYTES       220   220
        APPENDS            3     6
        APPENDED_BYTES   320   490
        SYNCS              9    18
        ORDERS            21    22
        ORDER_BYTES     1800  1900
        REPORTS           21    22
        BUNDLES           21    22
        FLOW_MODS         44    48
        """);
  }

  @Test
  void aWideCommitChangesTenRulesOnEachOfTwentyOneSwitches() {
    createTenant(LEAVES);
    assertCosts(
        scenario.switchIds().stream()
            .flatMap(id -> IntStream.rangeClosed(1, 10).mapToObj(port -> denial(id, port)))
            .toList(),
        """
        PEER_MESSAGES      2     2
        PEER_BYTES      5600  5600
        APPENDS            3     5
        APPENDED_BYTES  5700  6000
        SYNCS              9    15
        ORDERS            41    62
        ORDER_BYTES     9500 11200
        REPORTS           41    62
        BUNDLES           41    62
        FLOW_MODS        313   775
        """);
  }

  /** Two as it leaves, one or two as it joins, and one for each step of its shards' return. */
  @Test
  void aControllersRestartSurveysEachSwitchAtMostSixTimes() {
    createTenant(2);
    ControllerNode node = otherThanOwner();
    long before = cluster.costs().surveyCount();

    node.crash();
    engine.runFor(2 * SECOND);
    node.start();
    engine.runFor(15 * SECOND);

    Ownership ownership = referee.ledger().ownership();
    assertThat(ownership.owners())
        .filteredOn(node.id()::equals)
        .hasSize(ownership.shardCount() / 3);
    assertThat(cluster.costs().surveyCount() - before)
        .isBetween(5L * (LEAVES + 1), 6L * (LEAVES + 1));
  }

  private void assertCosts(List<Item> change, String budget) {
    cluster.costs().take();
    Conversation commit = operators.submitOnce(otherThanOwner(), tenant, Amendment.putting(change));
    for (int step = 0; step < 10_000 && commit.answer().isEmpty(); step++) {
      engine.runFor(100);
    }
    assertThat(commit.answer().orElseThrow().getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
    Map<Costs.Kind, Long> before = cluster.costs().take();
    settling.await("after the commit");
    Map<Costs.Kind, Long> after = cluster.costs().take();

    List<String[]> rows = budget.lines().map(line -> line.split(" +", -1)).toList();
    String measured = "until the answer %s, and after it %s".formatted(before, after);
    assertThat(rows)
        .as(measured)
        .map(row -> Costs.Kind.valueOf(row[0]))
        .containsExactly(Costs.Kind.values());
    for (String[] row : rows) {
      var kind = Costs.Kind.valueOf(row[0]);
      assertThat(before.get(kind))
          .as("%s, of %s", kind, measured)
          .isBetween(1L, Long.parseLong(row[1]));
      assertThat(before.getOrDefault(kind, 0L) + after.getOrDefault(kind, 0L))
          .as("%s, of %s", kind, measured)
          .isLessThanOrEqualTo(Long.parseLong(row[2]));
    }
  }

  private ControllerNode otherThanOwner() {
    Ownership ownership = referee.ledger().ownership();
    return cluster.controllers().stream()
        .filter(node -> !node.id().equals(ownership.owners().get(ownership.shardOf(tenant.id()))))
        .findFirst()
        .orElseThrow();
  }

  /** Each of its leaves sends to the next. */
  private void createTenant(int edges) {
    cluster.start();
    new Administrator(cluster, referee, operators).putWholeFabric();
    settling.await("after the start");
    var items = new ArrayList<Item>();
    for (int from = 0; from < edges; from++) {
      int to = (from + 1) % edges;
      items.add(new Item(leaf(from), new Attachment(1, VLAN, Attachment.NO_MAC)));
      items.add(new Item(leaf(from), route(to, UP, Action.Output.NO_VLAN)));
      items.add(new Item(SPINE, route(to, UP + to, Action.Output.NO_VLAN)));
      items.add(new Item(leaf(to), route(to, 1, VLAN)));
    }
    operators.submit(tenant, Amendment.putting(items), Stage.COLLECTED);
    engine.runFor(15 * SECOND);
    settling.await("after the tenant was made");
  }

  private static Rule route(int toLeaf, int port, int vlan) {
    return new Rule(
        100,
        to(toLeaf, Match.ANY, Match.ANY),
        new Action.Output(port, vlan, Action.Output.KEEP_DSCP));
  }

  private static Item denial(SwitchId on, int port) {
    return new Item(on, new Rule(200, to(1, Match.TCP, port), Action.DROP));
  }

  private static Match to(int leaf, int protocol, int port) {
    return new Match(
        Match.ANY,
        Prefix.ANY,
        Prefix.parse("10.0." + leaf + ".0/24"),
        protocol,
        Match.ANY,
        port,
        Match.ANY);
  }

  private static SwitchId leaf(int number) {
    return new SwitchId("leaf-" + number);
  }

  private static Fabric fabric() {
    var fabric = new Fabric.Builder().add(SPINE, 1_000, false);
    for (int number = 0; number < LEAVES; number++) {
      fabric.add(leaf(number), 1_000, false);
      fabric.link(new Port(leaf(number), UP), new Port(SPINE, UP + number), false);
    }
    return fabric.build();
  }
}

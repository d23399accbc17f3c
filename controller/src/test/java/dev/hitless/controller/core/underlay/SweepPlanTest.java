package dev.hitless.controller.core.underlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SweepPlanTest {
  @Test
  void aFrameThatMovesOnlyWhenItsLinkIsDrainedArrivesWhicheverWayItTakes() {
    var random = new Random(1);
    for (Fabric fabric :
        List.of(Topologies.clos(4, 3, 3, 2), Topologies.torus(5), Topologies.random(70, 40, 1))) {
      RoutePlan plan = RoutePlan.of(Topologies.whole(fabric));
      var ends = new BitSet();
      random.ints(6, 1, fabric.switches().size() + 1).forEach(ends::set);
      var sweep = new SweepPlan(plan, ends, ends);

      assertThat(sweep.knowsRoutes(ends, ends)).isTrue();
      ends.stream()
          .forEach(
              from ->
                  ends.stream()
                      .forEach(to -> follow(plan, sweep.hops(), fabric.labels().nameOf(from), to)));
    }
  }

  @Test
  void afterAWholeSweepSoDoesOneThatWasAnywhereOnADetour() {
    for (Fabric fabric : List.of(Topologies.clos(2, 2, 2, 2), Topologies.torus(4))) {
      RoutePlan plan = RoutePlan.of(Topologies.whole(fabric));
      var hops = SweepPlan.hopsFromAnywhere(plan, Set.of());

      for (int layer = 0; layer < RouteTable.LAYERS; layer++) {
        for (Fabric.Switch from : fabric.switches()) {
          for (Fabric.Switch to : fabric.switches()) {
            int key = layer * RouteTable.KEYS_PER_LAYER + fabric.labels().of(to.id());
            follow(plan, hops.subList(1, hops.size()), from.id(), key);
          }
        }
      }
    }
  }

  private static void follow(
      RoutePlan plan, List<Map<SwitchId, List<Integer>>> hops, SwitchId at, int target) {
    for (int port : Objects.requireNonNull(plan.bySwitch().get(at)).table().portsOf(target)) {
      Port peer =
          Objects.requireNonNull(plan.topology().fabric().require(at).links().get(port)).peer();
      var rest =
          hops.stream()
              .dropWhile(
                  hop ->
                      Stream.of(new Port(at, port), peer)
                          .noneMatch(
                              end ->
                                  hop.getOrDefault(end.switchId(), List.of())
                                      .contains(end.number())))
              .toList();
      assertThat(rest).as("the hops from the one that drains %s", peer).isNotEmpty();
      follow(plan, rest.subList(1, rest.size()), peer.switchId(), target);
    }
  }

  @Test
  void twoLeavesCostTheSameFramesHoweverManyPodsThereAre() {
    for (int pods : List.of(2, 20)) {
      Fabric fabric = Topologies.clos(pods, 4, 3, 2);
      BitSet ends = labels(fabric, "leaf-0", "leaf-1");

      assertThat(new SweepPlan(RoutePlan.of(Topologies.whole(fabric)), ends, ends).hops())
          .map(hop -> hop.values().stream().mapToInt(List::size).sum())
          .containsExactly(6, 12, 12, 6);
    }
  }

  @Test
  void aTargetThatKeepsItsOldRoutesLeavesOnlyItsOwnFramesUnknown() {
    Fabric fabric = Topologies.clos(1, 3, 1, 0);
    RoutePlan plan =
        RoutePlan.of(Topologies.without(Set.of(new Port(new SwitchId("leaf-2"), 1)), fabric));
    BitSet all = labels(fabric, "leaf-0", "leaf-1", "leaf-2");
    BitSet others = labels(fabric, "leaf-0", "leaf-1");
    var sweep = new SweepPlan(plan, all, all);

    assertThat(sweep.knowsRoutes(others, all)).isFalse();
    assertThat(sweep.knowsRoutes(all, others)).isFalse();
    assertThat(sweep.knowsRoutes(others, others)).isTrue();
  }

  private static BitSet labels(Fabric fabric, String... names) {
    var labels = new BitSet();
    Stream.of(names).forEach(name -> labels.set(fabric.labels().of(new SwitchId(name))));
    return labels;
  }
}

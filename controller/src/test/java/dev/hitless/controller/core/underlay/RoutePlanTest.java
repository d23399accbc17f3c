package dev.hitless.controller.core.underlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.RouteOrders;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Follows every choice that a hash could make. */
class RoutePlanTest {
  private record Network(Fabric fabric, Map<SwitchId, RouteTable> tables, Set<Port> dead) {
    boolean delivers(SwitchId from, SwitchId to) {
      return delivers(from, to, 0, 3 * tables.size());
    }

    private boolean delivers(SwitchId at, SwitchId to, int layer, int hopsLeft) {
      assertThat(hopsLeft).as("hops left").isPositive();
      if (at.equals(to) || layer == RouteTable.LAYERS) {
        return at.equals(to);
      }
      List<SwitchId> next = nextHops(at, to, layer);
      return next.isEmpty()
          ? delivers(at, to, layer + 1, hopsLeft)
          : next.stream().allMatch(hop -> delivers(hop, to, layer, hopsLeft - 1));
    }

    List<SwitchId> nextHops(SwitchId at, SwitchId to, int layer) {
      return Objects.requireNonNull(tables.get(at))
          .portsOf(layer * RouteTable.KEYS_PER_LAYER + fabric.labels().of(to))
          .stream()
          .map(port -> peer(fabric, new Port(at, port)))
          .filter(peer -> !dead.contains(peer) && !dead.contains(peer(fabric, peer)))
          .map(Port::switchId)
          .distinct()
          .toList();
    }

    long pairsDelivered() {
      return tables.keySet().stream()
          .mapToLong(
              from ->
                  tables.keySet().stream()
                      .filter(to -> !to.value().matches("(spine|core).*") && delivers(from, to))
                      .count())
          .sum();
    }
  }

  static Stream<Fabric> usualFabrics() {
    return Stream.of(
        Topologies.clos(1, 2, 2, 0),
        Topologies.clos(1, 6, 3, 0),
        Topologies.clos(3, 2, 2, 1),
        Topologies.clos(3, 3, 3, 2),
        Topologies.ring(7),
        Topologies.ring(8),
        Topologies.torus(4));
  }

  @ParameterizedTest
  @MethodSource("usualFabrics")
  void onTheWayToALeafSwitchesGoAroundAnyOneLinkOrSwitchByThemselves(Fabric fabric) {
    assertThat(failures(fabric).filter(dead -> pairsLeftToTheControllers(fabric, dead) > 0))
        .isEmpty();
  }

  @ParameterizedTest
  @MethodSource("usualFabrics")
  void linksThatAreHeldBackStillServeAsDetours(Fabric fabric) {
    var tables = new HashMap<SwitchId, RouteTable>();
    RoutePlan.of(
            new Topology(
                fabric,
                Topologies.closed(Set.of()),
                ports(fabric).collect(Collectors.toSet()),
                Set.of(),
                Map.of(),
                Set.of()))
        .bySwitch()
        .forEach((id, routes) -> tables.put(id, routes.table()));

    assertThat(failures(fabric))
        .allMatch(
            dead ->
                new Network(fabric, tables, dead).pairsDelivered()
                    == network(fabric, dead).pairsDelivered());
  }

  @ParameterizedTest
  @MethodSource("usualFabrics")
  void detoursStillLeadThroughASwitchOfWhichOnlyItsNeighboursTell(Fabric fabric) {
    for (Fabric.Switch silent : fabric.switches()) {
      Network before = network(fabric, Set.of());
      Network after = network(fabric, Set.of());
      writeAround(silent, Set.of(), after, () -> {});

      assertThat(failures(fabric))
          .as("beside %s", silent.id())
          .allMatch(
              dead ->
                  new Network(fabric, after.tables(), dead).pairsDelivered()
                      == new Network(fabric, before.tables(), dead).pairsDelivered());
    }
  }

  @Test
  void noFrameLoopsThroughASilentSwitchThatHoldsOldDetours() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      Fabric fabric = Topologies.random(9, 6, seed);
      Supplier<Set<Port>> shunned =
          () -> ports(fabric).filter(_ -> random.nextInt(8) == 0).collect(Collectors.toSet());
      Network network = network(fabric, Set.of());
      network(fabric, shunned.get())
          .tables()
          .forEach(
              (id, later) ->
                  network
                      .tables()
                      .merge(id, later, (old, _) -> old.with(old.label(), later.runs())));

      writeAround(
          fabric.require(new SwitchId("s" + random.nextInt(9))),
          shunned.get(),
          network,
          () -> assertThat(network.pairsDelivered()).isEqualTo(81));
      // It fails at a loop in any layer.
      failures(fabric)
          .forEach(dead -> new Network(fabric, network.tables(), dead).pairsDelivered());
    }
  }

  private static void writeAround(
      Fabric.Switch silent, Set<Port> down, Network network, Runnable afterRound) {
    var told = new HashMap<SwitchId, RouteTable>();
    silent.links().values().stream()
        .map(Fabric.LinkEnd::peer)
        .collect(
            Collectors.groupingBy(
                Port::switchId, Collectors.mapping(Port::number, Collectors.toList())))
        .forEach(
            (id, ports) ->
                told.put(
                    id,
                    RouteOrders.apply(
                        RouteOrders.over(ports, Objects.requireNonNull(network.tables().get(id))),
                        RouteTable.NONE)));
    RouteTable inferred = new InferredRoutes(silent, network.fabric().labels(), told).table();
    RoutePlan plan =
        RoutePlan.of(
            new Topology(
                network.fabric(),
                Topologies.closed(down),
                Set.of(),
                Set.of(),
                Map.of(silent.id(), inferred),
                Set.of()));
    for (int round = nextRound(plan, 0);
        round < RoutePlan.END;
        round = nextRound(plan, round + 1)) {
      for (var each : plan.bySwitch().entrySet()) {
        List<RouteTable.Run> runs =
            each.getKey().equals(silent.id()) ? List.of() : each.getValue().in(round);
        network.tables().computeIfPresent(each.getKey(), (_, old) -> old.with(old.label(), runs));
      }
      afterRound.run();
    }
  }

  @Test
  void inAnIrregularFabricTheyLeaveLittleToTheControllers() {
    long left = 0;
    long failures = 0;
    for (int seed = 0; seed < 20; seed++) {
      Fabric fabric = Topologies.random(16, 10, seed);
      left += failures(fabric).filter(dead -> pairsLeftToTheControllers(fabric, dead) > 0).count();
      failures += failures(fabric).count();
    }
    assertThat(left).isLessThan(failures / 5);
  }

  @Test
  void everyEqualPathIsUsedUnlessItDrains() {
    Fabric fabric = Topologies.clos(1, 70, 3, 0);
    var spine = new SwitchId("spine-1");
    Fabric draining = fabric.toBuilder().put(spine, 1, true, DatapathId.NONE).build();
    var from = new SwitchId("leaf-0");
    var to = new SwitchId("leaf-9");

    assertThat(network(fabric, Set.of()).nextHops(from, to, 0)).hasSize(3);
    assertThat(network(draining, Set.of()).nextHops(from, to, 0)).hasSize(2).doesNotContain(spine);
    assertThat(network(draining, Set.of()).pairsDelivered()).isEqualTo(73 * 70);
  }

  @Test
  void everyFrameArrivesAfterEachSingleWriteOfAChangeEvenIfTheLastWasBrokenOff() {
    for (int seed = 0; seed < 10; seed++) {
      var random = new Random(seed);
      Fabric fabric = Topologies.random(9, 6, seed);
      Network network = network(fabric, Set.of());
      for (int change = 0; change < 4; change++) {
        // These links are only said to be down, so that old routes still work.
        Set<Port> shunned =
            ports(fabric).filter(_ -> random.nextInt(8) == 0).collect(Collectors.toSet());
        RoutePlan plan = RoutePlan.of(Topologies.without(shunned, fabric));
        var order = new ArrayList<>(plan.bySwitch().entrySet());
        for (int round = nextRound(plan, 0);
            round < RoutePlan.END && random.nextInt(25) > 0;
            round = nextRound(plan, round + 1)) {
          Collections.shuffle(order, random);
          for (var each : order) {
            List<RouteTable.Run> runs = each.getValue().in(round);
            network
                .tables()
                .computeIfPresent(each.getKey(), (_, old) -> old.with(old.label(), runs));
            assertThat(network.pairsDelivered()).isEqualTo(81);
          }
        }
      }
    }
  }

  @Test
  void aPlanThatFollowsAChangeIsAsOneMadeAfreshAndHasTheRoutesOfASearchForEachTarget() {
    var random = new Random(1);
    for (Fabric whole :
        List.of(
            Topologies.clos(8, 20, 4, 3),
            Topologies.torus(9),
            Topologies.ring(40),
            Topologies.random(150, 200, 1),
            Topologies.clos(1, 9, 3, 0),
            Topologies.clos(1, 5, 1, 0),
            Topologies.clos(1, 3, 70, 0))) {
      List<Port> ports = ports(whole).toList();
      RoutePlan plan = RoutePlan.of(Topologies.whole(whole));
      for (int change = 0; change < 100; change++) {
        Topology next =
            changed(
                change % 8 == 0 ? Topologies.whole(whole) : plan.topology(),
                ports.get(random.nextInt(ports.size())),
                random.nextInt(5));
        plan = plan.changedTo(next);

        assertThat(byRound(plan)).isEqualTo(byRound(RoutePlan.of(next)));
        assertThat(tablesOf(plan)).isEqualTo(tablesOf(searchingForEachTarget(next)));
      }
    }
  }

  @Test
  void theLeavesOfAPodShareASearchUnlessTheyDiffer() {
    Fabric clos = Topologies.clos(3, 5, 2, 2);
    var end = new Port(new SwitchId("leaf-0"), 1);

    assertThat(sharedSearches(Topologies.whole(clos))).contains(5, 5, 5);
    assertThat(sharedSearches(Topologies.without(Set.of(end), clos))).contains(4);
  }

  private static List<Integer> sharedSearches(Topology topology) {
    return TargetGroup.in(new LinkGraph(topology)).stream()
        .map(group -> group.last() - group.first() + 1)
        .toList();
  }

  private static RoutePlan searchingForEachTarget(Topology topology) {
    return RoutePlan.of(
        topology,
        graph -> graph.targets.stream().mapToObj(label -> new TargetGroup(label, label)).toList(),
        PlannedRoutes::new);
  }

  private static List<RouteTable> tablesOf(RoutePlan plan) {
    return plan.bySwitch().values().stream().map(PlannedRoutes::table).toList();
  }

  private static Topology changed(Topology before, Port at, int how) {
    Fabric fabric = before.fabric();
    var down = new HashSet<>(before.down().ends());
    var flapping = new HashSet<>(before.flapping());
    var unwritable = new HashMap<>(before.unwritable());
    switch (how) {
      case 0 -> down.add(at);
      case 1 -> flapping.add(at);
      case 2 ->
          unwritable.put(
              at.switchId(),
              Objects.requireNonNull(RoutePlan.of(before).bySwitch().get(at.switchId())).table());
      case 3 ->
          ports(fabric).filter(port -> port.switchId().equals(at.switchId())).forEach(down::add);
      default -> fabric = fabric.toBuilder().put(at.switchId(), 1, true, DatapathId.NONE).build();
    }
    return new Topology(fabric, Topologies.closed(down), flapping, Set.of(), unwritable, Set.of());
  }

  private static List<List<Object>> byRound(RoutePlan plan) {
    var orders = new ArrayList<List<Object>>();
    plan.bySwitch()
        .forEach(
            (id, routes) -> {
              for (int round = routes.nextRound(0);
                  round < RoutePlan.END;
                  round = routes.nextRound(round + 1)) {
                orders.add(List.of(id, routes.digest(), round, routes.in(round)));
              }
            });
    return orders;
  }

  private static int nextRound(RoutePlan plan, int from) {
    return plan.bySwitch().values().stream()
        .mapToInt(each -> each.nextRound(from))
        .min()
        .orElseThrow();
  }

  private static long pairsLeftToTheControllers(Fabric fabric, Set<Port> dead) {
    return network(fabric, dead).pairsDelivered()
        - new Network(fabric, network(fabric, Set.of()).tables(), dead).pairsDelivered();
  }

  private static Stream<Set<Port>> failures(Fabric fabric) {
    return Stream.concat(
        ports(fabric).filter(port -> port.compareTo(peer(fabric, port)) < 0).map(Set::of),
        ports(fabric)
            .collect(Collectors.groupingBy(Port::switchId, Collectors.toSet()))
            .values()
            .stream());
  }

  private static Stream<Port> ports(Fabric fabric) {
    return fabric.switches().stream()
        .flatMap(on -> on.links().keySet().stream().map(port -> new Port(on.id(), port)));
  }

  private static Port peer(Fabric fabric, Port port) {
    return Objects.requireNonNull(fabric.require(port.switchId()).links().get(port.number()))
        .peer();
  }

  private static Network network(Fabric fabric, Set<Port> down) {
    var tables = new HashMap<SwitchId, RouteTable>();
    RoutePlan.of(Topologies.without(down, fabric))
        .bySwitch()
        .forEach((id, routes) -> tables.put(id, routes.table()));
    return new Network(fabric, tables, down);
  }
}

package dev.hitless.controller.core.underlay;

import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Times the planning of routes. Takes pods, leaves in each, planes, and cores in each. */
public final class RouteBenchmark {
  private RouteBenchmark() {}

  public static void main(String[] arguments) {
    int[] shape = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    Fabric clos = Topologies.clos(shape[0], shape[1], shape[2], shape[3]);
    List<SwitchId> leaves =
        clos.labels().names().stream().filter(id -> id.value().startsWith("leaf")).toList();
    Fabric fabric = clos.labelled(clos.labels().targeting(leaves, clos));
    var spine = new SwitchId("spine-7");
    Set<Port> links =
        fabric.require(spine).links().keySet().stream()
            .map(port -> new Port(spine, port))
            .collect(Collectors.toSet());
    Fabric draining = fabric.toBuilder().put(spine, 1, true, DatapathId.NONE).build();
    for (int repeat = 0; repeat < 2; repeat++) {
      RoutePlan plan =
          timed(
              fabric.switches().size() + " switches afresh",
              () -> RoutePlan.of(Topologies.whole(fabric)));
      timed(
          "a leaf's link fails",
          () -> plan.changedTo(Topologies.without(Set.of(Collections.min(links)), fabric)));
      timed(
          "a core's link fails",
          () -> plan.changedTo(Topologies.without(Set.of(Collections.max(links)), fabric)));
      timed("a spine drains", () -> plan.changedTo(Topologies.whole(draining)));
      RoutePlan without =
          timed("a spine dies", () -> plan.changedTo(Topologies.without(links, fabric)));
      timed("it returns", () -> without.changedTo(plan.topology()));
      for (int width : List.of(4, 50, 200)) {
        var ends = new BitSet();
        new Random(1)
            .ints(0, leaves.size())
            .distinct()
            .limit(Math.min(width, leaves.size()))
            .forEach(leaf -> ends.set(fabric.labels().of(leaves.get(leaf))));
        count(
            timed(
                "a sweep for " + width + " leaves", () -> new SweepPlan(plan, ends, ends).hops()));
      }
      count(timed("a sweep of everything", () -> SweepPlan.hopsFromAnywhere(plan, Set.of())));
    }
  }

  private static void count(List<Map<SwitchId, List<Integer>>> hops) {
    var orders =
        hops.stream()
            .flatMap(hop -> hop.values().stream())
            .mapToInt(List::size)
            .summaryStatistics();
    System.out.printf(
        "  %d hops, %d orders, %d frames%n", hops.size(), orders.getCount(), orders.getSum());
  }

  private static <T> T timed(String name, Supplier<T> work) {
    var threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    T result = work.get();
    System.out.printf(
        "%s: %d ms of CPU%n", name, (threads.getCurrentThreadCpuTime() - startNanos) / 1_000_000);
    return result;
  }
}

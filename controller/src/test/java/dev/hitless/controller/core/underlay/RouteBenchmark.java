package dev.hitless.controller.core.underlay;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import java.lang.management.ManagementFactory;
import java.util.List;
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
    var threads = ManagementFactory.getThreadMXBean();
    for (int repeat = 0; repeat < 3; repeat++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      RoutePlan plan = RoutePlan.of(Topologies.whole(fabric));
      long elapsedMs = (threads.getCurrentThreadCpuTime() - startNanos) / 1_000_000;
      var runs =
          plan.bySwitch().values().stream()
              .mapToInt(each -> each.table().runs().size())
              .summaryStatistics();
      System.out.printf(
          "%d switches: %d ms of CPU, %d routes, %d at most on one%n",
          runs.getCount(), elapsedMs, runs.getSum(), runs.getMax());
    }
  }
}

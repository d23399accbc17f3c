package dev.hitless.protocol;

import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.wire.agent.RouteRun;
import dev.hitless.wire.agent.SetRoutes;
import java.util.Collections;
import java.util.List;

/** Routes as they travel to an agent. */
public final class RouteOrders {
  /** So many fit one report. */
  private static final int MAX_RUNS_TOLD = 10_000;

  private RouteOrders() {}

  public static SetRoutes write(int label, List<RouteTable.Run> runs, boolean moreFollow) {
    var order = SetRoutes.newBuilder().setLabel(label).setMoreFollow(moreFollow);
    runs.forEach(
        run ->
            order
                .addRunsBuilder()
                .setFirstKey(run.first())
                .setLastKey(run.last())
                .addAllPorts(run.ports()));
    return order.build();
  }

  /** Tells which keys that table sends over any of those ports. */
  public static SetRoutes over(List<Integer> ports, RouteTable table) {
    List<RouteTable.Run> runs =
        table.runs().stream()
            .filter(run -> !Collections.disjoint(run.ports(), ports))
            .limit(MAX_RUNS_TOLD)
            .map(run -> new RouteTable.Run(run.first(), run.last(), List.of(ports.getFirst())))
            .toList();
    return write(table.label(), RouteTable.of(table.label(), runs).runs(), false);
  }

  /** Throws {@link InvalidPolicyException} if the order makes no sense. */
  public static RouteTable apply(SetRoutes order, RouteTable before) {
    InvalidPolicyException.requireRange("a label", order.getLabel(), 1, SwitchLabels.HIGHEST);
    return before.with(
        order.getLabel(), order.getRunsList().stream().map(RouteOrders::read).toList());
  }

  private static RouteTable.Run read(RouteRun run) {
    InvalidPolicyException.requireRange(
        "a route's ports", run.getPortsCount(), 0, RouteTable.MAX_PORTS);
    run.getPortsList()
        .forEach(port -> InvalidPolicyException.requireRange("a port", port, 1, Port.HIGHEST));
    return new RouteTable.Run(run.getFirstKey(), run.getLastKey(), List.copyOf(run.getPortsList()));
  }
}

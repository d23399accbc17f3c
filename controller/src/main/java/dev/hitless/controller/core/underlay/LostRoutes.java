package dev.hitless.controller.core.underlay;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.protocol.RouteOrders;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.SetRoutes;
import java.util.List;

/**
 * Routes on a switch whose fabric has no underlay. They are a lost history's, and so are their
 * labels. The next underlay may number the switches otherwise, and they would pass for its routes.
 */
public final class LostRoutes {
  /** An order must give its switch a label. This is the last that a fabric hands out. */
  private static final SetRoutes CLEARING =
      RouteOrders.write(
          SwitchLabels.HIGHEST,
          List.of(
              new RouteTable.Run(0, RouteTable.LAYERS * RouteTable.KEYS_PER_LAYER - 1, List.of())),
          true);

  private static final long CLEARED = RouteOrders.apply(CLEARING, RouteTable.NONE).digest();

  private LostRoutes() {}

  /** Whether they show in a survey that has found that digest. */
  public static boolean show(long routesDigest, Fabric fabric) {
    return routesDigest != 0 && routesDigest != CLEARED && fabric.labels().isEmpty();
  }

  public static Order.Builder clearing() {
    return Order.newBuilder().setSetRoutes(CLEARING);
  }
}

package dev.hitless.controller.core.underlay;

import dev.hitless.ledger.state.ClosedLinks;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import java.util.Map;
import java.util.Set;

/**
 * What routes are worked out from. A link is named by either end.
 *
 * @param down the links that carry nothing
 * @param flapping those that have not been up for long enough
 * @param leaving the switches whose links are about to close, which are the very last choice
 * @param unwritable the switches that take no routes now, each with every port that it may send a
 *     key to. No route may lead through one for any other key
 * @param unlabelled those of them that don't know their own label, so that none may lead to them
 */
public record Topology(
    Fabric fabric,
    ClosedLinks down,
    Set<Port> flapping,
    Set<SwitchId> leaving,
    Map<SwitchId, RouteTable> unwritable,
    Set<SwitchId> unlabelled) {
  boolean avoids(Port link) {
    return down.includes(link) || flapping.contains(link);
  }
}

package dev.hitless.controller.core.underlay;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.Set;

/**
 * What routes are worked out from. A link is named by either end.
 *
 * @param down the links that carry nothing
 * @param flapping those that have not been up for long enough
 * @param unwritable the switches that take no routes now, so that none may lead through them
 * @param unlabelled those of them that don't know their own label, so that none may lead to them
 */
public record Topology(
    Fabric fabric,
    Set<Port> down,
    Set<Port> flapping,
    Set<SwitchId> unwritable,
    Set<SwitchId> unlabelled) {}

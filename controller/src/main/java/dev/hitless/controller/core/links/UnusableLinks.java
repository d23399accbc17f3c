package dev.hitless.controller.core.links;

import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.LinkStatus.State;
import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;

/**
 * The links that can't be used, and why, each by its {@linkplain LinkStates#nameOf name}. It is
 * immutable, so every compile on every thread shares one until a link changes.
 *
 * @param down as their agents report them
 * @param awaitingAgents those that only a silent agent can open, each with its switch
 * @param isolated the switches of which no link can be used
 * @param all for any of those reasons
 * @param avoided all, but for those that are only unproven while much of the fabric is starting
 */
public record UnusableLinks(
    SortedMap<Port, State> down,
    SortedMap<Port, SwitchId> awaitingAgents,
    Set<SwitchId> isolated,
    Set<Port> all,
    Set<Port> avoided) {
  public static final UnusableLinks NONE =
      new UnusableLinks(
          Collections.emptySortedMap(), Collections.emptySortedMap(), Set.of(), Set.of(), Set.of());
}

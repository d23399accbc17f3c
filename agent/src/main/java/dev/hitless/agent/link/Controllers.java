package dev.hitless.agent.link;

import java.util.List;

/**
 * The controllers that an agent dials.
 *
 * @param pinned whether to keep to these even if a controller names others
 * @param givenCount how many the agent was started with
 */
public record Controllers(List<ControllerAddress> addresses, boolean pinned, int givenCount) {
  public Controllers(List<ControllerAddress> addresses, boolean pinned) {
    this(addresses, pinned, addresses.size());
  }
}

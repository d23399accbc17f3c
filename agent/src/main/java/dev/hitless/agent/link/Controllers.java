package dev.hitless.agent.link;

import java.util.List;

/**
 * The controllers that an agent dials.
 *
 * @param pinned whether to keep to these even if a controller names others
 */
public record Controllers(List<ControllerAddress> addresses, boolean pinned) {}

package dev.hitless.simulation.cluster;

import dev.hitless.wire.agent.Order;

/** A controller's end of an agent's stream, or of a channel that a hub carries. */
interface AgentLine {
  void order(Order order);

  void closeAtController();
}

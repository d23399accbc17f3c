package dev.hitless.agent.core;

import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Epoch;
import java.util.List;

/**
 * What an agent had put on its switch when it lost the connection. A switch that restarts comes
 * back blank, or with flows that were saved earlier, and is given this again with no controller.
 * That leaves it as if it had only been cut off, which the controllers allow for anyway.
 *
 * @param generation the last that the agent has claimed. If any other agent has claimed a later
 *     one, that may have written, and this memory is void, except over blank tables or saved flows
 *     that are no newer, if the other never got as far as being master
 * @param epoch the last that the agent has accepted
 * @param wasCutOff whether the switch was already forwarding with no word of new guards
 */
record LastKnownTables(
    long generation,
    Epoch epoch,
    InstalledTables tables,
    List<Flow> fixtures,
    int capacity,
    int level,
    boolean wasCutOff) {
  LastKnownTables under(long later) {
    return new LastKnownTables(later, epoch, tables, fixtures, capacity, level, wasCutOff);
  }
}

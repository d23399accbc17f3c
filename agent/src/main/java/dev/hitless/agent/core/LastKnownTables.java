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
 */
record LastKnownTables(
    long generation,
    Epoch epoch,
    InstalledTables tables,
    List<Flow> fixtures,
    int capacity,
    int level,
    GuardNews guardNews) {
  /** What the agent could hear of new guards when it lost the connection. */
  enum GuardNews {
    /** Controllers were surveying the switch. */
    CURRENT,
    /** The switch was already forwarding without them. */
    CUT_OFF,
    /** It had fallen silent before, or was still waiting for the guards. */
    MISSED
  }

  /** Whether the switch, had it stayed on, might have got guards that it now lacks. */
  boolean mayHaveMissedGuards(boolean wasAwayLong) {
    return guardNews == GuardNews.MISSED || (guardNews == GuardNews.CURRENT && wasAwayLong);
  }

  LastKnownTables under(long later) {
    return new LastKnownTables(later, epoch, tables, fixtures, capacity, level, guardNews);
  }
}

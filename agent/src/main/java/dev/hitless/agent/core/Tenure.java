package dev.hitless.agent.core;

import dev.hitless.agent.tables.Tables;
import dev.hitless.wire.agent.Mark;

/**
 * What an agent has done on its earlier connections, by which it tells its own traces on a switch
 * from those of an agent that doesn't share its disk.
 *
 * @param stored the last generation that it has tried to store; 0 if none
 * @param served the last under which it has served; 0 if none
 * @param mark the newest that it has written, or has found on a switch that it went on to claim
 * @param instance that the identity entry named when it last claimed the switch; 0 if none
 */
record Tenure(long stored, long served, Mark mark, long instance) {
  static final Tenure NONE = new Tenure(0, 0, Mark.getDefaultInstance(), 0);

  boolean mayHaveUsed(long generation) {
    return served <= generation && generation <= stored;
  }

  Tenure storing(long generation, long foundInstance) {
    return new Tenure(generation, served, mark, foundInstance);
  }

  Tenure serving() {
    return new Tenure(stored, stored, mark, instance);
  }

  Tenure knowing(Mark other) {
    return Tables.isNewer(other, mark) ? new Tenure(stored, served, other, instance) : this;
  }
}

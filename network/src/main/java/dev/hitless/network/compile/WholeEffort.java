package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Machines;
import dev.hitless.network.source.Machines.Machine;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.util.HashSet;
import java.util.List;

/**
 * Estimates what {@link GroupRules} spends on a whole network, so that edits which are compiled in
 * part can't grow a tenant past that limit unnoticed. It errs upwards, and the compiler decides.
 */
final class WholeEffort {
  /** For finding a side's regions, and its bit in each kind of part as a source and as a target. */
  private static final int STEPS_PER_SIDE_AND_REGION = 8;

  /** For finding who is on both sides, of a request and of its reply. */
  private static final int STEPS_PER_CLAUSE_AND_REGION = 4;

  /** For the tables of groups and the sets of targets, which each edge goes through. */
  private static final int STEPS_PER_EDGE_AND_REGION = 10;

  private static final int REGIONS_PER_STEP = Long.SIZE * Byte.SIZE;

  private WholeEffort() {}

  /** Whether those machines, which that exact change of the policy brings, surely compile whole. */
  static boolean isAllowed(Machines machines, Policy before, Change change) {
    long entries = 0;
    for (SwitchId id : before.switches()) {
      entries += before.sliceOn(id).size();
    }
    for (Edit edit : change.edits().values()) {
      entries += edit.put().size() - edit.delete().size();
    }
    long edges = before.edgeCount() + 1L;
    long regions = machines.all().size() + machines.prefixes().size();
    long sides = machines.sideCount();
    long clauses = machines.clauses().size();
    long steps =
        regions * STEPS_PER_SIDE_AND_REGION * sides
            + regions * STEPS_PER_CLAUSE_AND_REGION * Math.min(clauses, sides * sides)
            + regions * STEPS_PER_EDGE_AND_REGION * edges
            + edges * StagePlan.Kind.values().length * clauses * (1 + regions / REGIONS_PER_STEP)
            + GroupRules.STEPS_TO_KEEP * entries;
    // A target that shares no entry has been counted with the entries.
    long perTarget = GroupRules.STEPS_TO_KEEP * edges;
    return Effort.allows(steps + perTarget * regions, entries)
        || Effort.allows(steps + perTarget * sharingEntries(machines.all()), entries);
  }

  /** How many have the other half of their pair of addresses on their own switch. */
  private static long sharingEntries(List<Machine> machines) {
    var pairs = new HashSet<List<Object>>();
    for (Machine each : machines) {
      Endpoint endpoint = each.endpoint();
      Prefix own = endpoint.address();
      pairs.add(List.of(endpoint.switchId(), own.withLength(Math.max(0, own.length() - 1))));
    }
    return 2L * (machines.size() - pairs.size());
  }
}

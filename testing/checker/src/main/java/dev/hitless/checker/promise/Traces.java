package dev.hitless.checker.promise;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Ending.Cause;
import dev.hitless.checker.history.Event.Hop;
import dev.hitless.checker.history.Event.Probe;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Walk;
import dev.hitless.checker.model.Walk.Fate;
import java.util.List;

/** Compares what became of a probe with what one version of one tenant would do with it. */
final class Traces {
  private Traces() {}

  /** The same rule at every hop and the same end; without a trace, the same arrival or none. */
  static boolean equal(Probe probe, String tenant, Walk walk) {
    boolean wholeWay = probe.hops().size() == walk.steps().size();
    return switch (probe.ending()) {
      case Ending.Delivered(Attachment at, int dscp) ->
          at.equals(walk.exit())
              && dscp == walk.dscp()
              && (!probe.traced() || (wholeWay && follows(probe, tenant, walk)));
      case Ending.Lost _ -> !probe.traced() && walk.fate() != Fate.DELIVERED;
      case Ending.Dropped(String _, Cause cause) when walk.fate() == Fate.LOOPS ->
          cause == Cause.HOP_LIMIT && follows(probe, tenant, walk);
      case Ending.Dropped(String at, Cause cause) ->
          at.equals(walk.lastSwitch())
              && isDue(cause, walk.fate())
              && wholeWay
              && follows(probe, tenant, walk);
    };
  }

  /** It kept to the walk for as long as it lasted, and wasn't delivered. */
  static boolean cutShort(Probe probe, String tenant, Walk walk) {
    return !(probe.ending() instanceof Ending.Delivered) && follows(probe, tenant, walk);
  }

  /** It went the whole of the walk, as far as is known, whatever became of it afterwards. */
  static boolean beginsWith(Probe probe, String tenant, Walk walk) {
    int steps = walk.steps().size();
    return !probe.traced()
        || (probe.hops().size() >= steps && follows(probe.hops().subList(0, steps), tenant, walk));
  }

  private static boolean follows(Probe probe, String tenant, Walk walk) {
    return follows(probe.hops(), tenant, walk);
  }

  private static boolean follows(List<Hop> hops, String tenant, Walk walk) {
    if (hops.size() > walk.steps().size()) {
      return false;
    }
    for (int index = 0; index < hops.size(); index++) {
      Hop hop = hops.get(index);
      if (!hop.tenant().equals(tenant) || !walk.steps().get(index).contains(hop.rule())) {
        return false;
      }
    }
    return true;
  }

  private static boolean isDue(Cause cause, Fate fate) {
    return switch (fate) {
      case NOT_ADMITTED, FOREIGN_SOURCE -> cause == Cause.NOT_ADMITTED;
      // A switch keeps nothing for a version that has no rules there, not even its number.
      case NO_RULES -> cause == Cause.BEFORE_RULES || cause == Cause.NO_MATCH;
      case NO_MATCH -> cause == Cause.NO_MATCH;
      case DENIED -> cause == Cause.DROP_RULE;
      case DELIVERED, LOOPS -> false;
    };
  }
}

package dev.hitless.network.compile;

import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.Set;

/**
 * What a tenant's paths may use, of the switches and links that drain or are down.
 *
 * @param deadLinks each by either end
 * @param routed paths may stay on what this policy sends over, though it drains
 */
public record PathLimits(Set<Port> deadLinks, Choice choice, Policy routed) {
  /** Which paths are wanted. */
  public enum Choice {
    SOUND,
    BEST
  }

  /** Only what works and doesn't drain. A tenant that has no such path is better left as it is. */
  public static PathLimits strict(Set<Port> deadLinks) {
    return new PathLimits(deadLinks, Choice.SOUND, Policy.NONE);
  }

  /** Whatever is best, since a change of rules must wait for no drain and no repair. */
  public static PathLimits lenient(Set<Port> deadLinks, Policy present) {
    return new PathLimits(deadLinks, Choice.BEST, present);
  }

  boolean isInUse(SwitchId id) {
    return routed.sliceOn(id).sendsTo(_ -> true) || routed.sliceOn(id).usesUnderlay();
  }
}

package dev.hitless.checker.model;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one version of a policy does with one packet.
 *
 * @param steps for each hop and stage the rules that may win: several only if they have the same
 *     action
 * @param lastSwitch where it ends
 * @param dscp what it carries at the end
 * @param exit where it is delivered, if it is
 * @param copy the whole way of the copy that its delivery makes, but for the rule that the copy
 *     meets on that switch
 */
public record Walk(
    List<List<Rule>> steps,
    Fate fate,
    String lastSwitch,
    int dscp,
    @Nullable Attachment exit,
    @Nullable Walk copy) {
  Walk(List<List<Rule>> steps, Fate fate, String lastSwitch, int dscp) {
    this(steps, fate, lastSwitch, dscp, null, null);
  }

  public enum Fate {
    NOT_ADMITTED,
    /** Its source is not among its attachment's addresses. */
    FOREIGN_SOURCE,
    /** It reaches a switch where this version has no rules at all. */
    NO_RULES,
    NO_MATCH,
    DENIED,
    DELIVERED,
    /** It is still going after more hops than any hop limit. */
    LOOPS
  }

  /** The ports that it leaves by, in order. */
  public List<Fabric.Port> exits() {
    return steps.stream()
        .map(List::getFirst)
        .filter(rule -> !rule.action().goesOn())
        .map(rule -> new Fabric.Port(rule.switchId(), rule.action().output()))
        .toList();
  }

  public boolean crosses(String switchId) {
    return lastSwitch.equals(switchId)
        || steps.stream().anyMatch(step -> step.getFirst().switchId().equals(switchId));
  }

  /** A line for each of its first hops, and one for its end. */
  public String describe(String indent) {
    return steps.stream().limit(8).map(step -> indent + step.getFirst() + "\n").collect(joining())
        + "%s%s at %s with DSCP %d".formatted(indent, fate, exit == null ? lastSwitch : exit, dscp);
  }
}

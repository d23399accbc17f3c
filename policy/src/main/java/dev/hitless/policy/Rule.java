package dev.hitless.policy;

import java.util.stream.Stream;

/** A rule of one tenant on one switch. Its identity there is its priority and match. */
public record Rule(int priority, Match match, Action action) implements Entry {
  public static final int HIGHEST_PRIORITY = 60_000;

  /** It is above all that a network file compiles to. */
  public static final int LOWEST_PRIORITY_OF_BLOCKS = 2_001;

  /** A network file's lookups of errors add their prefix's length to it. */
  public static final int LOWEST_PRIORITY_OF_ERROR_LOOKUPS = 1_200;

  /** Beside those lookups, a network file drops errors with a forged source at this one. */
  public static final int PRIORITY_OF_FORGED_ERRORS = 1_998;

  private static final int LONGEST_PREFIX = 128;

  public Rule {
    InvalidPolicyException.requireRange("priority", priority, 1, HIGHEST_PRIORITY);
    if (action instanceof Action.NextStage next
        && (match.stage() == Match.ANY || match.stage() >= next.stage())) {
      throw new InvalidPolicyException(
          "a rule with nextStage " + next.stage() + " must match a stage below that, such as 0");
    }
  }

  /** Rules of one flow entry each, which together do the same. */
  Stream<Rule> asFlows() {
    return match.asFlows().stream().map(flow -> new Rule(priority, flow, action));
  }

  /** Whether it outranks and outlasts its tenant's network file. */
  public boolean isBlock() {
    return priority >= LOWEST_PRIORITY_OF_BLOCKS && action.equals(Action.DROP);
  }

  /** Whether it is like those by which a network file looks up the ICMP errors of one port. */
  public boolean looksErrorsUp() {
    int length = priority - LOWEST_PRIORITY_OF_ERROR_LOOKUPS;
    return match.inPort() != Match.ANY
        && match.stage() != Match.ANY
        && match.valueOf(MatchField.RELATED) == 1
        && (match.names(MatchField.REPLY)
            ? length >= 0 && length <= LONGEST_PREFIX
            : priority == PRIORITY_OF_FORGED_ERRORS && action.equals(Action.DROP));
  }

  @Override
  public String toString() {
    return "rule [priority " + priority + ", " + match + " -> " + action + "]";
  }
}

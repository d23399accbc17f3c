package dev.hitless.checker.model;

/** A rule as an operator writes it, with no trace of how a switch stores it. */
public record Rule(String switchId, int priority, Match match, Action action) implements Entry {
  @Override
  public Rule identity() {
    return action.equals(Action.DROP) ? this : new Rule(switchId, priority, match, Action.DROP);
  }

  @Override
  public String toString() {
    return switchId + " priority " + priority + " " + match + " -> " + action;
  }
}

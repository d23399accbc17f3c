package dev.hitless.network.adopt;

import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Rule;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives priorities to the rules for what enters at one port, of which the first to match decides.
 */
final class PortRules {
  /** Above the rules that deliver what other switches send. */
  private static final int DENY_THE_REST = 100;

  record Clause(List<Condition> conditions, Action action) {
    boolean overlaps(Clause other) {
      for (Condition mine : conditions) {
        for (Condition theirs : other.conditions) {
          if (mine.field() == theirs.field()
              && (mine.last() < theirs.first() || theirs.last() < mine.first())) {
            return false;
          }
        }
      }
      return true;
    }
  }

  private record Pair(List<Clause> clauses, boolean isOfSingleAddresses) {}

  private record Ranked(Clause clause, int priority) {}

  private final List<Pair> pairs = new ArrayList<>();

  /** The clauses of one source and one destination. Inner prefixes come first. */
  void add(List<Clause> clauses, boolean isOfSingleAddresses) {
    pairs.add(new Pair(clauses, isOfSingleAddresses));
  }

  /** A clause that drops what would be dropped anyway is left out. */
  List<Rule> rules(int port) {
    Condition entering = Condition.of(MatchField.IN_PORT, port);
    var rules =
        new ArrayList<>(List.of(new Rule(DENY_THE_REST, Match.of(List.of(entering)), Action.DROP)));
    var later = new ArrayList<Ranked>();
    for (Pair pair : pairs.reversed()) {
      int before = later.size();
      for (Clause clause : pair.clauses().reversed()) {
        int below = DENY_THE_REST;
        for (Ranked other : later) {
          below =
              other.priority() > below && other.clause().overlaps(clause)
                  ? other.priority()
                  : below;
        }
        if (below > DENY_THE_REST || !clause.action().equals(Action.DROP)) {
          later.add(new Ranked(clause, below + 1));
          var conditions = new ArrayList<>(clause.conditions());
          conditions.add(entering);
          rules.add(new Rule(below + 1, Match.of(conditions), clause.action()));
        }
      }
      // No earlier pair lies within two single addresses.
      if (pair.isOfSingleAddresses()) {
        later.subList(before, later.size()).clear();
      }
    }
    return rules;
  }
}

package dev.hitless.simulation.reference;

import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import java.util.List;
import java.util.stream.Stream;

/** Splits ranges as a switch must hold them: by halving, which the product doesn't. */
public final class Blocks {
  private Blocks() {}

  public static Stream<Entry> of(Entry entry) {
    if (!(entry instanceof Rule rule) || rule.match().wide().isEmpty()) {
      return Stream.of(entry);
    }
    List<Condition> narrow = rule.match().conditions();
    narrow.removeAll(rule.match().wide());
    Stream<Match> matches = Stream.of(Match.of(narrow));
    for (Condition range : rule.match().wide()) {
      long highest = range.field().highest();
      if (range.first() > 0 || range.last() < highest) {
        matches =
            matches.flatMap(
                match -> within(range, 0, highest).map(block -> match.and(List.of(block))));
      }
    }
    return matches.map(match -> new Rule(rule.priority(), match, rule.action()));
  }

  private static Stream<Condition> within(Condition range, long low, long high) {
    if (high < range.first() || low > range.last()) {
      return Stream.empty();
    } else if (low >= range.first() && high <= range.last()) {
      return Stream.of(new Condition(range.field(), low, high));
    }
    long middle = (low + high) / 2;
    return Stream.concat(within(range, low, middle), within(range, middle + 1, high));
  }
}

package dev.hitless.network.compile;

import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The rules by which a gateway's port looks an ICMP error up by its connection's end, and not by
 * its source, which any router may be. They stop errors about the endpoints inside the gateway's
 * prefix, and follow from that port's lookup of sources alone. See
 * journal/bugs/icmp-error-outlives-its-rule.md.
 */
public final class ForgedErrors {
  private static final List<Condition> RELATED = List.of(Condition.of(MatchField.RELATED, 1));

  private ForgedErrors() {}

  /** A policy that was compiled below format level 14 has none. */
  public static boolean areIn(Policy policy) {
    return policy.edges().stream().map(policy::sliceOn).anyMatch(ForgedErrors::areIn);
  }

  public static boolean areIn(Slice slice) {
    return slice.rulesAboutConnections().anyMatch(Rule::looksErrorsUp);
  }

  /** Those for a compiled slice in which no side of a rule takes very many prefixes. */
  public static List<Rule> of(Slice slice) {
    return against(slice.rules(), Set.of());
  }

  static List<Rule> without(List<Rule> rules) {
    return rules.stream().filter(rule -> !rule.looksErrorsUp()).toList();
  }

  /** For rules that stand in for the compiled ones. */
  static List<Rule> asAmong(List<Rule> compiled, List<Rule> rules) {
    Set<Rule> least = Set.copyOf(against(compiled, Set.of()));
    return against(
        rules,
        compiled.stream()
            .filter(
                rule ->
                    rule.looksErrorsUp()
                        && !least.contains(rule)
                        && rule.match().names(MatchField.REPLY))
            .map(rule -> rule.match().valueOf(MatchField.REPLY))
            .collect(Collectors.toSet()));
  }

  /**
   * @param rules of one switch
   * @param grouped the values of {@link MatchField#REPLY} for which every error of a gateway is to
   *     get the groups of its connection's end
   */
  static List<Rule> against(List<Rule> rules, Set<Integer> grouped) {
    var added = new ArrayList<Rule>();
    new StagedRules(rules)
        .lookups.forEach(
            (lookup, entries) -> {
              if (lookup.kind() == Lookup.Kind.SOURCE_GROUPS
                  && (!grouped.isEmpty() || lookup.stage() == 0)
                  && entries.keySet().stream().anyMatch(each -> !each.isSingle())
                  && rules.stream().anyMatch(rule -> judgesErrors(rule, lookup))) {
                add(lookup, entries, grouped, added);
              }
            });
    return added;
  }

  private static boolean judgesErrors(Rule rule, Lookup lookup) {
    return rule.match().version() == lookup.version()
        && rule.match().valueOf(MatchField.RELATED) == 1
        && !rule.looksErrorsUp();
  }

  /** An error that gets its end's groups must still not come from another endpoint's address. */
  private static void add(
      Lookup lookup, NavigableMap<Prefix, Action> entries, Set<Integer> grouped, List<Rule> added) {
    var outermostDrops = new ArrayList<Prefix>();
    boolean anyPasses = false;
    for (Map.Entry<Prefix, Action> entry : entries.entrySet()) {
      Prefix end = entry.getKey();
      boolean drops = entry.getValue().equals(Action.DROP);
      boolean isInside = !outermostDrops.isEmpty() && outermostDrops.getLast().contains(end);
      if (drops && !isInside) {
        outermostDrops.add(end);
      }
      for (int reply = 0; reply <= 1; reply++) {
        if (drops || isInside || grouped.contains(reply)) {
          anyPasses |= !drops;
          added.add(
              new Rule(
                  Priorities.CONNECTION_ENDS + end.length(),
                  about(lookup, end, reply),
                  entry.getValue()));
        }
      }
    }
    if (anyPasses) {
      entries.forEach(
          (source, action) -> {
            boolean hasInner =
                entries.higherKey(source) instanceof Prefix it && source.contains(it);
            if (action.equals(Action.DROP) && !hasInner) {
              Match forged = lookup.entry(source, action).match().and(RELATED);
              added.add(new Rule(Rule.PRIORITY_OF_FORGED_ERRORS, forged, action));
            }
          });
    }
  }

  private static Match about(Lookup lookup, Prefix end, int reply) {
    Match errors =
        lookup
            .entry(lookup.version().any(), Action.DROP)
            .match()
            .and(List.of(Condition.of(MatchField.REPLY, reply)))
            .and(RELATED);
    return end.length() == 0
        ? errors
        : errors.and(List.of(Condition.of(MatchField.CONNECTION_END, end)));
  }
}

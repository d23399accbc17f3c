package dev.hitless.network.compile;

import static dev.hitless.policy.Action.NextStage.KEEP;

import dev.hitless.policy.Action;
import dev.hitless.policy.Action.NextStage;
import dev.hitless.policy.Groups;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** One switch's compiled rules, sorted into their lookups and stages. Mutable. */
final class StagedRules {
  private record Stage(IpVersion version, int number) {}

  private record Verdict(Match match, Action action) {
    static Verdict of(Rule rule) {
      return new Verdict(rule.match(), rule.action());
    }
  }

  private static final int STAGE_OF_REQUESTS = StagePlan.LAST_STAGE - 1;

  final Map<Lookup, NavigableMap<Prefix, Action>> lookups = new LinkedHashMap<>();

  /** Those that judge packets by their groups, or decide what they teach the tracker. */
  private final Map<Stage, List<Rule>> judging = new LinkedHashMap<>();

  private final List<Rule> others = new ArrayList<>();

  StagedRules(List<Rule> rules) {
    for (Rule rule : rules) {
      int stage = rule.match().stage();
      if (Lookup.of(rule).orElse(null) instanceof Lookup lookup) {
        lookups
            .computeIfAbsent(lookup, _ -> new TreeMap<>())
            .put(lookup.prefixOf(rule), rule.action());
      } else if (stage > 0 && stage < StagePlan.LAST_STAGE && !Compiler.isBlock(rule)) {
        judging
            .computeIfAbsent(new Stage(rule.match().version(), stage), _ -> new ArrayList<>())
            .add(rule);
      } else {
        others.add(rule);
      }
    }
  }

  List<Rule> all() {
    var all = new ArrayList<>(others);
    judging.values().forEach(all::addAll);
    lookups.forEach(
        (lookup, entries) ->
            entries.forEach((prefix, action) -> all.add(lookup.entry(prefix, action))));
    return all;
  }

  NavigableMap<Prefix, Action> entriesOf(Lookup lookup) {
    return lookups.getOrDefault(lookup, Collections.emptyNavigableMap());
  }

  /** The groups that some rule asks for in that field. */
  Groups testedIn(MatchField field) {
    return judging.values().stream()
        .flatMap(List::stream)
        .filter(rule -> rule.match().names(field))
        .map(rule -> Groups.of(rule.match().valueOf(field)))
        .reduce(Groups.NONE, Groups::or);
  }

  /** Takes over the other's stages and priorities, as far as that changes no packet's fate. */
  void renumberAsIn(StagedRules had) {
    for (IpVersion version : IpVersion.values()) {
      if (judgesOpenRequestsAt(version, STAGE_OF_REQUESTS)
          && had.judgesOpenRequestsAt(version, STAGE_OF_REQUESTS - 1)) {
        setOpenRequestsApart(version);
      }
    }
    keepLookupsOfTargets(had);
    judging.replaceAll(
        (stage, rules) -> twinsOf(rules, had.judging.getOrDefault(stage, List.of())).orElse(rules));
  }

  private boolean judgesOpenRequestsAt(IpVersion version, int stage) {
    return judging
        .getOrDefault(new Stage(version, stage), List.of())
        .contains(passing(TurningRules.OPEN_REQUESTS_PASS, version, stage));
  }

  /** They have their own stage while a rule names a server's port. */
  private void setOpenRequestsApart(IpVersion version) {
    var stage = new Stage(version, STAGE_OF_REQUESTS);
    var apart = new Stage(version, STAGE_OF_REQUESTS - 1);
    var moved = new ArrayList<Rule>();
    for (Rule rule : judging.getOrDefault(stage, List.of())) {
      Match anywhere =
          Match.of(
              rule.match().conditions().stream()
                  .filter(each -> each.field() != MatchField.STAGE)
                  .toList());
      Match match = GroupRules.at(apart.number(), anywhere).in(version);
      moved.add(new Rule(rule.priority(), match, rule.action()));
    }
    judging.put(apart, moved);
    judging.put(
        stage,
        new ArrayList<>(
            List.of(passing(TurningRules.NAMED_REQUESTS_PASS, version, stage.number()))));
    for (List<Rule> rules : judging.values()) {
      rules.replaceAll(
          rule ->
              rule.match().version() == version && rule.action().equals(onTo(stage.number()))
                  ? new Rule(rule.priority(), rule.match(), onTo(apart.number()))
                  : rule);
    }
  }

  private static Rule passing(int priority, IpVersion version, int stage) {
    return new Rule(
        priority, GroupRules.at(stage, Match.ALL).in(version), onTo(StagePlan.LAST_STAGE));
  }

  private static Action onTo(int stage) {
    return new NextStage(stage, KEEP, KEEP);
  }

  /** Where no rule asks for a target's groups any more, one entry of their lookup passes all. */
  private void keepLookupsOfTargets(StagedRules had) {
    for (Lookup targets : had.lookups.keySet()) {
      Prefix all = targets.version().any();
      if (targets.kind() != Lookup.Kind.TARGET_GROUPS
          || lookups.containsKey(targets)
          || !(had.entriesOf(targets).get(all) instanceof NextStage passing)
          || !judging.containsKey(new Stage(targets.version(), passing.stage()))) {
        continue;
      }
      var detour = new TreeMap<Prefix, Action>();
      lookups.forEach(
          (lookup, entries) ->
              entries.replaceAll(
                  (_, action) -> {
                    if (lookup.version() != targets.version()
                        || !(action instanceof NextStage next && next.stage() == passing.stage())) {
                      return action;
                    }
                    detour.put(all, passing);
                    return new NextStage(targets.stage(), next.setSrcGroups(), KEEP);
                  }));
      if (!detour.isEmpty()) {
        lookups.put(targets, detour);
      }
    }
  }

  /** For each rule, one that differs only in its priority, if all can keep their order. */
  private static Optional<List<Rule>> twinsOf(List<Rule> rules, List<Rule> had) {
    var priorities = new HashMap<Verdict, NavigableSet<Integer>>();
    for (Rule each : had) {
      priorities.computeIfAbsent(Verdict.of(each), _ -> new TreeSet<>()).add(each.priority());
    }
    var twins = new ArrayList<Rule>();
    int highest = 0;
    for (List<Rule> alike :
        rules.stream()
            .collect(Collectors.groupingBy(Rule::priority, TreeMap::new, Collectors.toList()))
            .values()) {
      int lowest = highest;
      for (Rule rule : alike) {
        Integer priority =
            priorities.getOrDefault(Verdict.of(rule), new TreeSet<>()).ceiling(lowest);
        if (priority == null) {
          return Optional.empty();
        }
        twins.add(new Rule(priority, rule.match(), rule.action()));
        highest = Math.max(highest, priority);
      }
    }
    return Optional.of(twins);
  }
}

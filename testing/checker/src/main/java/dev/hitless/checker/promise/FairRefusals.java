package dev.hitless.checker.promise;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.checker.history.Event.Outage;
import dev.hitless.checker.history.Event.Outcome;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Fabric;
import dev.hitless.checker.model.Rule;
import dev.hitless.checker.verdict.Breach;
import dev.hitless.checker.verdict.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A commit is refused for lack of room only if something that could win had the room, so racers
 * can't all lose. It counts the most that a table can have held: every rule that a request puts,
 * from its submission until it is in force, since a commit that needs an old version's room has it
 * collected. If a switch or link was out meanwhile, that is until it is known to be collected. Only
 * requests that were themselves refused for room hold none. If the change fits even so, the refusal
 * was wrong. Thread-safe.
 */
final class FairRefusals {
  private record Claim(Request request, int rules) {}

  /** From a loser's submission until its refusal. */
  private record Wait(long fromNanos, long untilNanos, List<Outage> outages) {
    /** What was aborted is never said to be collected, and may be on a silent switch for ever. */
    boolean mayBeKeptOutBy(Request other) {
      return other.submitted().nanos() <= untilNanos && !findsCollected(other);
    }

    /** Or it could have had that done. */
    boolean findsCollected(Request other) {
      long inForceNanos = other.firstNanos(Outcome::inForce);
      return other.firstNanos(Outcome.COLLECTED::equals) < fromNanos
          || (inForceNanos < fromNanos
              && outages.stream()
                  .noneMatch(
                      one -> one.fromNanos() <= untilNanos && one.untilNanos() >= inForceNanos));
    }
  }

  private static final class Table {
    final List<Claim> puts = new ArrayList<>();
    final List<Claim> growth = new ArrayList<>();
    int loadedRules;

    /** An attachment or a row for everything ever put here: those tables are bounded too. */
    int mostOtherEntries;

    int mostRules(Wait loser) {
      int rules = loadedRules;
      for (Claim claim : growth) {
        rules += loser.findsCollected(claim.request) ? claim.rules : 0;
      }
      for (Claim claim : puts) {
        rules += loser.mayBeKeptOutBy(claim.request) ? claim.rules : 0;
      }
      return rules;
    }
  }

  private final Map<String, Table> tables = new HashMap<>();
  private final List<Request> contenders = new ArrayList<>();
  private final List<Request> losers = new ArrayList<>();

  void addLoaded(Change change) {
    Map<String, Integer> rules = rulesPut(change);
    synchronized (this) {
      rules.forEach((switchId, count) -> table(switchId).loadedRules += count);
      addOtherEntries(change, rules);
    }
  }

  synchronized void add(Request request) {
    Change change = request.submitted().change();
    Map<String, Integer> rules = rulesPut(change);
    addOtherEntries(change, rules);
    boolean lost =
        !request.committed()
            && request.words().stream().anyMatch(word -> word.detail().startsWith("TABLE_FULL"));
    if (!lost) {
      contenders.add(request);
      rules.forEach((switchId, count) -> table(switchId).puts.add(new Claim(request, count)));
    } else if (request.submitted().expectation() == Expectation.EITHER) {
      losers.add(request);
    }
  }

  synchronized void addGrowth(Request committed, Map<String, Integer> growth) {
    growth.forEach((switchId, rules) -> table(switchId).growth.add(new Claim(committed, rules)));
  }

  synchronized void check(RunFacts facts, Verdict verdict) {
    for (Request loser : losers) {
      if (surelyFitted(loser, facts)) {
        verdict.add(
            Breach.WRONGLY_REFUSED, "a racer wins", () -> loser + ": every table had room for it");
      }
    }
  }

  private boolean surelyFitted(Request loser, RunFacts facts) {
    Fabric fabric = facts.fabric();
    var wait =
        new Wait(
            loser.submitted().nanos(),
            loser.firstNanos(Outcome.REFUSED::equals),
            fabric.capacities().keySet().stream()
                .flatMap(id -> facts.outagesOf(id).stream())
                .toList());
    // Each live version may take a row on any switch of its tenant, changed or not.
    long rows = 1 + contenders.stream().filter(wait::mayBeKeptOutBy).count();
    Map<String, Integer> needed = rulesPut(loser.submitted().change());
    for (var each : fabric.capacities().entrySet()) {
      Table table = table(each.getKey());
      int rules = needed.getOrDefault(each.getKey(), 0);
      if (table.mostOtherEntries + rows > each.getValue()
          || (rules > 0 && table.mostRules(wait) + rules > each.getValue())) {
        return false;
      }
    }
    return true;
  }

  private void addOtherEntries(Change change, Map<String, Integer> rules) {
    rules.keySet().forEach(switchId -> table(switchId).mostOtherEntries++);
    for (Entry entry : change.put()) {
      if (entry instanceof Attachment at) {
        table(entry.switchId()).mostOtherEntries += at.mostFlows();
      }
    }
  }

  private static Map<String, Integer> rulesPut(Change change) {
    var rules = new HashMap<String, Integer>();
    for (Entry entry : change.putAsFlows()) {
      if (entry instanceof Rule) {
        rules.merge(entry.switchId(), 1, Integer::sum);
      }
    }
    return rules;
  }

  private Table table(String switchId) {
    return tables.computeIfAbsent(switchId, _ -> new Table());
  }
}

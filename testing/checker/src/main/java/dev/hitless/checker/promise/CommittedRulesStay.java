package dev.hitless.checker.promise;

import static java.util.Comparator.comparingLong;

import dev.hitless.checker.history.Event.Outage;
import dev.hitless.checker.history.Event.TableChanged;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Rule;
import dev.hitless.checker.verdict.Breach;
import dev.hitless.checker.verdict.Verdict;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Promise 4, from the switches' own account: no bundle takes away the last flow of an entry that
 * the committed version has. Copies are counted, so rewriting a rule's version bits, or collecting
 * one of two flows for the same rule, removes nothing.
 */
final class CommittedRulesStay {
  /** A reboot empties the tables without a word, so counts are kept for each boot apart. */
  private record Held(Entry entry, long boot) {}

  private final Tenant tenant;
  private final RunFacts facts;
  private final Verdict verdict;
  private final Map<Held, Integer> copies = new HashMap<>();

  CommittedRulesStay(Tenant tenant, RunFacts facts, Verdict verdict) {
    this.tenant = tenant;
    this.facts = facts;
    this.verdict = verdict;
  }

  void check() {
    tenant.dossier().all(TableChanged.class).stream()
        .sorted(comparingLong(TableChanged::nanos))
        .forEach(this::check);
  }

  private void check(TableChanged bundle) {
    long boot =
        facts.outagesOf(bundle.switchId()).stream()
            .filter(outage -> outage.kind() == Outage.Kind.REBOOTED)
            .filter(outage -> outage.fromNanos() <= bundle.nanos())
            .count();
    var gained = new LinkedHashMap<Entry, Integer>();
    bundle.removed().forEach(entry -> gained.merge(entry, -1, Integer::sum));
    bundle.added().forEach(entry -> gained.merge(entry, 1, Integer::sum));
    gained.forEach(
        (entry, count) -> {
          boolean loaded =
              boot == 0 && tenant.policy().needsFlow(entry, tenant.lineage().loadedVersion());
          int before = copies.getOrDefault(new Held(entry, boot), loaded ? 1 : 0);
          int after = Math.max(0, before + count);
          copies.put(new Held(entry, boot), after);
          if (before > 0 && after == 0) {
            checkRemoval(entry, bundle.nanos(), bundle.nanos() + bundle.spreadNanos());
          }
        });
  }

  private void checkRemoval(Entry entry, long nanos, long latestNanos) {
    // A rule is installed before its commit, while an attachment follows the stamp, which lags.
    int oldest =
        entry instanceof Rule
            ? tenant.lineage().committedBefore(nanos)
            : tenant.lineage().inForceBefore(nanos, entry.switchId());
    int newest = Math.max(oldest, tenant.lineage().newestPossibleAt(latestNanos));
    if (IntStream.rangeClosed(oldest, newest)
            .allMatch(version -> tenant.policy().needsFlow(entry, version))
        && !tenant.wasCorrupted(entry.switchId()::equals, nanos, latestNanos)) {
      verdict.add(
          Breach.COMMITTED_RULE_REMOVED,
          "committed rules stay",
          () ->
              "%s was removed at %s, when %s was at version %d to %d, which all have it"
                  .formatted(entry, Times.show(nanos), tenant.name(), oldest, newest));
    }
  }
}

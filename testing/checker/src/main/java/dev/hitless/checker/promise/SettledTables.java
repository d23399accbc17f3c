package dev.hitless.checker.promise;

import static java.util.stream.Collectors.toCollection;

import dev.hitless.checker.history.Event.FinalTable;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.verdict.Breach;
import dev.hitless.checker.verdict.Verdict;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Promise 2 at the end: the real tables hold each tenant's last version, once, and nothing else.
 */
final class SettledTables {
  private static final String CHECK = "settled tables";

  private SettledTables() {}

  static void check(Tenant tenant, RunFacts facts, Verdict verdict) {
    String policy = "version " + tenant.policy().version() + " of " + tenant.name();
    Set<Entry> missing =
        tenant
            .policy()
            .latest()
            .map(
                entry ->
                    entry instanceof Attachment at
                        ? at.identity().withSources(at.sources())
                        : entry)
            .collect(toCollection(LinkedHashSet::new));
    for (FinalTable table : tenant.dossier().all(FinalTable.class)) {
      for (Entry entry : table.entries()) {
        if (!missing.remove(entry)) {
          verdict.add(
              Breach.LEFTOVER_RULES, CHECK, () -> entry + " is more than " + policy + " has");
        }
      }
      // With no entry at all, the slice's other flows are stray whatever they are.
      int stray = table.entries().isEmpty() ? Math.max(1, table.strayFlows()) : table.strayFlows();
      for (int flow = 0; flow < stray; flow++) {
        verdict.add(
            Breach.LEFTOVER_RULES,
            CHECK,
            () -> table.switchId() + " has a flow that " + policy + " doesn't need");
      }
    }
    for (Entry entry : missing) {
      if (facts.wasRead(entry.switchId())) {
        verdict.add(Breach.LOST_COMMIT, CHECK, () -> entry + " of " + policy + " is missing");
      }
    }
  }
}

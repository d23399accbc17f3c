package dev.hitless.checker.promise;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Fabric;
import dev.hitless.checker.verdict.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Applies every check to one history: {@link #gather} each part, then {@link #judge} each part,
 * then {@link #finish}. Within each of the two passes, parts may be given side by side.
 */
public final class Checks {
  private final Verdict verdict = new Verdict();
  private final Decisions decisions = new Decisions(verdict);
  private final TableBounds bounds = new TableBounds();
  private final FairRefusals refusals = new FairRefusals();
  private final List<Dossier> entangled = Collections.synchronizedList(new ArrayList<>());
  private final RunFacts facts;
  private final Excuses excuses;
  private final Replay replay;

  public Checks(Fabric fabric) {
    facts = new RunFacts(fabric);
    excuses = new Excuses(facts);
    replay = new Replay(fabric, decisions, bounds, refusals, verdict);
  }

  public void gather(List<Event> part) {
    facts.add(part);
  }

  public void judge(List<Event> part) {
    Fencing.check(part, verdict);
    for (Dossier dossier : Dossier.byTenant(part)) {
      if (facts.isEntangled(dossier.tenant())) {
        entangled.add(dossier);
      } else {
        judge(Map.of(dossier.tenant(), replay.of(dossier)), Map.of());
      }
    }
  }

  public Verdict finish() {
    var tenants = new TreeMap<String, Tenant>();
    entangled.forEach(dossier -> tenants.put(dossier.tenant(), replay.of(dossier)));
    var holders = new HashMap<Attachment, List<Tenant>>();
    facts
        .sharers()
        .forEach(
            (attachment, names) -> {
              var sharers =
                  names.stream().map(name -> Objects.requireNonNull(tenants.get(name))).toList();
              holders.put(attachment, sharers);
              ExclusiveAttachments.check(attachment, sharers, decisions);
            });
    judge(tenants, holders);
    bounds.check(facts.fabric(), decisions);
    refusals.check(facts, verdict);
    return verdict;
  }

  private void judge(Map<String, Tenant> tenants, Map<Attachment, List<Tenant>> holders) {
    var packets = new OneVersionPerPacket(excuses, new Crossings(tenants), verdict);
    for (Tenant tenant : tenants.values()) {
      List<Tenant> alone = List.of(tenant);
      for (Event.Probe probe : tenant.dossier().all(Event.Probe.class)) {
        packets.check(probe, holders.getOrDefault(probe.entry(), alone));
      }
      new CommittedRulesStay(tenant, excuses.facts(), verdict).check();
      SettledTables.check(tenant, facts, verdict);
    }
    packets.finish();
  }
}

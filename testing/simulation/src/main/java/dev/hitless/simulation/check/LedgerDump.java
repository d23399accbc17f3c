package dev.hitless.simulation.check;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Everything that a ledger shows, as named values that can be compared with another's. */
final class LedgerDump {
  private record Fact(String name, Object value) {}

  private final List<Fact> facts = new ArrayList<>();

  LedgerDump(Ledger ledger, List<SwitchId> switches) {
    add("the map", ledger.ownership().epoch(), ledger.ownership().owners());
    add("the age", ledger.ageMs());
    add("the members", ledger.ownership().members());
    add("the fabric", ledger.fabricRevision(), FabricSpecs.write(ledger.fabric()));
    add("what was administered", ledger.evicted(), ledger.unready(), ledger.settings());
    add("isolations", ledger.isolations().all());
    add(
        "the distrusted",
        ledger.surveyRevision(),
        switches.stream().map(ledger.surveyRevisions()::of).toList(),
        switches.stream().map(ledger::distrusts).toList());
    add(
        "the cut off",
        switches.stream().map(ledger.isolatedSwitches()::contains).toList(),
        ledger.isolatedSwitches().closing());
    add(
        "the wrong switches",
        ledger.wrongSwitches().revision(),
        switches.stream().map(ledger.wrongSwitches()::shardsOf).toList());
    add("the quarantines", ledger.quarantines().current(), ledger.quarantines().hold());
    add("the released", switches.stream().map(ledger.quarantines()::released).toList());
    add("the mark", ledger.marks().newest());
    add("the unfinished", ledger.unfinishedTenants().stream().map(Tenant::id).toList());
    for (SwitchId id : switches) {
      add(id + "'s binding", ledger.bindings().of(id));
      var shards = IntStream.range(0, ledger.ownership().shardCount());
      add(
          id + "'s sums",
          ledger.use(id),
          shards.mapToObj(each -> ledger.digest(id, each)).toList());
    }
    ledger.tenants().forEach(tenant -> add(tenant, switches));
  }

  private void add(Tenant tenant, List<SwitchId> switches) {
    String name = tenant.id().value();
    add(
        name,
        tenant.number(),
        tenant.revision(),
        tenant.inForce(),
        tenant.announced(),
        tenant.unclosed(),
        tenant.isInForceExact(),
        tenant.collected());
    add(name + "'s debts", tenant.leftovers(), tenant.untidy(), tenant.pins(), tenant.rollback());
    add(name + "'s reservations", tenant.reserved(), tenant.chargedTo());
    add(name + "'s series", tenant.stamp(), tenant.harmless(), tenant.blocking());
    add(name + "'s lagging edges", tenant.lagging(), tenant.mayGoWithout(), tenant.flipped());
    add(name + "'s wave", tenant.open().map(wave -> List.of(wave.attempt(), wave.begin())));
    add(name + "'s versions", tenant.live().stream().map(Policy::version).toList());
    switches.forEach(id -> add(name + " on " + id, tenant.sliceOn(id)));
  }

  private void add(String name, Object... values) {
    facts.add(new Fact(name, List.of(values)));
  }

  boolean isSameAs(LedgerDump other) {
    return facts.equals(other.facts);
  }

  String firstDifferenceFrom(LedgerDump other) {
    return IntStream.range(0, Math.min(facts.size(), other.facts.size()))
        .filter(i -> !facts.get(i).equals(other.facts.get(i)))
        .mapToObj(i -> facts.get(i) + " against " + other.facts.get(i))
        .findFirst()
        .orElse("they have different tenants");
  }
}

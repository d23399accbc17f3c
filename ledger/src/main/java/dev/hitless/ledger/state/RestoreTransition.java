package dev.hitless.ledger.state;

import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.Progress;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.RestoreRecord;
import dev.hitless.wire.ledger.Step;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Carries out what a restore's record says of tenants. */
record RestoreTransition(Ledger ledger, Tenants tenants, long timeMs) {
  void apply(RestoreRecord record) {
    named(record.getRenewedList()).forEach(this::renew);
    named(record.getReturnedList()).forEach(this::confirm);
  }

  private List<Tenant> named(List<Integer> numbers) {
    return numbers.stream().flatMap(each -> tenants.find(new TenantNumber(each)).stream()).toList();
  }

  /** A tenant that never had a version gets none, and only loses its open wave. */
  private void renew(Tenant tenant) {
    Version version = ledger.skippedToVersion();
    if (tenant.version().equals(Version.NONE)) {
      tenants.save(
          tenants.recount(
              tenant,
              tenant.aborting().deletedIfUnborn(ledger.ownership().level()).revised(),
              tenant.untidy()));
    } else if (tenant.version().isBefore(version)) {
      Step step = stepRenewing(tenant, version);
      Tenant renewed =
          tenant.renewedAs(version, ledger.fabric()).reserving(List.of(step), ledger.fabric());
      ledger.archive().add(tenant.number(), version, step, timeMs);
      ledger.recentCommits().add(tenant.id(), version);
      tenants.save(tenants.recount(tenant, renewed, renewed.untidy()));
      tenants.stored.saveSlices(tenant.id(), renewed.committed(), renewed.committed().switches());
    }
  }

  private Step stepRenewing(Tenant tenant, Version to) {
    Version from = tenant.version();
    var step = Step.newBuilder();
    if (ledger.has(EarlierRules.RENEWED_RESERVATIONS) && !tenant.forRollback().slices().isEmpty()) {
      var deleted = new TreeMap<SwitchId, Edit>();
      tenant
          .forRollback()
          .slices()
          .forEach((on, slice) -> deleted.put(on, new Edit(slice, Slice.EMPTY)));
      step.setKeptForRollback(PackedChanges.pack(new Change(deleted, false)));
    }
    return step.setSkipped(to.value() - from.value() - 1)
        .setProvenance(
            Provenance.newBuilder()
                .setAuthor("hitless")
                .setComment("the ledger was restored; back to version " + from))
        .build();
  }

  /** What concerns a distrusted switch is left for the tenant's owner, as after any silence. */
  private void confirm(Tenant tenant) {
    var progress = Progress.newBuilder();
    trusted(tenant.untidy()).forEach(progress::addConfirmed);
    trusted(tenant.pins().keySet()).forEach(progress::addUnpin);
    if (tenant.unclosed().isEmpty()
        && Stream.concat(tenant.committed().edges().stream(), tenant.pins().keySet().stream())
            .noneMatch(ledger::distrusts)) {
      progress.setInForce(tenant.version().value());
    }
    if (tenant.unclosed().isEmpty()
        && Stream.concat(tenant.untidy().stream(), tenant.pins().keySet().stream())
            .noneMatch(ledger::distrusts)) {
      progress.setCollected(tenant.version().value());
    }
    tenants.save(tenant.revised().with(progress.build()));
  }

  private Stream<String> trusted(Set<SwitchId> switches) {
    return switches.stream().filter(id -> !ledger.distrusts(id)).map(SwitchId::value);
  }
}

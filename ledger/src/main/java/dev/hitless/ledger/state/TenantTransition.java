package dev.hitless.ledger.state;

import com.google.protobuf.ByteString;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.Binding;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.ConfirmWindow;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Progress;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.TenantRecord;
import dev.hitless.wire.ledger.TrailEntry;
import dev.hitless.wire.ledger.Verdict;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/** Carries out one tenant record that has passed the fence. */
final class TenantTransition {
  private final Ledger ledger;
  private final Tenants tenants;
  private final LedgerRecord envelope;
  private final long ageMs;
  private final SequencedMap<String, Outcome> outcomes = new LinkedHashMap<>();

  TenantTransition(Ledger ledger, Tenants tenants, LedgerRecord envelope, long ageMs) {
    this.ledger = ledger;
    this.tenants = tenants;
    this.envelope = envelope;
    this.ageMs = ageMs;
  }

  Map<String, Outcome> outcomes() {
    return outcomes;
  }

  Tenant apply(Tenant before, TenantRecord record, Optional<Policy> drafted) {
    Tenant tenant = before.revised();
    if (record.hasProgress()) {
      tenant = progress(tenant, record.getProgress());
    }
    if (ledger.has(EarlierRules.RECORDED_IN_FORCE)) {
      tenant = tenant.exactIfAnnounced().timingWindowFrom(envelope.getAgreedTimeMs());
    }
    if (record.getBlockingCount() > 0) {
      tenant = tenant.blockedBy(List.copyOf(Tenant.idsOf(record.getBlockingList())));
    }
    for (Binding binding : record.getBindingsList()) {
      bind(tenant, binding);
    }
    tenant =
        switch (record.getStepCase()) {
          case BEGIN -> begin(tenant, record.getBegin(), drafted);
          case COMMIT -> commit(tenant, tenant.open().orElseThrow(), record.getCommit());
          case ABORT ->
              tenants.recount(tenant, tenant.aborting(), tenant.open().orElseThrow().touched());
          case STEP_NOT_SET -> tenant;
        };
    tenant = tenant.deletedIfUnborn(ledger.ownership().level());
    for (Verdict verdict : record.getRefusalsList()) {
      String requestId = verdict.getRequestId();
      if (isOpenTo(tenant, requestId, verdict.getFingerprint())
          && tenant.open().filter(wave -> wave.includes(requestId)).isEmpty()) {
        decide(
            tenant,
            requestId,
            entered(
                    tenant,
                    requestId,
                    verdict.getProvenance(),
                    Outcome.newBuilder().setRefusal(verdict.getRefusal()))
                .setFingerprint(verdict.getFingerprint())
                .build(),
            verdict.getAccount());
        if (tenant
            .rollback()
            .filter(due -> due.isGivenUpAt(requestId, verdict.getRefusal()))
            .isPresent()) {
          tenant = tenant.withoutRollback();
          if (ledger.has(EarlierRules.ABANDONED_ROLLBACKS)) {
            ledger.abandonedRollbacks().add(tenant.id(), verdict.getRefusal().getMessage());
          }
        }
      }
    }
    return tenant;
  }

  private Tenant progress(Tenant before, Progress progress) {
    Tenant tenant = before.with(progress);
    return progress.getCollectCount() == 0
        ? tenant
        : tenants.recount(tenant, tenant.collecting(progress.getCollectList()), tenant.untidy());
  }

  /**
   * Room and attachments are shared with other shards, so they are settled here, in the log's
   * order: of two waves that race the earlier wins, and the later doesn't begin and holds nothing.
   */
  private Tenant begin(Tenant before, Begin begin, Optional<Policy> drafted) {
    String token = begin.getSteps(0).getChargedTo();
    Retention limits = Ledger.retentionOf(envelope);
    // A wave that doesn't begin makes its tenant all the same.
    Tenant tenant =
        token.isEmpty() || ledger.obstacleToCreating(token, before, limits).isPresent()
            ? before
            : before.charging(token);
    if (begin.getReadFabricRevision() != ledger.fabricRevision()
        || ledger.missesSkip(tenant, begin)
        || !begin.getStepsList().stream()
            .allMatch(step -> isOpenTo(tenant, step.getRequestId(), step.getFingerprint()))) {
      return tenant;
    }
    Wave wave =
        drafted
            .map(result -> Wave.leadingTo(result, tenant.revision(), begin, tenant.committed()))
            .orElseGet(
                () -> Wave.of(tenant.revision(), begin, tenant.committed(), ledger.fabric()));
    boolean deletesTenant =
        wave.steps().stream().anyMatch(step -> step.getProvenance().getDeletes());
    if (ledger.stops(tenant, wave)
        || ledger
            .boundExceeded(token, tenant, wave.result(), wave.touched(), deletesTenant, limits)
            .isPresent()) {
      return tenant;
    }
    Tenant begun =
        tenant.beginning(wave, id -> getsEmptyRow(tenant, id), ledger.has(Feature.LAGGING_EDGES));
    Slice.digestAhead(wave.touched(), id -> wave.result().sliceOn(id).asFlows(), tenants::keyOf);
    tenants.putOff(wave.touched().size(), () -> tenants.recount(tenant, begun, wave.touched()));
    return begun;
  }

  /** It costs a row and a write. No commit is refused for it. */
  private boolean getsEmptyRow(Tenant tenant, SwitchId id) {
    Fabric.Switch on = ledger.fabric().require(id);
    SwitchTotals totals = tenants.on(id);
    TableCounts kept =
        ledger.has(EarlierRules.EMPTY_ROWS_SPARE_ROLLBACKS)
            ? totals.reservations.roomKeptFrom(tenant)
            : new TableCounts();
    return ledger.has(EarlierRules.EMPTY_ROWS)
        && !tenant.committed().switches().isEmpty()
        && (ledger.has(EarlierRules.EMPTY_ROWS_EVERYWHERE)
            || tenant.committed().sendsTo(on, ledger.fabric()))
        && totals.tableUsage.hasRowsFor(on, 2, kept);
  }

  private Tenant commit(Tenant tenant, Wave wave, Commit record) {
    if (ledger.missesSkip(tenant, wave.begin())) {
      return tenant;
    } else if (ledger.has(EarlierRules.NO_COMMITS_WHILE_HELD)
        && ledger.quarantines().isHeldOnRecord()) {
      return tenant;
    } else if (!Tenant.idsOf(record.getShutOutList()).stream()
        .allMatch(id -> ledger.isolatedSwitches().isShutOut(id, wave.result(), ledger.fabric()))) {
      // It has returned while the record was on its way.
      return tenant;
    }
    Version version = tenant.version();
    for (Step step : wave.steps()) {
      version = version.plus(1 + step.getSkipped());
      ledger.archive().add(tenant.number(), version, step, envelope.getTimeMs());
      ledger.recentCommits().add(tenant.id(), version);
      if ((step.getProvenance().getRollbackTo() > 0 || step.getProvenance().getRerouted())
          && ledger.has(Feature.LISTED_ROLLBACKS)) {
        ledger.rolledBackTenants().add(tenant.id(), ledger.recentCommits().count());
      }
      decide(
          tenant,
          step.getRequestId(),
          entered(
                  tenant,
                  step.getRequestId(),
                  step.getProvenance(),
                  Outcome.newBuilder().setVersion(version.value()))
              .setFingerprint(step.getFingerprint())
              .build(),
          tenant.id().value());
    }
    if (!wave.keepsWindow()) {
      ledger.abandonedRollbacks().remove(tenant.id());
    }
    ledger.noteAdded(wave, tenant.committed());
    if (ledger.has(Feature.PEER_CONSENTS)) {
      ledger.peerConsents().onCommit(tenant, wave);
    }
    Tenant noted =
        ledger.has(Feature.TAKEN_ADDRESSES)
            ? tenant.notingTakenAddresses(wave, ledger.has(Feature.FORMER_HOLDERS))
            : tenant;
    Tenant committed =
        noted.committing(
            wave,
            record,
            ledger.fabric(),
            ledger.isolatedSwitches(),
            step -> windowOf(step, tenant, wave));
    tenants.putOff(
        Math.max(wave.touched().size(), wave.result().edgeCount()),
        () -> countAndStore(tenant, wave, committed));
    return ledger.has(Feature.MISSED_TENURES)
        ? committed.notingMissedTenures(wave, record, ledger.marks().newest())
        : committed;
  }

  /** A tenant that has just committed is unfinished, so nobody reads its slices from the store. */
  private void countAndStore(Tenant tenant, Wave wave, Tenant committed) {
    tenants.stored.saveSlices(tenant.id(), wave.result(), wave.touched());
    var touched = new HashSet<>(wave.touched());
    for (SwitchId edge : wave.result().edges()) {
      if (!touched.contains(edge)) {
        tenants.on(edge).restamp(tenant.number(), committed.sliceOn(edge));
      }
    }
    wave.touched().forEach(id -> tenants.on(id).commit(id, tenant, committed));
  }

  /**
   * The next tick may come at once, so it doesn't count. This record may have been long on its way,
   * so from level 5 the agreed time is taken from the tenant's next one.
   */
  private ConfirmWindow windowOf(Step step, Tenant tenant, Wave wave) {
    long lengthMs = step.getConfirmWithinMs();
    long agreedMs = !ledger.has(EarlierRules.LATE_CONFIRM_WINDOW) ? envelope.getAgreedTimeMs() : 0;
    return ConfirmWindow.newBuilder()
        .setLengthMs(lengthMs)
        .setAgreedEndMs(agreedMs == 0 ? 0 : agreedMs + lengthMs)
        .setEndAgeMs(ageMs + LedgerClock.TICK_MS + lengthMs)
        .setShownEndMs(envelope.getTimeMs() + lengthMs)
        .addAllOvertaken(step.getOvertakenList())
        .addAllVacated(
            ledger.has(EarlierRules.PASSED_PORTS)
                ? AttachedPorts.vacatedBy(wave, tenant, tenants)
                : List.of())
        .build();
  }

  private void bind(Tenant tenant, Binding binding) {
    String requestId = binding.getRequestId();
    boolean begunAsAnother =
        tenant
            .open()
            .flatMap(wave -> wave.step(requestId))
            .filter(step -> !step.getFingerprint().equals(binding.getFingerprint()))
            .isPresent();
    if (!begunAsAnother && ledger.archive().recorded(tenant.id(), requestId).isEmpty()) {
      decide(
          tenant,
          requestId,
          Outcome.newBuilder().setFingerprint(binding.getFingerprint()).build(),
          binding.getAccount());
    }
  }

  /** Whether the request id has no outcome yet, and is bound to no other change. */
  private boolean isOpenTo(Tenant tenant, String requestId, ByteString fingerprint) {
    return ledger
        .archive()
        .recorded(tenant.id(), requestId)
        .map(first -> !Archive.isDecided(first) && first.getFingerprint().equals(fingerprint))
        .orElse(true);
  }

  /** Enters it in the audit trail, if the record names the caller. */
  private Outcome.Builder entered(
      Tenant tenant, String requestId, Provenance by, Outcome.Builder outcome) {
    if (by.hasCaller()) {
      OutcomeTrail trail = outcome.hasVersion() ? ledger.madeCommits() : ledger.refusedCommits();
      trail.add(
          TrailEntry.newBuilder()
              .setTimeMs(envelope.getTimeMs())
              .setTenant(tenant.id().value())
              .setRequestId(requestId)
              .setAuthor(by.getAuthor())
              .setCaller(by.getCaller())
              .setOutcome(outcome)
              .build());
      outcome.setCallId(by.getCaller().getCallId());
    }
    return outcome;
  }

  private void decide(Tenant tenant, String requestId, Outcome outcome, String account) {
    ledger.archive().add(tenant.id(), requestId, outcome, account, ageMs);
    outcomes.putLast(requestId, outcome);
  }
}

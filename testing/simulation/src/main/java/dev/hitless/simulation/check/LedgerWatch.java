package dev.hitless.simulation.check;

import dev.hitless.ledger.state.Applied;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.Feature;
import dev.hitless.simulation.cluster.Disk;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Volume;
import dev.hitless.simulation.reference.Intent;
import dev.hitless.simulation.reference.Item;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.TenantRecord;
import dev.hitless.wire.ledger.TrailEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** A replica that never lags, held to the tenants' histories and to its own store. */
final class LedgerWatch {
  private static final int AUDIT_EVERY_RECORDS = 16;

  /** By whom, and in which fabric, a tenant's latest wave was begun. */
  private record Begun(long incarnation, Fabric fabric, int steps) {}

  private Disk disk = new Disk();
  private Ledger ledger = new Ledger(disk);
  private final List<Long> checksums = new ArrayList<>(List.of(0L));
  private final Map<Item, TenantId> lastHolders = new HashMap<>();
  private final Map<TenantId, Begun> begun = new HashMap<>();
  private final Engine engine;
  private final List<SwitchId> switches;
  private final Function<TenantId, TenantHistory> histories;

  LedgerWatch(Engine engine, List<SwitchId> switches, Function<TenantId, TenantHistory> histories) {
    this.engine = engine;
    this.switches = switches;
    this.histories = histories;
  }

  Ledger ledger() {
    return ledger;
  }

  Disk snapshot() {
    return disk.copy();
  }

  void goBackTo(Disk backup) {
    disk = backup.copy();
    ledger = new Ledger(disk);
    checksums.subList(disk.applied() + 1, checksums.size()).clear();
  }

  Applied apply(LedgerRecord record) {
    Policy before =
        record.hasTenant()
            ? ledger.tenantOrUnborn(new TenantId(record.getTenant().getTenant())).committed()
            : Policy.NONE;
    long entries = ledger.madeCommits().count();
    Fabric fabricBefore = ledger.fabric();
    Applied applied = ledger.apply(record);
    if (record.getAdmin().hasPutFabric() && !ledger.quarantines().mayHaveLostRecords()) {
      ledger.tenants().forEach(tenant -> requirePathsKept(tenant, fabricBefore));
    }
    disk.countRecord();
    checksums.add(disk.checksum());
    switch (applied) {
      case Applied.Advanced(TenantId id, var outcomes) -> {
        outcomes.forEach((requestId, outcome) -> decide(histories.apply(id), requestId, outcome));
        histories.apply(id).endWave();
        requireInTrail(outcomes, entries);
        requireAsSubmitted(ledger.tenantOrUnborn(id), histories.apply(id));
        requireWayBack(before, ledger.tenantOrUnborn(id));
        countPaths(record, ledger.tenantOrUnborn(id), outcomes.size());
      }
      case Applied.Stale _ -> {
        engine.note("ledger", () -> "ignores it");
        if (record.hasTenant() && !isByOwner(record)) {
          engine.reach(RarePath.ZOMBIE_RECORD_IGNORED);
        }
      }
      case Applied.Administered _ when record.hasRestore() ->
          ledger.tenants().forEach(this::renewed);
      case Applied.Administered _ ->
          ledger
              .tenants()
              .forEach(tenant -> requireValid(histories.apply(tenant.id()), ledger.fabric()));
      case Applied.Reassigned _, Applied.Ticked _, Applied.Rebound _, Applied.Noted _ -> {}
    }
    if (disk.applied() % AUDIT_EVERY_RECORDS == 0) {
      audit();
    }
    return applied;
  }

  private void requirePathsKept(Tenant tenant, Fabric before) {
    for (SwitchId from : switches) {
      for (Slice slice : tenant.sliceOn(from).generations()) {
        slice.labels().stream()
            .mapToObj(before.labels()::nameOf)
            .forEach(
                to ->
                    Check.UNDERLAY_CARRIES.require(
                        !before.joins(from, to) || ledger.fabric().joins(from, to),
                        () ->
                            "an edit took %s's last path from %s towards %s"
                                .formatted(tenant.id(), from, to)));
      }
    }
  }

  private void requireInTrail(Map<String, Outcome> outcomes, long entriesBefore) {
    List<String> entered =
        ledger.madeCommits().between(entriesBefore, ledger.madeCommits().count()).stream()
            .map(TrailEntry::getRequestId)
            .toList();
    outcomes.forEach(
        (requestId, outcome) ->
            Check.COMMITS_ARE_AUDITED.require(
                !outcome.hasVersion() || outcome.hasCallId() == entered.contains(requestId),
                () -> requestId + " would be answered as if the audit trail had it"));
  }

  /** Only what a tenant had can be kept for it. Anything else may be another's already. */
  private static void requireWayBack(Policy before, Tenant tenant) {
    tenant
        .reserved()
        .forEach(
            (on, kept) ->
                Check.WAY_BACK_HAD_ROOM.require(
                    before.version().equals(tenant.version())
                        || kept.minus(before.sliceOn(on)).isEmpty(),
                    () ->
                        "%s keeps %s on %s for a rollback, and never had it"
                            .formatted(tenant.id(), kept, on)));
  }

  private void renewed(Tenant tenant) {
    TenantHistory history = histories.apply(tenant.id());
    if (tenant.version().value() != history.latest()) {
      history.renew();
    }
    requireAsSubmitted(tenant, history);
  }

  private boolean isByOwner(LedgerRecord record) {
    int shard = ledger.ownership().shardOf(new TenantId(record.getTenant().getTenant()));
    return ledger.ownership().owners().get(shard).equals(new ControllerId(record.getAuthor()));
  }

  private void decide(TenantHistory history, String requestId, Outcome outcome) {
    history.bind(requestId, outcome.getFingerprint());
    if (!Archive.isDecided(outcome)) {
      engine.reach(RarePath.REQUEST_ID_BOUND);
      return;
    }
    requireCancelledOnlyIfDue(history, requestId, outcome);
    if (outcome.hasRefusal()) {
      boolean onlyStated = ledger.has(Feature.ONLY_STATED_CONFIRMATIONS);
      history.recordRefusal(requestId, outcome.getRefusal(), onlyStated, engine.nowMicros());
      return;
    }
    engine.coverage().add(Volume.COMMITS_MADE, 1);
    if (history.commit(requestId, engine.nowMicros())) {
      engine.reach(RarePath.UNCONFIRMED_COMMIT_ROLLED_BACK);
    }
    Check.VERSIONS_IN_COMMIT_ORDER.require(
        outcome.getVersion() == history.latest(),
        () -> "%s took version %d out of turn".formatted(requestId, outcome.getVersion()));
    // A wave's earlier steps reach no switch, so the fabric is free to change under them.
    requireValid(history, Objects.requireNonNull(begun.get(history.id())).fabric());
    for (Item attachment : history.at(history.latest()).attachments()) {
      TenantId holder = lastHolders.put(attachment.identity(), history.id());
      if (holder != null && !holder.equals(history.id())) {
        engine.reach(RarePath.ATTACHMENT_CHANGED_HANDS);
      }
    }
  }

  private void requireCancelledOnlyIfDue(TenantHistory history, String requestId, Outcome outcome) {
    String tokenKey = history.tokenKeyOf(requestId);
    boolean revoked = !tokenKey.isEmpty() && ledger.setting(tokenKey).isEmpty();
    Check.REVOKED_TOKEN_COMMITS_NOTHING.require(
        !revoked || outcome.hasRefusal(), () -> requestId + " committed after its token had gone");
    if (outcome.getRefusal().getReason() == Refusal.Reason.CANCELLED) {
      Check.RIGHT_VERDICT.require(
          revoked || history.wasAskedToCancel(requestId),
          () -> requestId + " was cancelled, and nobody asked for that");
      if (outcome.getFingerprint().isEmpty()) {
        engine.reach(RarePath.CANCELLED_IN_ADVANCE);
      }
    }
  }

  private static void requireValid(TenantHistory history, Fabric fabric) {
    Optional<Item> flaw = history.at(history.latest()).flaw(fabric);
    Check.RIGHT_VERDICT.require(
        flaw.isEmpty(),
        () -> "%s's version %d is invalid: %s".formatted(history, history.latest(), flaw.get()));
  }

  private void requireAsSubmitted(Tenant tenant, TenantHistory history) {
    Check.ACKNOWLEDGED_COMMIT_SURVIVES.require(
        tenant.version().value() == history.latest() && isAs(tenant.committed(), history),
        () ->
            "the ledger's %s is not version %d as submitted".formatted(history, history.latest()));
    requireValid(history, ledger.fabric());
  }

  private boolean isAs(Policy policy, TenantHistory history) {
    Intent intent = history.at(policy.version().value());
    for (SwitchId id : switches) {
      var entries = new HashSet<Entry>();
      policy.sliceOn(id).forEach(entries::add);
      if (!entries.equals(intent.on(id))) {
        return false;
      }
    }
    return true;
  }

  private void countPaths(LedgerRecord envelope, Tenant tenant, int decided) {
    TenantRecord record = envelope.getTenant();
    if (record.hasBegin()) {
      begun.put(
          tenant.id(),
          new Begun(envelope.getIncarnation(), ledger.fabric(), record.getBegin().getStepsCount()));
    }
    reachIf(record.hasBegin() && tenant.open().isEmpty(), RarePath.BEGIN_LOST_RACE);
    reachIf(record.hasAbort(), RarePath.WAVE_ABORTED);
    reachIf(
        record.hasAbort()
            && record.getRefusalsCount() < Objects.requireNonNull(begun.get(tenant.id())).steps()
            && record.getRefusalsList().stream()
                .anyMatch(each -> each.getRefusal().getReason() == Refusal.Reason.CANCELLED),
        RarePath.CANCELLED_OUT_OF_A_SHARED_WAVE);
    reachIf(record.getProgress().getWidenCount() > 0, RarePath.PIN_WIDENED);
    if (record.hasCommit()) {
      reachIf(tenant.live().size() == LiveSlice.MAX_ROWS, RarePath.LIVE_VERSIONS_AT_BOUND);
      reachIf(decided > record.getRefusalsCount() + 1, RarePath.WAVE_SHARED);
      reachIf(
          tenant.leftovers().stream()
              .anyMatch(id -> !tenant.harmless().contains(id) && !tenant.lagging().contains(id)),
          RarePath.MOVED_OFF_SILENT_SWITCH);
      reachIf(record.getCommit().getLaggingCount() > 0, RarePath.COMMITTED_PAST_A_LAGGING_EDGE);
      reachIf(!tenant.harmless().isEmpty(), RarePath.COMMITTED_PAST_A_LEFTOVER);
      reachIf(
          tenant.leftovers().stream().anyMatch(ledger.isolatedSwitches()::contains),
          RarePath.COMMITTED_PAST_A_CUT_OFF_SWITCH);
      reachIf(
          Objects.requireNonNull(begun.get(tenant.id())).incarnation() != envelope.getIncarnation(),
          RarePath.WAVE_FINISHED_BY_NEW_OWNER);
    }
    if (record.getProgress().getCollectCount() > 0 && !tenant.pins().isEmpty()) {
      boolean evicted = tenant.pins().keySet().stream().anyMatch(ledger.evicted()::contains);
      engine.reach(evicted ? RarePath.PINNING_EDGE_EVICTED : RarePath.COLLECTED_PAST_A_PIN);
    }
  }

  private void reachIf(boolean reached, RarePath path) {
    if (reached) {
      engine.reach(path);
    }
  }

  /** Too slow for every record; and what it would find stays wrong until it is looked at. */
  void audit() {
    ledger.fabric().switches().forEach(on -> LedgerSums.check(ledger, on));
    var restored = new Ledger(disk.copy());
    requireSame(Check.RESTORED_EQUALS_MEMORY, "a restored ledger", restored);
    Optional<String> wrong = restored.findWrongSum();
    Check.INCREMENTAL_EQUALS_RECOMPUTED.require(
        wrong.isEmpty(), () -> "the stored sums are wrong: " + wrong.get());
  }

  void requireSame(Check check, String name, Ledger other) {
    var own = new LedgerDump(ledger, switches);
    var others = new LedgerDump(other, switches);
    check.require(
        own.isSameAs(others), () -> name + " differs: " + others.firstDifferenceFrom(own));
  }

  void requireSameStore(Object replica, Disk other) {
    Check.REPLICAS_AGREE.require(
        checksums.get(other.applied()) == other.checksum(),
        () -> "%s's store differs after record #%d".formatted(replica, other.applied()));
  }
}

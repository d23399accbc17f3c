package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.HistoryUsage;
import dev.hitless.wire.ledger.PackedChange;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Keeps each tenant's history within its bytes and its time, by dropping the oldest steps. A live
 * version is rebuilt from the steps after it, so it is stored whole once they go. A silent edge can
 * therefore neither make a history grow nor have a commit refused.
 */
final class HistoryBudget {
  /** The rollback of an unconfirmed commit needs its step, and the source in the one before. */
  private static final int MIN_STEPS = 2;

  /** Stands for the key and the store's own overhead, so that tiny steps aren't free. */
  private static final int STEP_OVERHEAD_BYTES = 64;

  private final Store store;

  HistoryBudget(Store store) {
    this.store = store;
  }

  void add(TenantNumber tenant, Version version, Step made) {
    byte[] step = made.toByteArray();
    store.put(Keys.step(tenant, version), step);
    HistoryUsage usage = usage(tenant);
    store.put(
        Keys.historyUsage(tenant),
        StoredFiles.noting(usage.toBuilder(), version, made.getProvenance())
            .setBytes(usage.getBytes() + sizeOf(step))
            .setSteps(usage.getSteps() + 1)
            .clearOnlyRemnant()
            .build()
            .toByteArray());
  }

  /** Steps up to the expired version may go for their age, and any for the room that they take. */
  void trim(
      TenantNumber number,
      Version needed,
      List<Policy> live,
      Version expired,
      Retention kept,
      int level) {
    HistoryUsage before = usage(number);
    HistoryUsage.Builder usage = before.toBuilder();
    var from = new Version(usage.getTrimmedThrough() + 1);
    if (from.isBefore(needed) && mayGo(from, usage, expired, kept)) {
      var gone = new ArrayList<byte[]>();
      var files = new StoredFiles.Trim(store, number);
      store.scan(
          Keys.step(number, from),
          Keys.step(number, needed),
          (key, step) -> {
            Version version = Keys.versionOfStep(key);
            if (!mayGo(version, usage, expired, kept)) {
              return false;
            }
            usage
                .setBytes(usage.getBytes() - sizeOf(step))
                .setSteps(usage.getSteps() - 1)
                .setTrimmedThrough(version.value());
            if (usage.getHasFiles()) {
              Step made = Keys.parse(Step.parser(), step);
              files.onTrimmed(version, made.getProvenance());
              usage.setTrimmedAtItsFile(
                  Feature.NOTED_FILE_RULES.isOnAt(level)
                      && StoredFiles.isAtItsFileAfter(made, usage.getTrimmedAtItsFile()));
            }
            return gone.add(key);
          });
      gone.forEach(store::delete);
      files.finish();
    }
    saveUnreachable(number, live, usage);
    HistoryUsage after = usage.build();
    if (!after.equals(before)) {
      store.put(Keys.historyUsage(number), after.toByteArray());
    }
  }

  /**
   * Drops a deleted tenant's steps and files. Its last step stays without its edits, and says who
   * deleted it and when, so that a rollback to that version deletes it again.
   */
  void leaveOnlyRemnant(TenantNumber tenant, Version last) {
    HistoryUsage before = usage(tenant);
    var gone = new ArrayList<>(StoredFiles.keysOfKept(store, tenant));
    before.getSavedList().forEach(each -> gone.add(Keys.savedPolicy(tenant, new Version(each))));
    store.scan(
        Keys.step(tenant, new Version(before.getTrimmedThrough())),
        Keys.step(tenant, last),
        (key, _) -> gone.add(key));
    gone.forEach(store::delete);
    Step.Builder step = Keys.parse(Step.parser(), store.get(Keys.step(tenant, last))).toBuilder();
    step.clearDifference().clearKeptForRollback().setIsRemnant(true);
    step.getProvenanceBuilder().clearSource().clearFile().clearWarnings().setDeletes(true);
    byte[] remnant = step.build().toByteArray();
    store.put(Keys.step(tenant, last), remnant);
    store.put(
        Keys.historyUsage(tenant),
        HistoryUsage.newBuilder()
            .setBytes(sizeOf(remnant))
            .setSteps(1)
            .setTrimmedThrough(last.value() - 1)
            .setOnlyRemnant(true)
            .build()
            .toByteArray());
  }

  private static boolean mayGo(
      Version oldest, HistoryUsage.Builder usage, Version expired, Retention kept) {
    return usage.getSteps() > MIN_STEPS
        && (usage.getBytes() > kept.getHistoryBytes()
            || (usage.getSteps() > kept.getVersions() && !expired.isBefore(oldest)));
  }

  private void saveUnreachable(
      TenantNumber tenant, List<Policy> policies, HistoryUsage.Builder usage) {
    var unneeded = new TreeSet<>(usage.getSavedList());
    usage.clearSaved();
    for (Policy live : policies) {
      int version = live.version().value();
      if (version > 0 && version < usage.getTrimmedThrough()) {
        usage.addSaved(version);
        if (!unneeded.remove(version)) {
          store.put(
              Keys.savedPolicy(tenant, live.version()),
              PackedChanges.pack(Policy.NONE.differenceTo(live)).toByteArray());
        }
      }
    }
    unneeded.forEach(version -> store.delete(Keys.savedPolicy(tenant, new Version(version))));
  }

  /** A version that was stored whole. It shares with the later policy the slices that are alike. */
  Optional<Policy> saved(TenantNumber tenant, Version version, Policy later, Fabric fabric) {
    return Optional.ofNullable(store.get(Keys.savedPolicy(tenant, version)))
        .map(value -> PackedChanges.unpack(Keys.parse(PackedChange.parser(), value), fabric))
        .map(whole -> later.after(later.differenceTo(Policy.NONE.after(whole, version)), version));
  }

  HistoryUsage usage(TenantNumber tenant) {
    return Keys.parse(HistoryUsage.parser(), store.get(Keys.historyUsage(tenant)));
  }

  private static long sizeOf(byte[] step) {
    return STEP_OVERHEAD_BYTES + (long) step.length;
  }
}

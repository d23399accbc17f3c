package dev.hitless.controller.core.reconcile;

import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import java.util.LinkedHashMap;
import java.util.function.ToIntBiFunction;

/** Slices that wait to be written again, one switch after another, under a rate limit. */
final class RepairQueue {
  private static final long BURST_MS = 50;

  /** A busy controller comes by only so often, and should still keep the rate. */
  private static final long LONGEST_BURST_MS = 200;

  record Repair(TenantNumber tenant, boolean missing) {}

  private final int entriesPerSecond;
  private final LinkedHashMap<SwitchId, LinkedHashMap<TenantNumber, Repair>> bySwitch =
      new LinkedHashMap<>();
  private int size;
  private double allowance;

  RepairQueue(int entriesPerSecond) {
    this.entriesPerSecond = entriesPerSecond;
  }

  int size() {
    return size;
  }

  int switchCount() {
    return bySwitch.size();
  }

  int sizeOf(SwitchId id) {
    var queued = bySwitch.get(id);
    return queued == null ? 0 : queued.size();
  }

  void sendToBack(SwitchId id) {
    var queued = bySwitch.get(id);
    if (queued != null) {
      bySwitch.putLast(id, queued);
    }
  }

  void add(SwitchId id, Repair repair) {
    if (bySwitch.computeIfAbsent(id, _ -> new LinkedHashMap<>()).put(repair.tenant(), repair)
        == null) {
      size++;
    }
  }

  /**
   * Starts as many repairs as the time that has passed pays for.
   *
   * @param share of the rate, which is the whole cluster's
   * @param start says how many entries the repair sends
   */
  void release(long elapsedMs, double share, ToIntBiFunction<SwitchId, Repair> start) {
    double perMs = entriesPerSecond / 1000.0 * share;
    long burstMs = Math.clamp(elapsedMs, BURST_MS, LONGEST_BURST_MS);
    allowance = Math.min(allowance + perMs * elapsedMs, perMs * burstMs);
    while (allowance > 0 && size > 0) {
      var first = bySwitch.firstEntry();
      Repair repair = first.getValue().pollFirstEntry().getValue();
      size--;
      if (first.getValue().isEmpty()) {
        bySwitch.remove(first.getKey());
      }
      allowance -= start.applyAsInt(first.getKey(), repair);
    }
  }
}

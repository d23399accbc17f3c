package dev.hitless.controller.core.reconcile;

import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Bounds the repairs that switches have yet to answer, for each switch and in all. So repair goes
 * as fast as the switches take it, and a commit's write queues behind no more than this. Sizes are
 * in entries.
 */
final class RepairWindow {
  /** So many switches must forward again within 5 s, however late their answers are seen. */
  static final int FEW_SWITCHES = 16;

  /** For each of a few. That is an owner's share of a large switch, in one round trip. */
  private static final int MAX_FOR_ONE_OF_FEW = 32_000;

  /** More switches share this evenly, with one batch each at least. */
  private static final int MAX_IN_ALL = 64_000;

  /** A switch that takes longer over a batch no longer holds up the others. */
  private static final long PATIENCE_MS = 1_000;

  private record Batch(SwitchId switchId, int size, long sentMs, BooleanSupplier isAnswered) {}

  /** The batches that count towards the whole. */
  private final List<Batch> recent = new ArrayList<>();

  /** The others, which may be thousands, and are looked at only when their switch is. */
  private final Map<SwitchId, List<Batch>> overdue = new LinkedHashMap<>();

  private final Map<SwitchId, Integer> recentBySwitch = new HashMap<>();
  private int recentInAll;

  void add(SwitchId id, int size, long nowMs, BooleanSupplier isAnswered) {
    var batch = new Batch(id, size, nowMs, isAnswered);
    recent.add(batch);
    count(batch, 1);
  }

  /** Takes up the answers that have come. */
  void advance(long nowMs) {
    recent.removeIf(
        batch -> {
          if (!batch.isAnswered().getAsBoolean()) {
            if (nowMs - batch.sentMs() < PATIENCE_MS) {
              return false;
            }
            overdue.computeIfAbsent(batch.switchId(), _ -> new ArrayList<>()).add(batch);
          }
          count(batch, -1);
          return true;
        });
  }

  private void count(Batch batch, int sign) {
    recentInAll += sign * batch.size();
    recentBySwitch.merge(
        batch.switchId(), sign * batch.size(), (was, more) -> was + more == 0 ? null : was + more);
  }

  /** While that many switches have repairs waiting. */
  boolean hasRoom(int switchCount) {
    return switchCount <= FEW_SWITCHES || recentInAll < MAX_IN_ALL;
  }

  boolean hasRoomFor(SwitchId id, int switchCount) {
    return !isOverdue(id)
        && recentBySwitch.getOrDefault(id, 0)
            < (switchCount <= FEW_SWITCHES
                ? MAX_FOR_ONE_OF_FEW
                : Math.ceilDiv(MAX_IN_ALL, switchCount));
  }

  boolean isOverdue(SwitchId id) {
    return overdue.computeIfPresent(
            id,
            (_, batches) -> {
              batches.removeIf(batch -> batch.isAnswered().getAsBoolean());
              return batches.isEmpty() ? null : batches;
            })
        != null;
  }
}

package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.WrongSwitches;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.DoubtRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Keeps the ledger's {@link WrongSwitches} as this controller's {@link SuspectSlices} have them,
 * for the shards that it owns, and raises an alarm about a switch that stays wrong.
 */
public final class SuspectSliceRecorder {
  /** So that an agent that keeps reporting drift can't fill the log. */
  private static final long EVERY_MS = 100;

  /** Each look, and each record on every replica, goes through all switches that are wrong. */
  private static final int SWITCHES_PER_MS = 2;

  private static final long RESURVEY_MS = 1_000;

  /** Between two switches' surveys, where so many are in doubt that this takes longer. */
  private static final long RESURVEY_GAP_MS = 5;

  private static final long ALARM_IF_SILENT_MS = 5_000;

  /** Longer than it takes to fill a switch again, unless thousands are blank. */
  private static final long ALARM_MS = 60_000;

  /**
   * A refill that takes longer than that is no cause for an alarm until it stalls for this long.
   */
  private static final long STALLED_MS = 15_000;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final Predicate<SwitchId> isBeingRefilled;
  private final Map<SwitchId, Long> wrongSinceMs = new HashMap<>();
  private final Map<SwitchId, Long> advancingMs = new HashMap<>();
  private final Set<SwitchId> alarmed = new HashSet<>();
  private boolean proposing;
  private long nextMs;
  private long nextSurveyMs;

  public SuspectSliceRecorder(
      LedgerReplica replica,
      AgentSessions sessions,
      Outbox out,
      Predicate<SwitchId> isBeingRefilled) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.isBeingRefilled = isBeingRefilled;
  }

  public boolean isProposing() {
    return proposing;
  }

  public void flush() {
    if (out.nowMs() < nextMs || sessions.quarantines().isHeld()) {
      return;
    }
    SortedMap<SwitchId, SortedSet<Integer>> firm = sessions.suspectSlices().firm();
    nextMs = out.nowMs() + Math.max(EVERY_MS, firm.size() / SWITCHES_PER_MS);
    wrongSinceMs.keySet().retainAll(firm.keySet());
    advancingMs.keySet().retainAll(firm.keySet());
    alarmed.retainAll(firm.keySet());
    firm.keySet().forEach(this::alarmIfLasting);
    if (!proposing) {
      recordChanges(firm);
    }
    sessions.suspectSlices().unrecorded().age().forEach(sessions::surveyAgain);
    if (out.nowMs() >= nextSurveyMs) {
      // Or this controller would bring a sign that is long out of date to a shard that it takes
      // over.
      List<SwitchId> elsewhere = sessions.suspectSlices().firmElsewhere();
      nextSurveyMs = out.nowMs() + Math.max(RESURVEY_MS, RESURVEY_GAP_MS * elsewhere.size());
      elsewhere.forEach(sessions::surveyAgain);
    }
  }

  private void recordChanges(SortedMap<SwitchId, SortedSet<Integer>> firm) {
    WrongSwitches recorded = replica.ledger().wrongSwitches();
    var record = DoubtRecord.newBuilder();
    for (var each : firm.entrySet()) {
      var wrong = new TreeSet<>(each.getValue());
      wrong.removeAll(recorded.shardsOf(each.getKey()));
      if (!wrong.isEmpty()) {
        record.addWrongBuilder().setSwitch(each.getKey().value()).addAllShards(wrong);
      }
    }
    for (SwitchId id : recorded.switches()) {
      SortedSet<Integer> right = recorded.shardsOf(id);
      right.removeAll(firm.getOrDefault(id, Collections.emptySortedSet()));
      right.removeIf(shard -> !replica.owns(shard));
      if (!right.isEmpty()) {
        record.addRightBuilder().setSwitch(id.value()).addAllShards(right);
      }
    }
    if (record.getWrongCount() + record.getRightCount() > 0) {
      record.setEpoch(replica.ledger().ownership().epoch().value());
      record.setReadRevision(recorded.revision());
      proposing = true;
      replica.propose(LedgerRecord.newBuilder().setDoubts(record), _ -> proposing = false);
    }
  }

  private void alarmIfLasting(SwitchId id) {
    Ledger ledger = replica.ledger();
    SwitchDowntimes switchDowntimes = sessions.switchDowntimes();
    long nowMs = switchDowntimes.listenedMs();
    long lastedMs = nowMs - wrongSinceMs.computeIfAbsent(id, _ -> nowMs);
    if (isBeingRefilled.test(id)) {
      advancingMs.put(id, nowMs);
    }
    boolean isAdvancing = advancingMs.get(id) instanceof Long lastMs && nowMs - lastMs < STALLED_MS;
    boolean silent = !sessions.isUp(id) && switchDowntimes.msUntilAlarming(id) == 0;
    if ((silent ? lastedMs >= ALARM_IF_SILENT_MS : lastedMs >= ALARM_MS && !isAdvancing)
        && !ledger.distrusts(id)
        && alarmed.add(id)) {
      String why =
          "%s was found to hold wrong rules, and has not confirmed a repair. Commits of tenants with rules there stay COMMITTED. Bring it back, or "
              .formatted(id);
      String wayOut =
          "close its links to all tenants' packets, also if it is evicted already: hitless switch evict "
              + id;
      out.emit(new Effect.Alarm(why + wayOut, Optional.empty()));
    }
  }
}

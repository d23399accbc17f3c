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
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Keeps the ledger's {@link WrongSwitches} as this controller's {@link SuspectSlices} have them,
 * for the shards that it owns, and raises an alarm about a switch that stays wrong.
 */
public final class SuspectSliceRecorder {
  /** So that an agent that keeps reporting drift can't fill the log. */
  private static final long EVERY_MS = 100;

  private static final long RESURVEY_MS = 1_000;

  private static final long ALARM_IF_SILENT_MS = 5_000;

  /** Longer than it takes to fill a switch again. */
  private static final long ALARM_MS = 60_000;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final Map<SwitchId, Long> wrongSinceMs = new HashMap<>();
  private final Set<SwitchId> alarmed = new HashSet<>();
  private boolean proposing;
  private long nextMs;
  private long nextSurveyMs;

  public SuspectSliceRecorder(LedgerReplica replica, AgentSessions sessions, Outbox out) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
  }

  public boolean isProposing() {
    return proposing;
  }

  public void flush() {
    if (out.nowMs() < nextMs || sessions.quarantines().isHeld()) {
      return;
    }
    nextMs = out.nowMs() + EVERY_MS;
    SortedMap<SwitchId, SortedSet<Integer>> firm = sessions.suspectSlices().firm();
    wrongSinceMs.keySet().retainAll(firm.keySet());
    alarmed.retainAll(firm.keySet());
    firm.keySet().forEach(this::alarmIfLasting);
    if (!proposing) {
      recordChanges(firm);
    }
    sessions.suspectSlices().unrecorded().age().forEach(sessions::surveyAgain);
    if (out.nowMs() >= nextSurveyMs) {
      // Or this controller would bring a sign that is long out of date to a shard that it takes
      // over.
      nextSurveyMs = out.nowMs() + RESURVEY_MS;
      sessions.suspectSlices().firmElsewhere().forEach(sessions::surveyAgain);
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
    boolean silent = !sessions.isUp(id) && switchDowntimes.msUntilAlarming(id) == 0;
    if (lastedMs >= (silent ? ALARM_IF_SILENT_MS : ALARM_MS)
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

package dev.hitless.controller.core.ownership;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.hitless.controller.core.cluster.ClusterClock;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Setting;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the agreed time of the clocks' last step in a setting. After a restart of all controllers
 * that step would otherwise look like an outage, and end the confirm windows that were open.
 */
final class ClockStepRecorder {
  private static final String KEY = "clock-step";

  /** Each conversion between a stopwatch and the agreed time may add a second. */
  private static final long SAME_STEP_MS = 2_000;

  private static final long BETWEEN_ATTEMPTS_MS = 500;

  private final LedgerReplica replica;
  private final Outbox out;
  private LedgerReplica.@Nullable Proposal proposal;
  private long nextAttemptMs;

  ClockStepRecorder(LedgerReplica replica, Outbox out) {
    this.replica = replica;
    this.out = out;
  }

  /**
   * After each comparison of the clocks, before anything is decided by it.
   *
   * @param mayRecord whether the ledger is known to be current, so that a record misleads nobody
   */
  void follow(boolean mayRecord) {
    ClusterClock clocks = replica.clocks();
    Ledger ledger = replica.ledger();
    Optional<Long> recordedMs =
        ledger
            .setting(KEY)
            .flatMap(value -> clocks.toStopwatchMs(Longs.fromByteArray(value.toByteArray())));
    // A later one is from before the clocks were set back.
    recordedMs.filter(ms -> ms <= out.nowMs()).ifPresent(clocks::noteStepAt);
    OptionalLong stepMs = clocks.lastStepMs();
    if (stepMs.isPresent()
        && recordedMs.filter(ms -> Math.abs(ms - stepMs.getAsLong()) <= SAME_STEP_MS).isEmpty()
        && clocks.toAgreedMs(stepMs.getAsLong()) != 0
        && out.nowMs() >= nextAttemptMs
        && replica.hasJoined()
        && replica.owns(0)
        && mayRecord
        && !ledger.isTooOldToCommit()) {
      nextAttemptMs = out.nowMs() + BETWEEN_ATTEMPTS_MS;
      byte[] agreedMs = Longs.toByteArray(clocks.toAgreedMs(stepMs.getAsLong()));
      var record =
          AdminRecord.newBuilder()
              .setReadRevision(ledger.adminRevision())
              .setSetting(Setting.newBuilder().setKey(KEY).setValue(ByteString.copyFrom(agreedMs)));
      if (proposal != null) {
        proposal.abandon();
      }
      proposal = replica.propose(LedgerRecord.newBuilder().setAdmin(record), _ -> proposal = null);
    }
  }
}

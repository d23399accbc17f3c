package dev.hitless.simulation.check;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import com.google.protobuf.ByteString;
import dev.hitless.ledger.state.Applied;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.policy.TenantId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Undecided;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds deadlines, windows, request ids and the ledger's age to the true time, which no core knows.
 */
final class TimeWatch {
  /** Each controller that passes a deadline on rounds it to a millisecond. */
  private static final long ROUNDING_MS = 4;

  private record Asked(Call call, long atMs) {}

  private record RequestId(TenantId tenant, String value) {}

  private final Engine engine;
  private final Map<ByteString, Asked> asked = new HashMap<>();
  private final Map<String, Long> firstDeadlinesMs = new HashMap<>();
  private final Map<TenantId, Long> begunMs = new HashMap<>();
  private final Map<String, Long> windowEndsMs = new HashMap<>();
  private final List<RequestId> recordedIds = new ArrayList<>();
  private @Nullable Ledger recordedIn;
  private long maxSkewMs;

  TimeWatch(Engine engine) {
    this.engine = engine;
  }

  /** Clocks that count as right may still differ, and a handover may cost their difference. */
  void clockSkewed(long skewMs) {
    maxSkewMs = Math.max(maxSkewMs, skewMs);
  }

  void asked(Call call) {
    if (call.getKind() == Call.Kind.COMMIT) {
      asked.putIfAbsent(call.getFingerprint(), new Asked(call, nowMs()));
      firstDeadlinesMs.merge(call.getRequestId(), nowMs() + call.getTimeoutMs(), Math::min);
    }
  }

  /** A 503 may foresee that a deadline will be missed, but not say early that it was. */
  void turnedAway(Call call, Undecided why) {
    if (call.getKind() == Call.Kind.COMMIT && why.getMessage().startsWith("the deadline passed")) {
      requireReached(
          firstDeadlinesMs.getOrDefault(call.getRequestId(), 0L),
          call.getRequestId() + " was turned away as late");
    }
  }

  void recorded(LedgerRecord record, Applied applied, Ledger ledger) {
    Check.NOTHING_ENDS_EARLY.require(
        ledger.ageMs() <= nowMs(), () -> "the ledger is " + ledger.ageMs() + " ms old");
    requireRemembered(ledger);
    if (applied instanceof Applied.Advanced(TenantId tenant, var outcomes)) {
      if (record.getTenant().hasBegin()) {
        begunMs.put(tenant, nowMs());
      }
      outcomes.forEach((requestId, outcome) -> judge(tenant, requestId, outcome));
      outcomes.keySet().forEach(requestId -> recordedIds.add(new RequestId(tenant, requestId)));
    }
  }

  /**
   * No run lasts a day. A clock that is ahead would take the oldest id, and one that is behind the
   * newest. A ledger that is restored or rolled back is another one.
   */
  private void requireRemembered(Ledger ledger) {
    if (!ledger.equals(recordedIn)) {
      recordedIn = ledger;
      recordedIds.clear();
    } else if (!recordedIds.isEmpty()) {
      for (RequestId id : List.of(recordedIds.getFirst(), recordedIds.getLast())) {
        Check.NOTHING_ENDS_EARLY.require(
            ledger.archive().recorded(id.tenant(), id.value()).isPresent(),
            () -> "the ledger forgot request id " + id.value());
      }
    }
  }

  private void judge(TenantId tenant, String requestId, Outcome outcome) {
    Asked request = asked.get(outcome.getFingerprint());
    if (request == null) {
      if (Rollback.isReserved(requestId)) {
        String version =
            requestId.substring(requestId.indexOf('-') + 1, requestId.lastIndexOf('-'));
        requireReached(windowEndsMs.getOrDefault(tenant + " " + version, 0L), requestId + " came");
      }
    } else if (outcome.hasVersion()) {
      windowEndsMs.put(
          tenant + " " + outcome.getVersion(),
          begunMs.getOrDefault(tenant, 0L) + request.call().getConfirmWithinMs());
    } else if (TenantHistory.isForLateness(outcome.getRefusal())) {
      requireReached(request.atMs() + request.call().getTimeoutMs(), requestId + " timed out");
    }
  }

  private void requireReached(long dueMs, String what) {
    Check.NOTHING_ENDS_EARLY.require(
        nowMs() + 2 * maxSkewMs + ROUNDING_MS >= dueMs,
        () -> "%s %d ms early".formatted(what, dueMs - nowMs()));
  }

  private long nowMs() {
    return engine.nowMicros() / MILLISECOND;
  }
}

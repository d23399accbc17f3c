package dev.hitless.controller.reach;

import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** When each switch was last late with an answer, which suggests that it holds packets up too. */
public final class AnswerTimes {
  /** Many times a round trip to a busy switch, and half of the usual grace period. */
  private static final long LATE_MS = 250;

  /** A switch that is not back so long after it stalled and its stream ended is taken for dead. */
  private static final long MAX_WAKE_MS = 2_500;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Times {
    final SequencedMap<Long, Long> unansweredSinceMs = new LinkedHashMap<>();
    long lastSentMs = NEVER;
    long lastLateMs = NEVER;
    long lostOverdueMs = NEVER;

    boolean isOverdue(long nowMs) {
      var oldest = unansweredSinceMs.firstEntry();
      return oldest != null && nowMs - oldest.getValue() >= LATE_MS;
    }

    boolean mayWake(long nowMs) {
      return nowMs - lostOverdueMs < MAX_WAKE_MS;
    }
  }

  private final Map<SwitchId, Times> bySwitch = new HashMap<>();

  void onSent(SwitchId id, long orderId, long nowMs) {
    Times times = bySwitch.computeIfAbsent(id, _ -> new Times());
    times.unansweredSinceMs.put(orderId, nowMs);
    times.lastSentMs = nowMs;
  }

  void onAnswered(SwitchId id, long orderId, long nowMs) {
    Times times = bySwitch.get(id);
    if (times != null) {
      Long sentMs = times.unansweredSinceMs.remove(orderId);
      if (times.mayWake(nowMs) || (sentMs != null && nowMs - sentMs >= LATE_MS)) {
        times.lastLateMs = nowMs;
      }
      times.lostOverdueMs = NEVER;
    }
  }

  /** An agent ends its streams when its switch stalls, and the stall is not over by that. */
  void onStreamLost(SwitchId id, long nowMs) {
    Times times = bySwitch.get(id);
    if (times != null) {
      times.lostOverdueMs = times.isOverdue(nowMs) ? nowMs : times.lostOverdueMs;
      times.unansweredSinceMs.clear();
    }
  }

  public boolean wasAskedAfter(SwitchId id, long timeMs) {
    Times times = bySwitch.get(id);
    return times != null && times.lastSentMs > timeMs;
  }

  /** Whether an answer is overdue now, or came late within that time. */
  public boolean wasLateWithin(SwitchId id, long spanMs, long nowMs) {
    Times times = bySwitch.get(id);
    return times != null
        && (times.isOverdue(nowMs) || times.mayWake(nowMs) || nowMs - times.lastLateMs < spanMs);
  }
}

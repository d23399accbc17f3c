package dev.hitless.controller.core.switches;

import dev.hitless.policy.SwitchId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The switches whose channels through a hub have just ended, and will probably open through the
 * other. A hub's death takes a different share of them from each controller, and each gets them
 * back at its own pace. That must not look like one controller's fault, which would move shards.
 */
final class MovingChannels {
  private static final long MAX_MOVE_MS = 10_000;

  /** The earliest first. */
  private final SequencedMap<SwitchId, Long> deadlinesMs = new LinkedHashMap<>();

  void begin(SwitchId id, long nowMs) {
    deadlinesMs.putLast(id, nowMs + MAX_MOVE_MS);
  }

  void finish(SwitchId id) {
    deadlinesMs.remove(id);
  }

  boolean includes(SwitchId id) {
    return deadlinesMs.containsKey(id);
  }

  int count() {
    return deadlinesMs.size();
  }

  void expire(long nowMs) {
    while (!deadlinesMs.isEmpty() && deadlinesMs.firstEntry().getValue() <= nowMs) {
      deadlinesMs.pollFirstEntry();
    }
  }
}

package dev.hitless.controller.core.queue;

import dev.hitless.wire.peer.Call;
import java.util.LinkedHashMap;

/**
 * The tokens whose commits have lately got no turn in time, while the owner was behind. Their
 * callers are sending those again, so the order in which they arrive is no longer the one in which
 * they were meant.
 */
public final class OverloadedTokens {
  private static final long REMEMBERED_MS = 10_000;

  /** The earliest first. */
  private final LinkedHashMap<String, Long> turnedAwayMs = new LinkedHashMap<>();

  public void add(Call turnedAway, long nowMs) {
    turnedAwayMs.putLast(CallMemoryPool.tokenOf(turnedAway), nowMs);
    while (turnedAwayMs.firstEntry().getValue() + REMEMBERED_MS < nowMs) {
      turnedAwayMs.pollFirstEntry();
    }
  }

  public boolean include(Call call, long nowMs) {
    return turnedAwayMs.get(CallMemoryPool.tokenOf(call)) instanceof Long atMs
        && nowMs <= atMs + REMEMBERED_MS;
  }
}

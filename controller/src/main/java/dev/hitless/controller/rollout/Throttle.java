package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Answers;
import dev.hitless.policy.TenantId;
import java.util.LinkedHashMap;
import java.util.OptionalInt;

/**
 * Lets in as many new commits as this owner decides in half a second, so that what is let in is
 * done promptly on any machine. The rest are told when to come back, one after another, at a pace
 * that leaves room for the tenants that have no part in the flood.
 */
final class Throttle {
  private static final int PROMPT_MS = 500;
  private static final int LONGEST_RETRY_MS = 10_000;

  /** Enough for what arrives during an election, which says nothing of the machine's speed. */
  private static final int USUAL_ROOM = 500;

  private static final int LEAST_ROOM = 64;

  /** The part of the room, and of the pace, that tenants with commits pending may take. */
  private static final double BUSY_SHARE = 0.75;

  /** A tenant's commits share waves, so a long queue is hardly more work than a short one. */
  private static final int MOST_WORK_PER_TENANT = 32;

  private final int mostCalls;
  private final LinkedHashMap<TenantId, Long> expectedBackMs = new LinkedHashMap<>();
  private int undecided;
  private int work;
  private int room = USUAL_ROOM;
  private double lastTurnMs;

  Throttle(int mostCalls) {
    this.mostCalls = mostCalls;
  }

  /** Adds a tenant's undecided commits, or with a sign of -1 takes them away. */
  void count(int commits, int heldBack, int sign) {
    undecided += sign * commits;
    work += sign * Math.min(commits - heldBack, MOST_WORK_PER_TENANT);
  }

  /**
   * For a commit that was never held back. The room settles where half of them are prompt, but room
   * that is hardly used can't be what delays them.
   */
  void onDecided(long tookMs) {
    int step = 2 * work < room ? Integer.signum(USUAL_ROOM - room) : tookMs <= PROMPT_MS ? 1 : -1;
    room = Math.max(LEAST_ROOM, room + step);
  }

  /** How long a new commit of that tenant must stay away, if it can't be let in now. */
  OptionalInt delayFor(TenantId tenant, boolean hasQueue, long nowMs) {
    long backMs = expectedBackMs.getOrDefault(tenant, 0L);
    boolean busy = hasQueue || backMs > nowMs;
    // Commits that are held back are no work, but they take memory.
    if (work < room * (busy ? BUSY_SHARE : 1) && undecided <= mostCalls / (busy ? 16 : 8)) {
      return OptionalInt.empty();
    }
    int delayMs = busy ? nextTurn(nowMs) : Answers.RETRY_AFTER_MS;
    expectedBackMs.putLast(tenant, Math.max(backMs, nowMs + delayMs));
    if (expectedBackMs.size() > mostCalls) {
      expectedBackMs.pollFirstEntry();
    }
    return OptionalInt.of(delayMs);
  }

  private int nextTurn(long nowMs) {
    lastTurnMs =
        Math.clamp(
            lastTurnMs + PROMPT_MS / (BUSY_SHARE * room),
            (double) (nowMs + Answers.RETRY_AFTER_MS),
            (double) (nowMs + LONGEST_RETRY_MS));
    return (int) (lastTurnMs - nowMs);
  }
}

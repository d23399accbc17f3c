package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Answers;
import dev.hitless.policy.TenantId;
import java.util.LinkedHashMap;
import java.util.OptionalInt;

/**
 * Lets in as much work as this owner does in half a second, so that what is let in is done promptly
 * on any machine. Beyond that, tenants are given turns. All of a tenant's commits come back at its
 * turn and share a wave, so a tenant that sends little waits one short round at most.
 *
 * <p>Work is counted in commits that share a wave.
 */
final class Throttle {
  private static final int PROMPT_MS = 500;
  private static final int LONGEST_RETRY_MS = 10_000;
  private static final int WORK_OF_A_WAVE = 4;

  private static final int STEP = WORK_OF_A_WAVE / 2;

  /** Enough for what arrives during an election, which says nothing of the machine's speed. */
  private static final int USUAL_ROOM = 400 * WORK_OF_A_WAVE;

  /** After a cold start all that has waited comes at once, at a process with no compiled code. */
  private static final int FIRST_ROOM = 128 * WORK_OF_A_WAVE;

  private static final int LEAST_ROOM = 32 * WORK_OF_A_WAVE;

  /** With less than this under way, a lag is only the echo of a pause. */
  private static final int BUSY_WORK = 8 * WORK_OF_A_WAVE;

  /** It and the wave before it each wait for the deciding thread four times; the rest is slack. */
  private static final int LAGS_OF_A_COMMIT = 12;

  /** So that no tenant fills the room by itself. */
  private static final int MOST_COUNTED_PER_TENANT = 32;

  /** The part of the room, and of the pace, for tenants that have been turned away lately. */
  private static final double RETURNING_SHARE = 0.75;

  private final int mostCalls;
  private final LinkedHashMap<TenantId, Long> turnsMs = new LinkedHashMap<>();
  private int undecided;
  private int work;
  private int room = FIRST_ROOM;
  private double lastTurnMs;

  Throttle(int mostCalls) {
    this.mostCalls = mostCalls;
  }

  /** Adds a tenant's undecided commits, or with a sign of -1 takes them away. */
  void count(int commits, int heldBack, int sign) {
    undecided += sign * commits;
    if (commits > heldBack) {
      work += sign * (WORK_OF_A_WAVE - 1 + Math.min(commits - heldBack, MOST_COUNTED_PER_TENANT));
    }
  }

  /**
   * For a commit that was never held back. The room settles where half of them are prompt, but room
   * that is hardly used can't be what delays them.
   */
  void onDecided(long tookMs) {
    if (2 * work < room) {
      room += Integer.signum(USUAL_ROOM - room) * STEP;
    } else if (tookMs <= PROMPT_MS) {
      room += STEP;
    } else {
      // The later they are, the nearer the next ones are to their deadlines.
      room = (int) Math.max(LEAST_ROOM, room - STEP * (tookMs / PROMPT_MS));
    }
  }

  /** Whether a commit with that much time left would only be let in to miss its deadline. */
  boolean isHopeless(long timeoutMs, long lagMs) {
    return work >= BUSY_WORK && lagMs > PROMPT_MS / 2 && timeoutMs < LAGS_OF_A_COMMIT * lagMs;
  }

  /** How long a new commit of that tenant must stay away, if it can't be let in now. */
  OptionalInt delayFor(TenantId tenant, boolean hasQueue, long nowMs) {
    long turnMs = turnsMs.getOrDefault(tenant, Long.MIN_VALUE);
    boolean returning = turnMs > nowMs - LONGEST_RETRY_MS;
    // Commits that are held back are no work, but they take memory.
    if (work < room * (returning && !hasQueue ? RETURNING_SHARE : 1)
        && undecided <= mostCalls / (hasQueue ? 16 : 8)) {
      return OptionalInt.empty();
    }
    if (turnMs > nowMs) {
      book(1, nowMs);
    } else {
      turnMs = returning ? book(WORK_OF_A_WAVE, nowMs) : nowMs + Answers.RETRY_AFTER_MS;
      turnsMs.putLast(tenant, turnMs);
      if (turnsMs.size() > mostCalls) {
        turnsMs.pollFirstEntry();
      }
    }
    return OptionalInt.of((int) Math.max(turnMs - nowMs, Answers.RETRY_AFTER_MS));
  }

  /** Returns when that much more work can be done, after all that has been promised a turn. */
  private long book(int more, long nowMs) {
    lastTurnMs =
        Math.clamp(
            lastTurnMs + more * PROMPT_MS / (RETURNING_SHARE * room),
            (double) (nowMs + Answers.RETRY_AFTER_MS),
            (double) (nowMs + LONGEST_RETRY_MS));
    return (long) lastTurnMs;
  }
}

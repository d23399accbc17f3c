package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Answers;
import dev.hitless.policy.TenantId;
import java.util.LinkedHashMap;
import java.util.OptionalInt;

/**
 * Lets in as much work as this owner does in half a second, so that what is let in is done promptly
 * on any machine. Beyond that, tenants are given turns. All of a tenant's commits come back at its
 * turn and share a wave, and the less it has asked for, the sooner that is.
 *
 * <p>Work is counted in commits that share a wave.
 */
final class Throttle {
  private static final int PROMPT_MS = 500;
  private static final int LONGEST_RETRY_MS = 10_000;
  private static final int WORK_OF_A_WAVE = 4;

  /** Enough for what arrives during an election, which says nothing of the machine's speed. */
  private static final int USUAL_ROOM = 400 * WORK_OF_A_WAVE;

  private static final int LEAST_ROOM = 32 * WORK_OF_A_WAVE;

  /** So that no tenant fills the room by itself. */
  private static final int MOST_COUNTED_PER_TENANT = 32;

  /** A tenant that has been turned away this often without a long break is part of the flood. */
  private static final int FLOODING_CALLS = 8;

  /** The part of the room, and of the pace, that the flood may take. */
  private static final double FLOOD_SHARE = 0.75;

  private record Turn(long atMs, int callsShed) {}

  private final int mostCalls;
  private final LinkedHashMap<TenantId, Turn> turns = new LinkedHashMap<>();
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
    if (commits > heldBack) {
      work += sign * (WORK_OF_A_WAVE - 1 + Math.min(commits - heldBack, MOST_COUNTED_PER_TENANT));
    }
  }

  /**
   * For a commit that was never held back. The room settles where half of them are prompt, but room
   * that is hardly used can't be what delays them.
   */
  void onDecided(long tookMs) {
    int step = 2 * work < room ? Integer.signum(USUAL_ROOM - room) : tookMs <= PROMPT_MS ? 1 : -1;
    room = Math.max(LEAST_ROOM, room + step * WORK_OF_A_WAVE / 2);
  }

  /** How long a new commit of that tenant must stay away, if it can't be let in now. */
  OptionalInt delayFor(TenantId tenant, boolean hasQueue, long nowMs) {
    Turn last = turns.get(tenant);
    if (last == null || last.atMs() < nowMs - LONGEST_RETRY_MS) {
      last = new Turn(nowMs, 0);
    }
    double share = last.callsShed() >= FLOODING_CALLS && !hasQueue ? FLOOD_SHARE : 1;
    // Commits that are held back are no work, but they take memory.
    if (work < room * share && undecided <= mostCalls / (hasQueue ? 16 : 8)) {
      return OptionalInt.empty();
    }
    Turn next = after(last, nowMs);
    turns.putLast(tenant, next);
    if (turns.size() > mostCalls) {
      turns.pollFirstEntry();
    }
    return OptionalInt.of((int) Math.max(next.atMs() - nowMs, Answers.RETRY_AFTER_MS));
  }

  private Turn after(Turn last, long nowMs) {
    int shed = Math.min(last.callsShed() + 1, LONGEST_RETRY_MS / Answers.RETRY_AFTER_MS);
    if (last.atMs() > nowMs) {
      book(1, nowMs);
      return new Turn(last.atMs(), shed);
    }
    long latestMs = nowMs + (long) shed * Answers.RETRY_AFTER_MS;
    return new Turn(Math.min(book(WORK_OF_A_WAVE, nowMs), latestMs), shed);
  }

  /** Returns when that much more work can be done, after all that has been promised a turn. */
  private long book(int more, long nowMs) {
    lastTurnMs =
        Math.clamp(
            lastTurnMs + more * PROMPT_MS / (FLOOD_SHARE * room),
            (double) (nowMs + Answers.RETRY_AFTER_MS),
            (double) (nowMs + LONGEST_RETRY_MS));
    return (long) lastTurnMs;
  }
}

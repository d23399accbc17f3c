package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Answers;
import dev.hitless.controller.reach.Surroundings;
import dev.hitless.policy.TenantId;
import java.util.LinkedHashMap;
import java.util.OptionalInt;

/**
 * Lets in as many new commits as this owner decides in half a second, so that what is let in is
 * done promptly on any machine. The rest are told when to come back, one after another, at a pace
 * that leaves room for the tenants that have no part in the flood.
 */
final class Throttle {
  private static final double MOST_DELAY_MS = 500;
  private static final int LONGEST_RETRY_MS = 10_000;

  /** The part of the room, and of the pace, that tenants with commits pending may take. */
  private static final double BUSY_SHARE = 0.75;

  /** A tenant's commits share waves, so a long queue is hardly more work than a short one. */
  private static final int MOST_WORK_PER_TENANT = 32;

  private final Surroundings around;
  private final LinkedHashMap<TenantId, Long> expectedBackMs = new LinkedHashMap<>();
  private int undecided;
  private int work;
  private double decidedLately;
  private long decayedMs;
  private double lastTurnMs;

  Throttle(Surroundings around) {
    this.around = around;
  }

  /** Adds a tenant's undecided commits, or with a sign of -1 takes them away. */
  void count(Backlog backlog, int sign) {
    undecided += sign * backlog.size();
    work += sign * Math.min(backlog.notHeldBack(), MOST_WORK_PER_TENANT);
  }

  void onDecided(int commits) {
    decay();
    decidedLately += commits;
  }

  /** How long a new commit of that tenant must stay away, if it can't be let in now. */
  OptionalInt delayFor(TenantId tenant, Backlog backlog) {
    long nowMs = around.nowMs();
    int mostCalls = around.tuning().mostCalls();
    boolean busy = backlog.size() > 0 || expectedBackMs.getOrDefault(tenant, 0L) > nowMs;
    decay();
    // An owner that has been idle, or without a ledger, can do more than it has done lately.
    double room = Math.max(decidedLately, mostCalls / 40);
    // Commits that are held back are no work, but they take memory.
    if (work <= room * (busy ? BUSY_SHARE : 1) && undecided <= mostCalls / (busy ? 16 : 8)) {
      return OptionalInt.empty();
    }
    int delayMs = busy ? nextTurn(room) : Answers.RETRY_AFTER_MS;
    expectedBackMs.putLast(
        tenant, Math.max(nowMs + delayMs, expectedBackMs.getOrDefault(tenant, 0L)));
    if (expectedBackMs.size() > mostCalls) {
      expectedBackMs.pollFirstEntry();
    }
    return OptionalInt.of(delayMs);
  }

  private int nextTurn(double room) {
    long nowMs = around.nowMs();
    lastTurnMs =
        Math.clamp(
            lastTurnMs + MOST_DELAY_MS / (BUSY_SHARE * Math.max(1, room)),
            (double) (nowMs + Answers.RETRY_AFTER_MS),
            (double) (nowMs + LONGEST_RETRY_MS));
    return (int) (lastTurnMs - nowMs);
  }

  /** At a steady pace, this leaves the sum at what is decided in {@link #MOST_DELAY_MS}. */
  private void decay() {
    long elapsedMs = around.nowMs() - decayedMs;
    if (elapsedMs > 0) {
      decidedLately *= StrictMath.exp(-elapsedMs / MOST_DELAY_MS);
      decayedMs += elapsedMs;
    }
  }
}

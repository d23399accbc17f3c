package dev.hitless.controller.core.health;

/**
 * Follows one controller's pace through time, so that its {@link Share} is what it can carry. Every
 * change costs an epoch, so each needs seconds of evidence, and a relapse doubles the wait for the
 * next rise. See journal/decisions/shares-follow-the-pace.md.
 */
final class ShareDamper {
  /** How its rounds of writes compare with the others'. */
  enum Pace {
    /** No controller has enough work to tell. */
    IDLE,
    /** As quick as theirs, or there is too little work to compare them. */
    EVEN,
    /** Slower, but not by enough to lose anything. */
    UNCLEAR,
    /** Far slower, perhaps because it has more to do or its code is cold. */
    BUSY,
    SLOW
  }

  private static final long SLOW_FOR_MS = 10_000;

  /** Long enough for {@link Symptom#SLOW_ROUNDS} to show again. */
  private static final long FIRST_TRIAL_MS = 5_000;

  /** From the end of a rehearsal. Its first shards come, and its first rounds are reported. */
  private static final long NEWCOMERS_TRIAL_MS = 3_000;

  /** One that passes that trial within this time needs no step between. */
  private static final long PROMPT_MS = 2 * NEWCOMERS_TRIAL_MS;

  private static final int MAX_DOUBLINGS = 7;

  /** One that was only slower has had no probation, so its first trial is that much longer. */
  private static final int DOUBLINGS_WITHOUT_PROBATION = 2;

  private static final long RELAPSE_WITHIN_MS = 120_000;

  /** A moment that speaks against a change undoes this many that spoke for it. */
  private static final int DOUBT_FACTOR = 3;

  private Share share = Share.WHOLE;
  private long slowMs;
  private long provenMs;
  private long observedMs;
  private long roseMs = Long.MIN_VALUE / 2;
  private boolean hasRisen;
  private int doublings;

  /** Nothing counts against it, but it has yet to carry a whole share since its rehearsal. */
  private boolean isNewcomer;

  private long rehearsedMs;

  Share share() {
    return share;
  }

  /** A rehearsal on a crowded machine may leave its code nearly as cold as it was. */
  void onRehearsing(long nowMs) {
    share = Share.FEW;
    isNewcomer = true;
    rehearsedMs = nowMs;
    observedMs = nowMs;
    provenMs = 0;
  }

  /**
   * @param wasRelieved it has lost all its shards for slowness, or is on probation for that
   */
  void observe(Pace pace, boolean wasRelieved, long nowMs) {
    long passedMs = nowMs - observedMs;
    observedMs = nowMs;
    boolean keepsPace =
        pace == Pace.IDLE || pace == Pace.EVEN || (isNewcomer && pace == Pace.UNCLEAR);
    slowMs = counted(slowMs, pace == Pace.SLOW, passedMs);
    provenMs = counted(provenMs, keepsPace, passedMs);
    if (wasRelieved) {
      lower(Share.FEW, 0, nowMs);
    } else if (slowMs >= SLOW_FOR_MS) {
      lower(share.smaller(), DOUBLINGS_WITHOUT_PROBATION, nowMs);
    } else if (isNewcomer && (pace == Pace.IDLE || provenMs >= NEWCOMERS_TRIAL_MS)) {
      raise(pace == Pace.IDLE || nowMs - rehearsedMs <= PROMPT_MS, nowMs);
    } else if (share != Share.WHOLE && provenMs >= FIRST_TRIAL_MS << doublings) {
      // Without work, a step between would cost an epoch and show nothing.
      raise(pace == Pace.IDLE, nowMs);
    }
  }

  private static long counted(long soFarMs, boolean holds, long passedMs) {
    return holds ? soFarMs + passedMs : Math.max(0, soFarMs - DOUBT_FACTOR * passedMs);
  }

  private void raise(boolean allTheWay, long nowMs) {
    share = allTheWay ? Share.WHOLE : share.larger();
    roseMs = nowMs;
    hasRisen = !isNewcomer;
    isNewcomer &= share != Share.WHOLE;
    provenMs = 0;
  }

  private void lower(Share to, int leastDoublings, long nowMs) {
    if (share == Share.WHOLE && nowMs - roseMs >= RELAPSE_WITHIN_MS) {
      doublings = 0;
    } else if (hasRisen) {
      doublings++;
    }
    doublings = Math.clamp(doublings, leastDoublings, MAX_DOUBLINGS);
    hasRisen = false;
    isNewcomer = false;
    share = to;
    slowMs = 0;
    provenMs = 0;
  }

  /** What it could carry before a restart says nothing of the new process. */
  void forget(long nowMs) {
    share = Share.WHOLE;
    slowMs = 0;
    observedMs = nowMs;
    hasRisen = false;
    isNewcomer = false;
    doublings = 0;
  }
}

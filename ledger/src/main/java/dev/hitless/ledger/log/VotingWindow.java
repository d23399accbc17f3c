package dev.hitless.ledger.log;

import java.time.Duration;

/**
 * Lets a candidate count only votes that were all cast within one election time-out. The start gate
 * relies on that, and Ratis's own timer doesn't ensure it if the candidate is paused.
 */
final class VotingWindow {
  private final long lengthNanos;
  private long term = -1;
  private long openedNanos;

  VotingWindow(Duration length) {
    lengthNanos = length.toNanos();
  }

  /** Called before each request for a vote. The first of a term opens its window. */
  synchronized void asking(long electionTerm, long nowNanos) {
    if (electionTerm > term) {
      term = electionTerm;
      openedNanos = nowNanos;
    }
  }

  synchronized boolean isOpen(long electionTerm, long nowNanos) {
    return electionTerm == term && nowNanos - openedNanos <= lengthNanos;
  }
}

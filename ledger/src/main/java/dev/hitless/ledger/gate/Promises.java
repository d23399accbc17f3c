package dev.hitless.ledger.gate;

import java.util.function.Predicate;

/**
 * How far a member has bound itself. A vote needs no place here, since after any start the gate
 * allows votes only in later terms.
 *
 * @param term no lower than any in which it has voted or followed
 * @param entry no earlier than any that it has acknowledged, or counted as a leader
 */
public record Promises(long term, LogPosition entry) {
  /** Whether a disk with that term, and those entries, lets the member keep them. */
  public boolean areKeptBy(long storedTerm, Predicate<LogPosition> isStored) {
    return storedTerm >= term && isStored.test(entry);
  }
}

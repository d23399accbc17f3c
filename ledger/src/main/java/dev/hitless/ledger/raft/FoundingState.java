package dev.hitless.ledger.raft;

/** Whether a new cluster can be founded, by one member's last roll call. */
public enum FoundingState {
  /** A member has not answered, and it may hold a ledger. */
  INCOMPLETE,
  /** All are empty, but they disagree on who the founders are, and could elect two leaders. */
  LISTS_DIFFER,
  /** All have answered from empty folders. */
  POSSIBLE,
  /** A member holds a ledger. */
  LEDGER_EXISTS
}

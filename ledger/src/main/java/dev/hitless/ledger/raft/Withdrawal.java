package dev.hitless.ledger.raft;

import java.util.Optional;

/** Lets its author take a record back. The log asks each time that it is about to send it. */
public interface Withdrawal {
  Withdrawal NEVER = Optional::empty;

  /** The small record that is to go in its place, if it is no longer wanted. */
  Optional<byte[]> substitute();
}

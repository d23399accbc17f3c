package dev.hitless.ledger.raft;

import org.jspecify.annotations.Nullable;

/** Why this member can't go on. The message is written for the operator. */
public sealed class LogFailure extends Exception {
  private static final long serialVersionUID = 1;

  LogFailure(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** An end that an operator has asked for, so nobody should start this member again. */
  public static final class Removal extends LogFailure {
    private static final long serialVersionUID = 1;

    Removal(String name) {
      super("the ledger has shut down, because " + name + " was removed from the cluster", null);
    }
  }
}

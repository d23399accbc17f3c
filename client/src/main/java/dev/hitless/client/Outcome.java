package dev.hitless.client;

import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.Problem;

/** What became of a commit. */
public sealed interface Outcome {
  /**
   * Durable. The state is short of the one that was waited for if its time ran out first, or if it
   * lacks only switches that are isolated, evicted or long silent.
   */
  record Committed(CommitStatus status) implements Outcome {
    /** Whether every packet that enters now is handled under this version or a later one. */
    public boolean isInForce() {
      return status.getState() == CommitState.IN_FORCE
          || status.getState() == CommitState.COLLECTED;
    }

    /**
     * Whether that is true only of the packets that don't enter at one of the status's pending
     * switches. Each of those gets the version when it is back.
     */
    public boolean isInForceElsewhere() {
      return status.getInForceElsewhere();
    }
  }

  /**
   * No attempt has taken or will take effect. A denial (unauthenticated, forbidden, not found) or a
   * reused request id speaks for this call's attempts only, not for earlier uses of the request id.
   */
  record Refused(Problem problem) implements Outcome {}

  /** It takes effect everywhere or nowhere. Ask again under the problem's request id. */
  record Unknown(Problem problem) implements Outcome {}
}

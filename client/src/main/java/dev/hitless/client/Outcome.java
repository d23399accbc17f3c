package dev.hitless.client;

import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.Problem;

/** What became of a commit. */
public sealed interface Outcome {
  /** Durable. If its time ran out first, the state is short of the one that was waited for. */
  record Committed(CommitStatus status) implements Outcome {}

  /**
   * No attempt has taken or will take effect. A denial (unauthenticated, forbidden, not found) or a
   * reused request id speaks for this call's attempts only, not for earlier uses of the request id.
   */
  record Refused(Problem problem) implements Outcome {}

  /** It takes effect everywhere or nowhere. Ask again under the problem's request id. */
  record Unknown(Problem problem) implements Outcome {}
}

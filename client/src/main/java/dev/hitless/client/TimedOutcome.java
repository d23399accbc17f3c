package dev.hitless.client;

import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.TimeSpent;
import java.util.List;

/**
 * What became of a commit, and where its time went.
 *
 * @param attempts in the order in which they were sent; of very many, the first and the last ones
 */
public record TimedOutcome(Outcome outcome, List<Attempt> attempts) {
  /** Empty if no controller answered. */
  public TimeSpent atControllers() {
    return switch (outcome) {
      case Outcome.Committed(CommitStatus status) -> status.getTimeSpent();
      case Outcome.Refused(Problem problem) -> problem.getTimeSpent();
      case Outcome.Unknown(Problem problem) -> problem.getTimeSpent();
    };
  }
}

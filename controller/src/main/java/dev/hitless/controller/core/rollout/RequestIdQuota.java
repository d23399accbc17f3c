package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.peer.Answer;
import java.util.Optional;

/**
 * Bounds what a tenant's request ids take on disk, which must all be remembered for a day. Commits
 * and refusals have room of their own, so that a flood of refusals stops no commit. An automatic
 * rollback is never held up.
 */
record RequestIdQuota(Archive archive, Retention limits) {
  static RequestIdQuota of(Ledger ledger, CoreSettings coreSettings) {
    return new RequestIdQuota(ledger.archive(), coreSettings.retention());
  }

  /**
   * Anybody can think of more names, so what has no tenant counts against the token. So does what
   * concerns a tenant that is charged to one.
   */
  static String accountOf(Tenant tenant, Provenance request) {
    if (!tenant.chargedTo().isEmpty()) {
      return "token " + tenant.chargedTo();
    }
    return tenant.version().equals(Version.NONE)
        ? "token " + request.getAuthor()
        : tenant.id().value();
  }

  Optional<Blocker> obstacleToCommit(Tenant tenant, String requestId) {
    return archive.usage(tenant.id().value()).getCommitBytes() < limits.getCommitIdBytes()
            || Rollback.isReserved(requestId)
        ? Optional.empty()
        : Optional.of(
            Blocker.lasting(
                Refusal.Reason.QUOTA,
                "the request ids of this tenant's commits of the last day take all the room that they may. Wait for some to expire, or have --max-commit-id-bytes raised"));
  }

  /**
   * The answer in place of a refusal that there is no room to record. Only a record could promise
   * that the request never takes effect, so its outcome stays unknown.
   */
  Optional<Answer> inPlaceOfRefusal(String account, String requestId, String why) {
    return unlessBelow(limits.getRefusalBytes(), account, requestId, why);
  }

  /** Cancellations have as much room again, so that a flood of refusals stops none. */
  Optional<Answer> inPlaceOfCancellation(String account, String requestId) {
    long limit = limits.getRefusalBytes();
    return unlessBelow(Math.max(limit, 2 * limit), account, requestId, "cancelled");
  }

  private Optional<Answer> unlessBelow(long limit, String account, String requestId, String why) {
    return archive.usage(account).getRefusalBytes() < limit || Rollback.isReserved(requestId)
        ? Optional.empty()
        : Optional.of(
            CallAnswers.undecided(
                "the refusals of %s in the last day take all the room that they may (--max-refusal-bytes), so this one can't be recorded. Valid changes still commit. It would be: %s"
                    .formatted(account, why),
                CallAnswers.MAX_RETRY_AFTER_MS));
  }
}

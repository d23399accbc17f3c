package dev.hitless.controller.core.rollout;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Step;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which of a tenant's requests are refused as cancelled: those that a call asks for, and
 * those whose token is revoked. It remembers nothing. The call waits until the ledger has an
 * outcome for the id, and is sent again to a new owner like any other.
 */
record Cancellations(
    LedgerReplica replica, PendingCommits pendingCommits, Endings endings, CommitWaiters waiters) {
  private static final String REVOKED =
      "its token was revoked while it waited. Send it with another token and request id";

  /**
   * If one of them is in the open wave, the others in it stay in the backlog, and are begun again.
   */
  void refuseCancelled(Tenant tenant) {
    Map<String, String> reasons = new LinkedHashMap<>();
    for (Step step : tenant.open().map(Wave::steps).orElse(List.of())) {
      if (replica.ledger().lacksToken(step.getTokenKey())) {
        reasons.put(step.getRequestId(), REVOKED);
      }
    }
    for (PendingCommit pendingCommit : pendingCommits.requests()) {
      // Without a read, the token might only be newer than this copy of the ledger.
      if (replica.ledger().lacksToken(pendingCommit.call().getTokenKey())
          && pendingCommits.isFresh(pendingCommit)) {
        reasons.put(pendingCommit.id(), REVOKED);
      }
    }
    waiters
        .cancellations()
        .forEach(
            (requestId, by) -> {
              if (pendingCommits.isUnderWay(tenant, requestId)) {
                reasons.putIfAbsent(requestId, "it was cancelled by " + by);
              } else {
                refuseInAdvance(tenant, requestId, by);
              }
            });
    reasons.forEach((requestId, why) -> pendingCommits.refuse(tenant, requestId, cancelled(why)));
  }

  /** The request may be with its client, or with a controller that is looking for the new owner. */
  private void refuseInAdvance(Tenant tenant, String requestId, String by) {
    ByteString fingerprint =
        replica
            .ledger()
            .archive()
            .recorded(tenant.id(), requestId)
            .map(Outcome::getFingerprint)
            .orElse(ByteString.EMPTY);
    endings.refuse(
        tenant,
        requestId,
        fingerprint,
        Provenance.newBuilder().setAuthor(by).build(),
        cancelled("it was cancelled by " + by + " while it was in no queue"));
  }

  /**
   * Whether that is the refusal of a request that never came, which any change under its id gets.
   */
  static boolean isInAdvance(Outcome outcome) {
    return outcome.getFingerprint().isEmpty()
        && outcome.getRefusal().getReason() == Refusal.Reason.CANCELLED;
  }

  private static Refusal cancelled(String why) {
    return Refusal.newBuilder().setReason(Refusal.Reason.CANCELLED).setMessage(why).build();
  }
}

package dev.hitless.ledger.state;

import dev.hitless.policy.Version;
import dev.hitless.protocol.Sha256;
import dev.hitless.wire.ledger.ConfirmWindow;
import dev.hitless.wire.ledger.Refusal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * The undoing of an unconfirmed version: go back to an earlier version's policy after the window.
 */
public record Rollback(Version unconfirmed, Version to, ConfirmWindow window) {
  private static final Pattern REQUEST_IDS = Pattern.compile("unconfirmed-\\d+-");

  /** Whether it could be taken for some tenant's rollback, so that no client may use it. */
  public static boolean isReserved(String requestId) {
    return REQUEST_IDS.matcher(requestId).lookingAt();
  }

  /** The request id under which an owner attempts it. A refusal raises the revision. */
  public String requestId(long tenantRevision) {
    return prefix() + tenantRevision;
  }

  /** What stands for a request id among those that a commit has overtaken. */
  public static long hashOf(String requestId) {
    return ByteBuffer.wrap(Sha256.of(requestId.getBytes(StandardCharsets.UTF_8))).getLong();
  }

  public boolean isAttemptedBy(String requestId) {
    return requestId.startsWith(prefix());
  }

  /**
   * What a lack of room or of an attachment means for an attempt: it waits, and if it runs out of
   * time the next one follows.
   */
  public static Blocker waitingOut(Refusal lack) {
    return Blocker.passing(Refusal.Reason.TIMED_OUT, lack.getMessage());
  }

  /** Whether this refusal ends the attempts, as it does if the old policy has become invalid. */
  public boolean isGivenUpAt(String requestId, Refusal refusal) {
    return isAttemptedBy(requestId)
        && refusal.getReason() != Refusal.Reason.SWITCH_UNREACHABLE
        && refusal.getReason() != Refusal.Reason.TIMED_OUT;
  }

  private String prefix() {
    return "unconfirmed-" + unconfirmed + "-";
  }
}

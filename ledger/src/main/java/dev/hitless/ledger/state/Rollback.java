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

  /** How long after the window it waits for room or an attachment that is in lasting use. */
  private static final long PATIENCE_MS = 300_000;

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
   * time the next one follows. Only a lasting obstacle ends that, and only after some minutes.
   */
  public Blocker waitingOut(Blocker obstacle, long ageMs) {
    return obstacle.passing() || ageMs < window.getEndAgeMs() + PATIENCE_MS
        ? Blocker.passing(Refusal.Reason.TIMED_OUT, obstacle.refusal().getMessage())
        : obstacle;
  }

  /**
   * Whether this refusal ends the attempts. Waiting longer helps only with what is known to pass;
   * otherwise the rollback would strike whenever the obstacle went, perhaps weeks later.
   */
  public boolean isGivenUpAt(String requestId, Refusal refusal) {
    return isAttemptedBy(requestId)
        && refusal.getReason() != Refusal.Reason.SWITCH_UNREACHABLE
        && refusal.getReason() != Refusal.Reason.TIMED_OUT;
  }

  private String prefix() {
    return "unconfirmed-" + unconfirmed + "-";
  }
}

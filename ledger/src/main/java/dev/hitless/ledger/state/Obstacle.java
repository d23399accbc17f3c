package dev.hitless.ledger.state;

import dev.hitless.wire.ledger.Refusal;

/**
 * Why a change can't begin.
 *
 * @param refusal what to tell the operator, at once or at the deadline
 * @param passing whether it is worth waiting for
 */
public record Obstacle(Refusal refusal, boolean passing) {
  public static Obstacle lasting(Refusal.Reason reason, String message) {
    return new Obstacle(Refusal.newBuilder().setReason(reason).setMessage(message).build(), false);
  }

  public static Obstacle passing(Refusal.Reason reason, String message) {
    return new Obstacle(lasting(reason, message).refusal(), true);
  }
}

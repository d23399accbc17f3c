package dev.hitless.ledger.log;

/** A handover, or a change of members, was not made. The message is written for the operator. */
public final class MembershipRefused extends RuntimeException {
  private static final long serialVersionUID = 1;

  MembershipRefused(String message) {
    super(message);
  }
}

package dev.hitless.ledger.gate;

/**
 * What one member says of itself in a roll call.
 *
 * @param term the highest term that it knows of
 * @param leads it believes that it is the leader of that term
 * @param overridden an operator has told it to start without the missing voters
 * @param intact see {@link StartGate#intact}
 */
public record MemberReport(
    String member,
    StartPhase phase,
    long term,
    boolean leads,
    LogPosition log,
    Voters voters,
    boolean overridden,
    boolean intact) {
  /** Whether it is known to remember all that it has promised. */
  public boolean isTrusted() {
    return intact || phase == StartPhase.OPEN;
  }

  /**
   * A member that is shut and has no proof takes no other's word for a forced start. Its disk may
   * have forgotten that the other's certificate is revoked.
   */
  public boolean mayJoinAForcedStart() {
    return overridden || intact || phase != StartPhase.SHUT;
  }
}

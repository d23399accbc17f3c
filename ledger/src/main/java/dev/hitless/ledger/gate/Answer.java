package dev.hitless.ledger.gate;

import java.util.Optional;

/**
 * What one member says of itself in a roll call.
 *
 * @param term the highest term that it knows of
 * @param leads it believes that it is the leader of that term
 * @param overridden an operator has told it to start without the missing voters
 * @param askersStop the stop that the asker's previous start left with this member
 */
public record Answer(
    String member,
    Phase phase,
    long term,
    boolean leads,
    LogPosition log,
    Voters voters,
    boolean overridden,
    Optional<CleanStop> askersStop) {

  public Answer(
      String member,
      Phase phase,
      long term,
      boolean leads,
      LogPosition log,
      Voters voters,
      boolean overridden) {
    this(member, phase, term, leads, log, voters, overridden, Optional.empty());
  }

  public Answer with(Optional<CleanStop> stop) {
    return new Answer(member, phase, term, leads, log, voters, overridden, stop);
  }
}

package dev.hitless.ledger.gate;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps the clean stops that other members left with this one, and shows each to the member's next
 * start only: a later start may have promised more since. Confined to one thread. It is in memory,
 * because a disk could bring back a stop that has been used.
 */
public final class StopWitness {
  /**
   * What this member adds to its answer to a roll call.
   *
   * @param ticket lets the asker leave its own stop here, until another start of it is heard from
   */
  public record Reply(long ticket, Optional<CleanStop> previousStop) {}

  private record Start(long id, Reply reply) {}

  private final Map<String, Start> latestStarts = new HashMap<>();
  private final Map<String, CleanStop> stops = new HashMap<>();
  private long nextTicket;

  /** No other start of this member may give out the same tickets. */
  public StopWitness(long firstTicket) {
    nextTicket = firstTicket;
  }

  public Reply onRollCall(String asker, long startId, Voters voters) {
    // Other voters may let the member start, and commit, unseen by its witnesses.
    stops.values().removeIf(stop -> !stop.voters().equals(voters));
    Start latest = latestStarts.get(asker);
    if (latest == null || latest.id() != startId) {
      latest =
          new Start(startId, new Reply(nextTicket++, Optional.ofNullable(stops.remove(asker))));
      latestStarts.put(asker, latest);
    }
    return latest.reply();
  }

  /** Returns false, and keeps nothing, if the member may have started again since. */
  public boolean onStop(String member, long ticket, CleanStop stop) {
    Start latest = latestStarts.get(member);
    boolean isCurrent = latest != null && latest.reply().ticket() == ticket;
    if (isCurrent) {
      stops.put(member, stop);
    }
    return isCurrent;
  }
}

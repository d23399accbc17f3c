package dev.hitless.simulation.gate;

import dev.hitless.ledger.gate.LogPosition;
import java.util.ArrayList;
import java.util.List;

/**
 * What a member has promised and stored. Immutable, so an old one can be put back.
 *
 * @param votedFor empty if it has not voted in this term
 */
record RaftDisk(long term, String votedFor, List<Entry> log) {
  static final RaftDisk EMPTY = new RaftDisk(0, "", List.of());

  /** An entry of the log, and the start of a member that proposed it. */
  record Entry(long term, int proposer) {}

  LogPosition position() {
    return log.isEmpty()
        ? LogPosition.EMPTY
        : new LogPosition(log.getLast().term(), log.size() - 1);
  }

  boolean has(LogPosition entry) {
    return entry.index() < log.size()
        && (entry.index() < 0 || log.get((int) entry.index()).term() == entry.term());
  }

  RaftDisk voting(long inTerm, String candidate) {
    return new RaftDisk(inTerm, candidate, log);
  }

  RaftDisk appending(int proposer) {
    var longer = new ArrayList<>(log);
    longer.add(new Entry(term, proposer));
    return new RaftDisk(term, votedFor, longer);
  }

  /** An append carries the leader's whole log; a late one must not shorten what follows it. */
  RaftDisk following(List<Entry> leaders) {
    return startsWith(log, leaders) ? this : new RaftDisk(term, votedFor, leaders);
  }

  static boolean startsWith(List<Entry> log, List<Entry> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }
}

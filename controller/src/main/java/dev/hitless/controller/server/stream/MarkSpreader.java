package dev.hitless.controller.server.stream;

import dev.hitless.wire.agent.Mark;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;

/**
 * Tells the agents of the newest mark in turn. Any one of them can show that a ledger is old, so a
 * few in each turn are enough, however large the fabric and however many the commits.
 */
final class MarkSpreader {
  private static final int TOLD_IN_A_TURN = 2;

  /** It bounds the work of a turn in which the agents know the mark already. */
  private static final int VISITED_IN_A_TURN = 64;

  private final Collection<AgentConnection> agents;
  private volatile Mark newest = Mark.getDefaultInstance();
  private Iterator<AgentConnection> round = Collections.emptyIterator();

  /** Takes a live view, which may change while it is read. */
  MarkSpreader(Collection<AgentConnection> agents) {
    this.agents = agents;
  }

  /** Any thread. */
  void spread(Mark mark) {
    newest = mark;
  }

  /** For one thread. */
  void tellNext() {
    if (!round.hasNext()) {
      round = agents.iterator();
    }
    int told = 0;
    for (int visited = 0;
        visited < VISITED_IN_A_TURN && told < TOLD_IN_A_TURN && round.hasNext();
        visited++) {
      told += round.next().tellOf(newest) ? 1 : 0;
    }
  }
}

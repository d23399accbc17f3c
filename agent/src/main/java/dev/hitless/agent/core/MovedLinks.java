package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.LinkFrames.FabricWord;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.Mark;
import java.util.List;
import java.util.Optional;

/**
 * Lets an agent that hears no controller learn from its neighbour's that a link has moved to
 * another port of that neighbour. A link to another switch waits for a survey, since the routes
 * over it were made for the former one, and the new one may be distrusted.
 */
final class MovedLinks {
  private final SwitchId id;
  private final Outbox outbox;
  private final InstalledTables tables;

  MovedLinks(SwitchId id, Outbox outbox, InstalledTables tables) {
    this.id = id;
    this.outbox = outbox;
    this.tables = tables;
  }

  static boolean mayHaveMoved(CablingCheck cablingCheck) {
    return cablingCheck.isWrong()
        && Port.areOfOneSwitch(cablingCheck.closedFor(), cablingCheck.expected);
  }

  /** Answers the far agent, if that frame is its question. */
  void tell(PortFrame frame, Cable known, Mark since) {
    if (FabricWord.isAskedFor(frame.bytes())) {
      long own = new Port(id, frame.port()).address();
      var word = new FabricWord(own, known.getFarEnd(), since.getEpoch(), since.getPosition());
      outbox.emit(new Effect.SendFrames(List.of(new PortFrame(frame.port(), word.frame()))));
    }
  }

  /**
   * Whether the frame says that the port which has answered is the right one, by a newer record
   * than this agent or its switch has seen.
   */
  boolean isMovedBy(PortFrame frame, CablingCheck cablingCheck, Mark surveyed) {
    Optional<FabricWord> word = FabricWord.in(frame.bytes());
    return mayHaveMoved(cablingCheck)
        && word.filter(said -> said.from() == cablingCheck.closedFor())
            .filter(said -> said.linkedTo() == new Port(id, cablingCheck.port).address())
            .map(said -> Mark.newBuilder().setEpoch(said.epoch()).setPosition(said.position()))
            .map(Mark.Builder::build)
            .filter(mark -> InstalledTables.isNewer(mark, tables.mark()))
            .filter(mark -> InstalledTables.isNewer(mark, surveyed))
            .isPresent();
  }
}

package dev.hitless.agent.core;

import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.agent.core.tables.TableCopy;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.openflow.flow.Role;
import java.util.Optional;

/**
 * Passes what an agent knows of the tenants' entries to its successor, which so needn't read them.
 *
 * <p>The successor asks once its flow monitor runs, and hears of every later write. The predecessor
 * answers after a round trip to the switch, with no write under way, and so knows of every earlier
 * one. See journal/decisions/tables-handed-over.md.
 */
final class Handover {
  private final Outbox outbox;
  private final InstalledTables tables;
  private final DirtyPartitions dirtyPartitions;
  private final Identification identification;
  private boolean hasPredecessor;
  private boolean isAsked;

  Handover(
      Outbox outbox,
      InstalledTables tables,
      DirtyPartitions dirtyPartitions,
      Identification identification) {
    this.outbox = outbox;
    this.tables = tables;
    this.dirtyPartitions = dirtyPartitions;
    this.identification = identification;
  }

  void expectPredecessor() {
    hasPredecessor = true;
  }

  /** Fills the tables as far as a predecessor vouches for them, and suspects the rest. */
  void receive(Runnable then) {
    if (!hasPredecessor) {
      take(Optional.empty(), then);
      return;
    }
    outbox.ask(
        new Effect.RequestRole(Role.NO_CHANGE, 0),
        Event.RoleKnown.class,
        role ->
            outbox.ask(
                new Effect.AskPredecessor(),
                Event.TablesCopied.class,
                answer -> take(answer.copy().filter(copy -> isFromTheMaster(copy, role)), then)));
  }

  /** It may be of another switch, or of this one before a restart. */
  private boolean isFromTheMaster(TableCopy copy, Event.RoleKnown role) {
    return copy.datapath().equals(identification.datapath())
        && copy.generation() == role.state().generation();
  }

  private void take(Optional<TableCopy> copy, Runnable then) {
    if (copy.isPresent()) {
      tables.fillFrom(copy.get());
      copy.get().unvouched().forEach(dirtyPartitions::add);
      dirtyPartitions.add(TablePartition.FIXTURES);
    } else {
      dirtyPartitions.addAll();
    }
    then.run();
  }

  void onAsked() {
    isAsked = true;
  }

  /** Whether it has begun a request. */
  boolean takeTurn(long generation) {
    if (!isAsked) {
      return false;
    }
    isAsked = false;
    outbox.confirmMaster(() -> outbox.emit(new Effect.TellSuccessor(copy(generation))));
    return true;
  }

  private Optional<TableCopy> copy(long generation) {
    return dirtyPartitions.exists()
        ? Optional.empty()
        : Optional.of(tables.copy(identification.datapath(), generation));
  }
}

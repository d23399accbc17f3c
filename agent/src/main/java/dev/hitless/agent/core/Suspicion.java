package dev.hitless.agent.core;

import dev.hitless.agent.tables.Part;
import dev.hitless.agent.tables.Tables;
import dev.hitless.openflow.flow.FlowUpdate;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The parts of the tables that somebody else may have changed since the agent last read them. */
final class Suspicion {
  private final BitSet parts = new BitSet();
  private boolean monitorPaused;
  private boolean fixturesJumped;
  private int next;

  /** While this holds, the agent can't vouch for its switch. */
  boolean exists() {
    return monitorPaused || !parts.isEmpty();
  }

  void note(List<FlowUpdate> updates, Tables tables) {
    for (FlowUpdate update : updates) {
      if (update instanceof FlowUpdate.Changed changed) {
        add(Part.of(changed.cookie()));
        changed.match().ifPresent(match -> add(tables.partAt(changed.table(), match)));
      } else {
        monitorPaused = update instanceof FlowUpdate.Paused;
        addAll();
      }
    }
  }

  void add(Part part) {
    parts.set(part.index());
  }

  void addAll() {
    parts.set(0, Part.COUNT);
  }

  /**
   * A part to read now. They take turns, so that a writer who keeps on at one starves no other. The
   * fixtures may have every other turn, since no tenant's packets pass without them.
   */
  Optional<Part> takeNext() {
    int index = parts.nextSetBit(next) >= 0 ? parts.nextSetBit(next) : parts.nextSetBit(0);
    if (index < 0) {
      return Optional.empty();
    }
    fixturesJumped = !fixturesJumped && parts.get(Part.FIXTURES.index());
    next = fixturesJumped ? next : index + 1;
    Part part = fixturesJumped ? Part.FIXTURES : new Part(index);
    remove(part);
    return Optional.of(part);
  }

  /** The parts to read now, so as to miss nothing that has been written so far. */
  List<Part> takeAll() {
    if (monitorPaused) {
      addAll();
    }
    List<Part> all = parts.stream().mapToObj(Part::new).toList();
    parts.clear();
    return all;
  }

  int tenantPartCount() {
    return parts.cardinality() - (parts.get(Part.FIXTURES.index()) ? 1 : 0);
  }

  /** The fixtures stay suspected, if they are. */
  List<Part> takeTenantParts() {
    List<Part> taken =
        parts.stream().mapToObj(Part::new).filter(part -> !part.equals(Part.FIXTURES)).toList();
    taken.forEach(this::remove);
    return taken;
  }

  /** For a part that is about to be read anyway. */
  void remove(Part part) {
    parts.clear(part.index());
  }
}

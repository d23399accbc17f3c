package dev.hitless.agent.core;

import dev.hitless.agent.pipeline.Fixtures;
import dev.hitless.agent.pipeline.Layout;
import dev.hitless.agent.pipeline.MarkEntry;
import dev.hitless.agent.tables.Part;
import dev.hitless.agent.tables.Reading;
import dev.hitless.agent.tables.Tables;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.wire.FlowDump;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes a switch over from whichever agent has it.
 *
 * <p>Nobody serves the switch from the moment that the other agent is demoted until this one says
 * hello. So the tables are read beforehand, while the other may still write. Once master, this one
 * reads only the version rows and stamps, which every write changes, and then again those parts in
 * which they differ.
 */
final class Takeover {
  private static final List<FlowFilter> ROWS_AND_STAMPS =
      List.of(FlowFilter.ALL.table(Layout.VERSIONS), FlowFilter.ALL.table(Layout.STAMPS));

  private final Outbox outbox;
  private final Tables tables;
  private final long formerGeneration;
  private final Consumer<Effect.Serving> done;
  private final long[] fingerprints = new long[Part.COUNT];
  private final BitSet unread = new BitSet();
  private final BitSet damaged = new BitSet();
  private int strays;
  private int rulesRead;
  private boolean signed;
  private long generation;

  Takeover(Outbox outbox, Tables tables, long formerGeneration, Consumer<Effect.Serving> done) {
    this.outbox = outbox;
    this.tables = tables;
    this.formerGeneration = formerGeneration;
    this.done = done;
    this.generation = formerGeneration;
  }

  /** The last generation that this agent has tried to store. */
  long generation() {
    return generation;
  }

  /** Whether there were entries of no tenant where only tenants' belong. */
  boolean sawStrays() {
    return strays > 0;
  }

  void start() {
    unread.set(0, Part.COUNT);
    readUnread(this::chooseGeneration);
  }

  private void readUnread(Runnable then) {
    if (unread.isEmpty()) {
      then.run();
      return;
    }
    var part = new Part(unread.nextSetBit(0));
    unread.clear(part.index());
    outbox.read(
        part,
        dump -> {
          take(part, dump);
          readUnread(then);
        });
  }

  private void take(Part part, FlowDump dump) {
    Reading reading = Reading.of(part, dump, tables);
    tables.adopt(tables.driftIn(reading));
    tables.recognise(reading);
    if (part.equals(Part.FIXTURES)) {
      tables.setMark(MarkEntry.among(reading.unowned()));
    }
    rulesRead += reading.ruleCount();
    fingerprints[part.index()] = fingerprintsOf(dump)[part.index()];
    damaged.set(part.index(), reading.hasDamage());
    signed |= reading.unowned().stream().anyMatch(Fixtures::isSignature);
    boolean fixtures = signed && part.equals(Part.FIXTURES);
    strays += reading.foreign().size() + (fixtures ? 0 : reading.unowned().size());
  }

  /** Every write changes a row or a stamp, because a row's cookie carries its slice's digest. */
  private static long[] fingerprintsOf(FlowDump dump) {
    long[] sums = new long[Part.COUNT];
    dump.skim(
        (table, cookie, fingerprint) -> {
          if (table == Layout.VERSIONS || table == Layout.STAMPS) {
            sums[Part.of(cookie).index()] += fingerprint;
          }
        });
    return sums;
  }

  private void chooseGeneration() {
    outbox.ask(
        new Effect.RequestRole(Role.NO_CHANGE, 0),
        Event.RoleKnown.class,
        role ->
            outbox.ask(
                new Effect.ReadDisk(),
                Event.DiskRead.class,
                disk -> claim(disk.generation(), role.state().generation())));
  }

  private void claim(long stored, long seenBySwitch) {
    if (formerGeneration > 0 && stored > formerGeneration) {
      // A successor came while this agent was cut off from the switch, and no demotion reached it.
      outbox.stop(new Effect.Replaced());
    } else if (formerGeneration == 0 && strays > 0 && !signed && tables.isEmpty()) {
      outbox.stop(
          new Effect.Unfit(
              ("tables 0 to %d hold %d entries that no agent wrote. An agent needs those tables for"
                      + " itself and wipes none: delete the entries, or move them to later tables")
                  .formatted(Layout.TABLE_COUNT - 1, strays)));
    } else {
      generation = Math.max(stored, seenBySwitch) + 1;
      outbox.ask(
          new Effect.StoreGeneration(generation),
          Event.Stored.class,
          _ -> outbox.askRole(Role.MASTER, generation, this::readAsMaster));
    }
  }

  private void readAsMaster() {
    outbox.ask(
        new Effect.ReadDisk(),
        Event.DiskRead.class,
        disk ->
            outbox.read(
                ROWS_AND_STAMPS,
                dump -> {
                  markChanged(fingerprintsOf(dump));
                  readUnread(
                      () -> done.accept(new Effect.Serving(generation, disk.epoch(), rulesRead)));
                }));
  }

  /** What looked damaged may only have been read in the middle of a write. */
  private void markChanged(long[] current) {
    for (int part = 0; part < Part.COUNT; part++) {
      unread.set(part, current[part] != fingerprints[part] || damaged.get(part));
    }
    // Whatever changed a slice has moved the mark.
    unread.set(Part.FIXTURES.index(), !unread.isEmpty());
  }
}

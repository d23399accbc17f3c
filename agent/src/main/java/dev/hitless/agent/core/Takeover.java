package dev.hitless.agent.core;

import dev.hitless.agent.pipeline.Fixtures;
import dev.hitless.agent.pipeline.Layout;
import dev.hitless.agent.pipeline.MarkEntry;
import dev.hitless.agent.tables.Part;
import dev.hitless.agent.tables.Reading;
import dev.hitless.agent.tables.Tables;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.wire.FlowDump;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a switch over from whichever agent has it.
 *
 * <p>Nobody serves the switch from the moment that the other agent is demoted until this one says
 * hello. So the tables are read beforehand, while the other may still write, and then again and
 * again those parts that the flow monitor has named meanwhile. Little is left to read as master.
 */
final class Takeover {
  private final Outbox outbox;
  private final Tables tables;
  private final Suspicion suspicion;
  private final Identification identification;
  private final long formerGeneration;
  private final Consumer<Effect.Serving> done;
  private final Deque<Part> unread = new ArrayDeque<>();
  private final Set<Part> withStrays = new HashSet<>();
  private @Nullable Memory memory;
  private List<Flow> fixtures = List.of();
  private int strays;
  private int rulesRead;
  private boolean signed;
  private long generation;

  Takeover(
      Outbox outbox,
      Tables tables,
      Suspicion suspicion,
      Identification identification,
      long formerGeneration,
      @Nullable Memory memory,
      Consumer<Effect.Serving> done) {
    this.outbox = outbox;
    this.tables = tables;
    this.suspicion = suspicion;
    this.formerGeneration = formerGeneration;
    this.memory = memory;
    this.identification = identification;
    this.done = done;
    this.generation = formerGeneration;
  }

  /** The last generation that this agent has tried to store. */
  long generation() {
    return generation;
  }

  /** What this agent remembers from its last connection, unless that has turned out to be void. */
  Optional<Memory> memory() {
    return Optional.ofNullable(memory);
  }

  /** As they were found. */
  List<Flow> fixtures() {
    return fixtures;
  }

  void start() {
    outbox.ask(
        new Effect.Monitor(),
        Event.Reply.class,
        reply -> {
          if (reply instanceof Event.Refused(OpenFlowError error)) {
            outbox.stop(
                new Effect.Unfit(
                    "it offers no flow monitor, by which an agent learns of others' writes: %s."
                            .formatted(error)
                        + " Upgrade to Open vSwitch 3.1 or later"));
          } else {
            suspicion.addAll();
            readSuspected(() -> catchUp(Part.COUNT));
          }
        });
  }

  /** What changes meanwhile stays suspected, so a writer who keeps on can't hold this up. */
  private void readSuspected(Runnable then) {
    unread.addAll(suspicion.takeAll());
    readUnread(then);
  }

  /** Goes on for as long as each round leaves less to read than the one before. */
  private void catchUp(int readBefore) {
    int behind = suspicion.tenantPartCount();
    if (behind == 0 || behind >= readBefore) {
      chooseGeneration();
    } else {
      readChangedTenants(() -> catchUp(behind));
    }
  }

  /** Nearly every write changes the mark among the fixtures, so those are left until the end. */
  private void readChangedTenants(Runnable then) {
    unread.addAll(suspicion.takeTenantParts());
    readUnread(then);
  }

  private void readUnread(Runnable then) {
    Part part = unread.poll();
    if (part == null) {
      then.run();
      return;
    }
    suspicion.remove(part);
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
    rulesRead += reading.ruleCount();
    signed |= reading.unowned().stream().anyMatch(Fixtures::isSignature);
    boolean ours = signed && part.equals(Part.FIXTURES);
    int found = reading.foreign().size() + (ours ? 0 : reading.unowned().size());
    strays += found;
    if (found > 0) {
      withStrays.add(part);
    }
    if (part.equals(Part.FIXTURES)) {
      fixtures = reading.unowned();
      identification.see(fixtures);
      tables.setMark(MarkEntry.among(fixtures));
    }
  }

  private void chooseGeneration() {
    outbox.ask(
        new Effect.RequestRole(Role.NO_CHANGE, 0),
        Event.RoleKnown.class,
        role ->
            outbox.ask(
                new Effect.ReadDisk(),
                Event.DiskRead.class,
                disk -> claim(disk, role.state().generation())));
  }

  private void claim(Event.DiskRead disk, long seenBySwitch) {
    long stored = disk.generation();
    if (formerGeneration > 0 && stored > formerGeneration) {
      // A successor came while this agent was cut off from the switch, and no demotion reached it.
      outbox.stopAsReplaced();
    } else if (formerGeneration == 0 && strays > 0 && !signed && tables.isEmpty()) {
      outbox.stop(
          new Effect.Unfit(
              ("tables 0 to %d hold %d entries that no agent wrote. An agent needs those tables for"
                      + " itself and wipes none: delete the entries, or move them to later tables")
                  .formatted(Layout.TABLE_COUNT - 1, strays)));
    } else if (identification.permits(disk.cluster(), this::chooseGeneration)) {
      memory = identification.isFamiliar() ? memory : null;
      identification.announce();
      store(Math.max(stored, seenBySwitch) + 1);
    }
  }

  /** No two agents use one generation, so a gap between this one's shows that another has come. */
  private void store(long next) {
    generation = next;
    outbox.ask(
        new Effect.StoreGeneration(next),
        Event.Reply.class,
        reply -> {
          if (reply instanceof Event.Taken) {
            store(next + 1);
          } else {
            memory = memory != null && memory.generation() + 1 == next ? memory.under(next) : null;
            readChangedTenants(this::becomeMaster);
          }
        });
  }

  private void becomeMaster() {
    outbox.askRole(Role.MASTER, generation, () -> identification.write(this::readAsMaster));
  }

  private void readAsMaster() {
    outbox.ask(
        new Effect.ReadDisk(),
        Event.DiskRead.class,
        disk ->
            readSuspected(
                () -> {
                  withStrays.forEach(suspicion::add);
                  done.accept(new Effect.Serving(generation, disk.epoch(), rulesRead));
                }));
  }
}

package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BaseFlows;
import dev.hitless.agent.core.pipeline.IdentityEntry;
import dev.hitless.agent.core.pipeline.MarkEntry;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.agent.core.tables.PartitionDump;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.SwitchIdentity;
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
 * hello. So the tables are read or {@linkplain Handover handed over} beforehand, while the other
 * may still write, and then again and again those parts that the flow monitor has named meanwhile.
 * Little is left to read as master.
 */
final class Takeover {
  private final Outbox outbox;
  private final InstalledTables tables;
  private final DirtyPartitions dirtyPartitions;
  private final Identification identification;
  private final CablingChecks cablingChecks;
  private final ServiceHistory former;
  private final Consumer<Effect.Serving> done;
  private final Deque<TablePartition> unread = new ArrayDeque<>();
  private final Set<TablePartition> withStrays = new HashSet<>();
  private @Nullable LastKnownTables memory;
  private List<Flow> fixtures = List.of();
  private int strays;
  private int rulesRead;
  private boolean signed;
  private ServiceHistory tenure;

  Takeover(
      Outbox outbox,
      InstalledTables tables,
      DirtyPartitions dirtyPartitions,
      Identification identification,
      CablingChecks cablingChecks,
      ServiceHistory former,
      @Nullable LastKnownTables memory,
      Consumer<Effect.Serving> done) {
    this.outbox = outbox;
    this.tables = tables;
    this.dirtyPartitions = dirtyPartitions;
    this.cablingChecks = cablingChecks;
    this.former = former;
    this.memory = memory;
    this.identification = identification;
    this.done = done;
    this.tenure = former;
  }

  /** What it has found counts only once it has judged that, and has gone on to claim the switch. */
  ServiceHistory tenure() {
    return tenure.equals(former) ? former : tenure.knowing(tables.newestMark());
  }

  /** What this agent remembers from its last connection, unless that has turned out to be void. */
  Optional<LastKnownTables> memory() {
    return Optional.ofNullable(memory);
  }

  /** As they were found. */
  List<Flow> fixtures() {
    return fixtures;
  }

  void start(Handover handover) {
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
            handover.receive(() -> readSuspected(() -> catchUp(TablePartition.COUNT)));
          }
        });
  }

  /** What changes meanwhile stays suspected, so a writer who keeps on can't hold this up. */
  private void readSuspected(Runnable then) {
    unread.addAll(dirtyPartitions.takeAll());
    readUnread(then);
  }

  /** Goes on for as long as each round leaves less to read than the one before. */
  private void catchUp(int readBefore) {
    int behind = dirtyPartitions.tenantPartCount();
    if (behind == 0 || behind >= readBefore) {
      chooseGeneration();
    } else {
      readChangedTenants(() -> catchUp(behind));
    }
  }

  /** Nearly every write changes the mark among the fixtures, so those are left until the end. */
  private void readChangedTenants(Runnable then) {
    unread.addAll(dirtyPartitions.takeTenantParts());
    readUnread(then);
  }

  private void readUnread(Runnable then) {
    TablePartition part = unread.poll();
    if (part == null) {
      then.run();
      return;
    }
    dirtyPartitions.remove(part);
    outbox.read(
        part,
        dump -> {
          take(part, dump);
          readUnread(then);
        });
  }

  private void take(TablePartition part, FlowDump dump) {
    PartitionDump reading = PartitionDump.of(part, dump, tables);
    tables.adopt(tables.driftIn(reading));
    tables.recognise(reading);
    rulesRead += reading.ruleCount();
    signed |= reading.unowned().stream().anyMatch(BaseFlows::isSignature);
    boolean ours = signed && part.equals(TablePartition.FIXTURES);
    int found = reading.foreign().size() + (ours ? 0 : reading.unowned().size());
    strays += found;
    if (found > 0) {
      withStrays.add(part);
    }
    if (part.equals(TablePartition.FIXTURES)) {
      fixtures = reading.unowned();
      identification.see(fixtures);
      tables.setMark(MarkEntry.among(fixtures));
    }
  }

  private void chooseGeneration() {
    outbox.ask(
        new Effect.RequestRole(Role.NO_CHANGE, 0),
        Event.RoleKnown.class,
        role -> outbox.ask(new Effect.ReadDisk(), Event.DiskRead.class, disk -> claim(disk, role)));
  }

  private void claim(Event.DiskRead disk, Event.RoleKnown role) {
    if (isReplaced(disk.successor(), role)) {
      // A successor came while this agent was cut off from the switch, and no demotion reached it.
      outbox.stopAsReplaced();
    } else if (former.stored() == 0 && strays > 0 && !signed && tables.isEmpty()) {
      outbox.stop(
          new Effect.Unfit(
              ("tables 0 to %d hold %d entries that no agent wrote. An agent needs those tables for"
                      + " itself and wipes none: delete the entries, or give the agent another bridge")
                  .formatted(PipelineLayout.TABLE_COUNT - 1, strays)));
    } else if (identification.permits(disk.cluster(), this::chooseGeneration)) {
      long highest = Math.max(disk.generation(), role.state().generation());
      if (memory != null && hasRestartedBehind(memory, disk, role)) {
        memory = memory.under(highest);
      } else if (disk.successor() != Successor.NONE || hasNewerMark()) {
        memory = null;
        identification.keepFoundInstance();
      }
      memory = identification.isFamiliar() ? memory : null;
      identification.announce();
      store(highest + 1);
    }
  }

  /**
   * Whether the switch has restarted, blank or with a copy of this agent's own tables, and nobody
   * has been its master since. Whoever else has stored a generation has then written nothing,
   * unless it ousted this agent.
   */
  private boolean hasRestartedBehind(
      LastKnownTables own, Event.DiskRead disk, Event.RoleKnown role) {
    return role.state().generation() == RoleState.NO_GENERATION
        && !disk.ousted()
        && (foundInstance() == 0 || foundInstance() == identification.claim().getInstance())
        && !InstalledTables.isNewer(tables.mark(), own.tables().mark())
        && (disk.epoch().equals(own.epoch()) || disk.epoch().equals(Epoch.NONE));
  }

  /** A successor with another disk shows only on the switch, and must be taken to be running. */
  private boolean isReplaced(Successor successor, Event.RoleKnown role) {
    return switch (successor) {
      case RUNNING -> true;
      case GONE -> false;
      case NONE, UNKNOWN ->
          former.served() > 0
              && identification.isFamiliar()
              && role.ofAnAgent()
              && (!former.mayHaveUsed(role.state().generation())
                  || hasNewerMark()
                  || hasAnotherInstance());
    };
  }

  private boolean hasNewerMark() {
    return InstalledTables.isNewer(tables.mark(), former.mark());
  }

  private boolean hasAnotherInstance() {
    long found = foundInstance();
    return found != 0
        && found != former.instance()
        && found != identification.claim().getInstance();
  }

  private long foundInstance() {
    return IdentityEntry.among(fixtures).map(SwitchIdentity::instance).orElse(0L);
  }

  /** No two agents use one generation, so a gap between this one's shows that another has come. */
  private void store(long next) {
    tenure = tenure.storing(next, foundInstance());
    outbox.ask(
        new Effect.StoreGeneration(next),
        Event.Reply.class,
        reply -> {
          if (reply instanceof Event.Taken) {
            store(next + 1);
          } else {
            memory = memory != null && memory.generation() + 1 == next ? memory.under(next) : null;
            unlessSucceeded(() -> readChangedTenants(this::becomeMaster));
          }
        });
  }

  /** An agent that comes back must not outbid a successor that came just after it had looked. */
  private void unlessSucceeded(Runnable then) {
    if (former.stored() == 0) {
      then.run();
      return;
    }
    outbox.ask(
        new Effect.ReadDisk(),
        Event.DiskRead.class,
        disk -> {
          if (disk.successor() == Successor.RUNNING) {
            outbox.stopAsReplaced();
          } else {
            then.run();
          }
        });
  }

  private void becomeMaster() {
    outbox.askRole(
        Role.MASTER,
        tenure.stored(),
        () -> cablingChecks.askAhead(fixtures, () -> identification.write(this::readAsMaster)));
  }

  private void readAsMaster() {
    outbox.ask(
        new Effect.TakeOverDisk(),
        Event.DiskRead.class,
        disk ->
            readSuspected(
                () -> {
                  withStrays.forEach(dirtyPartitions::add);
                  tenure = tenure.serving();
                  done.accept(
                      new Effect.Serving(
                          tenure.served(), disk.epoch(), disk.epochSeal(), rulesRead));
                }));
  }
}

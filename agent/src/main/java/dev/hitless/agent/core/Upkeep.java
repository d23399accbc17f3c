package dev.hitless.agent.core;

import dev.hitless.agent.pipeline.Fixtures;
import dev.hitless.agent.pipeline.FlowDiff;
import dev.hitless.agent.pipeline.MarkEntry;
import dev.hitless.agent.tables.Holding;
import dev.hitless.agent.tables.Part;
import dev.hitless.agent.tables.Reading;
import dev.hitless.agent.tables.Tables;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.Drifted;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the agent remembers true of the switch, and the fixtures true of the fabric. It reads
 * one part at a time, with no write in between, so whatever differs is drift. It puts back what it
 * remembers and deletes the rest. What was wrong before it started is for the controllers to find.
 */
final class Upkeep {
  private final Outbox outbox;
  private final Tables tables;
  private final Streams streams;
  private final BitSet due = new BitSet();
  private final BitSet cyclic = new BitSet();
  private @Nullable Settings settings;
  private int ruleLimit;
  private int nextInCycle;
  private boolean maySweep = true;

  Upkeep(Outbox outbox, Tables tables, Streams streams) {
    this.outbox = outbox;
    this.tables = tables;
    this.streams = streams;
  }

  /** Empty until the first survey. Until then the fixtures stay as they were found. */
  Optional<Settings> settings() {
    return Optional.ofNullable(settings);
  }

  int ruleLimit() {
    return ruleLimit;
  }

  /** It may be of a lost history, whose revisions the ledger has yet to reach. */
  void forgetRevision() {
    settings = settings().map(Settings::unrevised).orElse(null);
  }

  boolean isNews(Settings offered) {
    return settings == null
        || settings.revision() < offered.revision()
        || !settings.key().equals(offered.key());
  }

  /** Puts newer settings into effect. If the switch refuses, they count as not yet seen. */
  void adopt(Settings newer, Consumer<OpenFlowError> refused) {
    Settings older = settings;
    settings = newer;
    outbox.ask(
        new Effect.SetLimits(newer.capacity()),
        Event.LimitsSet.class,
        limits -> {
          ruleLimit = Math.min(newer.capacity(), limits.ruleLimit());
          reread(
              Part.FIXTURES,
              _ -> {},
              error -> {
                settings = older;
                refused.accept(error);
              });
        });
  }

  void advanceCycle() {
    due.set(nextInCycle);
    cyclic.set(nextInCycle);
    nextInCycle = (nextInCycle + 1) % Part.COUNT;
    maySweep = true;
  }

  /** Reads everything soon. At most once a step of the cycle, in case the cause can't be cured. */
  void sweep() {
    if (maySweep) {
      maySweep = false;
      due.set(0, Part.COUNT);
    }
  }

  boolean isDue() {
    return !due.isEmpty();
  }

  void rereadNext() {
    var part = new Part(due.nextSetBit(0));
    due.clear(part.index());
    reread(part, this::repaired, _ -> {});
  }

  /** A stray may have overwritten a tenant's entry, which is then missing from another part. */
  private void repaired(int entries) {
    outbox.emit(new Effect.Repaired(entries));
    sweep();
  }

  private void reread(Part part, IntConsumer afterRepair, Consumer<OpenFlowError> refused) {
    outbox.read(
        part,
        dump -> {
          Reading reading = Reading.of(part, dump, tables);
          tables.recognise(reading);
          if (!cyclic.get(part.index()) && reading.ruleCount() > 0) {
            outbox.emit(new Effect.ReadBack(reading.ruleCount()));
          }
          cyclic.clear(part.index());
          mend(tables.driftIn(reading), () -> repair(reading, afterRepair, refused));
        });
  }

  /** Needs no controller, so drift ends on time even on a switch that is cut off. */
  private void mend(SortedMap<TenantNumber, Holding> drift, Runnable then) {
    var bundle = new ArrayList<FlowMod>();
    var unknown = new TreeMap<TenantNumber, Holding>();
    drift.forEach(
        (tenant, found) -> {
          if (tables.of(tenant) instanceof Holding.Intact remembered) {
            FlowDiff.between(found.flows(tenant), remembered.flows(tenant)).addTo(bundle);
          } else {
            unknown.put(tenant, found);
          }
        });
    if (bundle.isEmpty()) {
      report(drift, then);
    } else {
      outbox.apply(
          new Effect.Apply(bundle, List.of()),
          () -> {
            outbox.emit(new Effect.Repaired(bundle.size()));
            report(unknown, then);
          },
          _ -> report(drift, then));
    }
  }

  private void report(Map<TenantNumber, Holding> drift, Runnable then) {
    if (tables.adopt(drift)) {
      due.set(Part.FIXTURES.index());
      var drifted = Report.newBuilder().setDrifted(Drifted.getDefaultInstance()).build();
      streams.where(Inbox::isGreeted).forEach(inbox -> streams.send(inbox, List.of(drifted)));
    }
    then.run();
  }

  private void repair(Reading reading, IntConsumer afterRepair, Consumer<OpenFlowError> refused) {
    List<Flow> wanted = List.of();
    if (reading.part().equals(Part.FIXTURES)) {
      wanted =
          settings()
              .map(known -> Fixtures.of(known.linkPorts(), known.portsInUse(tables)))
              .orElse(reading.unowned());
      wanted = MarkEntry.addTo(wanted, tables.mark());
    }
    FlowDiff diff = FlowDiff.between(reading.unowned(), wanted);
    int entries = diff.size() + reading.foreign().size();
    if (entries > 0) {
      var bundle = new ArrayList<FlowMod>();
      diff.addTo(bundle);
      outbox.apply(
          new Effect.Apply(bundle, reading.foreign()), () -> afterRepair.accept(entries), refused);
    }
  }
}

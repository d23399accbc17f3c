package dev.hitless.agent.core;

import dev.hitless.agent.pipeline.BehindRows;
import dev.hitless.agent.pipeline.ByPriority;
import dev.hitless.agent.pipeline.Fixtures;
import dev.hitless.agent.pipeline.FlowDiff;
import dev.hitless.agent.pipeline.Layout;
import dev.hitless.agent.pipeline.MarkEntry;
import dev.hitless.agent.pipeline.Pages;
import dev.hitless.agent.pipeline.RestoreLatch;
import dev.hitless.agent.pipeline.Splitter;
import dev.hitless.agent.pipeline.TenantByTenant;
import dev.hitless.agent.tables.Holding;
import dev.hitless.agent.tables.Part;
import dev.hitless.agent.tables.Reading;
import dev.hitless.agent.tables.Tables;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.FormatLevel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the agent remembers true of the switch, and the fixtures true of the fabric. It reads
 * one part at a time, with no write in between, so whatever differs is drift. It puts back what it
 * remembers and deletes the rest, which needs no controller. What was wrong before it started is
 * for the controllers to find.
 *
 * <p>Saved flows come back behind a closed {@link RestoreLatch}, and nobody can tell how old they
 * are. So it stays closed until each slice is as the agent remembers it, or is gone.
 *
 * <p>The flow monitor says which parts to read. A slow cycle reads all, in case it missed anything.
 */
final class Upkeep {
  /**
   * Every part has had its turn by then, and a writer who keeps on must not keep the ports or the
   * latch shut.
   */
  static final int MAX_MENDS_WHILE_SHUT = 4 * Part.COUNT;

  private final Outbox outbox;
  private final Tables tables;
  private final Streams streams;
  private final Suspicion suspicion;
  private final Identification identification;
  private final LinkProofs proofs;
  private final BitSet due = new BitSet();

  /** The parts that the switch has refused to have mended, since it last took any mending. */
  private final BitSet refused = new BitSet();

  /** Their readings, while they wait for a second try. No slice has been written since. */
  private final Map<Part, Reading> postponed = new LinkedHashMap<>();

  private @Nullable Settings settings;
  private List<Flow> keptFixtures = List.of();
  private int capacity;
  private int level;
  private int ruleLimit;
  private boolean limitsInDoubt;
  private int nextInCycle;
  private boolean maySweep = true;
  private boolean needsGuards;

  /**
   * A write of the agent's own may have been refused or broken off. Its slice then forwards
   * rightly, and must not go {@link BehindRows}. It ends when all suspicion has passed.
   */
  private boolean mendsOwnWrite;

  /** The whole switch was down, and pauses would keep it so for longer. It ends likewise. */
  private boolean refills;

  /** How many readings of the fixtures in a row have left the latch closed. */
  private int latchedReadings;

  Upkeep(
      Outbox outbox,
      Tables tables,
      Streams streams,
      Suspicion suspicion,
      Identification identification,
      LinkProofs proofs) {
    this.proofs = proofs;
    this.identification = identification;
    this.outbox = outbox;
    this.tables = tables;
    this.streams = streams;
    this.suspicion = suspicion;
  }

  /** They begin with a format level, since the release before would take them for damage. */
  void guard() {
    needsGuards = true;
  }

  /** Empty until the first survey. */
  Optional<Settings> settings() {
    return Optional.ofNullable(settings);
  }

  List<Integer> linkPorts() {
    return Fixtures.linkPortsAmong(fixtures());
  }

  LinkProofs proofs() {
    return proofs;
  }

  int ruleLimit() {
    return ruleLimit;
  }

  /** The release before would take such entries for damage, and have them all written again. */
  Set<Integer> pagedIn(List<FlowMod> bundle) {
    if (level < FormatLevel.SECOND_RELEASE || tables.usage().rules() <= Pages.MAX_UNPAGED_RULES) {
      return Set.of();
    }
    var tenants = new HashSet<Integer>();
    for (FlowMod mod : bundle) {
      if (mod instanceof FlowMod.Add(Flow flow) && flow.table() == Layout.RULES) {
        tenants.add(Layout.tenantOf(flow.cookie()));
      }
    }
    tenants.removeIf(
        tenant -> tables.of(new TenantNumber(tenant)).usage().rules() <= Pages.MAX_UNPAGED_RULES);
    return tenants;
  }

  /** It may be of a lost history, whose revisions the ledger has yet to reach. */
  void forgetRevision() {
    settings = settings().map(Settings::unrevised).orElse(null);
  }

  /** These are the fixtures until the first survey. */
  void keep(List<Flow> fixtures) {
    keptFixtures = RestoreLatch.opened(fixtures);
    proofs.recall(fixtures);
  }

  /** Empty until a controller has been heard: what was only found is not worth putting back. */
  Optional<Memory> memory(long generation, Epoch epoch) {
    return capacity == 0
        ? Optional.empty()
        : Optional.of(new Memory(generation, epoch, tables, fixtures(), capacity, level));
  }

  /** Whatever the takeover found to be otherwise is drift. */
  void restore(Memory memory) {
    keep(memory.fixtures());
    capacity = memory.capacity();
    level = memory.level();
    limitsInDoubt = true;
    mendsOwnWrite = true;
    suspicion.add(Part.FIXTURES);
    tables.revertTo(memory.tables()).forEach(suspicion::add);
  }

  private List<Flow> fixtures() {
    boolean guarded = needsGuards && level >= FormatLevel.SECOND_RELEASE;
    List<Flow> fixtures =
        settings()
            .map(known -> Fixtures.of(known.linkPorts(), known.portsInUse(tables), guarded))
            .orElse(keptFixtures);
    return identification.addTo(MarkEntry.addTo(proofs.addTo(fixtures), tables.mark()));
  }

  boolean isNews(Settings offered) {
    return settings == null
        || settings.revision() < offered.revision()
        || (settings.revision() == offered.revision() && settings.level() < offered.level())
        || !settings.key().equals(offered.key());
  }

  /** Puts newer settings into effect. If the switch refuses, they count as not yet seen. */
  void adopt(Settings newer, Consumer<OpenFlowError> onRefusal) {
    Settings older = settings;
    settings = newer;
    capacity = newer.capacity();
    level = newer.level();
    proofs.adopt(newer.farEnds());
    setLimits(
        () ->
            reread(
                Part.FIXTURES,
                _ -> {},
                _ -> {},
                (_, error) -> {
                  settings = older;
                  onRefusal.accept(error);
                }));
  }

  /** For a change that the agent has decided on, and that is no drift. */
  void rewriteFixtures() {
    reread(Part.FIXTURES, _ -> {}, _ -> {}, (_, _) -> suspicion.add(Part.FIXTURES));
  }

  private void setLimits(Runnable then) {
    limitsInDoubt = false;
    outbox.ask(
        new Effect.SetLimits(capacity),
        Event.LimitsSet.class,
        limits -> {
          ruleLimit = Math.min(capacity, limits.ruleLimit());
          then.run();
        });
  }

  void advanceCycle() {
    due.set(nextInCycle);
    nextInCycle = (nextInCycle + 1) % Part.COUNT;
    maySweep = true;
    forgetRefusals();
  }

  /**
   * The switch is not as it should be, and the monitor didn't say so, so all is in doubt. At most
   * once a step of the cycle, in case the cause can't be cured.
   */
  void sweep() {
    if (maySweep) {
      maySweep = false;
      limitsInDoubt = true;
      suspicion.addAll();
    }
  }

  /** The agent's own write may have been done in part, of which the monitor says nothing. */
  void doubt(Part part) {
    mendsOwnWrite = true;
    suspicion.add(part);
  }

  boolean isDue() {
    return !due.isEmpty();
  }

  void rereadNext() {
    var part = new Part(due.nextSetBit(0));
    due.clear(part.index());
    reread(
        part,
        _ -> {},
        entries -> {
          mended(entries);
          sweep();
        },
        (_, _) -> suspicion.add(part));
  }

  /** Starts nothing while the monitor is paused and every part has been read since. */
  void mendNext() {
    if (limitsInDoubt && capacity > 0) {
      setLimits(() -> {});
    } else {
      suspicion
          .takeNext()
          .ifPresent(
              part ->
                  reread(
                      part,
                      this::readBack,
                      this::mended,
                      (reading, _) -> postponeOrGiveUp(reading)));
    }
  }

  private void readBack(Reading reading) {
    if (reading.ruleCount() > 0) {
      outbox.emit(new Effect.ReadBack(reading.ruleCount()));
    }
  }

  private void mended(int entries) {
    forgetRefusals();
    outbox.emit(new Effect.Repaired(entries));
    streams.tellOfDrift();
  }

  private void forgetRefusals() {
    refused.clear();
    postponed.clear();
  }

  /** The room that one part needs may be taken by strays in another, or by a changed limit. */
  private void postponeOrGiveUp(Reading reading) {
    Part part = reading.part();
    if (!refused.get(part.index())) {
      refused.set(part.index());
      postponed.put(part, reading);
      limitsInDoubt = true;
      suspicion.add(part);
      return;
    }
    postponed.clear();
    streams.endWaiting();
    if (part.equals(Part.FIXTURES)) {
      // No write is taken until a survey has brought the fixtures back.
      keep(fixtures());
      settings = null;
      streams.tellOfDrift();
    } else if (latchedReadings > 0) {
      Set<TenantNumber> stale = tables.driftIn(reading).keySet();
      if (stale.stream().anyMatch(tenant -> !tables.of(tenant).equals(Holding.NOTHING))) {
        stale.forEach(tenant -> tables.put(tenant, Holding.NOTHING));
        suspicion.add(part);
        streams.tellOfDrift();
      }
    } else if (takeSwitchsWord(tables.driftIn(reading))) {
      suspicion.add(part);
    }
  }

  private boolean takeSwitchsWord(Map<TenantNumber, Holding> drift) {
    boolean changed = tables.adopt(drift);
    if (changed) {
      suspicion.add(Part.FIXTURES);
      streams.tellOfDrift();
    }
    return changed;
  }

  private void reread(
      Part part,
      Consumer<Reading> onRead,
      IntConsumer onMended,
      BiConsumer<Reading, OpenFlowError> onRefusal) {
    outbox.read(
        part,
        dump -> {
          Reading reading = Reading.of(part, dump, tables);
          tables.recognise(reading);
          onRead.accept(reading);
          if (part.equals(Part.FIXTURES)) {
            seeLatch(reading.unowned().contains(RestoreLatch.CLOSED));
            refills |=
                latchedReadings > 0
                    || reading.unowned().stream().noneMatch(flow -> flow.table() == Layout.PORTS);
          }
          List<Reading> readings = withPostponed(reading);
          var found = new ArrayList<Flow>();
          var wanted = new ArrayList<Flow>();
          readings.forEach(each -> gather(each, found, wanted));
          var bundle = new ArrayList<FlowMod>();
          FlowDiff diff = FlowDiff.between(found, wanted);
          diff.addTo(bundle);
          var foreign = readings.stream().flatMap(each -> each.foreign().stream()).toList();
          int entries = bundle.size() + foreign.size();
          Optional<Splitter> splitter =
              splitter(reading, diff, new BehindRows(found, wanted, !refills));
          mendsOwnWrite &= suspicion.exists();
          refills &= suspicion.exists();
          if (entries > 0) {
            outbox.apply(
                new Effect.Apply(bundle, foreign, pagedIn(bundle), splitter),
                () -> onMended.accept(entries),
                error -> onRefusal.accept(reading, error));
          }
        });
  }

  /** One bundle deletes before it adds, so a second try may get through a full table. */
  private Optional<Splitter> splitter(Reading reading, FlowDiff diff, BehindRows otherwise) {
    if (diff.size() < Splitter.MIN_CHANGES || refused.get(reading.part().index())) {
      return Optional.empty();
    } else if (reading.part().equals(Part.FIXTURES)) {
      return Optional.of(new ByPriority(diff));
    }
    Optional<Splitter> byPriority = ByPriority.of(diff).filter(_ -> reading.foreign().isEmpty());
    if (refills || !mendsOwnWrite) {
      return byPriority.or(() -> Optional.of(otherwise));
    }
    return new PuttingBack(tables, ruleLimit, capacity, level >= FormatLevel.SECOND_RELEASE)
        .slices(reading, diff)
        .<Splitter>map(slices -> new TenantByTenant(slices, byPriority))
        .or(() -> byPriority);
  }

  /** Until a controller has been heard, all that the agent knows may have come from saved flows. */
  private void seeLatch(boolean closed) {
    if (closed) {
      tables
          .forget(holding -> capacity == 0 || holding instanceof Holding.Damaged)
          .forEach(suspicion::add);
    }
    boolean holds = closed && suspicion.exists() && latchedReadings < MAX_MENDS_WHILE_SHUT;
    latchedReadings = holds ? latchedReadings + 1 : 0;
    if (holds) {
      suspicion.add(Part.FIXTURES);
    }
  }

  /** Two parts may each need room that the other's strays take, so second tries share a bundle. */
  private List<Reading> withPostponed(Reading reading) {
    if (postponed.remove(reading.part()) == null) {
      return List.of(reading);
    }
    return Stream.concat(Stream.of(reading), postponed.values().stream()).toList();
  }

  /** What puts a part right. A slice that was never known whole is left to the controllers. */
  private void gather(Reading reading, List<Flow> found, List<Flow> wanted) {
    found.addAll(reading.unowned());
    if (reading.part().equals(Part.FIXTURES)) {
      wanted.addAll(latchedReadings > 0 ? RestoreLatch.closed(fixtures()) : fixtures());
    }
    var unknown = new TreeMap<TenantNumber, Holding>();
    tables
        .driftIn(reading)
        .forEach(
            (tenant, holding) -> {
              if (tables.of(tenant) instanceof Holding.Intact remembered) {
                found.addAll(holding.flows(tenant));
                wanted.addAll(remembered.flows(tenant));
              } else {
                unknown.put(tenant, holding);
              }
            });
    takeSwitchsWord(unknown);
  }
}

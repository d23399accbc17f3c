package dev.hitless.agent.core;

import dev.hitless.agent.core.LastKnownTables.GuardNews;
import dev.hitless.agent.core.hosts.LearnedMacs;
import dev.hitless.agent.core.pipeline.BaseFlows;
import dev.hitless.agent.core.pipeline.BundleSplitter;
import dev.hitless.agent.core.pipeline.CacheKeyEntry;
import dev.hitless.agent.core.pipeline.CookiePages;
import dev.hitless.agent.core.pipeline.FlowDiff;
import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.agent.core.pipeline.HostMeter;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.pipeline.MarkEntry;
import dev.hitless.agent.core.pipeline.PerTenantSplitter;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.pipeline.PriorityOrderSplitter;
import dev.hitless.agent.core.pipeline.RowsOutSplitter;
import dev.hitless.agent.core.pipeline.SavedFlowsGuard;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.agent.core.tables.PartitionDump;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Survey;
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
 * <p>Saved flows come back behind a closed {@link SavedFlowsGuard}, and nobody can tell how old
 * they are. So it stays closed until each slice is as the agent remembers it, or is gone.
 *
 * <p>The flow monitor says which parts to read. A slow cycle reads all, in case it missed anything.
 */
final class DriftRepair {
  /**
   * Every part has had its turn by then, and a writer who keeps on must not keep the ports or the
   * latch shut.
   */
  static final int MAX_MENDS_WHILE_SHUT = 4 * TablePartition.COUNT;

  /** Until the agent knows the format level, it keeps the fixtures as it found them. */
  static final int NO_LEVEL = 0;

  private final Outbox outbox;
  private final InstalledTables tables;
  private final Streams streams;
  private final DirtyPartitions dirtyPartitions;
  private final Identification identification;
  private final CablingChecks cablingChecks;
  private final EdgePorts ports;
  private final InstalledRoutes routes;
  private final LearnedMacs macs;
  private final EntryForms forms;
  private final FormerHolders formerHolders = new FormerHolders();
  private final EntryHold hold;
  private final BitSet due = new BitSet();

  /** The parts that the switch has refused to have mended, since it last took any mending. */
  private final BitSet refused = new BitSet();

  /** Their readings, while they wait for a second try. No slice has been written since. */
  private final Map<TablePartition, PartitionDump> postponed = new LinkedHashMap<>();

  private @Nullable SwitchSettings settings;
  private List<Flow> keptFixtures = List.of();
  private int capacity;

  /** That of the last survey, or of the last connection's. */
  private int level = NO_LEVEL;

  private int ruleLimit;
  private boolean limitsInDoubt;
  private int nextInCycle;
  private boolean maySweep = true;
  private boolean needsGuards;
  private Ipv6Fixtures ipv6 = Ipv6Fixtures.NONE;

  /**
   * A write of the agent's own may have been refused or broken off. Its slice then forwards
   * rightly, and must not go {@link RowsOutSplitter}. It ends when all suspicion has passed.
   */
  private boolean mendsOwnWrite;

  /** The whole switch was down, and pauses would keep it so for longer. It ends likewise. */
  private boolean refills;

  /** The slices were in force when it found them, or a controller has been heard since. */
  private boolean vouches;

  /** How many readings of the fixtures in a row have left the latch closed. */
  private int latchedReadings;

  DriftRepair(
      Outbox outbox,
      InstalledTables tables,
      Streams streams,
      DirtyPartitions dirtyPartitions,
      Identification identification,
      CablingChecks cablingChecks) {
    this.cablingChecks = cablingChecks;
    routes = new InstalledRoutes(outbox, cablingChecks, dirtyPartitions);
    hold = new EntryHold(outbox, cablingChecks, this::fixtures);
    macs = new LearnedMacs(tables);
    forms = new EntryForms(tables.zones());
    ports = new EdgePorts(outbox, streams, tables);
    this.identification = identification;
    this.outbox = outbox;
    this.tables = tables;
    this.streams = streams;
    this.dirtyPartitions = dirtyPartitions;
  }

  /** Open vSwitch needs fixtures that keep its tables safe whatever a miss does. */
  void guard() {
    needsGuards = true;
  }

  void setIpv6(Ipv6Fixtures fixtures) {
    ipv6 = fixtures;
  }

  Ipv6Fixtures ipv6() {
    return ipv6;
  }

  /** Empty until the first survey. */
  Optional<SwitchSettings> settings() {
    return Optional.ofNullable(settings);
  }

  List<Integer> linkPorts() {
    return BaseFlows.linkPortsAmong(fixtures());
  }

  CablingChecks cablingChecks() {
    return cablingChecks;
  }

  EdgePorts ports() {
    return ports;
  }

  InstalledRoutes routes() {
    return routes;
  }

  LearnedMacs macs() {
    return macs;
  }

  EntryHold hold() {
    return hold;
  }

  /** The provider may have added guards while the switch was off. */
  void awaitGuards(LastKnownTables memory, boolean wasAwayLong) {
    hold.begin(!memory.mayHaveMissedGuards(wasAwayLong));
  }

  int ruleLimit() {
    return ruleLimit;
  }

  /** The tenants whose slices are so large that their new rules get {@link CookiePages}. */
  Set<Integer> pagedIn(List<FlowMod> bundle) {
    if (tables.usage().rules() <= CookiePages.MAX_UNPAGED_RULES) {
      return Set.of();
    }
    var tenants = new HashSet<Integer>();
    for (FlowMod mod : bundle) {
      if (mod instanceof FlowMod.Add(Flow flow) && flow.table() == PipelineLayout.RULES) {
        tenants.add(PipelineLayout.tenantOf(flow.cookie()));
      }
    }
    tenants.removeIf(
        tenant ->
            tables.of(new TenantNumber(tenant)).usage().rules() <= CookiePages.MAX_UNPAGED_RULES);
    return tenants;
  }

  /** It may be of a lost history, whose revisions the ledger has yet to reach. */
  void forgetRevision() {
    settings = settings().map(SwitchSettings::unrevised).orElse(null);
  }

  /** These are the fixtures until the first survey. */
  void keep(List<Flow> fixtures) {
    keptFixtures = new ArrayList<>(SavedFlowsGuard.opened(fixtures));
    if (keptFixtures.removeAll(GuardEntries.DENYING_ALL.flows())) {
      hold.begin(false);
    }
    cablingChecks.recall(fixtures);
    routes.recall(fixtures);
    forms.recall(fixtures);
    formerHolders.recall(fixtures);
    ports.recall(fixtures);
    macs.recall(fixtures);
    ports.follow(fixtures(), level);
  }

  /** For an agent that remembers nothing. It vouches for no tables that look older than level 6. */
  void takeAsFound(List<Flow> fixtures) {
    keep(fixtures);
    vouches =
        !dirtyPartitions.exists()
            && !fixtures.contains(SavedFlowsGuard.CLOSED)
            && (CacheKeyEntry.isAmong(fixtures) || ipv6.areAmong(fixtures));
  }

  /** What the switch was forwarding by. With no survey, its capacity is 0 for unknown. */
  Optional<LastKnownTables> memory(long generation, Epoch epoch) {
    int least = Math.max(level, FormatLevel.LOWEST);
    GuardNews news = hold.needsSurvey() ? GuardNews.MISSED : streams.guardNews();
    return !vouches || identification.isReplaced()
        ? Optional.empty()
        : Optional.of(
            new LastKnownTables(generation, epoch, tables, fixtures(), capacity, least, news));
  }

  /** That word passes no fence, and may come after the switch was added and filled again. */
  void emptyAsOf(Mark removal) {
    if (!InstalledTables.isNewer(tables.mark(), removal)) {
      tables.forget(_ -> true).forEach(dirtyPartitions::add);
    }
  }

  /** Whatever the takeover found to be otherwise is drift. */
  void restore(LastKnownTables memory) {
    vouches = true;
    // A restored ledger may give the switch less room than its packets still use.
    capacity =
        memory.capacity() == 0 ? 0 : Math.max(memory.capacity(), memory.tables().usage().most());
    level = memory.level();
    keep(memory.fixtures());
    limitsInDoubt = true;
    mendsOwnWrite = true;
    dirtyPartitions.add(TablePartition.FIXTURES);
    ports.onRefill(memory.tables().edgePorts());
    tables.revertTo(memory.tables()).forEach(dirtyPartitions::add);
  }

  List<Flow> fixtures() {
    List<Flow> fixtures =
        settings()
            .map(known -> BaseFlows.of(known.linkPorts(), known.portsInUse(tables), needsGuards))
            .map(base -> needsGuards ? BaseFlows.withSctp(base) : base)
            .orElse(keptFixtures);
    if (needsGuards && level != NO_LEVEL) {
      fixtures = BaseFlows.droppingSecondTags(CacheKeyEntry.addTo(fixtures));
    }
    fixtures = settings == null ? fixtures : settings.guards().addTo(fixtures, ipv6);
    fixtures = formerHolders.addTo(forms.addTo(macs.addTo(fixtures), ipv6));
    if (level != NO_LEVEL) {
      fixtures = ipv6.addTo(fixtures);
    }
    return identification.addTo(
        MarkEntry.addTo(
            routes.addTo(cablingChecks.addTo(ports.addTo(fixtures)), ipv6), tables.mark()));
  }

  List<Flow> trackerFixtures() {
    return forms.trackerFixtures(ipv6);
  }

  FormerHolders formerHolders() {
    return formerHolders;
  }

  EntryForms forms() {
    return forms;
  }

  SwitchSettings settingsOf(Survey survey) {
    return SwitchSettings.of(survey, capacity);
  }

  boolean isNews(SwitchSettings offered) {
    return settings == null
        || settings.revision() < offered.revision()
        || (settings.revision() == offered.revision() && settings.level() < offered.level())
        || !settings.key().equals(offered.key());
  }

  /** Puts newer settings into effect. If the switch refuses, they count as not yet seen. */
  void adopt(SwitchSettings newer, Consumer<OpenFlowError> onRefusal) {
    cablingChecks.adopt(newer, linkPorts());
    SwitchSettings older = settings;
    hold.end();
    vouches = true;
    capacity = newer.capacity();
    level = newer.level();
    Runnable keepForm = forms.onSurvey(level);
    boolean isAsFound = older == null && !CablingChecks.isBlank(keptFixtures);
    List<Flow> found = isAsFound ? fixtures() : List.of();
    settings = newer;
    if (isAsFound && BaseFlows.showForeignWrite(found, fixtures())) {
      streams.tellOfDrift();
    }
    ports.follow(fixtures(), level);
    setLimits(
        () ->
            reread(
                TablePartition.FIXTURES,
                _ -> {},
                _ -> {},
                (_, error) -> {
                  settings = older;
                  keepForm.run();
                  onRefusal.accept(error);
                }));
  }

  /** If the switch refuses, the routes stay as they were. */
  void setRoutes(RouteTable newer, Consumer<OpenFlowError> onRefusal) {
    RouteTable older = routes.table();
    routes.set(newer);
    reread(
        TablePartition.FIXTURES,
        _ -> {},
        _ -> {},
        (_, error) -> {
          routes.set(older);
          dirtyPartitions.add(TablePartition.FIXTURES);
          onRefusal.accept(error);
        });
  }

  /** For a change that the agent has decided on, and that is no drift. */
  void rewriteFixtures() {
    if (limitsInDoubt && capacity > 0) {
      setLimits(this::rewriteFixtures);
      return;
    }
    reread(
        TablePartition.FIXTURES,
        _ -> {},
        _ -> {},
        (_, _) -> dirtyPartitions.add(TablePartition.FIXTURES));
  }

  void setLimits(Runnable then) {
    limitsInDoubt = false;
    outbox.ask(
        new Effect.SetLimits(capacity, tables.zones().held()),
        Event.LimitsSet.class,
        limits -> {
          ruleLimit = Math.min(capacity, limits.ruleLimit());
          then.run();
        });
  }

  void advanceCycle() {
    due.set(nextInCycle);
    nextInCycle = (nextInCycle + 1) % TablePartition.COUNT;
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
      dirtyPartitions.addAll();
    }
  }

  /** The agent's own write may have been done in part, of which the monitor says nothing. */
  void doubt(TablePartition part) {
    mendsOwnWrite = true;
    dirtyPartitions.add(part);
  }

  boolean isDue() {
    return !due.isEmpty();
  }

  void rereadNext() {
    var part = new TablePartition(due.nextSetBit(0));
    due.clear(part.index());
    reread(
        part,
        _ -> {},
        entries -> {
          mended(entries);
          sweep();
        },
        (_, _) -> dirtyPartitions.add(part));
  }

  /** Starts nothing while the monitor is paused and every part has been read since. */
  void mendNext() {
    if (limitsInDoubt && capacity > 0) {
      setLimits(() -> {});
    } else {
      dirtyPartitions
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

  private void readBack(PartitionDump reading) {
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
  private void postponeOrGiveUp(PartitionDump reading) {
    TablePartition part = reading.part();
    if (!refused.get(part.index())) {
      refused.set(part.index());
      postponed.put(part, reading);
      limitsInDoubt = true;
      dirtyPartitions.add(part);
      return;
    }
    postponed.clear();
    streams.endWaiting();
    if (part.equals(TablePartition.FIXTURES)) {
      // No write is taken until a survey has brought the fixtures back.
      keep(fixtures());
      settings = null;
      streams.tellOfDrift();
    } else if (latchedReadings > 0) {
      Set<TenantNumber> stale = tables.driftIn(reading).keySet();
      if (stale.stream().anyMatch(tenant -> !tables.of(tenant).equals(InstalledSlice.NOTHING))) {
        stale.forEach(tenant -> tables.put(tenant, InstalledSlice.NOTHING));
        dirtyPartitions.add(part);
        streams.tellOfDrift();
      }
    } else if (takeSwitchsWord(tables.driftIn(reading))) {
      dirtyPartitions.add(part);
    }
  }

  private boolean takeSwitchsWord(Map<TenantNumber, InstalledSlice> drift) {
    boolean changed = tables.adopt(drift);
    if (changed) {
      dirtyPartitions.add(TablePartition.FIXTURES);
      streams.tellOfDrift();
    }
    return changed;
  }

  private void reread(
      TablePartition part,
      Consumer<PartitionDump> onRead,
      IntConsumer onMended,
      BiConsumer<PartitionDump, OpenFlowError> onRefusal) {
    outbox.read(
        part,
        dump -> {
          PartitionDump reading = PartitionDump.of(part, dump, tables);
          tables.recognise(reading);
          onRead.accept(reading);
          if (part.equals(TablePartition.FIXTURES)) {
            seeLatch(reading.unowned().contains(SavedFlowsGuard.CLOSED));
            refills |=
                latchedReadings > 0
                    || reading.unowned().stream()
                        .noneMatch(flow -> flow.table() == PipelineLayout.PORTS);
          }
          List<PartitionDump> readings = withPostponed(reading);
          var found = new ArrayList<Flow>();
          var wanted = new ArrayList<Flow>();
          readings.forEach(each -> gather(each, found, wanted));
          var bundle = new ArrayList<FlowMod>();
          FlowDiff diff = FlowDiff.between(found, wanted);
          diff.addTo(bundle);
          var foreign = readings.stream().flatMap(each -> each.foreign().stream()).toList();
          int entries = bundle.size() + foreign.size();
          Optional<BundleSplitter> splitter =
              splitter(reading, diff, new RowsOutSplitter(found, wanted, !refills));
          mendsOwnWrite &= dirtyPartitions.exists();
          refills &= dirtyPartitions.exists();
          if (entries > 0) {
            outbox.apply(
                new Effect.Apply(bundle, foreign, pagedIn(bundle), splitter, List.of()),
                () -> onMended.accept(entries),
                error -> onRefusal.accept(reading, error));
          }
        });
  }

  /** One bundle deletes before it adds, so a second try may get through a full table. */
  private Optional<BundleSplitter> splitter(
      PartitionDump reading, FlowDiff diff, RowsOutSplitter otherwise) {
    if (diff.size() < BundleSplitter.MIN_CHANGES || refused.get(reading.part().index())) {
      return Optional.empty();
    } else if (reading.part().equals(TablePartition.FIXTURES)) {
      return Optional.of(new PriorityOrderSplitter(diff));
    }
    Optional<BundleSplitter> byPriority =
        PriorityOrderSplitter.of(diff).filter(_ -> reading.foreign().isEmpty());
    if (refills || !mendsOwnWrite) {
      return byPriority.or(() -> Optional.of(otherwise));
    }
    return new TenantRepairs(tables, ruleLimit, capacity)
        .slices(reading, diff)
        .<BundleSplitter>map(slices -> new PerTenantSplitter(slices, byPriority))
        .or(() -> byPriority);
  }

  /** What the agent doesn't vouch for may have come from saved flows. */
  private void seeLatch(boolean closed) {
    if (closed) {
      tables
          .forget(holding -> !vouches || holding instanceof InstalledSlice.Damaged)
          .forEach(dirtyPartitions::add);
    }
    boolean holds = closed && dirtyPartitions.exists() && latchedReadings < MAX_MENDS_WHILE_SHUT;
    latchedReadings = holds ? latchedReadings + 1 : 0;
    if (holds) {
      dirtyPartitions.add(TablePartition.FIXTURES);
    }
  }

  /** Two parts may each need room that the other's strays take, so second tries share a bundle. */
  private List<PartitionDump> withPostponed(PartitionDump reading) {
    if (postponed.remove(reading.part()) == null) {
      return List.of(reading);
    }
    return Stream.concat(Stream.of(reading), postponed.values().stream()).toList();
  }

  /**
   * A kept entry that this release would never write may be a later release's, so it stays until a
   * survey. It may as well be a stray, so it is never put back.
   */
  private void forgetDeletedStrangers(PartitionDump reading) {
    if (settings == null) {
      Set<Flow> present = Set.copyOf(reading.unowned());
      keptFixtures =
          keptFixtures.stream()
              .filter(flow -> present.contains(flow) || BaseFlows.isKnown(flow))
              .toList();
    }
  }

  /** What puts a part right. A slice that was never known whole is left to the controllers. */
  private void gather(PartitionDump reading, List<Flow> found, List<Flow> wanted) {
    found.addAll(reading.unowned());
    if (reading.part().equals(TablePartition.FIXTURES)) {
      forgetDeletedStrangers(reading);
      wanted.addAll(
          hold.addTo(latchedReadings > 0 ? SavedFlowsGuard.closed(fixtures()) : fixtures(), ipv6));
    }
    var unknown = new TreeMap<TenantNumber, InstalledSlice>();
    tables
        .driftIn(reading)
        .forEach(
            (tenant, holding) -> {
              // Hardware that has been replaced is to be emptied, and no commit would reach it.
              boolean staysEmpty =
                  identification.isReplaced() && holding.equals(InstalledSlice.NOTHING);
              if (!staysEmpty && tables.of(tenant) instanceof InstalledSlice.Intact remembered) {
                List<Flow> right = remembered.flows(tenant);
                found.addAll(HostMeter.withoutUnbound(holding.flows(tenant), right));
                wanted.addAll(right);
              } else {
                unknown.put(tenant, holding);
              }
            });
    takeSwitchsWord(unknown);
  }
}

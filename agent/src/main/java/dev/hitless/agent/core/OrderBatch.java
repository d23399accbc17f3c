package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BaseFlows;
import dev.hitless.agent.core.pipeline.BundleSplitter;
import dev.hitless.agent.core.pipeline.FlowDiff;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.pipeline.MarkEntry;
import dev.hitless.agent.core.pipeline.PlacedSlice;
import dev.hitless.agent.core.pipeline.StagedWriteSplitter;
import dev.hitless.agent.core.pipeline.TrackerFlows;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.agent.core.tables.StaleConnections;
import dev.hitless.agent.core.tables.Succession;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.agent.core.tables.Zones;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.policy.AddressHolders;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.wire.agent.Declined;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Stream;

/**
 * Orders that share one bundle. Each is decided against the tables as those before it leave them,
 * so one that is declined affects no other. Their answers hold only once the bundle is applied.
 */
final class OrderBatch {
  /**
   * Bounds how long a commit that arrives next can wait. One write alone may be larger, and one
   * that is staged is the last.
   */
  private static final int FULL_FLOW_MODS = BundleSplitter.MIN_CHANGES;

  private static final int FULL_ORDERS = 1_000;

  /** An order, and the answer that it gets if the bundle is applied. */
  record Taken(OrderQueue orderQueue, Order order, Report.Builder answer) {}

  private record Replaced(TenantNumber tenant, InstalledSlice old) {}

  private final InstalledTables tables;
  private final DriftRepair driftRepair;
  private final FlowCache cache;
  private final Epoch epoch;
  private final long epochSeal;
  private final Mark markBefore;
  private final List<Taken> taken = new ArrayList<>();
  private final List<FlowMod> bundle = new ArrayList<>();
  private final List<Replaced> replaced = new ArrayList<>();
  private final List<Runnable> whenApplied = new ArrayList<>();
  private final Set<Integer> written = new HashSet<>();
  private final List<TenantNumber> staleInCache = new ArrayList<>();
  private final List<Zones.Use> newZones = new ArrayList<>();
  private final List<Runnable> whenUndone = new ArrayList<>();
  private final List<StaleConnections> staleConnections = new ArrayList<>();
  private final BatchCounts batchCounts = new BatchCounts();
  private Optional<StagedWriteSplitter> staging = Optional.empty();
  private int peakRules;
  private int peakAttachments;

  OrderBatch(
      InstalledTables tables,
      DriftRepair driftRepair,
      FlowCache cache,
      Epoch epoch,
      long epochSeal) {
    this.cache = cache;
    this.tables = tables;
    this.driftRepair = driftRepair;
    this.epoch = epoch;
    this.epochSeal = epochSeal;
    markBefore = tables.mark();
  }

  List<Taken> taken() {
    return taken;
  }

  List<FlowMod> bundle() {
    var all = new ArrayList<>(bundle);
    if (!tables.mark().equals(markBefore)) {
      all.add(FlowMod.add(MarkEntry.of(tables.mark())));
    }
    return all;
  }

  /** The tenants whose cached flows may contradict the bundle. */
  List<TenantNumber> staleInCache() {
    return staleInCache;
  }

  List<Zones.Use> newZones() {
    return newZones;
  }

  List<StaleConnections> staleConnections() {
    return staleConnections;
  }

  Optional<StagedWriteSplitter> staging() {
    return staging;
  }

  /** Those that the bundle may change. */
  List<TablePartition> parts() {
    return Stream.concat(
            Stream.of(TablePartition.FIXTURES),
            replaced.stream().map(each -> TablePartition.of(each.tenant().value())))
        .toList();
  }

  List<Effect.Fact> facts() {
    return batchCounts.facts(epoch);
  }

  /** A tenant's second write waits for the next bundle, or it could not be staged. */
  boolean hasRoomFor(Order order) {
    return bundle.size() < FULL_FLOW_MODS
        && taken.size() < FULL_ORDERS
        && !(order.hasWrite() && written.contains(order.getWrite().getTenant()));
  }

  /** Takes the inbox's next order, which must have room, and no newer epoch than this batch. */
  void takeFrom(OrderQueue orderQueue) {
    Order order = orderQueue.take();
    Report.Builder answer;
    try {
      answer = decide(order);
    } catch (InvalidPolicyException senseless) {
      answer =
          ReportBuilder.declined(Declined.Cause.FAILED, String.valueOf(senseless.getMessage()));
    }
    taken.add(new Taken(orderQueue, order, answer));
  }

  void onApplied() {
    whenApplied.forEach(Runnable::run);
  }

  /** Call it before {@link #undo}. */
  Optional<Entry> itemBehind(OpenFlowError error) {
    return replaced.stream()
        .flatMap(
            each -> MissingFeatures.itemBehind(error, tables.of(each.tenant()).live()).stream())
        .findFirst();
  }

  void undo() {
    tables.setMark(markBefore);
    whenUndone.forEach(Runnable::run);
    replaced.reversed().forEach(change -> tables.put(change.tenant(), change.old()));
  }

  private Report.Builder decide(Order order) {
    if (!order.hasEcho() && order.getEpoch() != epoch.value()) {
      batchCounts.reject(new Epoch(order.getEpoch()));
      return ReportBuilder.fenced(epoch, epochSeal, tables.mark());
    }
    if (!order.hasEcho()) {
      driftRepair.ports().hear(order.getMark());
    }
    return switch (order.getKindCase()) {
      case ECHO -> echo(order.getEcho());
      case SURVEY -> ReportBuilder.surveyed(order.getSurvey(), tables, driftRepair);
      case SET_ROUTES -> driftRepair.routes().answer(order.getSetRoutes());
      case LIST_SLICES -> ReportBuilder.listed(order.getListSlices(), tables);
      case WRITE -> write(order.getWrite(), order.getMark());
      case RELEASE,
          ADMIT,
          TURN_AWAY,
          NEIGHBOUR,
          DRAIN,
          COMMITS_HELD,
          CARRIED,
          HUB_OFFER,
          HUB_COUNTERSIGNATURE,
          KIND_NOT_SET ->
          throw new InvalidPolicyException("this agent doesn't know the order");
    };
  }

  private Report.Builder echo(Echo echo) {
    Report.Builder answer =
        ReportBuilder.echoed(
            epoch,
            tables.mark(),
            tables.usage().rules(),
            driftRepair.ruleLimit(),
            driftRepair.settings().isEmpty());
    answer.getEchoedBuilder().setEpochSeal(epochSeal);
    driftRepair
        .routes()
        .over(echo.getRoutesOverList())
        .ifPresent(answer.getEchoedBuilder()::setRoutes);
    if (echo.getWithLinks()) {
      answer.getEchoedBuilder().putAllRoutedTargets(driftRepair.routes().targetsByPort());
      answer.getEchoedBuilder().getOpenLinksBuilder().addAllPorts(driftRepair.linkPorts());
      driftRepair.cablingChecks().all().ifPresent(answer.getEchoedBuilder()::setCabling);
    }
    return answer;
  }

  private Report.Builder write(Write write, Mark mark) {
    SwitchSettings settings =
        driftRepair
            .settings()
            .orElseThrow(() -> new InvalidPolicyException("a write before a survey"));
    var tenant = new TenantNumber(write.getTenant());
    InstalledSlice held = tables.of(tenant).verified(tenant, settings.key());
    Optional<LiveSlice> desired = SliceWrites.resolveAgainst(write, held.live(), settings.key());
    if (desired.isEmpty()) {
      return ReportBuilder.declined(
          Declined.Cause.MISMATCH, "doesn't hold the slice that was expected");
    }
    if (isPrepare(write)
        && driftRepair
            .routes()
            .lacksRouteFor(held.live(), desired.get(), write.getCutLabelsList())) {
      return ReportBuilder.declined(
          Declined.Cause.UNROUTED,
          "has no route yet to a switch that the change sends towards. See: hitless link list --down");
    }
    if (driftRepair.ipv6() == Ipv6Fixtures.NONE) {
      MissingFeatures.requireNoIpv6(desired.get());
    }
    OptionalInt zone =
        desired.get().rows().stream().anyMatch(row -> row.slice().tracksConnections())
            ? tables.zones().findFor(tenant, held.zone())
            : OptionalInt.of(TrackerFlows.NO_ZONE);
    if (zone.isEmpty()) {
      return ReportBuilder.declined(Declined.Cause.FULL, "can track no more tenants' connections");
    }
    PlacedSlice placement =
        held.placeHidingOldEntries(desired.get(), settings.key())
            .inZone(zone.getAsInt())
            .inForm(driftRepair.forms().latest());
    InstalledSlice next = InstalledSlice.of(placement);
    Optional<Report.Builder> refusal =
        admit(tenant, next, settings.capacity())
            .or(() -> driftRepair.ports().takenFrom(held, next, write).map(OrderBatch::portIsTaken))
            .or(() -> driftRepair.ports().keptFrom(next, write).map(OrderBatch::portIsKept));
    if (refusal.isPresent()) {
      return refusal.get();
    }
    StaleConnections.of(write, held, next).ifPresent(staleConnections::add);
    FlowDiff diff = held.changesFor(tenant, placement);
    diff.addTo(bundle);
    peakRules = Math.max(peakRules, tables.usage().rules());
    peakAttachments = Math.max(peakAttachments, tables.usage().attachments());
    if (diff.size() >= BundleSplitter.MIN_CHANGES) {
      int room = Math.max(0, driftRepair.ruleLimit() - peakRules);
      int attachmentRoom = Math.max(0, settings.capacity() - peakAttachments);
      staging =
          Optional.of(
              new StagedWriteSplitter(
                  tenant, diff, held.generationBits(), placement.bits(), room, attachmentRoom));
    }
    if (diff.size() > 0) {
      tables.raiseMark(mark);
      if (cache.mayContradict(write, held, next)) {
        staleInCache.add(tenant);
      }
    }
    batchCounts.accept(diff, held instanceof InstalledSlice.Damaged);
    List<Flow> tracking = held.zone() == next.zone() ? List.of() : driftRepair.trackerFixtures();
    replace(tenant, held, next, settings, write);
    if (held.zone() != next.zone()) {
      FlowDiff.between(tracking, driftRepair.trackerFixtures()).addTo(bundle);
      if (next.zone() != TrackerFlows.NO_ZONE) {
        newZones.add(new Zones.Use(next.zone(), tenant));
      }
    }
    followFormerHolders(write, next);
    whenApplied.add(() -> driftRepair.ports().onWritten(held, next, write));
    return write.getKeepStamp()
        ? ReportBuilder.written(AddressHolders.changedByRestore(held.serving(), next.live()))
        : ReportBuilder.written();
  }

  private void followFormerHolders(Write write, InstalledSlice next) {
    FormerHolders holders = driftRepair.formerHolders();
    List<Flow> before = holders.of(write.getTenant());
    List<Flow> after = holders.after(write, next);
    if (!after.equals(before)) {
      holders.set(write.getTenant(), after).addTo(bundle);
      whenUndone.add(() -> holders.set(write.getTenant(), before));
    }
  }

  /** What is committed is written whatever becomes of its packets, and so is a rollback. */
  private static boolean isPrepare(Write write) {
    return write.getRowsCount() > 0
        && !write.getRollsBack()
        && write.hasCommitted()
        && write.getRowsList().getLast().getVersion() > write.getCommitted().getVersion();
  }

  private static Report.Builder portIsKept(int port) {
    return ReportBuilder.declined(
        Declined.Cause.FAILED,
        "its port %d is kept for another tenant's interface until that tenant's commit is confirmed"
            .formatted(port));
  }

  private static Report.Builder portIsTaken(int port) {
    return ReportBuilder.declined(
        Declined.Cause.FAILED,
        "its port %d has passed to another tenant's interface, which no rollback attaches. Apply the old version as a file, with the ports that are right now"
            .formatted(port));
  }

  private Optional<Report.Builder> admit(TenantNumber tenant, InstalledSlice next, int capacity) {
    Optional<Attachment> contested = tables.contested(tenant, next);
    if (contested.isPresent()) {
      String detail = "still has another tenant on " + contested.get();
      return Optional.of(ReportBuilder.declined(Declined.Cause.ATTACHMENT_IN_USE, detail));
    }
    return tables
        .overflow(tenant, next, capacity)
        .map(detail -> ReportBuilder.declined(Declined.Cause.FULL, detail));
  }

  private static boolean claimAlike(InstalledSlice held, InstalledSlice next) {
    List<Attachment> before = held.claims();
    List<Attachment> after = next.claims();
    return before.equals(after) || new HashSet<>(before).equals(new HashSet<>(after));
  }

  private void replace(
      TenantNumber tenant,
      InstalledSlice held,
      InstalledSlice next,
      SwitchSettings settings,
      Write write) {
    replaced.add(new Replaced(tenant, held));
    written.add(tenant.value());
    Set<Integer> disputed = driftRepair.ports().onAttaching(held, next, write);
    boolean hasBars = driftRepair.ports().hasBarsBeside(tenant.value());
    boolean mayShare = hasBars || tables.hasSuccessions() || Succession.mayBeIn(next.live());
    if (disputed.isEmpty() && !mayShare && claimAlike(held, next)) {
      tables.put(tenant, next);
      return;
    }
    SortedSet<Integer> before = settings.portsInUse(tables);
    Set<Integer> unbarred = driftRepair.ports().unbarred(before);
    Map<Integer, String> idsBefore = tables.interfaceIds();
    // Only then do the ports' entries depend on the slices, which are about to change.
    List<Flow> entries = mayShare ? driftRepair.ports().entriesFor(before, idsBefore) : List.of();
    tables.put(tenant, next);
    SortedSet<Integer> after = settings.portsInUse(tables);
    boolean portsChange =
        hasBars
            || !before.equals(after)
            || !disputed.isEmpty()
            || !idsBefore.equals(tables.interfaceIds());
    if (portsChange) {
      entries = mayShare ? entries : driftRepair.ports().entriesFor(before, idsBefore);
      driftRepair.ports().dispute(disputed, held, next, write);
      driftRepair
          .ports()
          .onPortsAdded(unbarred, driftRepair.ports().unbarred(after), held, next, write);
      FlowDiff.between(BaseFlows.turnbacks(before), BaseFlows.turnbacks(after)).addTo(bundle);
    }
    driftRepair.ports().onAttachmentsChanged();
    if (portsChange || mayShare) {
      FlowDiff.between(entries, driftRepair.ports().entriesFor(after, tables.interfaceIds()))
          .addTo(bundle);
    }
  }
}

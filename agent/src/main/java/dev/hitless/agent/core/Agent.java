package dev.hitless.agent.core;

import dev.hitless.agent.core.hosts.DhcpServer;
import dev.hitless.agent.core.hosts.Ipv6Router;
import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.agent.core.pipeline.SavedFlowsGuard;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Order;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of one switch's agent, for as long as one OpenFlow connection lasts. When that
 * breaks, the agent can't vouch for the tables: its streams end, and {@link #afterReconnect} starts
 * over. Confined to one thread.
 */
public final class Agent {
  /** Controllers that fall silent are not missed much sooner, so they may have gone before. */
  public static final long BRIEF_ABSENCE_MS = 5_000;

  /** Repair and re-reads get every this-many-th turn even if commits never let up. */
  private static final int TURNS_PER_BACKGROUND_TURN = 16;

  private static final int MANY_ORDER_BYTES = 64 << 10;
  private static final int MANY_FLOWS_READ = 4_000;
  private static final int MANY_RULES = 64_000;

  private final SwitchId id;
  private final FlowCache cache = new FlowCache();
  private final Outbox outbox = new Outbox(cache, () -> this.streams.tellOfDemotion());
  private final InstalledTables tables = new InstalledTables();
  private final DirtyPartitions dirtyPartitions = new DirtyPartitions();
  private final Streams streams = new Streams(outbox, dirtyPartitions, cache);
  private final ProgressCheck progress = new ProgressCheck(outbox, streams, cache);
  private final BridgeSafety bridge = new BridgeSafety(outbox, streams, dirtyPartitions);
  private final Ipv6Router ipv6Router = new Ipv6Router(tables);
  private final Identification identification;
  private final CablingChecks cablingChecks;
  private final DriftRepair driftRepair;
  private final SliceRewrites rewrites;
  private final Takeover takeover;
  private final Handover handover;
  private final FullTrackerReports fullTrackerReports = new FullTrackerReports(streams);
  private final RestartPermit restartPermit = new RestartPermit(outbox);
  private final boolean hasServedBefore;
  private @Nullable Fence fence;
  private boolean keptForwarding;
  private boolean wasAwayLong;
  private long newestHeardGuard;

  /** Its predecessor could undo whatever it wrote for a controller meanwhile. */
  private boolean owesNote;

  private boolean refilling;
  private boolean portsShut;
  private int mendsWithPortsShut;
  private int urgentTurns;
  private boolean rereadWentLast;

  public Agent(SwitchId id) {
    this(id, ServiceHistory.NONE, null, null);
  }

  private Agent(
      SwitchId id,
      ServiceHistory tenure,
      @Nullable LastKnownTables memory,
      Identification.@Nullable Served served) {
    this.id = id;
    hasServedBefore = tenure.served() > 0;
    identification = new Identification(id, outbox, streams, served);
    cablingChecks = new CablingChecks(id, outbox, tables, streams, identification);
    driftRepair =
        new DriftRepair(outbox, tables, streams, dirtyPartitions, identification, cablingChecks);
    rewrites = new SliceRewrites(outbox, tables, driftRepair, cache);
    handover = new Handover(outbox, tables, dirtyPartitions, identification);
    this.takeover =
        new Takeover(
            outbox,
            tables,
            dirtyPartitions,
            identification,
            cablingChecks,
            tenure,
            memory,
            this::beginServing);
  }

  /**
   * The agent for the next connection. It yields to any that has been started since this one and
   * has not died. It puts back what this one remembers, unless another may have written since.
   */
  public Agent afterReconnect() {
    Optional<LastKnownTables> memory =
        fence == null
            ? takeover.memory()
            : driftRepair.memory(takeover.tenure().stored(), fence.epoch());
    var next = new Agent(id, takeover.tenure(), memory.orElse(null), identification.served());
    next.newestHeardGuard = fence == null ? newestHeardGuard : 0;
    return next;
  }

  /** Before {@link #start}, if more than {@link #BRIEF_ABSENCE_MS} have passed since it served. */
  public void noteLongAbsence() {
    wasAwayLong = true;
  }

  /** Also before {@link #start}. A switch that has been off lets no packet in without it. */
  public void noteGuard(long revision) {
    newestHeardGuard = Math.max(newestHeardGuard, revision);
    driftRepair.hold().onGuard(revision);
  }

  /** The switch on which it would put back what it had written, with no controller. */
  public Optional<DatapathId> remembered() {
    return takeover.memory().map(_ -> identification.served()).map(Identification.Served::datapath);
  }

  /**
   * Begins the takeover. Streams may be opened before and after.
   *
   * @param datapath what the switch at the other end of this connection calls itself
   * @param random the core's one random number, drawn anew for each connection
   */
  public List<Effect> start(DatapathId datapath, long random) {
    identification.begin(datapath, random);
    takeover.start(handover);
    return outbox.drain();
  }

  /** What it knows of each of its links. */
  public Cabling links() {
    return cablingChecks.all().orElse(Cabling.getDefaultInstance());
  }

  public int ruleCount() {
    return tables.usage().rules();
  }

  /** Whether that event brings more than a few milliseconds of work. */
  public static boolean isLarge(Event event) {
    return switch (event) {
      case Event.Received received ->
          received.orders().stream().mapToLong(Order::getSerializedSize).sum() > MANY_ORDER_BYTES;
      case Event.FlowsRead read -> read.dump().size() > MANY_FLOWS_READ;
      case Event.TablesCopied _ -> true;
      default -> false;
    };
  }

  /** Whether any event may begin a very large write or repair, or the next of a long backlog. */
  public boolean mayTakeLong() {
    return tables.usage().rules() > MANY_RULES || streams.waitingBytes() > MANY_ORDER_BYTES;
  }

  public List<Effect> on(Event event) {
    if (outbox.isStopped()) {
      return List.of();
    }
    switch (event) {
      case Event.StreamOpened(long stream, String controller) -> streams.open(stream, controller);
      case Event.StreamEnded(long stream) -> streams.onLost(stream);
      case Event.Received(long stream, List<Order> orders) -> {
        List<Order> others = restartPermit.hear(identification.hear(orders));
        streams.receive(stream, cablingChecks.hear(stream, others));
        if (identification.isReplaced()) {
          driftRepair.hold().onTurnedAway();
        }
      }
      case Event.GuardAdded(long revision) -> noteGuard(revision);
      case Event.RereadDue _ -> {
        driftRepair.advanceCycle();
        rewrites.advanceCycle();
        identification.lookAgain();
      }
      case Event.TablesChanged changed -> {
        List<FlowUpdate> updates = cablingChecks.leases().takeOwn(changed.updates());
        dirtyPartitions.note(updates, tables);
        if (!updates.isEmpty()) {
          // Mending may take long, and commits that leave this switch alone must wait for it too.
          streams.tellOfDrift();
          cache.onTablesChanged();
        }
        identification.lookAgain();
      }
      case Event.Checked(boolean switchWasHeard) -> {
        progress.check(switchWasHeard);
        cablingChecks.onCheck();
        cablingChecks.leases().onCheck(switchWasHeard);
        driftRepair.macs().onCheck();
        restartPermit.onCheck(driftRepair.settings());
        driftRepair.settings().ifPresent(fullTrackerReports::tell);
        if (!identification.isReplaced()) {
          driftRepair.hold().onCheck(!streams.where(_ -> true).isEmpty());
        }
        if (fence != null && driftRepair.ports().knowsInterfaces()) {
          ipv6Router
              .after(Event.Checked.PERIOD_MS)
              .forEach(frame -> driftRepair.ports().send(frame.port(), frame.bytes()));
        }
      }
      case Event.Woke _ -> {
        cablingChecks.awaitSurvey();
        cablingChecks.leases().onAgentWoke();
      }
      case Event.LearnsEntries _ -> cablingChecks.leases().enable();
      case Event.PassesFrames(long secret) -> cablingChecks.enable(secret);
      case Event.HasTracker tracker -> driftRepair.forms().describe(tracker);
      case Event.NeedsGuards _ -> driftRepair.guard();
      case Event.CarriesIpv6 carries -> driftRepair.setIpv6(carries.fixtures());
      case Event.CachesFlows _ -> cache.enable();
      case Event.FlowCacheRevised revised -> cache.onRevised(revised);
      case Event.FrameArrived(PortFrame frame) when tables.edgePorts().contains(frame.port()) ->
          DhcpServer.answer(tables, frame)
              .or(() -> ipv6Router.answer(frame))
              .or(() -> driftRepair.macs().hear(frame))
              .ifPresent(answer -> driftRepair.ports().send(frame.port(), answer));
      case Event.FrameArrived(PortFrame frame) -> {
        cablingChecks.onFrame(frame);
        driftRepair.hold().onFrame(frame);
      }
      case Event.CarrierChanged(int port, boolean hasCarrier) -> {
        cablingChecks.onCarrier(port, hasCarrier);
        driftRepair.ports().onCarrierChanged();
      }
      case Event.PortsListed listed -> cablingChecks.onPortsListed(listed.numbers());
      case Event.CarriersCounted counted -> cablingChecks.onCounted(counted);
      case Event.CarriersMissed missed -> cablingChecks.onCarriersMissed(missed.ports());
      case Event.FramesWithheld(boolean withheld) -> cablingChecks.onFramesWithheld(withheld);
      case Event.RestartAnnounced announced -> {
        cablingChecks.onRestartAnnounced(announced);
        restartPermit.onAnnounced(announced.id());
      }
      case Event.NoteOwed(boolean isOwed) -> owesNote = isOwed;
      case Event.KeptForwarding _ -> keptForwarding = true;
      case Event.BfdChanged(int port, boolean isDown) -> cablingChecks.onBfd(port, isDown);
      case Event.InterfacesChanged _ -> driftRepair.ports().onInterfacesChanged();
      case Event.BridgeJudged judged -> bridge.judge(judged.flaws());
      case Event.FragmentsBanned banned -> rewrites.banFragments(banned.bans());
      case Event.TrackersFull full -> fullTrackerReports.onFull(full.tenants());
      case Event.ZonesTaken taken -> rewrites.leave(taken.zones());
      case Event.PortsShut _ -> portsShut = true;
      case Event.HasPredecessor _ -> handover.expectPredecessor();
      case Event.SuccessorAsked _ -> handover.onAsked();
      case Event.Demoted _ -> outbox.stopAsReplaced();
      case Event.Reply reply -> outbox.resume(reply);
    }
    if (fence != null && !outbox.isStopped()) {
      cache.beginWait(outbox);
      streams.sendWhatIsTrue();
    }
    if (fence != null && outbox.isIdle()) {
      takeTurn(fence);
      driftRepair.ports().endTurn(driftRepair);
    } else if (outbox.isIdle()) {
      identification.takeTurn();
    }
    return outbox.drain();
  }

  private void beginServing(Effect.Serving serving) {
    fence = new Fence(identification, serving, outbox, tables, streams, driftRepair, cache);
    cache.onTablesChanged(); // The last agent may have died between a bundle and its wait.
    boolean restored = takeover.fixtures().contains(SavedFlowsGuard.CLOSED);
    if (restored) {
      // It would take the switch's word for these.
      takeover
          .memory()
          .ifPresent(memory -> memory.tables().forget(InstalledSlice.Damaged.class::isInstance));
    }
    takeover
        .memory()
        .ifPresentOrElse(driftRepair::restore, () -> driftRepair.takeAsFound(takeover.fixtures()));
    boolean blank = CablingChecks.isBlank(takeover.fixtures());
    boolean wasOff = blank || (restored && !keptForwarding);
    if (wasOff || GuardEntries.deniesAll(takeover.fixtures())) {
      takeover.memory().ifPresent(memory -> driftRepair.awaitGuards(memory, wasAwayLong));
      driftRepair.hold().onGuard(newestHeardGuard);
    }
    if (wasOff) {
      cablingChecks.onSwitchWasOff(blank);
      refilling = true;
    } else if (restored || hasServedBefore) {
      cablingChecks.onCarriersUnwatched();
    }
    if (blank || restored) {
      cablingChecks.counts().forget();
      cablingChecks.leases().onSwitchRestarted();
    }
    if (restored || !identification.isInTables()) {
      dirtyPartitions.add(TablePartition.FIXTURES);
    }
    outbox.emit(serving);
  }

  /** From when it learns of a foreign write until that is mended, the agent serves no order. */
  private void takeTurn(Fence fence) {
    identification.takeRemoval().ifPresent(driftRepair::emptyAsOf);
    if (driftRepair.ports().takeTurn(driftRepair) || bridge.takeTurn()) {
      return;
    }
    if (handover.takeTurn(takeover.tenure().served())) {
      return;
    }
    if (cablingChecks.takeTurn()) {
      return;
    }
    if (cablingChecks.takeStale()) {
      driftRepair.rewriteFixtures();
      return;
    }
    if (refilling && !portsShut && !dirtyPartitions.exists()) {
      refilling = false;
      cablingChecks.onRefilled();
    }
    cablingChecks.speak();
    driftRepair.hold().speak();
    if (driftRepair.routes().takeStale()
        || driftRepair.macs().takeStale()
        || driftRepair.hold().takeStale()) {
      driftRepair.rewriteFixtures();
      return;
    }
    if (portsShut
        && (!dirtyPartitions.exists() || ++mendsWithPortsShut > DriftRepair.MAX_MENDS_WHILE_SHUT)) {
      outbox.ask(new Effect.OpenPorts(), Event.Applied.class, _ -> onPortsOpen());
    } else if (dirtyPartitions.exists()) {
      driftRepair.mendNext();
    } else if (streams.holdsReports()) {
      outbox.confirmMaster(streams::release);
    } else if (!rewrites.takeTurn(streams) && !owesNote) {
      work(fence);
    }
  }

  private void onPortsOpen() {
    portsShut = false;
    cache.onTablesChanged();
  }

  private void work(Fence fence) {
    List<OrderQueue> urgent = streams.where(OrderQueue::isUrgent);
    List<OrderQueue> repairs =
        streams.where(orderQueue -> !orderQueue.isUrgent() && !orderQueue.isEmpty());
    boolean backgroundWaits = !repairs.isEmpty() || driftRepair.isDue();
    if (!urgent.isEmpty() && (!backgroundWaits || ++urgentTurns < TURNS_PER_BACKGROUND_TURN)) {
      fence.serve(urgent);
    } else if (backgroundWaits) {
      urgentTurns = 0;
      rereadWentLast = driftRepair.isDue() && (repairs.isEmpty() || !rereadWentLast);
      if (rereadWentLast) {
        driftRepair.rereadNext();
      } else {
        fence.serve(repairs);
      }
    }
  }
}

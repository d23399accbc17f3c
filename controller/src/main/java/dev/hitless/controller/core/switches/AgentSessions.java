package dev.hitless.controller.core.switches;

import static dev.hitless.controller.core.switches.SwitchState.Condition.MISPLACED;
import static dev.hitless.controller.core.switches.SwitchState.Consequence.BLOCKS_COMMITS;
import static dev.hitless.controller.core.switches.SwitchState.Consequence.CONFIRMS_NOTHING;
import static dev.hitless.controller.core.switches.SwitchState.Consequence.NO_ORDERS;

import com.google.common.collect.Sets;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.core.links.LinkStates;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Fenced;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Neighbour;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Release;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.peer.Unwitnessed;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The streams from the agents. It puts the epoch on every order, and lets none out on a stream
 * until the ledger has been read since the agent's hello (rule 8).
 */
public final class AgentSessions {
  /** Longer than an election, and shorter than anybody takes to force a start. */
  private static final long MAX_LEDGER_SILENCE_MS = 2_500;

  /** Ample for every agent that runs to dial a controller that has started. */
  private static final long DIALLING_MS = 60_000;

  /** A controller that has started behind hubs waits this long for shards before it surveys. */
  private static final long MAX_PUT_OFF_MS = 15_000;

  private final LedgerReplica replica;
  private final Outbox out;
  private final SurveyScheduler surveys;
  private final SuspectSlices suspectSlices;
  private final CablingReports cablingReports;
  private final AnnouncedRestarts announcedRestarts;
  private final LinkStates linkStates;
  private final LinkDrains drains;
  private final LinkDrains restoreDrains;
  private final WaitingWrites waitingWrites = new WaitingWrites();
  private final RoundTimes roundTimes = new RoundTimes();
  private final SwitchDowntimes switchDowntimes = new SwitchDowntimes();
  private final Map<SwitchId, AgentSession> lines = new LinkedHashMap<>();
  private final Map<StreamId, AgentSession> byStream = new HashMap<>();
  private final OpenLinkQuery openLinks = new OpenLinkQuery(lines, this::send);
  private final LedgerWitnesses witnesses;
  private final UnprovenStartCheck unprovenStartCheck;
  private final BlankWitnesses blankWitnesses;
  private final QuarantineRecorder quarantines;
  private final AgentUpgrades upgrades = new AgentUpgrades(() -> this.changes++);
  private final MovingChannels movingChannels = new MovingChannels();
  private final AgentArrivalBarrier sinceStart = new AgentArrivalBarrier(Integer.MAX_VALUE);

  /** The same wait, for writes. It begins again after a silence of the ledger. */
  private AgentArrivalBarrier agentArrivalBarrier = new AgentArrivalBarrier(Integer.MAX_VALUE);

  private boolean isVouchedFor;
  private long allDialledMs = Long.MAX_VALUE;
  private long lastLedgerNewsMs;
  private int openLines;
  private long putOffUntilMs = Long.MIN_VALUE;
  private long changes;
  private long lastOrderId;
  private long followedRevision;
  private long followedQuarantines;
  private final SortedSet<SwitchId> wantedTargets = new TreeSet<>();
  private final WantedIsolations wantedIsolations = new WantedIsolations();

  public AgentSessions(
      LedgerReplica replica,
      Outbox out,
      UnderlayQuestions underlay,
      Consumer<SurveyScheduler.Findings> onFindings) {
    this.replica = replica;
    this.out = out;
    quarantines = new QuarantineRecorder(replica);
    witnesses = new LedgerWitnesses(replica);
    unprovenStartCheck = new UnprovenStartCheck(replica, out, lines);
    blankWitnesses = new BlankWitnesses(replica, out, unprovenStartCheck, lines);
    suspectSlices = new SuspectSlices(replica, this::reaches);
    cablingReports = new CablingReports(replica);
    announcedRestarts =
        new AnnouncedRestarts(
            replica,
            out,
            id -> Optional.ofNullable(lines.get(id)).map(agentSession -> agentSession.stream));
    linkStates = new LinkStates(replica, out);
    drains =
        new LinkDrains(
            replica,
            out,
            this,
            underlay,
            id -> Optional.ofNullable(lines.get(id)).filter(_ -> reaches(id)));
    restoreDrains =
        new LinkDrains(
            replica,
            out,
            this,
            underlay,
            id -> Optional.ofNullable(lines.get(id)).filter(agentSession -> agentSession.open));
    surveys = new SurveyScheduler(replica, out, this::send, linkStates, suspectSlices, onFindings);
  }

  public SwitchState stateOf(SwitchId switchId) {
    return new SwitchState(switchId, this, replica.ledger());
  }

  public boolean reaches(SwitchId switchId) {
    return !stateOf(switchId).has(NO_ORDERS);
  }

  /** Whether it is reachable, or will be in a moment since only its agent is being replaced. */
  public boolean isUp(SwitchId switchId) {
    return !stateOf(switchId).has(BLOCKS_COMMITS);
  }

  /** Whether nothing is wrong with it but silence. */
  public boolean isAbsent(SwitchId switchId) {
    return !isUp(switchId) && !stateOf(switchId).isDoubted();
  }

  /** The switches that would drop that policy's packets if it got a new stamp now. */
  public List<SwitchId> restartingUnder(Policy policy) {
    List<SwitchId> restarting = announcedRestarts.inTheWayOf(policy);
    return restarting.isEmpty()
        ? restarting
        : restarting.stream().filter(id -> !replica.ledger().goesOnWithout(id)).toList();
  }

  /** The agent on that stream has claimed the very hardware that the ledger binds to the id. */
  public void expectSuccessor(SwitchId switchId, StreamId stream) {
    changes += isUp(switchId) ? 0 : 1;
    upgrades.begin(switchId, stream, out.nowMs());
  }

  public AgentUpgrades upgrades() {
    return upgrades;
  }

  /** Whether no agent of it has said hello here, and none is about to. */
  public boolean hasNoAgent(SwitchId switchId) {
    return !lines.containsKey(switchId) && !upgrades.includes(switchId);
  }

  /** Whether it would be reachable but for the hold, through which only a restore may send. */
  public boolean isOpen(SwitchId switchId) {
    AgentSession agentSession = lines.get(switchId);
    return agentSession != null && agentSession.open;
  }

  /** What each agent that is connected said last, unless its switch is of another cluster. */
  public SortedMap<SwitchId, Hello> hellos() {
    var hellos = new TreeMap<SwitchId, Hello>();
    for (AgentSession agentSession : lines.values()) {
      if (agentSession.checksAwaited == 0
          && agentSession.finding.stream()
              .noneMatch(found -> found.getReason() == Quarantine.Reason.OTHER_CLUSTER)) {
        hellos.put(agentSession.switchId, agentSession.hello);
      }
    }
    return hellos;
  }

  /** Whether its agent is connected, and this controller has told it nothing since its hello. */
  public boolean isUnsurveyed(SwitchId switchId) {
    AgentSession agentSession = lines.get(switchId);
    return agentSession != null && !agentSession.everSurveyed;
  }

  /** For comparing this controller with the others. */
  public int upCount() {
    long between =
        upgrades.switches().stream()
            .filter(id -> isUp(id) && !reaches(id) && !movingChannels.includes(id))
            .count();
    return reachableCount() + (int) between + (quarantines.isHeld() ? 0 : movingChannels.count());
  }

  public int reachableCount() {
    return quarantines.isHeld() ? 0 : openLines;
  }

  /** Whether an agent that is yet to be heard may show that the ledger is behind. */
  public boolean doubtsLedger() {
    return !agentArrivalBarrier.isOver();
  }

  public boolean vouchesForLedger() {
    return replica.isInTouch() && !doubtsLedger() && quarantines.isSettled();
  }

  /** Another controller has heard the agents, so this one needn't wait for a dead one. */
  public void onVouched() {
    isVouchedFor = true;
    if (doubtsLedger() && replica.isInTouch()) {
      agentArrivalBarrier.end();
      changes++;
    }
  }

  /** Whether this controller has just started, and agents are still arriving. */
  public boolean awaitsAgents() {
    return !sinceStart.isOver();
  }

  /** The trusted switches that have had time to say hello since the cold start, and never have. */
  public List<SwitchId> neverHeard() {
    return out.nowMs() < allDialledMs ? List.of() : witnesses.awaited();
  }

  public UnprovenStartCheck unprovenStartCheck() {
    return unprovenStartCheck;
  }

  public LedgerWitnesses witnesses() {
    return witnesses;
  }

  /** What a controller that vouches for the ledger has not heard. */
  public void onWitnessed(Unwitnessed told) {
    changes += replica.isInTouch() && witnesses.onTold(told) ? 1 : 0;
  }

  /** Whether the hellos say which links are open, as of then or later. If not, they soon will. */
  public boolean hasFreshLinks(long sinceMs) {
    return openLinks.refresh(replica.ledger(), sinceMs, out.nowMs());
  }

  public int unsurveyedCount() {
    return surveys.dueCount();
  }

  /** Rises whenever some switch becomes reachable or unreachable, other than by an upgrade. */
  public long changes() {
    return changes;
  }

  public SuspectSlices suspectSlices() {
    return suspectSlices;
  }

  public CablingReports cablingReports() {
    return cablingReports;
  }

  public AnnouncedRestarts announcedRestarts() {
    return announcedRestarts;
  }

  /** Before anything is decided. */
  public void followRestarts() {
    changes += announcedRestarts.followLedger() ? 1 : 0;
  }

  public void confirmRestarts(Predicate<SwitchId> mayFlipAcross) {
    announcedRestarts.confirm(mayFlipAcross);
  }

  public LinkDrains drains() {
    return drains;
  }

  /** These go on while the cluster is held. */
  public LinkDrains restoreDrains() {
    return restoreDrains;
  }

  public List<String> linkAlarms() {
    return Stream.concat(
            cablingReports.alarms(this::reaches).stream(), linkStates.alarms().stream())
        .toList();
  }

  /** The switches to which commits here are waiting for the underlay to lead. */
  public SortedSet<SwitchId> wantedTargets() {
    return wantedTargets;
  }

  public WantedIsolations wantedIsolations() {
    return wantedIsolations;
  }

  public LinkStates linkStates() {
    return linkStates;
  }

  public WaitingWrites waitingWrites() {
    return waitingWrites;
  }

  public RoundTimes roundTimes() {
    return roundTimes;
  }

  public SwitchDowntimes switchDowntimes() {
    return switchDowntimes;
  }

  public QuarantineRecorder quarantines() {
    return quarantines;
  }

  /**
   * Sends an order to a switch that is reachable.
   *
   * @param then gets the answer, or nothing if the order was fenced or its fate is unknown
   */
  public void send(SwitchId switchId, Order.Builder order, Consumer<Optional<Report>> then) {
    AgentSession agentSession = Objects.requireNonNull(lines.get(switchId));
    surveys.sendIfStale(agentSession);
    send(agentSession, order, then);
  }

  private void send(
      AgentSession agentSession, Order.Builder order, Consumer<Optional<Report>> then) {
    if (order.hasSurvey() && witnesses.isEmptiedAndAwaiting(agentSession.switchId)) {
      order.getSurveyBuilder().setAwaitsReceipts(true);
    }
    agentSession.awaited.put(++lastOrderId, then);
    out.emit(
        new Effect.TellAgent(
            agentSession.stream,
            order
                .setId(lastOrderId)
                .setEpoch(replica.ledger().ownership().epoch().value())
                .setEpochSeal(replica.ledger().sealOfOwnEpoch())
                .setMark(replica.ledger().markForSwitches())
                .build()));
  }

  /** Tells from now on whether the last order so far has been answered, or lost with its stream. */
  public BooleanSupplier answersOf(SwitchId switchId) {
    AgentSession agentSession = lines.get(switchId);
    if (agentSession == null || agentSession.awaited.isEmpty()) {
      return () -> true;
    }
    Long last = agentSession.awaited.lastEntry().getKey();
    return () -> !agentSession.awaited.containsKey(last);
  }

  public void onReport(StreamId stream, Report report) {
    AgentSession agentSession = byStream.get(stream);
    if (agentSession == null) {
      if (report.hasHello()) {
        onHello(stream, report.getHello());
      }
    } else if (report.hasDrifted()) {
      out.count(CoreCounters.Name.DRIFTS_REPORTED);
      BridgeAlarms.of(agentSession.switchId, report.getDrifted()).ifPresent(out::emit);
      suspectSlices.onDrift(agentSession.switchId);
      surveys.repeat(agentSession);
    } else if (report.hasCabling()) {
      onCabling(agentSession, report.getCabling());
    } else if (report.hasDrained()) {
      (quarantines.isHeld() ? restoreDrains : drains)
          .onDrained(agentSession.switchId, report.getDrained());
    } else {
      Consumer<Optional<Report>> then = agentSession.awaited.remove(report.getId());
      if (report.hasFenced()) {
        onFenced(agentSession, report.getFenced());
      }
      if (then != null) {
        // A blank switch says nothing for the ledger while those that have rules are still to come.
        if (report.hasSurveyed() && agentSession.open && !awaitsAgents()) {
          quarantines.onAgreed(agentSession.switchId);
        }
        if (report.hasWritten() && stateOf(agentSession.switchId).has(CONFIRMS_NOTHING)) {
          agentSession.unbelieved.add(then);
        } else {
          then.accept(report.hasFenced() ? Optional.empty() : Optional.of(report));
        }
      }
    }
  }

  private void onHello(StreamId stream, Hello hello) {
    var agentSession = new AgentSession(stream, new SwitchId(hello.getSwitch()));
    AgentSession superseded = lines.get(agentSession.switchId);
    if (superseded != null) {
      out.emit(new Effect.CloseStream(superseded.stream));
      onLost(superseded.stream);
    }
    suspectSlices.unrecorded().onHello(agentSession.switchId);
    if (hello.hasHighest() && hello.getHighest().getVersion() == 0) {
      suspectSlices.onBlank(agentSession.switchId);
      // It has tenants' entries, so it has not rebooted, and yet none of its slices is whole.
      out.count(CoreCounters.Name.DRIFTS_REPORTED, hello.getHighest().getTenant() == 0 ? 0 : 1);
    }
    lines.put(agentSession.switchId, agentSession);
    byStream.put(stream, agentSession);
    readBeforeWriting(agentSession, hello);
    linkStates.onOpenLinks(agentSession.switchId, hello.getLinkPortsList());
    onCabling(agentSession, hello.getCabling());
  }

  private void onCabling(AgentSession agentSession, Cabling cabling) {
    changes += cablingReports.onReport(agentSession.switchId, cabling) ? 1 : 0;
    changes += announcedRestarts.onReport(agentSession.switchId, cabling) ? 1 : 0;
    linkStates.onReport(agentSession.switchId, cabling);
    if (!stateOf(agentSession.switchId).has(CONFIRMS_NOTHING)) {
      forgetUnbelieved(agentSession);
    }
  }

  /** Each is made again, since the switch may have said something else meanwhile. */
  private static void forgetUnbelieved(AgentSession agentSession) {
    var writes = List.copyOf(agentSession.unbelieved);
    agentSession.unbelieved.clear();
    writes.forEach(then -> then.accept(Optional.empty()));
  }

  /** Before anything is decided, so that no answer counts that came after a finding. */
  public void judgeLinks() {
    if (cablingReports.judge()) {
      changes++;
      List.copyOf(lines.values()).stream()
          .filter(
              agentSession -> agentSession.withheld != stateOf(agentSession.switchId).is(MISPLACED))
          .forEach(this::admit);
    }
  }

  /** Has their neighbours ask whether the instances that are now bound are the cabled ones. */
  public void onRebound(List<SwitchId> rebound) {
    Ledger ledger = replica.ledger();
    cablingReports.onLedgerChanged();
    if (ledger.isTooOldToCommit()) {
      return;
    }
    var news = new LinkedHashMap<AgentSession, Neighbour.Builder>();
    for (SwitchId id : rebound) {
      ledger
          .fabric()
          .require(id)
          .links()
          .forEach(
              (number, link) -> {
                AgentSession agentSession = lines.get(link.peer().switchId());
                if (agentSession != null && agentSession.open) {
                  news.computeIfAbsent(agentSession, _ -> Neighbour.newBuilder())
                      .addCables(
                          SurveyScheduler.cable(
                              link.peer().number(), new Port(id, number), ledger));
                }
              });
    }
    Order.Builder order = Order.newBuilder().setMark(ledger.markForSwitches());
    news.forEach(
        (agentSession, cables) ->
            out.emit(
                new Effect.TellAgent(agentSession.stream, order.setNeighbour(cables).build())));
  }

  /** Either this replica lags, or it is a zombie; the ledger will say which. */
  private void onFenced(AgentSession agentSession, Fenced fenced) {
    var agentEpoch = new Epoch(fenced.getEpoch());
    out.count(CoreCounters.Name.ORDERS_FENCED);
    if (replica.ledger().ownership().epoch().isBefore(agentEpoch)
        && new Epoch(agentSession.hello.getEpoch()).isBefore(agentEpoch)) {
      readBeforeWriting(agentSession, fenced.getEpoch(), fenced.getEpochSeal(), fenced.getMark());
    }
  }

  /**
   * Called before a record or a read is taken in. After a long silence the ledger may have been
   * started by force without its latest records, while these streams lasted. So each agent is asked
   * again what a hello would tell.
   */
  public void onLedgerNews() {
    if (isLongAgo(lastLedgerNewsMs)) {
      // A hello that has waited for its read all that time is as old as the rest.
      List<AgentSession> waiting =
          lines.values().stream()
              .filter(
                  agentSession -> agentSession.checksAwaited > 0 && isLongAgo(agentSession.helloMs))
              .toList();
      waiting.forEach(agentSession -> agentSession.helloIsOld = true);
      int doubted = openLines + waiting.size();
      if (doubted > 0 && !doubtsLedger()) {
        agentArrivalBarrier = new AgentArrivalBarrier(doubted + quarantines.count());
      }
      lines.values().stream()
          .filter(
              agentSession ->
                  agentSession.open || (agentSession.withheld && agentSession.checksAwaited == 0))
          .forEach(this::askAgain);
    }
    lastLedgerNewsMs = out.nowMs();
  }

  private boolean isLongAgo(long timeMs) {
    return out.nowMs() - timeMs > MAX_LEDGER_SILENCE_MS + replica.lagMs();
  }

  private void askAgain(AgentSession agentSession) {
    setOpen(agentSession, false);
    agentSession.checksAwaited++;
    send(
        agentSession,
        Order.newBuilder().setEcho(Echo.getDefaultInstance()),
        answer -> {
          agentSession.checksAwaited--;
          answer
              .map(Report::getEchoed)
              .ifPresent(
                  echoed ->
                      readBeforeWriting(
                          agentSession,
                          echoed.getEpoch(),
                          echoed.getEpochSeal(),
                          echoed.getMark()));
        });
  }

  public void onLost(StreamId stream) {
    AgentSession agentSession = byStream.remove(stream);
    if (agentSession != null) {
      lines.remove(agentSession.switchId);
      if (agentSession.open && !agentSession.hello.getClaim().getHubHall().isEmpty()) {
        movingChannels.begin(agentSession.switchId, out.nowMs());
      }
      setOpen(agentSession, false);
      cablingReports.onLost(agentSession.switchId);
      linkStates.onLost(agentSession.switchId);
      forgetUnbelieved(agentSession);
      agentSession.awaited.values().forEach(then -> then.accept(Optional.empty()));
      agentSession.awaited.clear();
    }
  }

  private void readBeforeWriting(AgentSession agentSession, long epoch, long epochSeal, Mark mark) {
    readBeforeWriting(
        agentSession,
        agentSession.hello.toBuilder()
            .setEpoch(epoch)
            .setEpochSeal(epochSeal)
            .setMark(mark)
            .build());
  }

  private void readBeforeWriting(AgentSession agentSession, Hello hello) {
    setOpen(agentSession, false);
    agentSession.hello = hello;
    agentSession.helloMs = out.nowMs();
    agentSession.helloIsOld = false;
    agentSession.checksAwaited++;
    replica.afterRead(
        () -> {
          agentSession.checksAwaited--;
          if (agentSession.checksAwaited == 0
              && byStream.get(agentSession.stream) == agentSession) {
            agentSession.finding =
                LedgerDivergenceCheck.examine(agentSession.hello, replica.ledger());
            admit(agentSession);
            if ((agentSession.open || agentSession.withheld) && agentSession.helloIsOld) {
              askAgain(agentSession);
            } else {
              greet(agentSession);
            }
          }
        });
  }

  private void admit(AgentSession agentSession) {
    if (agentSession.checksAwaited > 0) {
      return;
    }
    agentSession.finding.ifPresent(found -> quarantines.report(agentSession.switchId, found));
    QuarantineRecorder.Access access =
        replica.ledger().fabric().find(agentSession.switchId).isPresent()
            ? quarantines.accessTo(agentSession.switchId, agentSession.finding)
            : QuarantineRecorder.Access.NONE;
    if (access == QuarantineRecorder.Access.ALL
        && agentSession.hello.getMark().getPosition() != 0) {
      quarantines.onAgreed(agentSession.switchId);
    }
    if (replica.ledger().fabric().find(agentSession.switchId).isPresent()
        && agentSession.finding.stream()
            .noneMatch(found -> found.getReason() == Quarantine.Reason.OTHER_CLUSTER)) {
      witnesses.onHeard(agentSession.switchId, agentSession.hello);
      unprovenStartCheck.onHeard(agentSession.switchId, agentSession.hello);
    }
    // An epoch that is ahead says nothing against the tables.
    if (access == QuarantineRecorder.Access.ALL
        || agentSession.finding.stream()
            .allMatch(found -> found.getReason() == Quarantine.Reason.EPOCH_AHEAD)) {
      changes += witnesses.onAgreed(agentSession.switchId, agentSession.hello) ? 1 : 0;
    }
    agentSession.withheld =
        access == QuarantineRecorder.Access.ALL && stateOf(agentSession.switchId).is(MISPLACED);
    setOpen(agentSession, access == QuarantineRecorder.Access.ALL && !agentSession.withheld);
    if (access == QuarantineRecorder.Access.RELEASE
        && !quarantines.isHeld()
        && !replica.ledger().isTooOldToCommit()
        && !agentSession.releaseSent) {
      release(agentSession);
    }
  }

  /** Whatever comes of it, only a new hello shows how the switch stands. */
  private void release(AgentSession agentSession) {
    agentSession.releaseSent = true;
    var seen =
        Release.newBuilder()
            .setEpoch(agentSession.hello.getEpoch())
            .setMark(agentSession.hello.getMark());
    seen.setClusterId(replica.ledger().clusterId().value());
    send(
        agentSession,
        Order.newBuilder().setRelease(seen),
        _ -> out.emit(new Effect.CloseStream(agentSession.stream)));
  }

  private void setOpen(AgentSession agentSession, boolean open) {
    if (agentSession.open != open) {
      agentSession.open = open;
      openLines += open ? 1 : -1;
      if (open) {
        movingChannels.finish(agentSession.switchId);
      }
      switchDowntimes.onLineChanged(agentSession.switchId, open);
      boolean byUpgrade =
          open ? upgrades.finish(agentSession.stream) : upgrades.includes(agentSession.switchId);
      changes += byUpgrade ? 0 : 1;
    }
    surveys.follow(agentSession);
  }

  /** The epoch, the fabric, a quarantine or the hold may have changed, for any switch. */
  public void surveyAll() {
    follow(lines.values());
  }

  /** Unless a quarantine or the hold has changed, it looks only at the switches concerned. */
  public void onAdministered() {
    Ledger ledger = replica.ledger();
    follow(
        ledger
            .surveyRevisions()
            .concernedSince(followedRevision)
            .filter(_ -> followedQuarantines == ledger.quarantines().changes())
            .filter(_ -> quarantines.isSettled())
            .<Collection<AgentSession>>map(
                ids -> ids.stream().map(lines::get).filter(Objects::nonNull).toList())
            .orElse(lines.values()));
  }

  private void follow(Collection<AgentSession> concerned) {
    followedRevision = replica.ledger().surveyRevision();
    followedQuarantines = replica.ledger().quarantines().changes();
    boolean wasHeld = quarantines.isHeld();
    quarantines.follow();
    suspectSlices.follow();
    witnesses.follow();
    unprovenStartCheck.follow();
    cablingReports.onLedgerChanged();
    concerned.forEach(this::admit);
    changes += wasHeld == quarantines.isHeld() ? 0 : 1;
  }

  public void onRestored() {
    quarantines.onRestored();
    unprovenStartCheck.onRestored();
  }

  /** Asks a switch for its digests again, in the background. */
  public void surveyAgain(SwitchId switchId) {
    AgentSession agentSession = lines.get(switchId);
    if (agentSession != null && agentSession.open) {
      surveys.repeat(agentSession);
    }
  }

  public void flush() {
    waitingWrites.flush(replica.ledger(), out.nowMs());
    linkStates.flush();
    switchDowntimes.advance(
        out.nowMs(), replica.isInTouch() && !doubtsLedger() && !quarantines.isHeld());
    upgrades.expire(out.nowMs() - replica.lagMs());
    movingChannels.expire(out.nowMs());
    if ((awaitsAgents() || doubtsLedger()) && replica.isInTouch()) {
      witnesses.onInTouch();
      allDialledMs = awaitsAgents() ? out.nowMs() + DIALLING_MS : allDialledMs;
      boolean doubted = doubtsLedger();
      boolean awaited = awaitsAgents();
      int heard = openLines + quarantines.count();
      int switches = replica.ledger().fabric().switches().size() - givenUpCount();
      sinceStart.observe(heard, Math.min(switches, heardByPeers()), out.nowMs(), replica.lagMs());
      agentArrivalBarrier.observe(heard, switches, out.nowMs(), replica.lagMs());
      changes += doubted == doubtsLedger() ? 0 : 1;
      if (awaited && !awaitsAgents()) {
        boolean wasHeld = quarantines.isHeld();
        quarantines.onAgentsGathered();
        changes += wasHeld == quarantines.isHeld() ? 0 : 1;
      }
    }
    // A quarantine alone may close links, so it waits to see whether a hold comes instead.
    if (!doubtsLedger() || quarantines.keepsLinksOpen()) {
      quarantines.flush();
    }
    unprovenStartCheck.flush(quarantines.hasUnrecorded());
    if (!quarantines.isHeld()) {
      // The shards that it is about to get would make it survey them all again.
      if (out.nowMs() >= putOffUntilMs || !replica.ownedShards().isEmpty()) {
        surveys.flush(out.nowMs());
      }
      drains.flush();
    } else {
      restoreDrains.flush();
      blankWitnesses.flush();
    }
  }

  /** The absent switches that not even an unproven start would wait for. */
  private int givenUpCount() {
    Ledger ledger = replica.ledger();
    return !ledger.has(Feature.NO_WAIT_FOR_EVICTED)
        ? 0
        : (int)
            Sets.union(ledger.unready(), ledger.evicted()).stream()
                .filter(id -> !isOpen(id) && !UnprovenStartCheck.mustBeHeard(id, ledger))
                .count();
  }

  /** The most agents that another controller reaches, once one has finished waiting for them. */
  private int heardByPeers() {
    return replica.ledger().ownership().members().keySet().stream()
        .filter(peer -> isVouchedFor && !peer.equals(replica.self()))
        .mapToInt(peer -> replica.verdict().of(peer).said().getSwitches())
        .filter(count -> count > 0)
        .max()
        .orElse(Integer.MAX_VALUE);
  }

  /**
   * A hub brings the hellos of a whole hall at once. So an agent there that has its settings is
   * surveyed in its turn, or with its first order if that comes sooner.
   */
  private void greet(AgentSession agentSession) {
    Hello hello = agentSession.hello;
    if (!hello.getClaim().getHubHall().isEmpty()
        && replica
            .ledger()
            .surveyRevisions()
            .isCurrent(agentSession.switchId, hello.getHighest().getRevision())) {
      putOffUntilMs = awaitsAgents() ? out.nowMs() + MAX_PUT_OFF_MS : putOffUntilMs;
      surveys.moveToFront(agentSession);
    } else if (!quarantines.isHeld()) {
      surveys.sendIfStale(agentSession);
    }
  }
}

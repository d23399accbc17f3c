package dev.hitless.controller.core.switches;

import static dev.hitless.controller.core.switches.SwitchState.Condition.MISPLACED;
import static dev.hitless.controller.core.switches.SwitchState.Consequence.BLOCKS_COMMITS;
import static dev.hitless.controller.core.switches.SwitchState.Consequence.CONFIRMS_NOTHING;
import static dev.hitless.controller.core.switches.SwitchState.Consequence.NO_ORDERS;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.core.links.LinkStates;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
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
import java.util.function.Consumer;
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

  private final LedgerReplica replica;
  private final Outbox out;
  private final SurveyScheduler surveys;
  private final SuspectSlices doubts;
  private final CablingReports links;
  private final LinkStates linkStates;
  private final LinkDrains drains;
  private final LinkDrains restoreDrains;
  private final WaitingWrites waitingWrites = new WaitingWrites();
  private final SwitchDowntimes silences = new SwitchDowntimes();
  private final Map<SwitchId, AgentSession> lines = new LinkedHashMap<>();
  private final Map<StreamId, AgentSession> byStream = new HashMap<>();
  private final OpenLinkQuery openLinks = new OpenLinkQuery(lines, this::send);
  private final LedgerWitnesses witnesses;
  private final QuarantineRecorder quarantines;
  private final AgentUpgrades upgrades = new AgentUpgrades(() -> this.changes++);
  private final AgentArrivalBarrier sinceStart = new AgentArrivalBarrier(Integer.MAX_VALUE);

  /** The same wait, for writes. It begins again after a silence of the ledger. */
  private AgentArrivalBarrier doubt = new AgentArrivalBarrier(Integer.MAX_VALUE);

  private long allDialledMs = Long.MAX_VALUE;
  private long lastLedgerNewsMs;
  private int openLines;
  private long changes;
  private long lastOrderId;
  private final SortedSet<SwitchId> wantedTargets = new TreeSet<>();

  public AgentSessions(
      LedgerReplica replica,
      Outbox out,
      UnderlayQuestions underlay,
      Consumer<SurveyScheduler.Findings> onFindings) {
    this.replica = replica;
    this.out = out;
    quarantines = new QuarantineRecorder(replica);
    witnesses = new LedgerWitnesses(replica);
    doubts = new SuspectSlices(replica, this::reaches);
    links = new CablingReports(replica);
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
            id -> Optional.ofNullable(lines.get(id)).filter(line -> line.open));
    surveys = new SurveyScheduler(replica, out, this::send, linkStates, onFindings);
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

  /** The agent on that stream has claimed the very hardware that the ledger binds to the id. */
  public void expectSuccessor(SwitchId switchId, StreamId stream) {
    changes += isUp(switchId) ? 0 : 1;
    upgrades.begin(switchId, stream, out.nowMs());
  }

  public AgentUpgrades upgrades() {
    return upgrades;
  }

  /** Whether it would be reachable but for the hold, through which only a restore may send. */
  public boolean isOpen(SwitchId switchId) {
    AgentSession line = lines.get(switchId);
    return line != null && line.open;
  }

  /** What each agent that is connected said last, unless its switch is of another cluster. */
  public SortedMap<SwitchId, Hello> hellos() {
    var hellos = new TreeMap<SwitchId, Hello>();
    for (AgentSession line : lines.values()) {
      if (line.checksAwaited == 0
          && line.finding.stream()
              .noneMatch(found -> found.getReason() == Quarantine.Reason.OTHER_CLUSTER)) {
        hellos.put(line.switchId, line.hello);
      }
    }
    return hellos;
  }

  /** Whether its agent is connected, and this controller has told it nothing since its hello. */
  public boolean isUnsurveyed(SwitchId switchId) {
    AgentSession line = lines.get(switchId);
    return line != null && !line.everSurveyed;
  }

  public int upCount() {
    int between = (int) upgrades.switches().stream().filter(id -> isUp(id) && !reaches(id)).count();
    return reachableCount() + between;
  }

  public int reachableCount() {
    return quarantines.isHeld() ? 0 : openLines;
  }

  /** Whether an agent that is yet to be heard may show that the ledger is behind. */
  public boolean doubtsLedger() {
    return !doubt.isOver();
  }

  public boolean vouchesForLedger() {
    return replica.isInTouch() && !doubtsLedger() && quarantines.isSettled();
  }

  /** Another controller has heard the agents, so this one needn't wait for a dead one. */
  public void onVouched() {
    if (doubtsLedger() && replica.isInTouch()) {
      doubt.end();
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

  public SuspectSlices doubts() {
    return doubts;
  }

  public CablingReports links() {
    return links;
  }

  public LinkDrains drains() {
    return drains;
  }

  /** These go on while the cluster is held. */
  public LinkDrains restoreDrains() {
    return restoreDrains;
  }

  public List<String> linkAlarms() {
    return Stream.concat(links.alarms(this::reaches).stream(), linkStates.alarms().stream())
        .toList();
  }

  /** The switches to which commits here are waiting for the underlay to lead. */
  public SortedSet<SwitchId> wantedTargets() {
    return wantedTargets;
  }

  public LinkStates linkStates() {
    return linkStates;
  }

  public WaitingWrites waitingWrites() {
    return waitingWrites;
  }

  public SwitchDowntimes silences() {
    return silences;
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
    AgentSession line = Objects.requireNonNull(lines.get(switchId));
    surveys.sendIfStale(line);
    send(line, order, then);
  }

  private void send(AgentSession line, Order.Builder order, Consumer<Optional<Report>> then) {
    if (order.hasSurvey() && witnesses.isEmptiedAndAwaiting(line.switchId)) {
      order.getSurveyBuilder().setAwaitsReceipts(true);
    }
    line.awaited.put(++lastOrderId, then);
    out.emit(
        new Effect.TellAgent(
            line.stream,
            order
                .setId(lastOrderId)
                .setEpoch(replica.ledger().ownership().epoch().value())
                .setEpochSeal(replica.ledger().sealOfOwnEpoch())
                .setMark(replica.ledger().markForSwitches())
                .build()));
  }

  public void onReport(StreamId stream, Report report) {
    AgentSession line = byStream.get(stream);
    if (line == null) {
      if (report.hasHello()) {
        onHello(stream, report.getHello());
      }
    } else if (report.hasDrifted()) {
      out.count(CoreCounters.Name.DRIFTS_REPORTED);
      BridgeAlarms.of(line.switchId, report.getDrifted()).ifPresent(out::emit);
      doubts.onDrift(line.switchId);
      surveys.repeat(line);
    } else if (report.hasCabling()) {
      onCabling(line, report.getCabling());
    } else if (report.hasDrained()) {
      (quarantines.isHeld() ? restoreDrains : drains).onDrained(line.switchId, report.getDrained());
    } else {
      Consumer<Optional<Report>> then = line.awaited.remove(report.getId());
      if (report.hasFenced()) {
        onFenced(line, report.getFenced());
      }
      if (then != null) {
        // A blank switch says nothing for the ledger while those that have rules are still to come.
        if (report.hasSurveyed() && line.open && !awaitsAgents()) {
          quarantines.onAgreed(line.switchId);
        }
        if (report.hasWritten() && stateOf(line.switchId).has(CONFIRMS_NOTHING)) {
          line.unbelieved.add(then);
        } else {
          then.accept(report.hasFenced() ? Optional.empty() : Optional.of(report));
        }
      }
    }
  }

  private void onHello(StreamId stream, Hello hello) {
    var line = new AgentSession(stream, new SwitchId(hello.getSwitch()));
    AgentSession superseded = lines.get(line.switchId);
    if (superseded != null) {
      out.emit(new Effect.CloseStream(superseded.stream));
      onLost(superseded.stream);
    }
    doubts.unrecorded().onHello(line.switchId);
    if (hello.hasHighest() && hello.getHighest().getVersion() == 0) {
      doubts.onBlank(line.switchId);
      // It has tenants' entries, so it has not rebooted, and yet none of its slices is whole.
      out.count(CoreCounters.Name.DRIFTS_REPORTED, hello.getHighest().getTenant() == 0 ? 0 : 1);
    }
    lines.put(line.switchId, line);
    byStream.put(stream, line);
    readBeforeWriting(line, hello);
    linkStates.onOpenLinks(line.switchId, hello.getLinkPortsList());
    onCabling(line, hello.getCabling());
  }

  private void onCabling(AgentSession line, Cabling cabling) {
    changes += links.onReport(line.switchId, cabling) ? 1 : 0;
    linkStates.onReport(line.switchId, cabling);
    if (!stateOf(line.switchId).has(CONFIRMS_NOTHING)) {
      forgetUnbelieved(line);
    }
  }

  /** Each is made again, since the switch may have said something else meanwhile. */
  private static void forgetUnbelieved(AgentSession line) {
    var writes = List.copyOf(line.unbelieved);
    line.unbelieved.clear();
    writes.forEach(then -> then.accept(Optional.empty()));
  }

  /** Before anything is decided, so that no answer counts that came after a finding. */
  public void judgeLinks() {
    if (links.judge()) {
      changes++;
      List.copyOf(lines.values()).stream()
          .filter(line -> line.withheld != stateOf(line.switchId).is(MISPLACED))
          .forEach(this::admit);
    }
  }

  /** Has their neighbours ask whether the instances that are now bound are the cabled ones. */
  public void onRebound(List<SwitchId> rebound) {
    Ledger ledger = replica.ledger();
    links.onLedgerChanged();
    if (!SurveyScheduler.provesLinks(ledger)) {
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
                AgentSession line = lines.get(link.peer().switchId());
                if (line != null && line.open) {
                  news.computeIfAbsent(line, _ -> Neighbour.newBuilder())
                      .addCables(
                          SurveyScheduler.cable(
                              link.peer().number(), new Port(id, number), ledger));
                }
              });
    }
    Order.Builder order = Order.newBuilder().setMark(ledger.markForSwitches());
    news.forEach(
        (line, cables) ->
            out.emit(new Effect.TellAgent(line.stream, order.setNeighbour(cables).build())));
  }

  /** Either this replica lags, or it is a zombie; the ledger will say which. */
  private void onFenced(AgentSession line, Fenced fenced) {
    var agentEpoch = new Epoch(fenced.getEpoch());
    out.count(CoreCounters.Name.ORDERS_FENCED);
    if (replica.ledger().ownership().epoch().isBefore(agentEpoch)
        && new Epoch(line.hello.getEpoch()).isBefore(agentEpoch)) {
      readBeforeWriting(line, fenced.getEpoch(), fenced.getEpochSeal(), fenced.getMark());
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
              .filter(line -> line.checksAwaited > 0 && isLongAgo(line.helloMs))
              .toList();
      waiting.forEach(line -> line.helloIsOld = true);
      int doubted = openLines + waiting.size();
      if (doubted > 0 && !doubtsLedger()) {
        doubt = new AgentArrivalBarrier(doubted + quarantines.count());
      }
      lines.values().stream()
          .filter(line -> line.open || (line.withheld && line.checksAwaited == 0))
          .forEach(this::askAgain);
    }
    lastLedgerNewsMs = out.nowMs();
  }

  private boolean isLongAgo(long timeMs) {
    return out.nowMs() - timeMs > MAX_LEDGER_SILENCE_MS + replica.lagMs();
  }

  private void askAgain(AgentSession line) {
    setOpen(line, false);
    line.checksAwaited++;
    send(
        line,
        Order.newBuilder().setEcho(Echo.getDefaultInstance()),
        answer -> {
          line.checksAwaited--;
          answer
              .map(Report::getEchoed)
              .ifPresent(
                  echoed ->
                      readBeforeWriting(
                          line, echoed.getEpoch(), echoed.getEpochSeal(), echoed.getMark()));
        });
  }

  public void onLost(StreamId stream) {
    AgentSession line = byStream.remove(stream);
    if (line != null) {
      lines.remove(line.switchId);
      setOpen(line, false);
      links.onLost(line.switchId);
      linkStates.onLost(line.switchId);
      forgetUnbelieved(line);
      line.awaited.values().forEach(then -> then.accept(Optional.empty()));
    }
  }

  private void readBeforeWriting(AgentSession line, long epoch, long epochSeal, Mark mark) {
    readBeforeWriting(
        line, line.hello.toBuilder().setEpoch(epoch).setEpochSeal(epochSeal).setMark(mark).build());
  }

  private void readBeforeWriting(AgentSession line, Hello hello) {
    setOpen(line, false);
    line.hello = hello;
    line.helloMs = out.nowMs();
    line.helloIsOld = false;
    line.checksAwaited++;
    replica.afterRead(
        () -> {
          line.checksAwaited--;
          if (line.checksAwaited == 0 && byStream.get(line.stream) == line) {
            line.finding = LedgerDivergenceCheck.examine(line.hello, replica.ledger());
            admit(line);
            if ((line.open || line.withheld) && line.helloIsOld) {
              askAgain(line);
            } else {
              surveyIfStale(line);
            }
          }
        });
  }

  private void admit(AgentSession line) {
    if (line.checksAwaited > 0) {
      return;
    }
    line.finding.ifPresent(found -> quarantines.report(line.switchId, found));
    QuarantineRecorder.Access access =
        replica.ledger().fabric().find(line.switchId).isPresent()
            ? quarantines.accessTo(line.switchId, line.finding)
            : QuarantineRecorder.Access.NONE;
    if (access == QuarantineRecorder.Access.ALL && line.hello.getMark().getPosition() != 0) {
      quarantines.onAgreed(line.switchId);
    }
    if (replica.ledger().fabric().find(line.switchId).isPresent()
        && line.finding.stream()
            .noneMatch(found -> found.getReason() == Quarantine.Reason.OTHER_CLUSTER)) {
      witnesses.onHeard(line.switchId, line.hello);
    }
    // An epoch that is ahead says nothing against the tables.
    if (access == QuarantineRecorder.Access.ALL
        || line.finding.stream()
            .allMatch(found -> found.getReason() == Quarantine.Reason.EPOCH_AHEAD)) {
      changes += witnesses.onAgreed(line.switchId, line.hello) ? 1 : 0;
    }
    line.withheld = access == QuarantineRecorder.Access.ALL && stateOf(line.switchId).is(MISPLACED);
    setOpen(line, access == QuarantineRecorder.Access.ALL && !line.withheld);
    if (access == QuarantineRecorder.Access.RELEASE && !quarantines.isHeld() && !line.releaseSent) {
      release(line);
    }
  }

  /** Whatever comes of it, only a new hello shows how the switch stands. */
  private void release(AgentSession line) {
    line.releaseSent = true;
    var seen = Release.newBuilder().setEpoch(line.hello.getEpoch()).setMark(line.hello.getMark());
    seen.setClusterId(replica.ledger().clusterId().value());
    send(
        line,
        Order.newBuilder().setRelease(seen),
        _ -> out.emit(new Effect.CloseStream(line.stream)));
  }

  private void setOpen(AgentSession line, boolean open) {
    if (line.open != open) {
      line.open = open;
      openLines += open ? 1 : -1;
      silences.onLineChanged(line.switchId, open);
      boolean byUpgrade = open ? upgrades.finish(line.stream) : upgrades.includes(line.switchId);
      changes += byUpgrade ? 0 : 1;
    }
    surveys.follow(line);
  }

  /** The epoch, the fabric, a quarantine or the hold may have changed, for any switch. */
  public void surveyAll() {
    boolean wasHeld = quarantines.isHeld();
    quarantines.follow();
    doubts.follow();
    witnesses.follow();
    links.onLedgerChanged();
    lines.values().forEach(this::admit);
    changes += wasHeld == quarantines.isHeld() ? 0 : 1;
  }

  public void onRestored() {
    quarantines.onRestored();
  }

  /** Asks a switch for its digests again, in the background. */
  public void surveyAgain(SwitchId switchId) {
    AgentSession line = lines.get(switchId);
    if (line != null && line.open) {
      surveys.repeat(line);
    }
  }

  public void flush() {
    waitingWrites.flush();
    linkStates.flush();
    silences.advance(out.nowMs(), replica.isInTouch() && !doubtsLedger() && !quarantines.isHeld());
    upgrades.expire(out.nowMs() - replica.lagMs());
    if ((awaitsAgents() || doubtsLedger()) && replica.isInTouch()) {
      witnesses.onInTouch();
      allDialledMs = awaitsAgents() ? out.nowMs() + DIALLING_MS : allDialledMs;
      boolean doubted = doubtsLedger();
      boolean awaited = awaitsAgents();
      int heard = openLines + quarantines.count();
      int switches = replica.ledger().fabric().switches().size();
      sinceStart.observe(heard, switches, out.nowMs(), replica.lagMs());
      doubt.observe(heard, switches, out.nowMs(), replica.lagMs());
      changes += doubted == doubtsLedger() ? 0 : 1;
      if (awaited && !awaitsAgents()) {
        boolean wasHeld = quarantines.isHeld();
        quarantines.onAgentsGathered();
        changes += wasHeld == quarantines.isHeld() ? 0 : 1;
      }
    }
    // A quarantine alone may close links, so it waits to see whether a hold comes instead.
    if (!doubtsLedger() || quarantines.isHeld()) {
      quarantines.flush();
    }
    if (!quarantines.isHeld()) {
      surveys.flush(out.nowMs());
      drains.flush();
    } else {
      restoreDrains.flush();
    }
  }

  private void surveyIfStale(AgentSession line) {
    if (!quarantines.isHeld()) {
      surveys.sendIfStale(line);
    }
  }
}

package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BfdEntries;
import dev.hitless.agent.core.pipeline.LeaseEntries;
import dev.hitless.agent.core.pipeline.LinkEntries;
import dev.hitless.agent.core.pipeline.LinkEntries.Trust;
import dev.hitless.agent.core.pipeline.LinkFrames;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.LinkFinding.State;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Asks over each link which port is at its far end, keeps the link closed unless the fabric's has
 * answered, and tells the controllers. The tables hold what is expected and what is closed, so the
 * next agent carries on without a controller. It also asks when a controller wants to know that a
 * link has drained.
 */
final class CablingChecks {
  /** Time enough for this agent's neighbours to ask too, and to tell the controllers. */
  private static final int EARLY_CHECKS = 3;

  private record Bound(Cable cable, Mark since) {}

  private final SwitchId id;
  private final Outbox outbox;
  private final Streams streams;
  private final Identification identification;
  private final LinkDrainer drainer;
  private final ReturningNeighbours returning;
  private final TurnedBfd bfd;
  private final TakeoverQuestions ahead;
  private final MovedLinks moved;
  private final LinkLeases leases;
  private final SortedMap<Integer, CablingCheck> byPort = new TreeMap<>();
  private Set<Integer> ports = Set.of();
  private final Map<Integer, Bound> instances = new HashMap<>();
  private final CarrierCounts counts = new CarrierCounts();

  /** Of all ports, since any may become a link's. */
  private final Set<Integer> withoutCarrier = new HashSet<>();

  private final Set<Integer> withBfdDown = new HashSet<>();
  private final Set<Integer> answeredSinceBfd = new HashSet<>();

  /** Null if the switch passes no frames between its ports and its agent. It still answers. */
  private @Nullable DigestKey nonces;

  private long questions;
  private Trust trust = Trust.LINKS_START_OPEN;

  /** No survey has ever filled the tables. */
  private boolean blank;

  private boolean surveyed;
  private boolean framesAreWithheld;
  private Event.RestartAnnounced restart = Event.RestartAnnounced.NONE;
  private int checksSinceSurvey;
  private boolean entriesAreStale;
  private boolean hasNews;
  private Optional<Cabling> told = Optional.empty();

  CablingChecks(
      SwitchId id,
      Outbox outbox,
      InstalledTables tables,
      Streams streams,
      Identification identification) {
    this.id = id;
    this.outbox = outbox;
    this.streams = streams;
    this.identification = identification;
    drainer = new LinkDrainer(outbox, streams);
    returning = new ReturningNeighbours(outbox);
    bfd = new TurnedBfd(outbox);
    ahead = new TakeoverQuestions(outbox);
    moved = new MovedLinks(id, outbox, tables);
    leases = new LinkLeases(id, outbox, this::isOpen);
  }

  LinkLeases leases() {
    return leases;
  }

  TurnedBfd bfd() {
    return bfd;
  }

  ReturningNeighbours returning() {
    return returning;
  }

  CarrierCounts counts() {
    return counts;
  }

  boolean isOpen(int port) {
    return byPort.get(port) instanceof CablingCheck cablingCheck && cablingCheck.closedFor() == 0;
  }

  void enable(long secret) {
    nonces = new DigestKey(secret, secret);
  }

  /** In order, and the same object for as long as they don't change. */
  Set<Integer> ports() {
    return ports;
  }

  boolean passesFrames() {
    return nonces != null;
  }

  static boolean isBlank(List<Flow> fixtures) {
    return fixtures.stream().noneMatch(flow -> flow.table() == PipelineLayout.PORTS);
  }

  /** For a new master, since no other hears answers, before it serves. */
  void askAhead(List<Flow> fixtures, Runnable then) {
    if (nonces != null) {
      ahead.ask(fixtures, counts.last(), nonces);
    }
    ahead.awaitBriefly(then);
  }

  /** Goes on from where those fixtures' author was. */
  void recall(List<Flow> fixtures) {
    counts.recall(fixtures);
    SortedMap<Integer, Long> closed = LinkEntries.wrongAmong(fixtures);
    expect(LinkEntries.expectedAmong(fixtures), port -> closed.getOrDefault(port, 0L));
    trust = LinkEntries.trustAmong(fixtures);
    blank = isBlank(fixtures);
    bfd.recall(fixtures);
    leases.recall(fixtures, byPort.keySet());
    awaitSurvey();
    // Answering as a former instance, it would pass for a clone, and might get no survey.
    entriesAreStale |= !byPort.values().stream().map(this::answering).allMatch(fixtures::contains);
  }

  /**
   * That is just when cables are moved and ports are numbered afresh, and no lost carrier is told.
   * So what was recalled proves no link.
   */
  void onSwitchWasOff(boolean cameBlank) {
    if (trust != Trust.LINKS_START_OPEN && nonces != null) {
      byPort.replaceAll(
          (port, cablingCheck) ->
              cablingCheck.isWrong()
                  ? cablingCheck
                  : new CablingCheck(port, cablingCheck.expected, LinkEntries.UNPROVEN));
      trust = cameBlank ? Trust.UNPLACED : trust;
    }
  }

  /** The switch has gone on forwarding, so to close its links at once would lose packets. */
  void onCarriersUnwatched() {
    if (trust != Trust.LINKS_START_OPEN && nonces != null) {
      byPort.values().forEach(CablingCheck::putOnProbation);
    }
  }

  /** The links' entries are back, and the ports take frames. */
  void onRefilled() {
    byPort.values().forEach(CablingCheck::startOver);
    hasNews = true;
  }

  /** Whatever interface gets the number of a link's missing port may be anybody's. */
  void onPortsListed(Set<Integer> present) {
    byPort.keySet().stream()
        .filter(port -> !present.contains(port))
        .forEach(port -> onCarrier(port, false));
  }

  /** This agent may have missed an edit of the fabric. */
  void awaitSurvey() {
    // With a wrong link, it may get no survey until another link has answered.
    if (byPort.values().stream().noneMatch(CablingCheck::isWrong)) {
      byPort.values().forEach(CablingCheck::awaitSurvey);
    }
  }

  /**
   * The fixtures are about to be written for this survey.
   *
   * @param openSoFar the links that the tables have so far
   */
  void adopt(SwitchSettings settings, List<Integer> openSoFar) {
    List<Integer> openPorts = openSoFar.stream().filter(settings.linkPorts()::contains).toList();
    Map<Integer, Long> farEnds = settings.farEnds();
    surveyed |= !farEnds.isEmpty();
    bfd.adopt(settings);

    if (nonces == null) {
      trust = Trust.LINKS_START_OPEN;
    } else {
      if (trust == Trust.LINKS_START_OPEN) {
        // The tables are blank or old. Only the links that they have open go on without proof.
        byPort
            .values()
            .removeIf(
                cablingCheck ->
                    cablingCheck.closedFor() == 0 && !openPorts.contains(cablingCheck.port));
      }
      trust =
          (blank || trust == Trust.UNPLACED) && !farEnds.isEmpty() ? Trust.UNPLACED : Trust.PLACED;
    }
    blank = false;
    var before = new HashMap<>(byPort);
    expect(
        farEnds,
        port -> {
          CablingCheck old = before.get(port);
          if (old != null && old.isWrong()) {
            return old.closedFor();
          }
          // Links that were opened at format level 4 have no entries that prove them.
          boolean inherited = old == null && openPorts.contains(port);
          return inherited || trust == Trust.LINKS_START_OPEN ? 0 : LinkEntries.UNPROVEN;
        });
    counts.adopt(byPort.keySet());
    leases.adopt(settings.level());
    // The fabric may have been corrected to what a link has answered.
    if (trust == Trust.UNPLACED
        && byPort.values().stream().anyMatch(cablingCheck -> cablingCheck.closedFor() == 0)) {
      trust = Trust.PLACED;
    }
  }

  private void expect(Map<Integer, Long> farEnds, IntToLongFunction lastAnswerFrom) {
    byPort
        .values()
        .removeIf(
            cablingCheck -> farEnds.getOrDefault(cablingCheck.port, 0L) != cablingCheck.expected);
    farEnds.forEach(
        (port, farEnd) ->
            byPort.computeIfAbsent(
                port, _ -> new CablingCheck(port, farEnd, lastAnswerFrom.applyAsLong(port))));
    if (!ports.equals(byPort.keySet())) {
      ports = Collections.unmodifiableSet(new LinkedHashSet<>(byPort.keySet()));
    }
    hasNews = true;
  }

  /**
   * Notes which instances are bound, drains links, and returns the orders that are to be answered.
   */
  List<Order> hear(long stream, List<Order> orders) {
    for (Order order : orders) {
      order.getSurvey().getCablesList().forEach(cable -> note(cable, order.getMark()));
      order.getNeighbour().getCablesList().forEach(cable -> note(cable, order.getMark()));
      if (order.hasDrain() && nonces != null) {
        drainer.ask(stream, order.getDrain(), byPort.keySet(), nonces);
      }
    }
    return orders.stream().filter(order -> !order.hasNeighbour() && !order.hasDrain()).toList();
  }

  /** Controllers lag differently. */
  private void note(Cable cable, Mark mark) {
    Bound known = instances.get(cable.getPort());
    if (SwitchSettings.isPort(cable.getPort())
        && (known == null || !InstalledTables.isNewer(known.since(), mark))) {
      instances.put(cable.getPort(), new Bound(cable, mark));
      hasNews = true;
    }
  }

  /** Those fixtures, with the links' entries as they should be. */
  List<Flow> addTo(List<Flow> fixtures) {
    var all = new ArrayList<>(fixtures);
    all.removeIf(LinkEntries::isAt);
    all.replaceAll(leases::besideEchoes);
    for (CablingCheck cablingCheck : byPort.values()) {
      all.add(answering(cablingCheck));
      if (nonces != null) {
        all.add(LinkEntries.listening(cablingCheck.port, trust, counts.noted(cablingCheck.port)));
      }
      if (bfd.turns() && cablingCheck.closedFor() != LinkEntries.UNPROVEN) {
        all.addAll(BfdEntries.of(cablingCheck.port));
      }
      if (cablingCheck.closedFor() != 0) {
        all.addAll(LinkEntries.closing(cablingCheck.port, cablingCheck.closedFor()));
      }
    }
    all.addAll(leases.entriesFor(byPort.values(), fixtures, bfd.turns()));
    return all;
  }

  private Flow answering(CablingCheck cablingCheck) {
    long instance = identification.claim().getInstance();
    var own = new Port(id, cablingCheck.port);
    return cablingCheck.closedFor() != 0 && trust != Trust.LINKS_START_OPEN
        ? LinkEntries.answeringWhileClosed(own, instance, cablingCheck.expected)
        : LinkEntries.answering(own, instance, cablingCheck.expected);
  }

  /** No cable is moved without losing its carrier. */
  void onCarrier(int port, boolean hasCarrier) {
    if (hasCarrier ? withoutCarrier.remove(port) : withoutCarrier.add(port)) {
      counts.onChange(port);
      hasNews = true;
    }
    CablingCheck cablingCheck = byPort.get(port);
    if (cablingCheck != null && trust != Trust.LINKS_START_OPEN) {
      if (hasCarrier) {
        cablingCheck.prompt();
      } else {
        entriesAreStale |= cablingCheck.closedFor() != LinkEntries.UNPROVEN;
        cablingCheck.onCarrierLost();
      }
      hasNews = true;
    }
  }

  /** A carrier that went and came back unseen may now be anybody's. */
  void onCounted(Event.CarriersCounted counted) {
    for (CablingCheck cablingCheck : byPort.values()) {
      long before = counts.noted(cablingCheck.port);
      long count = counted.of(cablingCheck.port);
      if (counts.showsUntoldChange(cablingCheck.port, count)
          && !ahead.proves(cablingCheck.port, count)
          && !(CarrierCounts.areOfOneInterface(before, count) && leases.doubt(cablingCheck.port))) {
        cablingCheck.onCarrierReturned();
        hasNews = true;
      }
      entriesAreStale |= counts.noted(cablingCheck.port) != before;
    }
    counts.keep(counted);
  }

  /** Returns whether it has started a request. */
  boolean takeTurn() {
    return leases.takeTurn(!byPort.isEmpty(), port -> onCarriersMissed(Set.of(port)));
  }

  void onCarriersMissed(Set<Integer> ports) {
    for (CablingCheck cablingCheck : byPort.values()) {
      if (ports.contains(cablingCheck.port) && trust != Trust.LINKS_START_OPEN) {
        cablingCheck.onCarrierReturned();
        entriesAreStale = true;
        hasNews = true;
      }
    }
  }

  void onBfd(int port, boolean isDown) {
    if (isDown ? withBfdDown.add(port) : withBfdDown.remove(port)) {
      hasNews = true;
      answeredSinceBfd.remove(port);
    }
  }

  void onRestartAnnounced(Event.RestartAnnounced announced) {
    restart = announced;
    hasNews = true;
  }

  void onFramesWithheld(boolean withheld) {
    framesAreWithheld = withheld;
    if (!withheld) {
      onRefilled();
    }
  }

  void onCheck() {
    byPort
        .values()
        .forEach(cablingCheck -> entriesAreStale |= cablingCheck.onCheck(!framesAreWithheld));
    returning.onCheck();
    bfd.onCheck(byPort.keySet().stream().anyMatch(withBfdDown::contains));
    checksSinceSurvey += surveyed && checksSinceSurvey < EARLY_CHECKS ? 1 : 0;
    hasNews = true;
  }

  void onFrame(PortFrame frame) {
    returning.onFrame(frame);
    bfd.onFrame(frame);
    exchangeNewsOfAMove(frame);
    CablingCheck cablingCheck = byPort.get(frame.port());
    LinkFrames.Answer answer = LinkFrames.answerIn(frame.bytes()).orElse(null);
    if (answer != null) {
      ahead.onAnswer(frame.port(), answer);
    }
    if (cablingCheck != null
        && cablingCheck.closedFor() == 0
        && LeaseEntries.isEchoFrom(cablingCheck.expected, frame.bytes())) {
      entriesAreStale |= leases.onEcho(cablingCheck.port);
    }
    if (cablingCheck == null || answer == null || nonces == null) {
      return;
    }
    answeredSinceBfd.add(cablingCheck.port);
    long closedBefore = cablingCheck.closedFor();
    boolean wasUnproven = cablingCheck.isUnproven();
    State before = cablingCheck.state();
    long provenBefore = cablingCheck.provenInstance();
    LinkFrames.Errand errand = answer.errand();
    if (errand.equals(LinkFrames.Errand.NONE)) {
      cablingCheck.take(answer);
      entriesAreStale |= answer.farEnd() == cablingCheck.expected && leases.onAnswer(frame.port());
    } else {
      drainer.onAnswer(cablingCheck, answer, nonces);
    }
    if (cablingCheck.closedFor() != closedBefore) {
      entriesAreStale = true;
      trust = trust == Trust.UNPLACED && !cablingCheck.isWrong() ? Trust.PLACED : trust;
      if (cablingCheck.isWrong() || before == State.WRONG) {
        outbox.emit(new Effect.LinkJudged(cablingCheck.port, cablingCheck.isWrong()));
      }
    }
    hasNews |= cablingCheck.isDue() || cablingCheck.isUnproven() != wasUnproven;
    hasNews |=
        entriesAreStale
            || cablingCheck.state() != before
            || cablingCheck.provenInstance() != provenBefore;
  }

  private void exchangeNewsOfAMove(PortFrame frame) {
    CablingCheck cablingCheck = byPort.get(frame.port());
    if (cablingCheck == null) {
      return;
    }
    Bound bound = instances.get(cablingCheck.port);
    if (bound != null && bound.cable().getFarEnd() == cablingCheck.expected) {
      moved.tell(frame, bound.cable(), bound.since());
    }
    if (moved.isMovedBy(
        frame, cablingCheck, bound == null ? Mark.getDefaultInstance() : bound.since())) {
      byPort.put(
          cablingCheck.port,
          new CablingCheck(cablingCheck.port, cablingCheck.closedFor(), LinkEntries.UNPROVEN));
      outbox.emit(new Effect.LinkJudged(cablingCheck.port, false));
      entriesAreStale = true;
      hasNews = true;
    }
  }

  /** Whether the links' entries are to be written anew, which the caller must then do. */
  boolean takeStale() {
    boolean stale = entriesAreStale;
    if (stale) {
      leases.forgetClosedLinks();
    }
    entriesAreStale = false;
    return stale;
  }

  /** Asks what is due, and tells what has changed. The fixtures must be up to date. */
  void speak() {
    if (hasNews && nonces != null) {
      hasNews = false;
      ask(nonces);
      Optional<Cabling> now = cabling(false);
      if (!now.equals(told)) {
        told = now;
        var report = Report.newBuilder().setCabling(now.orElse(Cabling.getDefaultInstance()));
        streams
            .where(OrderQueue::isGreeted)
            .forEach(each -> streams.send(each, List.of(report.build())));
      }
    }
  }

  private void ask(DigestKey key) {
    var frames = new ArrayList<PortFrame>();
    for (CablingCheck cablingCheck : byPort.values()) {
      Bound bound = instances.get(cablingCheck.port);
      Cable cable = bound == null ? Cable.getDefaultInstance() : bound.cable();
      cablingCheck.expectInstance(
          cable.getFarEnd() == cablingCheck.expected ? cable.getInstance() : 0);
      if (cablingCheck.takeOwedPrompt() && trust != Trust.LINKS_START_OPEN) {
        frames.add(
            new PortFrame(cablingCheck.port, LinkFrames.prompt(new Port(id, cablingCheck.port))));
      }
      if (cablingCheck.isDue() && MovedLinks.mayHaveMoved(cablingCheck)) {
        frames.add(new PortFrame(cablingCheck.port, LinkFrames.FabricWord.request()));
      }
      if (cablingCheck.isDue()) {
        long nonce = key.seal(cablingCheck.port, ++questions, 0);
        cablingCheck.onAsked(nonce);
        frames.add(
            new PortFrame(cablingCheck.port, LinkFrames.question(nonce, LinkFrames.Errand.NONE)));
      }
    }
    if (!frames.isEmpty()) {
      outbox.emit(new Effect.SendFrames(frames));
    }
  }

  /** For a hello: what the other streams were told last. */
  Optional<Cabling> told() {
    return told;
  }

  /** For an operator. */
  Optional<Cabling> all() {
    return cabling(true);
  }

  private Optional<Cabling> cabling(boolean all) {
    if ((byPort.isEmpty() && restart.id() == 0) || nonces == null) {
      return Optional.empty();
    }
    var cabling = Cabling.newBuilder();
    for (CablingCheck cablingCheck : byPort.values()) {
      State state = cablingCheck.state();
      if (state == State.RIGHT || state == State.OTHER_INSTANCE) {
        cabling.setAnswered(true);
      }
      if (cablingCheck.isUnproven()) {
        cabling.addUnproven(cablingCheck.port);
      }
      if (withoutCarrier.contains(cablingCheck.port)) {
        cabling.addNoCarrier(cablingCheck.port);
      } else if (withBfdDown.contains(cablingCheck.port)) {
        cabling.addBfdDown(cablingCheck.port);
        if (state == State.RIGHT && answeredSinceBfd.contains(cablingCheck.port)) {
          cabling.addAnswerWithoutBfd(cablingCheck.port);
        }
      }
      if (cablingCheck.provenInstance() != 0) {
        cabling.putProven(cablingCheck.port, cablingCheck.provenInstance());
      }
      if (all || (state != State.RIGHT && state != State.UNKNOWN)) {
        cabling.addLinks(cablingCheck.finding());
      }
    }
    Claim claim = identification.claim();
    return Optional.of(
        cabling
            .setEarly(checksSinceSurvey < EARLY_CHECKS)
            .setRestart(restart.kind())
            .setRestartId(restart.id())
            .setWithholdsBfd(bfd.isWithheld())
            .setUnplaced(trust == Trust.UNPLACED)
            .setWasBlank(
                trust == Trust.LINKS_START_OPEN
                    && claim.getInstance() == SwitchIdentity.instanceFrom(claim.getConnectionId()))
            .build());
  }
}

package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BfdEntries;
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
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.LinkFinding.State;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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
  private final SortedMap<Integer, CablingCheck> byPort = new TreeMap<>();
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
    return byPort.get(port) instanceof CablingCheck link && link.closedFor() == 0;
  }

  void enable(long secret) {
    nonces = new DigestKey(secret, secret);
  }

  Set<Integer> ports() {
    return byPort.keySet();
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
          (port, link) ->
              link.isWrong() ? link : new CablingCheck(port, link.expected, LinkEntries.UNPROVEN));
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
    moved.adopt(settings.level());
    if (nonces == null || !Feature.LINKS_START_CLOSED.isOnAt(settings.level())) {
      trust = Trust.LINKS_START_OPEN;
    } else {
      if (trust == Trust.LINKS_START_OPEN) {
        // Only the links that are open at the raise go on without proof.
        byPort.values().removeIf(link -> link.closedFor() == 0 && !openPorts.contains(link.port));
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
    counts.adopt(settings.level(), byPort.keySet());
    // The fabric may have been corrected to what a link has answered.
    if (trust == Trust.UNPLACED
        && byPort.values().stream().anyMatch(link -> link.closedFor() == 0)) {
      trust = Trust.PLACED;
    }
  }

  private void expect(Map<Integer, Long> farEnds, IntToLongFunction lastAnswerFrom) {
    byPort.values().removeIf(link -> farEnds.getOrDefault(link.port, 0L) != link.expected);
    farEnds.forEach(
        (port, farEnd) ->
            byPort.computeIfAbsent(
                port, _ -> new CablingCheck(port, farEnd, lastAnswerFrom.applyAsLong(port))));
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
    for (CablingCheck link : byPort.values()) {
      all.add(answering(link));
      if (nonces != null) {
        all.add(LinkEntries.listening(link.port, trust, counts.noted(link.port)));
      }
      if (bfd.turns() && link.closedFor() != LinkEntries.UNPROVEN) {
        all.addAll(BfdEntries.of(link.port));
      }
      if (link.closedFor() != 0) {
        all.addAll(LinkEntries.closing(link.port, link.closedFor()));
      }
    }
    return all;
  }

  private Flow answering(CablingCheck link) {
    long instance = identification.claim().getInstance();
    var own = new Port(id, link.port);
    return link.closedFor() != 0 && trust != Trust.LINKS_START_OPEN
        ? LinkEntries.answeringWhileClosed(own, instance, link.expected)
        : LinkEntries.answering(own, instance, link.expected);
  }

  /** No cable is moved without losing its carrier. */
  void onCarrier(int port, boolean hasCarrier) {
    if (hasCarrier ? withoutCarrier.remove(port) : withoutCarrier.add(port)) {
      counts.onChange(port);
      hasNews = true;
    }
    CablingCheck link = byPort.get(port);
    if (link != null && trust != Trust.LINKS_START_OPEN) {
      if (hasCarrier) {
        link.prompt();
      } else {
        entriesAreStale |= link.closedFor() != LinkEntries.UNPROVEN;
        link.onCarrierLost();
      }
      hasNews = true;
    }
  }

  /** A carrier that went and came back unseen may now be anybody's. */
  void onCounted(Event.CarriersCounted counted) {
    for (CablingCheck link : byPort.values()) {
      long before = counts.noted(link.port);
      long count = counted.of(link.port);
      if (counts.showsUntoldChange(link.port, count) && !ahead.proves(link.port, count)) {
        link.onCarrierReturned();
        hasNews = true;
      }
      entriesAreStale |= counts.noted(link.port) != before;
    }
    counts.keep(counted);
  }

  void onCarriersMissed(Set<Integer> ports) {
    for (CablingCheck link : byPort.values()) {
      if (ports.contains(link.port) && trust != Trust.LINKS_START_OPEN) {
        link.onCarrierReturned();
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

  void onFramesWithheld(boolean withheld) {
    framesAreWithheld = withheld;
    if (!withheld) {
      onRefilled();
    }
  }

  void onCheck() {
    byPort.values().forEach(link -> entriesAreStale |= link.onCheck(!framesAreWithheld));
    returning.onCheck();
    bfd.onCheck(byPort.keySet().stream().anyMatch(withBfdDown::contains));
    checksSinceSurvey += surveyed && checksSinceSurvey < EARLY_CHECKS ? 1 : 0;
    hasNews = true;
  }

  void onFrame(PortFrame frame) {
    returning.onFrame(frame);
    bfd.onFrame(frame);
    exchangeNewsOfAMove(frame);
    CablingCheck link = byPort.get(frame.port());
    LinkFrames.Answer answer = LinkFrames.answerIn(frame.bytes()).orElse(null);
    if (answer != null) {
      ahead.onAnswer(frame.port(), answer);
    }
    if (link == null || answer == null || nonces == null) {
      return;
    }
    answeredSinceBfd.add(link.port);
    long closedBefore = link.closedFor();
    boolean wasUnproven = link.isUnproven();
    State before = link.state();
    long provenBefore = link.provenInstance();
    LinkFrames.Errand errand = answer.errand();
    if (errand.equals(LinkFrames.Errand.NONE)) {
      link.take(answer);
    } else {
      drainer.onAnswer(link, answer, nonces);
    }
    if (link.closedFor() != closedBefore) {
      entriesAreStale = true;
      trust = trust == Trust.UNPLACED && !link.isWrong() ? Trust.PLACED : trust;
      if (link.isWrong() || before == State.WRONG) {
        outbox.emit(new Effect.LinkJudged(link.port, link.isWrong()));
      }
    }
    hasNews |= link.isDue() || link.isUnproven() != wasUnproven;
    hasNews |= entriesAreStale || link.state() != before || link.provenInstance() != provenBefore;
  }

  private void exchangeNewsOfAMove(PortFrame frame) {
    CablingCheck link = byPort.get(frame.port());
    if (link == null) {
      return;
    }
    Bound bound = instances.get(link.port);
    if (bound != null && bound.cable().getFarEnd() == link.expected) {
      moved.tell(frame, bound.cable(), bound.since());
    }
    if (moved.isMovedBy(frame, link, bound == null ? Mark.getDefaultInstance() : bound.since())) {
      byPort.put(link.port, new CablingCheck(link.port, link.closedFor(), LinkEntries.UNPROVEN));
      outbox.emit(new Effect.LinkJudged(link.port, false));
      entriesAreStale = true;
      hasNews = true;
    }
  }

  /** Whether the links' entries are to be written anew, which the caller must then do. */
  boolean takeStale() {
    boolean stale = entriesAreStale;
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
    for (CablingCheck link : byPort.values()) {
      Bound bound = instances.get(link.port);
      Cable cable = bound == null ? Cable.getDefaultInstance() : bound.cable();
      link.expectInstance(cable.getFarEnd() == link.expected ? cable.getInstance() : 0);
      if (link.takeOwedPrompt() && trust != Trust.LINKS_START_OPEN) {
        frames.add(new PortFrame(link.port, LinkFrames.prompt(new Port(id, link.port))));
      }
      if (link.isDue() && MovedLinks.mayHaveMoved(link)) {
        frames.add(new PortFrame(link.port, LinkFrames.FabricWord.request()));
      }
      if (link.isDue()) {
        long nonce = key.seal(link.port, ++questions, 0);
        link.onAsked(nonce);
        frames.add(new PortFrame(link.port, LinkFrames.question(nonce, LinkFrames.Errand.NONE)));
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
    if (byPort.isEmpty() || nonces == null) {
      return Optional.empty();
    }
    var cabling = Cabling.newBuilder();
    for (CablingCheck link : byPort.values()) {
      State state = link.state();
      if (state == State.RIGHT || state == State.OTHER_INSTANCE) {
        cabling.setAnswered(true);
      }
      if (link.isUnproven()) {
        cabling.addUnproven(link.port);
      }
      if (withoutCarrier.contains(link.port)) {
        cabling.addNoCarrier(link.port);
      } else if (withBfdDown.contains(link.port)) {
        cabling.addBfdDown(link.port);
        if (state == State.RIGHT && answeredSinceBfd.contains(link.port)) {
          cabling.addAnswerWithoutBfd(link.port);
        }
      }
      if (link.provenInstance() != 0) {
        cabling.putProven(link.port, link.provenInstance());
      }
      if (all || (state != State.RIGHT && state != State.UNKNOWN)) {
        cabling.addLinks(link.finding());
      }
    }
    Claim claim = identification.claim();
    return Optional.of(
        cabling
            .setEarly(checksSinceSurvey < EARLY_CHECKS)
            .setWithholdsBfd(bfd.isWithheld())
            .setUnplaced(trust == Trust.UNPLACED)
            .setWasBlank(
                trust == Trust.LINKS_START_OPEN
                    && claim.getInstance() == SwitchIdentity.instanceFrom(claim.getConnectionId()))
            .build());
  }
}

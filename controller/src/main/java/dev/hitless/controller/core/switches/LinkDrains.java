package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Footprint;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Drain;
import dev.hitless.wire.agent.Drained;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Asks the questions that all {@link PacketDrain}s wait for, together and on one beat. An agent
 * sends a frame over a link and back, behind the packets of both directions. The far switch's
 * tables answer it, so one agent is enough for both switches.
 */
public final class LinkDrains {
  private static final long BEAT_MS = 20;

  /** That is 25,000 a second. A drain that needs more is slower, and holds up nobody else. */
  private static final int QUESTIONS_PER_BEAT = 500;

  /** Those that were not asked in quiet times can be made up: enough for one very wide drain. */
  private static final int MAX_SAVED_QUESTIONS = 10_000;

  private static final int MAX_QUESTIONS_PER_BEAT = 2 * QUESTIONS_PER_BEAT;

  /** A foreign write or a wrong cable may have sent a packet further than the rules would. */
  private static final int MIN_HOPS = 4;

  private record Batch(AgentSession to, boolean together) {}

  private record Asked(SwitchId id, List<Integer> ports, long atMs) {}

  private final LedgerReplica replica;
  private final UnderlayQuestions underlay;
  private final Outbox out;
  private final AgentSessions agentSessions;
  private final Function<SwitchId, Optional<AgentSession>> reachable;
  private final List<PacketDrain> drains = new ArrayList<>();
  private final Map<SwitchId, Watermark.OfSwitch> bySwitch = new HashMap<>();

  /** Each under both of its ends. */
  private final Map<Port, Watermark.OfLink> byEnd = new HashMap<>();

  private final Map<Batch, Drain.Builder> batches = new LinkedHashMap<>();
  private final Map<Asked, List<Watermark>> askedTogether = new HashMap<>();
  private long nextBeatMs;
  private int questionsLeft;
  private long savedQuestions;

  LinkDrains(
      LedgerReplica replica,
      Outbox out,
      AgentSessions agentSessions,
      UnderlayQuestions underlay,
      Function<SwitchId, Optional<AgentSession>> reachable) {
    this.underlay = underlay;
    this.replica = replica;
    this.out = out;
    this.agentSessions = agentSessions;
    this.reachable = reachable;
  }

  /**
   * @param sinceMs after which no such packet has entered the fabric
   * @param excused the switches that are not waited for
   * @param onOver is called when the packets have arrived
   */
  public PacketDrain begin(
      Footprint packets, long sinceMs, Predicate<SwitchId> excused, Runnable onOver) {
    var marks = new LinkedHashSet<Watermark>();
    var unlinked = new LinkedHashSet<>(packets.switches());
    for (Port output : packets.outputs()) {
      peerOf(output)
          .ifPresent(
              peer -> {
                marks.add(markOf(output, peer));
                unlinked.remove(output.switchId());
                unlinked.remove(peer.switchId());
              });
    }
    unlinked.forEach(id -> marks.add(markOf(id)));
    int legs = packets.carried().map(Footprint.Carried::legs).orElse(0);
    boolean isExplicit =
        packets.switches().size() > 1 && (legs == 0 || !packets.outputs().isEmpty());
    int count = isExplicit ? Math.max(MIN_HOPS, packets.longestPath() + 1) : Math.max(1, legs);
    var hops = new ArrayList<>(Collections.nCopies(count, List.copyOf(marks)));
    for (int leg = 0; leg < legs; leg++) {
      hops.set(leg, new ArrayList<>(marks));
      hops.get(leg).add(underlay.markOf(packets.carried().orElseThrow()));
    }
    return add(new PacketDrain(hops, sinceMs, out.nowMs(), excused, onOver));
  }

  /**
   * Follows the packets that are in the fabric now. Each hop has the ports to ask at, by switch.
   */
  public PacketDrain begin(
      List<Map<SwitchId, List<Integer>>> portsByHop, Predicate<SwitchId> excused) {
    var hops = new ArrayList<List<Watermark>>();
    for (Map<SwitchId, List<Integer>> hop : portsByHop) {
      hops.add(new ArrayList<>());
      hop.forEach((id, ports) -> hops.getLast().add(new Watermark.OfLinks(id, ports)));
    }
    return add(
        new PacketDrain(
            hops.isEmpty() ? List.of(List.of()) : hops,
            out.nowMs(),
            out.nowMs(),
            excused,
            () -> {}));
  }

  private PacketDrain add(PacketDrain drain) {
    drains.add(drain);
    return drain;
  }

  private Watermark.OfSwitch markOf(SwitchId id) {
    return bySwitch.computeIfAbsent(id, Watermark.OfSwitch::new);
  }

  /** The leaves share the work that would otherwise fall on a few spines. */
  private Watermark.OfLink markOf(Port one, Port other) {
    Watermark.OfLink link = byEnd.get(one);
    if (link == null || link != byEnd.get(other)) {
      int more = linksOf(one.switchId()).size() - linksOf(other.switchId()).size();
      link = more <= 0 ? new Watermark.OfLink(one, other) : new Watermark.OfLink(other, one);
      byEnd.put(one, link);
      byEnd.put(other, link);
    }
    return link;
  }

  private Map<Integer, Fabric.LinkEnd> linksOf(SwitchId id) {
    Optional<Fabric.Switch> spec = replica.ledger().fabric().find(id);
    return spec.isPresent() ? spec.get().links() : Map.of();
  }

  private Optional<Port> peerOf(Port end) {
    return Optional.ofNullable(linksOf(end.switchId()).get(end.number())).map(Fabric.LinkEnd::peer);
  }

  /** The drains that lack least go first, so that a wide one takes only what they leave. */
  void flush() {
    long nowMs = out.nowMs();
    if (drains.isEmpty() || nowMs < nextBeatMs) {
      return;
    }
    long beats = 1 + (nowMs - nextBeatMs) / BEAT_MS;
    savedQuestions = Math.min(MAX_SAVED_QUESTIONS, savedQuestions + beats * QUESTIONS_PER_BEAT);
    nextBeatMs = nowMs + BEAT_MS;
    questionsLeft = (int) Math.min(savedQuestions, MAX_QUESTIONS_PER_BEAT);
    savedQuestions -= questionsLeft;
    drains.removeIf(PacketDrain::isOver);
    askedTogether
        .keySet()
        .removeIf(asked -> nowMs - asked.atMs() > PacketDrain.WITHOUT_EVIDENCE_MS);
    drains.forEach(drain -> drain.advance(nowMs));
    drains.sort(Comparator.comparingInt(drain -> drain.awaited.size()));
    for (PacketDrain drain : drains) {
      if (nowMs > drain.sinceMs() && questionsLeft > 0) {
        askFor(drain);
      }
      if (questionsLeft == 0) {
        drain.postpone(nowMs);
      }
    }
    savedQuestions += questionsLeft;
    batches.forEach(this::send);
    batches.clear();
  }

  private void askFor(PacketDrain drain) {
    List<Watermark> marks = List.copyOf(drain.awaited);
    drain.awaited.clear();
    boolean isReview = drain.beginsReview(out.nowMs());
    for (Watermark mark : marks) {
      switch (mark) {
        case Watermark.OfLink link when !isReview && !link.mayAsk(out.nowMs()) ->
            drain.awaited.add(link);
        case Watermark.OfUnderlay carried -> {
          drain.awaited.add(carried);
          underlay.ask(carried, drain.excused);
        }
        case Watermark.OfLinks links
            when !canAskAt(links.id) || (links.isUnanswered() && links.mayAsk(out.nowMs())) ->
            links.ports.stream()
                .map(port -> new Port(links.id, port))
                .forEach(
                    end -> peerOf(end).ifPresent(peer -> drain.awaited.add(markOf(end, peer))));
        case Watermark.OfLinks links -> {
          drain.awaited.add(links);
          ask(links);
        }
        case Watermark.OfLink link when isBeyondAsking(link, drain.excused) -> {
          drain.awaited.add(markOf(link.near.switchId()));
          drain.awaited.add(markOf(link.far.switchId()));
        }
        case Watermark.OfLink link -> {
          drain.awaited.add(link);
          ask(link);
        }
        case Watermark.OfSwitch on when drain.excused.test(on.id) -> {}
        case Watermark.OfSwitch on -> {
          drain.awaited.add(on);
          ask(on);
        }
      }
    }
  }

  /**
   * Then it is enough that its two switches run: it is closed, cut or gone, neither switch passes
   * frames to its agent, or one of them is not waited for. To lack both agents is no such reason.
   */
  private boolean isBeyondAsking(Watermark.OfLink link, Predicate<SwitchId> excused) {
    SwitchId near = link.near.switchId();
    SwitchId far = link.far.switchId();
    if (excused.test(near)
        || excused.test(far)
        || !peerOf(link.near).equals(Optional.of(link.far))) {
      return true;
    }
    return !canAskAt(link.near)
        && !canAskAt(link.far)
        && (leadsNowhere(link.near) || leadsNowhere(link.far) || (reaches(near) && reaches(far)));
  }

  private boolean reaches(SwitchId id) {
    return reachable.apply(id).isPresent();
  }

  private boolean leadsNowhere(Port end) {
    return agentSessions.cablingReports().leadsNowhere(end);
  }

  private boolean canAskAt(Port end) {
    return canAskAt(end.switchId()) && !leadsNowhere(end);
  }

  private boolean canAskAt(SwitchId id) {
    return reachable
        .apply(id)
        .filter(agentSession -> agentSession.hello.getDrainsLinks())
        .isPresent();
  }

  private void ask(Watermark.OfLinks links) {
    if (questionsLeft > 0 && !links.isUnanswered()) {
      links.onAsked(out.nowMs());
      askedTogether
          .computeIfAbsent(new Asked(links.id, links.ports, out.nowMs()), _ -> new ArrayList<>())
          .add(links);
      send(
          new Batch(reachable.apply(links.id).orElseThrow(), true),
          Drain.newBuilder().addAllPorts(links.ports));
      questionsLeft--;
      out.count(CoreCounters.Name.GRACE_DRAINS, links.ports.size());
    }
  }

  private void send(Batch batch, Drain.Builder order) {
    order.setAskedMs(out.nowMs()).setTogether(batch.together());
    out.emit(new Effect.TellAgent(batch.to().stream, Order.newBuilder().setDrain(order).build()));
  }

  /**
   * An agent may hang while its switch forwards, so a question is repeated at the other end. It is
   * then answered by itself, since the others of its batch may have been waiting only for it.
   */
  private void ask(Watermark.OfLink link) {
    if (questionsLeft == 0 || !link.mayAsk(out.nowMs())) {
      return;
    }
    boolean repeated = link.isUnanswered();
    if ((repeated || !canAskAt(link.near)) && canAskAt(link.far)) {
      link.swapEnds();
    }
    if (canAskAt(link.near)) {
      var batch = new Batch(reachable.apply(link.near.switchId()).orElseThrow(), !repeated);
      batches.computeIfAbsent(batch, _ -> Drain.newBuilder()).addPorts(link.near.number());
      link.onAsked(out.nowMs());
      questionsLeft--;
      out.count(CoreCounters.Name.GRACE_DRAINS);
    }
  }

  /** An agent answers no echo without a round trip to its switch. Without one, a neighbour asks. */
  private void ask(Watermark.OfSwitch on) {
    long nowMs = out.nowMs();
    if (questionsLeft == 0 || !on.mayAsk(nowMs)) {
      return;
    }
    if (on.isUnanswered() || !reaches(on.id)) {
      linksOf(on.id).entrySet().stream()
          .filter(link -> canAskAt(link.getValue().peer()))
          .findFirst()
          .ifPresent(link -> ask(markOf(new Port(on.id, link.getKey()), link.getValue().peer())));
    }
    if (reaches(on.id)) {
      on.onAsked(nowMs);
      agentSessions.send(
          on.id,
          Order.newBuilder().setEcho(Echo.getDefaultInstance()),
          answer -> answer.ifPresent(_ -> on.raiseTo(nowMs)));
      questionsLeft--;
      out.count(CoreCounters.Name.GRACE_ECHOES);
    }
  }

  void onDrained(SwitchId from, Drained drained) {
    out.count(CoreCounters.Name.GRACE_REPORTS);
    List<Watermark> together =
        askedTogether.remove(new Asked(from, drained.getPortsList(), drained.getAskedMs()));
    if (together != null) {
      together.forEach(mark -> mark.raiseTo(drained.getAskedMs()));
    }
    for (int port : drained.getPort() == 0 ? drained.getPortsList() : List.of(drained.getPort())) {
      Watermark.OfLink link =
          port >= 1 && port <= Port.HIGHEST ? byEnd.get(new Port(from, port)) : null;
      if (link != null && link.wasAskedAtOrAfter(drained.getAskedMs())) {
        link.raiseTo(drained.getAskedMs());
        markOf(link.near.switchId()).raiseTo(drained.getAskedMs());
        markOf(link.far.switchId()).raiseTo(drained.getAskedMs());
      }
    }
  }
}

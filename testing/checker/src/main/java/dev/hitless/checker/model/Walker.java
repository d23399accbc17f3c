package dev.hitless.checker.model;

import static java.util.stream.Collectors.groupingBy;

import dev.hitless.checker.model.Walk.Fate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows packets through a finished policy by the plainest reading of docs/formats.md: look at
 * every rule, take the highest priority. It remembers its answers, since probes repeat.
 */
public final class Walker {
  private static final int MAX_HOPS = 256;

  /** That of a packet which the fabric has carried. No rule names it. */
  private static final int NO_PORT = 0;

  private static final int FEW_RULES = 1_000;

  private record Question(Attachment entry, Packet packet, int version, boolean reply, int dscp) {}

  private record Arrival(Fabric.Port at, Packet packet, int dscp, Stage stage, boolean reply) {}

  private final Fabric fabric;
  private final Policy policy;
  private final Map<Question, Walk> walks = new HashMap<>();
  private final Map<Arrival, List<Timeline>> everMatching = new HashMap<>();
  private final Map<String, Map<Prefix, List<Timeline>>> byDestination = new HashMap<>();

  public Walker(Fabric fabric, Policy policy) {
    this.fabric = fabric;
    this.policy = policy;
  }

  public Walk walk(Attachment entry, Packet packet, int version) {
    return walk(entry, packet, version, false);
  }

  /** Only the switch where it enters can know a packet for a reply. */
  public Walk walk(Attachment entry, Packet packet, int version, boolean reply) {
    return walk(entry, packet, version, reply, 0);
  }

  /** A packet that comes from a peer has the DSCP that it left there with. */
  public Walk walk(Attachment entry, Packet packet, int version, boolean reply, int dscp) {
    return walks.computeIfAbsent(new Question(entry, packet, version, reply, dscp), this::follow);
  }

  private Walk follow(Question question) {
    return follow(question, 0);
  }

  /** At the first so many deliveries that copy, it goes on with the copy. */
  private Walk follow(Question question, int copies) {
    Attachment entry = question.entry();
    int version = question.version();
    if (!(policy.at(entry, version) instanceof Attachment admitting)
        || question.packet().protocolSeen() == 0) {
      return new Walk(List.of(), Fate.NOT_ADMITTED, entry.switchId(), 0);
    }
    if (!admits(admitting, question)) {
      return new Walk(List.of(), Fate.FOREIGN_SOURCE, entry.switchId(), 0);
    }
    var steps = new ArrayList<List<Rule>>();
    var at = new Fabric.Port(entry.switchId(), entry.port());
    int dscp = question.dscp();
    Stage stage = Stage.ON_ARRIVAL;
    int copied = 0;
    for (int hops = 0; hops < MAX_HOPS; ) {
      String here = at.switchId();
      List<Rule> winners =
          winners(
              new Arrival(at, question.packet(), dscp, stage, question.reply() && hops == 0),
              version);
      if (winners.isEmpty()) {
        boolean hasRules = policy.rulesOn(here).stream().anyMatch(rule -> rule.at(version) != null);
        return new Walk(steps, hasRules ? Fate.NO_MATCH : Fate.NO_RULES, here, dscp);
      }
      if (stage.number() != Stage.OF_COPIES.number()) {
        steps.add(winners);
      }
      Action action = winners.getFirst().action();
      if (action.goesOn() || (action.copies() && copied++ < copies)) {
        stage = stage.after(action.next());
        continue;
      }
      stage = Stage.ON_ARRIVAL;
      hops++;
      dscp = action.setDscp() == Action.NONE ? dscp : action.setDscp();
      if (action.delivers()) {
        var named = new Attachment(here, action.output(), action.vlan());
        Attachment exit =
            policy.at(named, version) instanceof Attachment held
                ? held.withSources(Set.of())
                : named;
        return new Walk(
            steps,
            Fate.DELIVERED,
            here,
            dscp,
            exit,
            action.copies() ? follow(question, copies + 1) : null);
      }
      Fabric.Port next =
          action.carries()
              ? new Fabric.Port(action.towards(), NO_PORT)
              : fabric.peer(here, action.output());
      if (next == null) {
        return new Walk(steps, Fate.DENIED, here, dscp);
      }
      at = next;
    }
    return new Walk(steps, Fate.LOOPS, at.switchId(), dscp);
  }

  private boolean admits(Attachment at, Question question) {
    Packet packet = question.packet();
    if (!at.sources().isEmpty()) {
      return at.admits(packet.source()) && !packet.isNeighbourDiscovery();
    }
    return !packet.isIpv6()
        || policy.rulesOn(at.switchId()).stream()
            .anyMatch(
                each ->
                    each.at(question.version()) instanceof Rule rule
                        && rule.match().ipSrc().isIpv6());
  }

  private List<Rule> winners(Arrival arrival, int version) {
    var winners = new ArrayList<Rule>(1);
    for (Timeline timeline : everMatching.computeIfAbsent(arrival, this::findMatching)) {
      if (timeline.at(version) instanceof Rule rule) {
        int best = winners.isEmpty() ? 0 : winners.getFirst().priority();
        if (rule.priority() > best) {
          winners.clear();
        }
        if (rule.priority() >= best) {
          winners.add(rule);
        }
      }
    }
    return winners;
  }

  private List<Timeline> findMatching(Arrival arrival) {
    return mayMatch(arrival.at().switchId(), arrival.packet())
        .filter(
            timeline ->
                timeline.identity() instanceof Rule rule
                    && rule.match()
                        .matches(
                            arrival.packet(),
                            arrival.at().number(),
                            arrival.dscp(),
                            arrival.stage(),
                            arrival.reply()))
        .toList();
  }

  /** A very large slice is narrowed down by the prefixes that hold the packet's destination. */
  private Stream<Timeline> mayMatch(String switchId, Packet packet) {
    List<Timeline> rules = policy.rulesOn(switchId);
    if (rules.size() <= FEW_RULES) {
      return rules.stream();
    }
    Map<Prefix, List<Timeline>> filed =
        byDestination.computeIfAbsent(
            switchId,
            _ ->
                rules.stream().collect(groupingBy(one -> ((Rule) one.identity()).match().ipDst())));
    return IntStream.rangeClosed(0, packet.target().bits())
        .mapToObj(packet.target()::atMost)
        .flatMap(prefix -> filed.getOrDefault(prefix, List.of()).stream());
  }
}

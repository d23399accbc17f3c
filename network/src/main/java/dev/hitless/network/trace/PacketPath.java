package dev.hitless.network.trace;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The way that one version of a policy sends one packet. The last stop is where it ends. */
public record PacketPath(List<Stop> stops, Ending ending) {
  private static final int HOP_LIMIT = 64;

  /**
   * A visit to a switch: the port that the packet came in by, and the rule that decided.
   *
   * @param earlier the rules that led it from stage to stage before that
   */
  public record Stop(Port in, List<Rule> earlier, Optional<Rule> rule) {
    Stop(Port in, Optional<Rule> rule) {
      this(in, List.of(), rule);
    }
  }

  /** What became of the packet. */
  public enum Ending {
    DELIVERED,
    DROPPED_BY_RULE,
    NO_RULE,
    NO_ATTACHMENT,
    FOREIGN_SOURCE,
    NEIGHBOUR_DISCOVERY,
    FIRST_FRAGMENT_WITHOUT_PORTS,
    PROTOCOL_ZERO,
    NO_LINK,
    NO_ROUTE,
    LOOP
  }

  public static PacketPath of(Fabric fabric, Policy policy, Port entry, int vlan, Packet sent) {
    return of(fabric, Set.of(), policy, entry, vlan, sent);
  }

  /**
   * The underlay goes around the links of those ports. The switches that it crosses are no stops.
   * Where a moving machine's first place is among them, the way is that of the packet's copy.
   */
  public static PacketPath of(
      Fabric fabric, Set<Port> down, Policy policy, Port entry, int vlan, Packet sent) {
    if (sent.ipProto() == 0) {
      return new PacketPath(List.of(new Stop(entry, Optional.empty())), Ending.PROTOCOL_ZERO);
    }
    if (sent.isFirstFragmentWithoutPorts()) {
      return new PacketPath(
          List.of(new Stop(entry, Optional.empty())), Ending.FIRST_FRAGMENT_WITHOUT_PORTS);
    }
    Optional<Attachment> attachment =
        policy.sliceOn(entry.switchId()).attachmentAt(entry.number(), vlan);
    if (attachment.isEmpty()) {
      return new PacketPath(List.of(new Stop(entry, Optional.empty())), Ending.NO_ATTACHMENT);
    }
    if (!attachment.get().addressing().admits(sent.ipSrc())) {
      return new PacketPath(List.of(new Stop(entry, Optional.empty())), Ending.FOREIGN_SOURCE);
    }
    if (sent.isNeighbourDiscovery() && !attachment.get().addressing().isNone()) {
      return new PacketPath(List.of(new Stop(entry, Optional.empty())), Ending.NEIGHBOUR_DISCOVERY);
    }
    return follow(fabric, down, policy, entry, sent);
  }

  private static PacketPath follow(
      Fabric fabric, Set<Port> down, Policy policy, Port entry, Packet sent) {
    var stops = new ArrayList<Stop>();
    Packet packet = sent;
    Port in = entry;
    while (stops.size() < HOP_LIMIT) {
      boolean wasCarried =
          !stops.isEmpty()
              && stops.getLast().rule().orElseThrow().action() instanceof Action.Towards;
      stops.add(visit(policy, down, in, wasCarried, packet));
      Optional<Rule> rule = stops.getLast().rule();
      if (rule.isEmpty()) {
        return new PacketPath(stops, Ending.NO_RULE);
      }
      Action.Output output;
      switch (rule.get().action()) {
        case Action.NextStage _ ->
            throw new IllegalStateException("a visit ends at its last stage");
        case Action.Drop _ -> {
          return new PacketPath(stops, Ending.DROPPED_BY_RULE);
        }
        case Action.Output to -> output = to;
        case Action.ToLabel _ -> throw new IllegalStateException("only a switch holds labels");
        case Action.Towards to -> {
          Optional<Port> arrival = arrival(fabric, down, in.switchId(), to.target());
          if (arrival.isEmpty()) {
            return new PacketPath(stops, Ending.NO_ROUTE);
          }
          in = arrival.get();
          packet = packet.as(Packet.State.NONE);
          packet = to.setDscp() == Action.Output.KEEP_DSCP ? packet : packet.withDscp(to.setDscp());
          continue;
        }
      }
      if (output.delivers()) {
        return new PacketPath(stops, Ending.DELIVERED);
      }
      // An earlier version may use switches and links that are gone.
      Optional<Fabric.LinkEnd> link =
          fabric.find(in.switchId()).map(here -> here.links().get(output.port()));
      if (link.isEmpty()) {
        return new PacketPath(stops, Ending.NO_LINK);
      }
      in = link.get().peer();
      packet = packet.as(Packet.State.NONE);
      if (output.setDscp() != Action.Output.KEEP_DSCP) {
        packet = packet.withDscp(output.setDscp());
      }
    }
    return new PacketPath(stops, Ending.LOOP);
  }

  /** The half of a peering that it is delivered to, under the policy that it was followed in. */
  public Optional<Peering> peeringIn(Policy policy) {
    Stop last = stops.getLast();
    return ending == Ending.DELIVERED
            && last.rule().orElseThrow().action() instanceof Action.Output to
        ? policy
            .sliceOn(last.in().switchId())
            .attachmentAt(to.port(), to.vlan())
            .flatMap(exit -> Peering.withId(exit.interfaceId()))
        : Optional.empty();
  }

  /** The packet as its rules have marked it. */
  public Packet marked(Packet sent) {
    Packet packet = sent;
    for (Stop stop : stops) {
      int dscp =
          switch (stop.rule().map(Rule::action).orElse(Action.DROP)) {
            case Action.Output to -> to.setDscp();
            case Action.Towards to -> to.setDscp();
            default -> Action.Output.KEEP_DSCP;
          };
      packet = dscp == Action.Output.KEEP_DSCP ? packet : packet.withDscp(dscp);
    }
    return packet;
  }

  /** Whether its attachment lets it in, after which it meets the provider's guards. */
  public boolean getsIn() {
    return switch (ending) {
      case NO_ATTACHMENT, FOREIGN_SOURCE, FIRST_FRAGMENT_WITHOUT_PORTS, PROTOCOL_ZERO -> false;
      default -> true;
    };
  }

  private static Stop visit(
      Policy policy, Set<Port> down, Port in, boolean wasCarried, Packet packet) {
    List<Rule> rules = List.copyOf(policy.sliceOn(in.switchId()).rules());
    var earlier = new ArrayList<Rule>();
    Lookup lookup = Lookup.first(wasCarried ? 0 : in.number());
    Optional<Rule> rule = winner(rules, packet, lookup);
    while (rule.isPresent() && rule.get().action() instanceof Action.NextStage next) {
      earlier.add(rule.get());
      lookup = lookup.after(next);
      rule = winner(rules, packet, lookup);
    }
    if (rule.isPresent()
        && rule.get().action() instanceof Action.Output output
        && output.copies()
        && down.contains(new Port(in.switchId(), output.port()))) {
      rule = winner(rules, packet, lookup.ofCopy());
    }
    return new Stop(in, earlier, rule);
  }

  private static Optional<Rule> winner(List<Rule> rules, Packet packet, Lookup lookup) {
    return rules.stream()
        .filter(rule -> packet.matches(rule.match(), lookup))
        .max(Comparator.comparingInt(Rule::priority));
  }

  /** The last port of one shortest path. */
  private static Optional<Port> arrival(Fabric fabric, Set<Port> down, SwitchId from, SwitchId to) {
    var seen = new HashSet<>(Set.of(from));
    for (var next = new ArrayDeque<>(seen); !next.isEmpty(); ) {
      for (Fabric.LinkEnd link :
          fabric.find(next.remove()).map(on -> on.links().values()).orElse(List.of())) {
        Port peer = link.peer();
        if (!down.contains(peer) && seen.add(peer.switchId())) {
          if (peer.switchId().equals(to)) {
            return Optional.of(peer);
          }
          next.add(peer.switchId());
        }
      }
    }
    return Optional.empty();
  }
}

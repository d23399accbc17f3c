package dev.hitless.simulation.reference;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Compares two versions by sending every kind of packet that their rules tell apart. */
public record Paths(Fabric cabling, Intent one, Intent other) {
  /** No rule names it. {@link Match#ANY} won't do: a packet with that meets every port's filter. */
  private static final int OTHER_PORT = 65_535;

  /** Only a compiled file has a longer range, and then no other range that ends inside it. */
  private static final int MOST_PORTS = 10_000;

  private record Hop(SwitchId on, Packet packet) {}

  /** Whether every packet that enters at that switch meets the very same entries under both. */
  public boolean areSameFrom(SwitchId edge) {
    List<Attachment> entrances = attachments(one, edge);
    if (!Set.copyOf(entrances).equals(Set.copyOf(attachments(other, edge)))) {
      return false;
    }
    return kindsOfPacket().stream()
        .allMatch(packet -> entrances.stream().allMatch(at -> isSame(edge, packet.enteringAt(at))));
  }

  /**
   * Whether every packet that the first version has any switch send to that one meets the very same
   * flows there under both. The other version has only that switch's flows.
   */
  public boolean areSameOnArrivalAt(SwitchId target) {
    Intent flows = Intent.of(target, one.flowsOn(target));
    for (Hop arrival : arrivals()) {
      if (!arrival.on().equals(target)) {
        continue;
      } else if (!flows
          .winners(target, arrival.packet())
          .equals(other.winners(target, arrival.packet()))) {
        return false;
      } else if (flows.ruleFor(target, arrival.packet()).orElse(null)
              instanceof Rule(_, _, Action.Output to)
          && !flows
              .attachmentAt(target, to.port(), to.vlan())
              .equals(other.attachmentAt(target, to.port(), to.vlan()))) {
        return false;
      }
    }
    return true;
  }

  /** Every hop but the first, of every packet that enters anywhere under the first version. */
  private Set<Hop> arrivals() {
    var arrivals = new HashSet<Hop>();
    for (Packet packet : kindsOfPacket()) {
      for (Item entrance : one.attachments()) {
        var hop = new Hop(entrance.on(), packet.enteringAt((Attachment) entrance.entry()));
        Optional<Hop> next = after(hop);
        while (next.isPresent() && arrivals.add(next.get())) {
          next = after(next.get());
        }
      }
    }
    return arrivals;
  }

  /** Empty if the first version drops or delivers the packet there. */
  private Optional<Hop> after(Hop hop) {
    Packet packet = hop.packet();
    return switch (one.ruleFor(hop.on(), packet).map(Rule::action).orElse(Action.DROP)) {
      case Action.Towards(SwitchId target, _, int mark) ->
          Optional.of(new Hop(target, packet.arrivingAt(Packet.NO_PORT, marked(packet, mark))));
      case Action.Output to when !to.delivers() -> {
        var peer = Objects.requireNonNull(cabling.require(hop.on()).links().get(to.port())).peer();
        yield Optional.of(
            new Hop(
                peer.switchId(), packet.arrivingAt(peer.number(), marked(packet, to.setDscp()))));
      }
      default -> Optional.empty();
    };
  }

  private static int marked(Packet packet, int setDscp) {
    return setDscp == Action.Output.KEEP_DSCP ? packet.dscp() : setDscp;
  }

  private static List<Attachment> attachments(Intent intent, SwitchId on) {
    return intent.on(on).stream()
        .filter(Attachment.class::isInstance)
        .map(Attachment.class::cast)
        .toList();
  }

  /**
   * The simulation's rules each name one destination. Some also name ports, fragments, the opening
   * of a connection or a kind of ICMP message.
   */
  private Set<Packet> kindsOfPacket() {
    var items = new ArrayList<>(one.items());
    items.addAll(other.items());
    var packets = new HashSet<Packet>();
    for (Item item : items) {
      if (item.entry() instanceof Rule(_, Match match, _)) {
        int to = match.ipDst().address();
        packets.add(new Packet(0, 0, to, Match.TCP, OTHER_PORT, 0, true, false));
        for (int port : portsToldApartBy(match)) {
          int protocol = match.ipProto() == Match.ICMP ? Match.ICMP : Match.TCP;
          packets.add(new Packet(0, 0, to, protocol, port, 0, false, match.opensConnection()));
        }
      }
    }
    return packets;
  }

  private static int[] portsToldApartBy(Match match) {
    return match.conditions().stream()
        .filter(it -> it.field() == MatchField.DST_PORT || it.field() == MatchField.ICMP_CODE)
        .findAny()
        .map(
            it ->
                it.last() - it.first() < MOST_PORTS
                    ? IntStream.rangeClosed((int) it.first(), (int) it.last())
                    : IntStream.of((int) it.first(), (int) it.last()))
        .orElseGet(() -> IntStream.of(OTHER_PORT))
        .toArray();
  }

  private boolean isSame(SwitchId edge, Packet entering) {
    var visited = new HashSet<Hop>();
    for (var hop = new Hop(edge, entering); visited.add(hop); ) {
      Optional<Rule> rule = one.ruleFor(hop.on(), hop.packet());
      if (!one.winners(hop.on(), hop.packet()).equals(other.winners(hop.on(), hop.packet()))) {
        return false;
      } else if (rule.orElse(null) instanceof Rule(_, _, Action.Output to) && to.delivers()) {
        return one.attachmentAt(hop.on(), to.port(), to.vlan())
            .equals(other.attachmentAt(hop.on(), to.port(), to.vlan()));
      }
      hop = after(hop).orElse(hop);
    }
    return true;
  }
}

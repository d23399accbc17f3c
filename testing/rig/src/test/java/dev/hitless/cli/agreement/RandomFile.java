package dev.hitless.cli.agreement;

import dev.hitless.network.trace.Packet;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A network file drawn from a seed, and what it means, worked out with no code of the compiler. */
record RandomFile(List<Host> hosts, List<Line> lines, boolean throughSpine, boolean explicit) {
  private static final int ANY = -1;
  private static final int UNUSED_PROTOCOL = 47;
  private static final List<String> GROUPS = List.of("red", "green", "blue");
  private static final Prefix OFFICE = Prefix.parse("10.1.1.4/30");

  record Host(String name, Port port, int vlan, Prefix address, List<String> groups) {
    String yaml() {
      return "  %s: {switch: %s, port: %d, vlan: %d, mac: 02:00:00:00:00:0%<d, address: '%s', groups: %s}\n"
          .formatted(name, port.switchId(), port.number(), vlan, address, groups);
    }

    boolean isNamedBy(String item, Prefix used) {
      if (item.contains("/")) {
        return Prefix.parse(item.replace("'", "")).contains(used);
      }
      return item.equals("any")
          || groups.contains(item)
          || (item.equals("blue") && OFFICE.contains(used))
          || (item.endsWith("*") ? name.startsWith(item.replace("*", "")) : name.equals(item));
    }
  }

  record Side(List<String> in, List<String> except) {
    boolean has(Host host, Prefix address) {
      return in.stream().anyMatch(item -> host.isNamedBy(item, address))
          && except.stream().noneMatch(item -> host.isNamedBy(item, address));
    }

    @Override
    public String toString() {
      return except.isEmpty() ? in.toString() : "{in: " + in + ", except: " + except + "}";
    }
  }

  /**
   * @param first a port, or an ICMP type
   * @param second the last port, or an ICMP code
   */
  record Line(
      boolean allow, Side from, Side to, int protocol, int first, int second, String repliesKey) {
    boolean tracks() {
      return allow && repliesKey.equals("true");
    }

    /** By their ports alone. */
    boolean replies() {
      return !tracks() && !repliesKey.equals("false");
    }

    String yaml() {
      String detail =
          protocol == Match.ICMP
              ? ", icmpTypes: " + first + (second == ANY ? "" : "/" + second)
              : ", ports: " + first + "-" + second;
      return "- %s: {from: %s, to: %s, replies: %s%s%s}\n"
          .formatted(
              allow ? "allow" : "deny",
              from,
              to,
              repliesKey,
              protocol == ANY ? "" : ", protocol: " + protocol,
              first == ANY ? "" : detail);
    }

    boolean namesRequest(Packet packet) {
      if (protocol != packet.ipProto() || first == ANY) {
        return protocol == ANY || protocol == packet.ipProto();
      }
      return protocol == Match.ICMP
          ? first == packet.srcPort() && (second == ANY || second == packet.dstPort())
          : first <= packet.dstPort() && packet.dstPort() <= second;
    }

    boolean namesReply(Packet packet) {
      if (protocol != packet.ipProto() || first == ANY) {
        return namesRequest(packet);
      }
      return protocol == Match.ICMP
          ? first == 8 && packet.srcPort() == 0
          : first <= packet.srcPort() && packet.srcPort() <= second;
    }
  }

  /**
   * @param line 0 if no rule decides
   */
  record Meaning(Optional<Host> receiver, int line) {}

  /** Some name too many sets for one round of stages, and some nothing that needs stages. */
  static RandomFile of(Draw draw) {
    var prefixes = new ArrayList<>(draw.prefixes());
    Collections.shuffle(prefixes, draw.random());
    var hosts = new ArrayList<Host>();
    for (Prefix address :
        prefixes.subList(0, draw.random().nextInt(draw.withIpv6() ? 12 : 2, prefixes.size()))) {
      var port =
          new Port(
              new SwitchId(draw.of(Draw.LEAVES)), draw.random().nextInt(1, Judges.EDGE_PORTS + 1));
      Set<Integer> vlans =
          hosts.stream()
              .filter(other -> other.port().equals(port) && other.address().overlaps(address))
              .map(Host::vlan)
              .collect(Collectors.toSet());
      if (vlans.size() <= 1) {
        int vlan = vlans.isEmpty() ? draw.of(List.of(7, 8)) : vlans.iterator().next();
        hosts.add(
            new Host(
                draw.of(List.of("a", "b")) + hosts.size(),
                port,
                vlan,
                address,
                draw.several(0, 3, () -> draw.of(GROUPS))));
      }
    }
    boolean isPlain = draw.oneIn(5);
    boolean isLong = !isPlain && draw.oneIn(3);
    var items = new ArrayList<>(hosts.stream().map(Host::name).toList());
    if (!isLong) {
      items.addAll(List.of("any", "a*", "b*"));
    }
    if (!isPlain) {
      items.addAll(isLong ? List.of("empty", "none*") : List.of("empty", "red", "green", "blue"));
      draw.prefixes().stream()
          .filter(each -> isLong ? each.length() > each.version().bits() - 8 : draw.oneIn(3))
          .forEach(each -> items.add(each.toString().replaceAll("^:.*", "'$0'")));
    }
    var lines =
        new ArrayList<>(
            draw.several(
                1, isLong ? 400 : 12, () -> line(draw, items, isPlain, isLong && !draw.oneIn(4))));
    if (draw.withIpv6() && draw.oneIn(2)) {
      var any = new Side(List.of("any"), List.of());
      lines.add(new Line(true, any, any, ANY, ANY, ANY, "false"));
    }
    return new RandomFile(hosts, lines, draw.oneIn(4), draw.oneIn(2));
  }

  private static Line line(Draw draw, List<String> items, boolean isPlain, boolean isIdle) {
    Supplier<Side> side =
        () ->
            new Side(
                draw.several(1, 3, () -> draw.of(items)),
                draw.several(0, isPlain ? 0 : 1, () -> draw.of(items)));
    int protocol =
        isIdle
            ? UNUSED_PROTOCOL
            : draw.oneIn(4)
                ? ANY
                : draw.of(isPlain ? List.of(Match.TCP, Match.UDP) : Draw.PROTOCOLS);
    int first = ANY;
    int second = ANY;
    if (protocol == Match.ICMP && !draw.oneIn(3)) {
      first = draw.of(Draw.ICMP_TYPES);
      second = draw.oneIn(2) ? ANY : draw.of(Draw.ICMP_CODES);
    } else if (Match.hasPorts(protocol) && !draw.oneIn(4)) {
      first = draw.of(Draw.PORTS);
      second = isPlain ? first : Math.max(first, draw.of(Draw.PORTS));
    }
    return new Line(
        !draw.oneIn(3),
        side.get(),
        side.get(),
        protocol,
        first,
        second,
        draw.oneIn(2) ? "false" : isPlain || draw.oneIn(2) ? "stateless" : "true");
  }

  String yaml() {
    return "tenant: acme\ngroups: {empty: [], red: [], green: [], blue: %s}\nendpoints:\n%srules:\n%s%s"
        .formatted(
            OFFICE,
            hosts.stream().map(Host::yaml).collect(Collectors.joining()),
            lines.stream().map(Line::yaml).collect(Collectors.joining()),
            "paths: {explicit: " + explicit + (throughSpine ? ", through: spine}" : "}"));
  }

  Sending sending(Draw draw) {
    Host sender = draw.of(hosts);
    Prefix any = sender.address().version().any();
    List<Host> peers = hosts.stream().filter(host -> any.contains(host.address())).toList();
    return new Sending(
        sender.port(),
        sender.vlan(),
        draw.packet(
            draw.oneIn(8) ? any : sender.address(),
            draw.oneIn(8) ? any : draw.of(peers).address()));
  }

  /** Of the whole datagram. */
  Meaning meaningOf(Sending sending) {
    Packet packet = inIcmpsTerms(sending.packet());
    Host source = holderOf(packet.ipSrc()).orElse(null);
    Host target = holderOf(packet.ipDst()).orElse(null);
    if (source == null
        || target == null
        || source.equals(target)
        || (sending.packet().ipProto() == Match.ICMPV6 && sending.packet().srcPort() == 136)
        || !source.port().equals(sending.entry())
        || source.vlan() != sending.vlan()) {
      return new Meaning(Optional.empty(), 0);
    }
    Predicate<Line> isOut =
        line -> line.from().has(source, packet.ipSrc()) && line.to().has(target, packet.ipDst());
    Predicate<Line> isBack =
        line -> line.to().has(source, packet.ipSrc()) && line.from().has(target, packet.ipDst());
    Optional<Line> ofItsRequest =
        lines.stream()
            .filter(
                line ->
                    (line.namesReply(packet) && isBack.test(line))
                        || (!line.allow()
                            && line.replies()
                            && (line.first() == ANY || line.protocol() != Match.ICMP)
                            && line.namesRequest(packet)
                            && isOut.test(line)))
            .findFirst();
    if (packet.state() == Packet.State.REPLY && ofItsRequest.filter(Line::tracks).isPresent()) {
      return new Meaning(Optional.of(target), hosts.size() + 5 + lines.indexOf(ofItsRequest.get()));
    }
    boolean mayBeReply =
        !packet.syn()
            && lines.stream()
                .noneMatch(
                    line ->
                        !line.allow()
                            && line.protocol() != Match.ICMP
                            && line.first() != ANY
                            && line.namesRequest(packet)
                            && isOut.test(line));
    boolean asksForSmaller =
        packet.ipProto() == Match.ICMP && packet.srcPort() == 3 && packet.dstPort() == 4;
    for (int index = 0; index < lines.size(); index++) {
      Line line = lines.get(index);
      if ((line.namesRequest(packet) && isOut.test(line))
          || (line.replies()
              && (mayBeReply || !line.allow())
              && line.namesReply(packet)
              && isBack.test(line))
          || (line.replies() && line.allow() && asksForSmaller && isOut.or(isBack).test(line))) {
        return new Meaning(Optional.of(target).filter(_ -> line.allow()), hosts.size() + 5 + index);
      }
    }
    return new Meaning(Optional.empty(), 0);
  }

  /** A file's ICMP also means the same messages of ICMPv6. */
  static Packet inIcmpsTerms(Packet packet) {
    if (packet.ipProto() != Match.ICMPV6) {
      return packet;
    }
    int type = Map.of(1, 3, 2, 3, 128, 8, 129, 0).getOrDefault(packet.srcPort(), 99);
    int code =
        switch (packet.srcPort()) {
          case 1 -> packet.dstPort() == 4 ? 3 : 99;
          case 2 -> 4;
          default -> packet.dstPort();
        };
    return new Packet(
        packet.ipSrc(),
        packet.ipDst(),
        Match.ICMP,
        type,
        code,
        0,
        packet.part(),
        false,
        packet.state());
  }

  private Optional<Host> holderOf(Prefix address) {
    return hosts.stream()
        .filter(host -> host.address().contains(address))
        .max(Comparator.comparingInt(host -> host.address().length()));
  }
}

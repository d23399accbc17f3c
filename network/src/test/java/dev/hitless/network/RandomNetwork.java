package dev.hitless.network;

import dev.hitless.network.trace.Packet;
import dev.hitless.policy.Prefix;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A network drawn from a seed: its YAML, and what that means, worked out with no compiler code. */
record RandomNetwork(List<Host> hosts, List<Line> lines, Optional<String> through, String avoid) {
  record Host(String name, String leaf, int port, Prefix address) {}

  record Line(boolean allow, String from, String to, int protocol, int port, boolean replies) {
    boolean covers(Host source, Host target, int ipProto, int servicePort) {
      return names(from, source)
          && names(to, target)
          && (protocol == 0 || protocol == ipProto)
          && (port == 0 || port == servicePort);
    }

    private static boolean names(String pattern, Host host) {
      return pattern.equals("any") || host.name().matches(pattern.replace("*", ".*"));
    }

    String yaml() {
      return "- %s: {from: %s, to: %s, replies: %s%s%s}\n"
          .formatted(
              allow ? "allow" : "deny",
              from,
              to,
              replies && allow ? "stateless" : replies,
              protocol == 0 ? "" : ", protocol: " + protocol,
              port == 0 ? "" : ", ports: " + port);
    }
  }

  /** The lines name all but the last. */
  private static final int PORTS = 3;

  // They nest, so that the longest prefix matters.
  private static final List<String> PREFIXES =
      List.of(
          "0.0.0.0/0",
          "10.0.0.0/8",
          "10.1.0.0/16",
          "10.1.1.0/24",
          "10.1.1.1",
          "10.2.0.1",
          "20.0.0.0/8");
  private static final List<String> ADDRESSES =
      List.of("30.0.0.1", "10.9.0.1", "10.1.9.1", "10.1.1.9", "10.1.1.1", "10.2.0.1", "20.0.0.1");

  static RandomNetwork draw(Random random) {
    var prefixes = new ArrayList<>(PREFIXES);
    Collections.shuffle(prefixes, random);
    var hosts = new ArrayList<Host>();
    for (int i = 2 + random.nextInt(5); i > 0; i--) {
      String name = pick(random, List.of("a", "b")) + i;
      hosts.add(
          new Host(name, "leaf-" + random.nextInt(Clos.LEAVES), i, Prefix.parse(prefixes.get(i))));
    }
    List<Line> lines =
        Stream.generate(() -> line(random, hosts)).limit(random.nextInt(12)).toList();
    Optional<String> through =
        Optional.of(pick(random, List.of("leaf-0", "leaf-5", "agg-2", "core-1")))
            .filter(_ -> random.nextBoolean());
    return new RandomNetwork(
        hosts, lines, through, pick(random, List.of("agg-0", "agg-5", "core-3")));
  }

  static Line line(Random random, List<Host> hosts) {
    var names = new ArrayList<>(List.of("any", hosts.getFirst().name().charAt(0) + "*"));
    hosts.forEach(host -> names.add(host.name()));
    int protocol = pick(random, List.of(0, 1, 6, 6, 6, 17));
    return new Line(
        random.nextBoolean(),
        pick(random, names),
        pick(random, names),
        protocol,
        protocol < 6 ? 0 : random.nextInt(PORTS),
        random.nextBoolean());
  }

  Packet packet(Random random, Host source) {
    int own = PREFIXES.stream().map(Prefix::parse).toList().indexOf(source.address());
    String from = random.nextInt(5) == 0 ? pick(random, ADDRESSES) : ADDRESSES.get(own);
    return new Packet(
        Prefix.parse(from).address(),
        Prefix.parse(pick(random, ADDRESSES)).address(),
        pick(random, List.of(1, 6, 6, 6, 17, 50)),
        1 + random.nextInt(PORTS),
        1 + random.nextInt(PORTS),
        0,
        Packet.Part.WHOLE);
  }

  Optional<Host> receiver(Host source, Packet packet) {
    return holderOf(packet.ipDst())
        .filter(
            target ->
                !target.equals(source) && holderOf(packet.ipSrc()).equals(Optional.of(source)))
        .filter(target -> allows(source, target, packet));
  }

  private Optional<Host> holderOf(Prefix address) {
    return hosts.stream()
        .filter(host -> host.address().contains(address))
        .max(Comparator.comparingInt(host -> host.address().length()));
  }

  /** Whether the file allows this packet, or one that differs only in its ports. */
  boolean allowsSomePort(Host source, Packet packet) {
    for (int srcPort = 1; srcPort <= PORTS; srcPort++) {
      for (int dstPort = 1; dstPort <= PORTS; dstPort++) {
        var other =
            new Packet(
                packet.ipSrc(),
                packet.ipDst(),
                packet.ipProto(),
                srcPort,
                dstPort,
                0,
                Packet.Part.WHOLE);
        if (receiver(source, other).isPresent()) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean allows(Host source, Host target, Packet packet) {
    boolean portDenied =
        lines.stream()
            .filter(line -> !line.allow() && line.port() != 0)
            .anyMatch(line -> line.covers(source, target, packet.ipProto(), packet.dstPort()));
    for (Line line : lines) {
      if (line.covers(source, target, packet.ipProto(), packet.dstPort())
          || (line.replies()
              && !(line.allow() && (portDenied || packet.syn()))
              && line.covers(target, source, packet.ipProto(), packet.srcPort()))) {
        return line.allow();
      }
    }
    return false;
  }

  String yaml() {
    return "tenant: acme\nendpoints:\n"
        + hosts.stream()
            .map(
                host ->
                    "  %s: {switch: %s, port: %d, vlan: 7, address: %s}\n"
                        .formatted(host.name(), host.leaf(), host.port(), host.address()))
            .collect(Collectors.joining())
        + "rules:\n"
        + lines.stream().map(Line::yaml).collect(Collectors.joining())
        + "paths:\n  avoid: "
        + avoid
        + through.map(id -> "\n  through: " + id).orElse("");
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

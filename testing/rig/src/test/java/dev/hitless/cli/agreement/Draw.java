package dev.hitless.cli.agreement;

import dev.hitless.network.trace.Packet;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded choices, among so few values that rules and packets often meet. */
record Draw(Random random, boolean withIpv6) {
  static final List<Integer> PORTS = List.of(0, 1, 2, 3, 7, 8, 1023, 1024, 65_535);
  static final List<Integer> PROTOCOLS = List.of(1, 6, 6, 6, 17, 132, 50);
  static final List<Integer> ICMP_TYPES = List.of(0, 3, 8);
  static final List<Integer> ICMP_CODES = List.of(0, 4);
  static final List<String> LEAVES = List.of("west", "east");

  /** Some nest, and some are the two halves of another. */
  private static final List<Prefix> IPV4 =
      Stream.of(
              "0.0.0.0/0",
              "10.0.0.0/8",
              "10.1.0.0/16",
              "10.1.1.0/24",
              "10.1.1.0/25",
              "10.1.1.128/25",
              "10.1.1.4/30",
              "10.1.1.4",
              "10.1.1.5",
              "10.1.1.6",
              "10.1.1.7",
              "10.2.0.1",
              "128.0.0.0/1",
              "255.255.255.255")
          .map(Prefix::parse)
          .toList();

  /** These also end around the middle of an address, and begin as those above do. */
  private static final List<Prefix> IPV6 =
      Stream.of(
              "::/0",
              "a01::/16",
              "a01:104::/63",
              "a01:104::/64",
              "a01:104:0:1::/64",
              "a01:104::/65",
              "a01:104:0:0:8000::/65",
              "a01:104::4/126",
              "a01:104::4",
              "a01:104::5",
              "a01:104::6",
              "a01:104::7",
              "a02:1::4",
              "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff")
          .map(Prefix::parse)
          .toList();

  private static final List<Integer> ICMPV6_TYPES = List.of(1, 2, 128, 129, 129, 136);

  List<Prefix> prefixes() {
    return withIpv6 ? Stream.concat(IPV4.stream(), IPV6.stream()).toList() : IPV4;
  }

  <T> T of(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  <T> List<T> several(int least, int most, Supplier<T> one) {
    return Stream.generate(one).limit(random.nextInt(least, most + 1)).toList();
  }

  Prefix addressIn(Prefix prefix) {
    Prefix inner =
        of(
            prefixes().stream()
                .filter(each -> each.length() >= prefix.length() && each.overlaps(prefix))
                .toList());
    Prefix chosen = oneIn(2) ? prefix : inner;
    int rest = of(List.of(0, -1, random.nextInt()));
    return chosen.isIpv6()
        ? new Prefix(
            IpVersion.V6,
            chosen.high() | (rest & ~chosen.highMask()),
            chosen.low() | (rest & ~chosen.lowMask()),
            128)
        : new Prefix(chosen.address() | (rest & ~chosen.mask()), 32);
  }

  Packet packet(Prefix from, Prefix to) {
    int protocol = of(PROTOCOLS);
    boolean isIcmp = protocol == Match.ICMP;
    var packet =
        new Packet(
            addressIn(from),
            addressIn(to),
            isIcmp ? from.version().icmp() : protocol,
            of(!isIcmp ? PORTS : from.isIpv6() ? ICMPV6_TYPES : ICMP_TYPES),
            of(isIcmp ? ICMP_CODES : PORTS),
            0,
            oneIn(3) ? of(List.of(Packet.Part.values())) : Packet.Part.WHOLE,
            protocol == Match.TCP && oneIn(2));
    boolean mayBeReply =
        packet.part() == Packet.Part.WHOLE
            && !packet.ipSrc().equals(packet.ipDst())
            && (!isIcmp || packet.srcPort() == (from.isIpv6() ? 129 : 0));
    return mayBeReply && oneIn(3) ? packet.as(Packet.State.REPLY) : packet;
  }
}

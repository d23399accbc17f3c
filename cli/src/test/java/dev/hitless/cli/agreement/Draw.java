package dev.hitless.cli.agreement;

import dev.hitless.network.trace.Packet;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded choices, among so few values that rules and packets often meet. */
record Draw(Random random) {
  static final List<Integer> PORTS = List.of(0, 1, 2, 3, 7, 8, 1023, 1024, 65_535);
  static final List<Integer> PROTOCOLS = List.of(1, 6, 6, 6, 17, 132, 50);
  static final List<Integer> ICMP_TYPES = List.of(0, 3, 8);
  static final List<Integer> ICMP_CODES = List.of(0, 4);
  static final List<String> LEAVES = List.of("west", "east");

  /** Some nest, and some are the two halves of another. */
  static final List<Prefix> PREFIXES =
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

  <T> T of(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  <T> List<T> several(int least, int most, Supplier<T> one) {
    return Stream.generate(one).limit(random.nextInt(least, most + 1)).toList();
  }

  int addressIn(Prefix prefix) {
    Prefix inner =
        of(
            PREFIXES.stream()
                .filter(each -> each.length() >= prefix.length() && each.overlaps(prefix))
                .toList());
    Prefix chosen = oneIn(2) ? prefix : inner;
    return chosen.address() | (of(List.of(0, -1, random.nextInt())) & ~chosen.mask());
  }

  Packet packet(Prefix from, Prefix to) {
    int protocol = of(PROTOCOLS);
    boolean isIcmp = protocol == Match.ICMP;
    var packet =
        new Packet(
            addressIn(from),
            addressIn(to),
            protocol,
            of(isIcmp ? ICMP_TYPES : PORTS),
            of(isIcmp ? ICMP_CODES : PORTS),
            0,
            oneIn(3) ? of(List.of(Packet.Part.values())) : Packet.Part.WHOLE,
            protocol == Match.TCP && oneIn(2));
    boolean mayBeReply =
        packet.part() == Packet.Part.WHOLE
            && packet.ipSrc() != packet.ipDst()
            && (!isIcmp || packet.srcPort() == 0);
    return mayBeReply && oneIn(3) ? packet.as(Packet.State.REPLY) : packet;
  }
}

package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldVerdicts.Walk;
import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Gathers one finding of each kind for each flow, with the first packet that showed it. */
final class Findings {
  private record Key(Finding.Kind kind, String place) {}

  private final PacketSets sets;
  private final Map<Key, Finding> found = new LinkedHashMap<>();

  Findings(PacketSets sets) {
    this.sets = sets;
  }

  void add(Finding.Kind kind, OldFlow flow, String message) {
    found.putIfAbsent(
        new Key(kind, flow.place()), new Finding(kind, flow.place(), message, flow.text()));
  }

  void add(Finding.Kind kind, Branch branch, Supplier<String> message) {
    OldFlow flow = branch.decider();
    String place = flow == null ? branch.file() : flow.place();
    found.computeIfAbsent(
        new Key(kind, place),
        _ -> new Finding(kind, place, message.get(), flow == null ? "" : flow.text()));
  }

  List<Finding> all() {
    return found.values().stream().sorted(Comparator.comparing(Finding::kind)).toList();
  }

  /** Describes one of those packets. */
  String example(Walk walk, int packets) {
    Header usual =
        walk.header()
            .with(
                HeaderField.IP_PROTO.is(Match.TCP),
                HeaderField.SRC_PORT.is(1),
                HeaderField.DST_PORT.is(1));
    Header packet = sets.example(familiar(packets), usual);
    int protocol = (int) packet.value(HeaderField.IP_PROTO);
    long from = packet.value(HeaderField.SRC_PORT);
    long to = packet.value(HeaderField.DST_PORT);
    String what =
        switch (packet.value(HeaderField.LATER_FRAGMENT) == 1 ? 0 : protocol) {
          case 0 -> "a later fragment of protocol " + protocol;
          case Match.ICMP -> "ICMP %d/%d".formatted(from, to);
          case Match.TCP -> "TCP from port %d to port %d".formatted(from, to);
          case Match.UDP -> "UDP from port %d to port %d".formatted(from, to);
          case Match.SCTP -> "SCTP from port %d to port %d".formatted(from, to);
          default -> "protocol " + protocol;
        };
    boolean isTracked = (packet.value(HeaderField.REPLY) | packet.value(HeaderField.RELATED)) != 0;
    return "%s, sent%s by %s at %s to %s"
        .formatted(
            what,
            isTracked ? " as a reply" : "",
            Prefix.dotted((int) packet.value(HeaderField.IP_SRC)),
            walk.source().port(),
            Prefix.dotted((int) packet.value(HeaderField.IP_DST)));
  }

  private int familiar(int packets) {
    return IntStream.of(Match.TCP, Match.UDP, Match.ICMP)
        .map(protocol -> sets.and(packets, sets.of(HeaderField.IP_PROTO.is(protocol))))
        .filter(some -> some != PacketSets.NONE)
        .findFirst()
        .orElse(packets);
  }
}

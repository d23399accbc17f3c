package dev.hitless.network.trace;

import dev.hitless.policy.Action;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import java.util.Optional;

/** A TCP segment that is delivered does not show that a connection would open. */
public final class Handshake {
  private Handshake() {}

  /**
   * Empty if one would, or the packet is no TCP segment.
   *
   * @param path that of the packet, which entered on that VLAN and was delivered
   */
  public static Optional<String> whyNoConnection(
      Fabric fabric, Policy policy, int vlan, Packet packet, PacketPath path) {
    if (packet.ipProto() != Match.TCP || packet.part() != Packet.Part.WHOLE) {
      return Optional.empty();
    }
    PacketPath opening =
        PacketPath.of(fabric, policy, path.stops().getFirst().in(), vlan, packet.withSyn());
    if (opening.ending() != PacketPath.Ending.DELIVERED) {
      return Optional.of("It passes only as a reply: it could open no connection.");
    }
    PacketPath.Stop last = opening.stops().getLast();
    var delivery = (Action.Output) last.rule().orElseThrow().action();
    var answer =
        new Packet(
            packet.ipDst(),
            packet.ipSrc(),
            Match.TCP,
            packet.dstPort(),
            packet.srcPort(),
            0,
            Packet.Part.WHOLE);
    PacketPath back =
        PacketPath.of(
            fabric,
            policy,
            new Port(last.in().switchId(), delivery.port()),
            delivery.vlan(),
            answer.as(Packet.State.REPLY));
    return back.ending() == PacketPath.Ending.DELIVERED
        ? Optional.empty()
        : Optional.of(
            "But no connection opens, since the answer is dropped on %s. The rule may lack \"replies: true\"."
                .formatted(back.stops().getLast().in().switchId()));
  }
}

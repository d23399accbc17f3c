package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Field;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;

/**
 * What the packets of one direction of a connection have in common. An echo's id is its ports.
 *
 * @param ipSrc an address of IPv4 is in the low half
 */
public record ConnectionKey(
    boolean isIpv6, Ipv6Address ipSrc, Ipv6Address ipDst, int ipProto, int srcPort, int dstPort) {
  /** An ICMP error has this much of its own, and quotes this much of a transport header. */
  private static final int LEADING_BYTES = 8;

  private record Icmp(int protocol, int echo, int echoReply, Set<Integer> errors) {}

  private static final Icmp ICMPV4 = new Icmp(Field.IP_PROTO_ICMP, 8, 0, Set.of(3, 11, 12));
  private static final Icmp ICMPV6 = new Icmp(Field.IP_PROTO_ICMPV6, 128, 129, Set.of(1, 2, 3, 4));

  /** A packet's addresses and protocol, and where its transport header begins. */
  private record Start(ConnectionKey hosts, int transport) {
    Icmp icmp() {
      return hosts.isIpv6 ? ICMPV6 : ICMPV4;
    }
  }

  public ConnectionKey reversed() {
    return new ConnectionKey(isIpv6, ipDst, ipSrc, ipProto, dstPort, srcPort);
  }

  /** Empty for a later fragment, and for ICMP that is no echo. */
  public static Optional<ConnectionKey> of(byte[] frame) {
    return outermost(frame).flatMap(start -> withPorts(frame, start));
  }

  /** That of the packet which an ICMP error quotes, if the error goes to that packet's sender. */
  public static Optional<ConnectionKey> quotedIn(byte[] frame) {
    return outermost(frame)
        .filter(
            error ->
                error.hosts.ipProto == error.icmp().protocol
                    && error.icmp().errors.contains((int) frame[error.transport]))
        .flatMap(
            error ->
                startAt(frame, error.transport + LEADING_BYTES, error.hosts.isIpv6)
                    .flatMap(quoted -> withPorts(frame, quoted))
                    .filter(quoted -> quoted.ipSrc.equals(error.hosts.ipDst)));
  }

  private static Optional<Start> outermost(byte[] frame) {
    int ip = Headers.ipv4At(frame);
    return ip == Headers.ABSENT
        ? Ipv6Packet.in(frame).flatMap(packet -> startAt(frame, packet.start(), true))
        : startAt(frame, ip, false);
  }

  private static Optional<Start> startAt(byte[] frame, int ip, boolean isIpv6) {
    if (frame.length < ip + (isIpv6 ? Ipv6Packet.HEADER_BYTES : Headers.IPV4_BYTES)) {
      return Optional.empty();
    }
    return (isIpv6 ? ipv6At(frame, ip) : ipv4At(frame, ip))
        .filter(start -> start.transport + LEADING_BYTES <= frame.length);
  }

  private static Optional<Start> ipv4At(byte[] frame, int ip) {
    var hosts =
        new ConnectionKey(
            false,
            new Ipv6Address(0, Headers.read(frame, ip + 12, 4)),
            new Ipv6Address(0, Headers.read(frame, ip + 16, 4)),
            Byte.toUnsignedInt(frame[ip + 9]),
            0,
            0);
    return Optional.of(new Start(hosts, ip + Headers.ipv4HeaderBytes(frame, ip)))
        .filter(_ -> (Headers.read(frame, ip + 6, 2) & Headers.OFFSET_BITS) == 0);
  }

  private static Optional<Start> ipv6At(byte[] frame, int ip) {
    Ipv6Packet packet = Ipv6Packet.between(frame, ip, frame.length);
    var hosts =
        new ConnectionKey(
            true, packet.source(frame), packet.target(frame), packet.protocol(), 0, 0);
    return Optional.of(new Start(hosts, packet.transport()));
  }

  private static Optional<ConnectionKey> withPorts(byte[] frame, Start start) {
    ByteBuffer header = ByteBuffer.wrap(frame).slice(start.transport, LEADING_BYTES);
    ConnectionKey hosts = start.hosts;
    if (hosts.ipProto == start.icmp().protocol) {
      int type = Byte.toUnsignedInt(header.get(0));
      if (type == start.icmp().echo) {
        return hosts.withPorts(header.getChar(4), -1);
      }
      return type == start.icmp().echoReply
          ? hosts.withPorts(-1, header.getChar(4))
          : Optional.empty();
    }
    return switch (hosts.ipProto) {
      case Field.IP_PROTO_TCP, Field.IP_PROTO_UDP, Field.IP_PROTO_SCTP ->
          hosts.withPorts(header.getChar(0), header.getChar(2));
      default -> Optional.of(hosts);
    };
  }

  private Optional<ConnectionKey> withPorts(int source, int destination) {
    return Optional.of(new ConnectionKey(isIpv6, ipSrc, ipDst, ipProto, source, destination));
  }
}

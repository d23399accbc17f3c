package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;

/** What the packets of one direction of a connection have in common. An echo's id is its ports. */
public record ConnectionKey(int ipSrc, int ipDst, int ipProto, int srcPort, int dstPort) {
  private static final int ECHO_REPLY = 0;
  private static final int ECHO = 8;
  private static final Set<Integer> ICMP_ERRORS = Set.of(3, 11, 12);

  /** An ICMP error has this much of its own, and quotes this much of a transport header. */
  private static final int LEADING_BYTES = 8;

  public ConnectionKey reversed() {
    return new ConnectionKey(ipDst, ipSrc, ipProto, dstPort, srcPort);
  }

  /** Empty for a later fragment, and for ICMP that is no echo. */
  public static Optional<ConnectionKey> of(byte[] frame) {
    int ip = Headers.ipv4At(frame);
    return ip == Headers.ABSENT ? Optional.empty() : at(frame, ip);
  }

  /** That of the packet which an ICMP error quotes, if the error goes to that packet's sender. */
  public static Optional<ConnectionKey> quotedIn(byte[] frame) {
    Bits headers = Headers.of(frame);
    int ip = Headers.ipv4At(frame);
    if (ip == Headers.ABSENT
        || headers.get(Field.IP_PROTO) != Field.IP_PROTO_ICMP
        || !ICMP_ERRORS.contains((int) headers.get(Field.ICMP_TYPE))) {
      return Optional.empty();
    }
    return at(frame, ip + Headers.ipv4HeaderBytes(frame, ip) + LEADING_BYTES)
        .filter(quoted -> quoted.ipSrc == (int) headers.get(Field.IPV4_DST));
  }

  private static Optional<ConnectionKey> at(byte[] frame, int ip) {
    if (frame.length < ip + Headers.IPV4_BYTES) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.wrap(frame);
    int transport = ip + Headers.ipv4HeaderBytes(frame, ip);
    if (frame.length < transport + LEADING_BYTES
        || (bytes.getChar(ip + 6) & Headers.OFFSET_BITS) != 0) {
      return Optional.empty();
    }
    var hosts =
        new ConnectionKey(
            bytes.getInt(ip + 12), bytes.getInt(ip + 16), Byte.toUnsignedInt(frame[ip + 9]), 0, 0);
    return switch (hosts.ipProto) {
      case Field.IP_PROTO_TCP, Field.IP_PROTO_UDP, Field.IP_PROTO_SCTP ->
          hosts.withPorts(bytes.getChar(transport), bytes.getChar(transport + 2));
      case Field.IP_PROTO_ICMP ->
          switch (frame[transport]) {
            case ECHO -> hosts.withPorts(bytes.getChar(transport + 4), -1);
            case ECHO_REPLY -> hosts.withPorts(-1, bytes.getChar(transport + 4));
            default -> Optional.empty();
          };
      default -> Optional.of(hosts);
    };
  }

  private Optional<ConnectionKey> withPorts(int source, int destination) {
    return Optional.of(new ConnectionKey(ipSrc, ipDst, ipProto, source, destination));
  }
}

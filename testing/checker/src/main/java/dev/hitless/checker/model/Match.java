package dev.hitless.checker.model;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * The packets that a rule sees. An absent number is {@link #ANY}.
 *
 * @param ipSrc of the version of IP that it sees, as {@code ipDst} is
 * @param laterFragment 1 for true and 0 for false, which naming a port or the like implies
 */
public record Match(
    int inPort,
    Prefix ipSrc,
    Prefix ipDst,
    int ipProto,
    int srcPort,
    int dstPort,
    int dscp,
    int laterFragment,
    Details details) {
  public static final int ANY = -1;
  static final int PARTS = 70;
  public static final Match ALL = to(Prefix.ANY);

  public Match {
    if (details.lastSrcPort() == srcPort && srcPort != ANY) {
      details = details.endingAt(ANY, details.lastDstPort());
    }
    if (details.lastDstPort() == dstPort && dstPort != ANY) {
      details = details.endingAt(details.lastSrcPort(), ANY);
    }
    details = details.equals(Details.NONE) ? Details.NONE : details;
    if (laterFragment == ANY
        && (srcPort != ANY || dstPort != ANY || details.namesTransportHeader())) {
      laterFragment = 0;
    }
  }

  public Match(
      int inPort,
      Prefix ipSrc,
      Prefix ipDst,
      int ipProto,
      int srcPort,
      int dstPort,
      int dscp,
      int laterFragment) {
    this(inPort, ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, laterFragment, Details.NONE);
  }

  /** A match that says nothing of fragments. */
  public Match(
      int inPort, Prefix ipSrc, Prefix ipDst, int ipProto, int srcPort, int dstPort, int dscp) {
    this(inPort, ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, ANY);
  }

  public static Match to(Prefix ipDst) {
    return new Match(ANY, Prefix.ANY, ipDst, ANY, ANY, ANY, ANY);
  }

  public Match from(Prefix source) {
    return new Match(
        inPort, source, ipDst, ipProto, srcPort, dstPort, dscp, laterFragment, details);
  }

  public Match arrivingAt(int port) {
    return new Match(port, ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, laterFragment, details);
  }

  public Match forService(int protocol, int port) {
    return new Match(inPort, ipSrc, ipDst, protocol, srcPort, port, dscp, laterFragment, details);
  }

  public Match marked(int mark) {
    return new Match(inPort, ipSrc, ipDst, ipProto, srcPort, dstPort, mark, laterFragment, details);
  }

  /** No probe quotes a packet, so none is related. */
  boolean matches(Packet packet, int arrivalPort, int currentDscp, Stage stage, boolean reply) {
    return ipDst.contains(packet.ipDst(), packet.ipv6Dst())
        && stage.meets(details.stage())
        && admits(details.reply(), reply ? 1 : 0)
        && admits(details.related(), 0)
        && ipSrc.contains(packet.ipSrc(), packet.ipv6Src())
        && admits(inPort, arrivalPort)
        && admits(ipProto, packet.protocolSeen())
        && srcPorts().has(packet.srcPort())
        && dstPorts().has(packet.dstPort())
        && admits(details.icmpType(), packet.srcPort())
        && admits(details.icmpCode(), packet.dstPort())
        && (packet.syn() || !details.opensConnection())
        && admits(dscp, currentDscp)
        && admits(laterFragment, packet.laterFragment() ? 1 : 0);
  }

  boolean overlaps(Match other) {
    return ipDst.overlaps(other.ipDst)
        && ipSrc.overlaps(other.ipSrc)
        && agree(inPort, other.inPort)
        && agree(details.stage().number(), other.details.stage().number())
        && agree(details.reply(), other.details.reply())
        && agree(details.related(), other.details.related())
        && agree(details.quoted().protocol(), other.details.quoted().protocol())
        && quotedPorts().meets(other.quotedPorts())
        && details.quoted().endMeets(other.details.quoted())
        && agree(ipProto, other.ipProto)
        && srcPorts().meets(other.srcPorts())
        && dstPorts().meets(other.dstPorts())
        && agree(details.icmpType(), other.details.icmpType())
        && agree(details.icmpCode(), other.details.icmpCode())
        && agree(dscp, other.dscp)
        && agree(laterFragment, other.laterFragment);
  }

  private record Ports(int first, int last) {
    static final Ports ALL = new Ports(0, 65_535);

    static Ports of(int first, int last) {
      return first == ANY ? ALL : new Ports(first, Math.max(first, last));
    }

    boolean has(int port) {
      return first <= port && port <= last;
    }

    boolean meets(Ports other) {
      return first <= other.last && other.first <= last;
    }

    /** Each as long as it can be, if its length is a power of two that divides its first port. */
    List<Ports> blocks() {
      var blocks = new ArrayList<Ports>();
      for (int next = first; next <= last; next = blocks.getLast().last + 1) {
        int length = 1;
        while (next % (2 * length) == 0 && next + 2 * length - 1 <= last) {
          length *= 2;
        }
        blocks.add(new Ports(next, next + length - 1));
      }
      return blocks;
    }

    int firstOrAny() {
      return equals(ALL) ? ANY : first;
    }

    int lastOrAny() {
      return equals(ALL) ? ANY : last;
    }
  }

  private Ports srcPorts() {
    return Ports.of(srcPort, details.lastSrcPort());
  }

  private Ports quotedPorts() {
    return Ports.of(details.quoted().firstPort(), details.quoted().lastPort());
  }

  private Ports dstPorts() {
    return Ports.of(dstPort, details.lastDstPort());
  }

  /** The matches that a switch holds for it. */
  List<Match> asFlows() {
    var flows = new ArrayList<Match>();
    for (Ports from : srcPorts().blocks()) {
      for (Ports to : dstPorts().blocks()) {
        for (Ports quoted : quotedPorts().blocks()) {
          flows.add(
              new Match(
                  inPort,
                  ipSrc,
                  ipDst,
                  ipProto,
                  from.firstOrAny(),
                  to.firstOrAny(),
                  dscp,
                  laterFragment,
                  details
                      .endingAt(from.lastOrAny(), to.lastOrAny())
                      .quoting(quoted.firstOrAny(), quoted.lastOrAny())));
        }
      }
    }
    return flows;
  }

  /** One of its numbers, or one bit of a prefix. {@link #ANY} if it doesn't look at that. */
  int part(int index) {
    return switch (index) {
      case 64 -> inPort;
      case 65 -> ipProto;
      case 66 -> details.lastSrcPort() == ANY ? srcPort : ANY;
      case 67 -> details.lastDstPort() == ANY ? dstPort : ANY;
      case 68 -> dscp;
      case 69 -> laterFragment;
      default -> index < 32 ? bit(ipDst, index) : bit(ipSrc, index - 32);
    };
  }

  private static int bit(Prefix prefix, int index) {
    return prefix.bits() - 32 + index < prefix.length()
        ? prefix.address() >>> (31 - index) & 1
        : ANY;
  }

  private static boolean admits(int field, int value) {
    return field == ANY || field == value;
  }

  private static boolean agree(int one, int other) {
    return other == ANY || admits(one, other);
  }

  @Override
  public String toString() {
    var fields = new StringJoiner(" ", "{", "}");
    show(fields, "stage", details.stage(), Stage.UNNAMED);
    show(fields, "reply", details.reply(), ANY);
    show(fields, "related", details.related(), ANY);
    show(fields, "connection", details.quoted(), Details.Quoted.ANY_CONNECTION);
    show(fields, "inPort", inPort, ANY);
    show(fields, "ipSrc", ipSrc, Prefix.ANY);
    show(fields, "ipDst", ipDst, Prefix.ANY);
    show(fields, "ipProto", ipProto, ANY);
    show(fields, "srcPort", srcPort, ANY);
    show(fields, "dstPort", dstPort, ANY);
    show(fields, "dscp", dscp, ANY);
    if (laterFragment == 1 || (laterFragment == 0 && srcPort == ANY && dstPort == ANY)) {
      fields.add("laterFragment=" + (laterFragment == 1));
    }
    show(fields, "lastSrcPort", details.lastSrcPort(), ANY);
    show(fields, "lastDstPort", details.lastDstPort(), ANY);
    show(fields, "opensConnection", details.opensConnection(), false);
    show(fields, "icmpType", details.icmpType(), ANY);
    show(fields, "icmpCode", details.icmpCode(), ANY);
    return fields.toString();
  }

  private static void show(StringJoiner fields, String name, Object value, Object absent) {
    if (!value.equals(absent)) {
      fields.add(name + "=" + value);
    }
  }
}

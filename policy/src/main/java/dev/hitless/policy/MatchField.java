package dev.hitless.policy;

import static dev.hitless.policy.Match.ICMP;
import static dev.hitless.policy.Match.SCTP;
import static dev.hitless.policy.Match.TCP;
import static dev.hitless.policy.Match.UDP;

import java.util.List;

/**
 * What a rule can ask of a packet. Reading, printing, checking, comparing and storing a {@link
 * Condition} all follow from its row here.
 *
 * <p>A field is stored under its position, so add new ones at the end.
 */
public enum MatchField {
  IN_PORT("inPort", 4, Form.NUMBER, 1, Port.HIGHEST),
  IP_SRC("ipSrc", 4, Form.PREFIX, 0, 0xffff_ffffL),
  IP_DST("ipDst", 4, Form.PREFIX, 0, 0xffff_ffffL),
  IP_PROTO("ipProto", 4, Form.NUMBER, 0, 255),
  SRC_PORT("srcPort", 4, Form.NUMBER_OR_RANGE, 0, 65_535, TCP, UDP, SCTP),
  DST_PORT("dstPort", 4, Form.NUMBER_OR_RANGE, 0, 65_535, TCP, UDP, SCTP),
  DSCP("dscp", 4, Form.NUMBER, 0, 63),
  LATER_FRAGMENT("laterFragment", 4, Form.TRUTH, 0, 1),
  OPENS_CONNECTION("opensConnection", 5, Form.TRUTH, 1, 1, TCP),
  ICMP_TYPE("icmpType", 6, Form.NUMBER, 0, 255, ICMP, Match.ICMPV6),
  ICMP_CODE("icmpCode", 6, Form.NUMBER, 0, 255, ICMP, Match.ICMPV6),
  STAGE("stage", 6, Form.NUMBER, 0, Action.Output.COPY_STAGE),
  SRC_GROUP("srcGroup", 6, Form.BIT, 0, Groups.COUNT - 1),
  DST_GROUP("dstGroup", 6, Form.BIT, 0, Groups.COUNT - 1),
  REPLY("reply", 6, Form.TRUTH, 0, 1),
  RELATED("related", 6, Form.TRUTH, 0, 1),
  /** A match that doesn't name it asks for 4. */
  IP_VERSION("ipVersion", 6, Form.NUMBER, 4, 6),
  /** Of the connection that an ICMP error is about. */
  CONNECTION_PROTO("connectionProto", 10, Form.NUMBER, 0, 255),
  /** The port to which that connection was opened. */
  CONNECTION_PORT("connectionPort", 10, Form.NUMBER_OR_RANGE, 0, 65_535),
  /** The address of that connection's end on the error's side. A router's error has another. */
  CONNECTION_END("connectionEnd", 11, Form.PREFIX, 0, 0xffff_ffffL);

  public static final List<MatchField> ALL = List.of(values());

  /** How an operator writes its values. */
  public enum Form {
    NUMBER,
    /** A range goes under the field's name with "Range" added. */
    NUMBER_OR_RANGE,
    PREFIX,
    TRUTH,
    /** The number of one of the packet's groups, whatever others it has. */
    BIT
  }

  private final String jsonName;
  private final int level;
  private final Form form;
  private final long lowest;
  private final long highest;
  private final List<Integer> protocols;

  /** With protocols, it is a field of their header, which only a datagram's first part has. */
  MatchField(
      String jsonName, int level, Form form, long lowest, long highest, Integer... protocols) {
    this.jsonName = jsonName;
    this.level = level;
    this.form = form;
    this.lowest = lowest;
    this.highest = highest;
    this.protocols = List.of(protocols);
  }

  public String jsonName() {
    return jsonName;
  }

  public String rangeName() {
    return jsonName + "Range";
  }

  /** The lowest format level at which every node can read it. */
  public int level() {
    return level;
  }

  public Form form() {
    return form;
  }

  public long highest() {
    return highest;
  }

  /** Whether a single value of it fits in the three words that every rule has. */
  public boolean isPacked() {
    return compareTo(OPENS_CONNECTION) <= 0;
  }

  boolean isInTransportHeader() {
    return !protocols.isEmpty();
  }

  void requireValue(String name, long value) {
    if (this == IP_VERSION && value != lowest && value != highest) {
      throw new InvalidPolicyException("ipVersion is " + value + ", and must be 4 or 6");
    }
    InvalidPolicyException.requireRange(name, value, lowest, highest);
  }

  /** Refuses a match that names this field of a transport header, and packets that have none. */
  void requireHeader(int ipProto, int laterFragment) {
    if (!protocols.contains(ipProto)) {
      List<String> named = protocols.stream().map(MatchField::describeProtocol).toList();
      throw new InvalidPolicyException(jsonName + " needs ipProto " + String.join(" or ", named));
    }
    if (laterFragment == Match.LATER) {
      throw new InvalidPolicyException(
          "a later fragment has no %s; leave out either laterFragment, or %s"
              .formatted(form == Form.NUMBER_OR_RANGE ? "ports" : "such header", jsonName));
    }
  }

  private static String describeProtocol(int number) {
    return switch (number) {
      case ICMP -> "1 (ICMP)";
      case Match.ICMPV6 -> "58 (ICMPv6)";
      case TCP -> "6 (TCP)";
      case UDP -> "17 (UDP)";
      case SCTP -> "132 (SCTP)";
      default -> Integer.toString(number);
    };
  }
}

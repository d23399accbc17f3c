package dev.hitless.openflow.flow;

import java.util.List;
import java.util.Locale;

/**
 * What a flow entry can match: where each field lies in {@link Bits}, its number on the wire, and
 * which packets have it.
 */
public enum Field {
  IN_PORT(2, 48, 16, 0, Layer.ANY),
  METADATA(0, 0, 64, 2, Layer.ANY),
  ETH_DST(1, 0, 48, 3, Layer.ANY),
  ETH_SRC(2, 0, 48, 4, Layer.ANY),
  ETH_TYPE(1, 48, 16, 5, Layer.ANY),
  /** {@link #VLAN_PRESENT} and the id, or 0 for an untagged frame. */
  VLAN_VID(4, 48, 13, 6, Layer.ANY),
  IP_DSCP(4, 40, 6, 8, Layer.IP),
  IP_PROTO(4, 32, 8, 10, Layer.IP),
  IPV4_SRC(3, 32, 32, 11, Layer.IPV4),
  IPV4_DST(3, 0, 32, 12, Layer.IPV4),
  /** Open vSwitch's extension: {@link #FRAGMENT} and {@link #LATER}, or 0 for a whole packet. */
  IP_FRAG(4, 46, 2, 26, Layer.IP),
  /** Open vSwitch's registers, which are 0 when a packet arrives. */
  REG2(5, 0, 32, 2, Layer.ANY),
  REG3(6, 0, 32, 3, Layer.ANY),
  REG4(6, 32, 32, 4, Layer.ANY),
  REG5(7, 0, 32, 5, Layer.ANY),
  REG6(7, 32, 32, 6, Layer.ANY),
  REG7(8, 0, 32, 7, Layer.ANY),
  REG8(8, 32, 32, 8, Layer.ANY),
  REG9(9, 0, 32, 9, Layer.ANY),
  REG10(9, 32, 32, 10, Layer.ANY),
  /** Of these two, only the low bits are in use. */
  REG11(5, 40, 4, 11, Layer.ANY),
  REG12(5, 48, 16, 12, Layer.ANY),
  /** TCP's, UDP's or SCTP's, as {@link #IP_PROTO} says. The number is TCP's. */
  SRC_PORT(4, 16, 16, 13, Layer.PORTS),
  DST_PORT(4, 0, 16, 14, Layer.PORTS),
  /** No packet has both these and ports, so they share their bits, as in Open vSwitch. */
  ICMP_TYPE(4, 16, 8, 19, Layer.ICMP),
  ICMP_CODE(4, 0, 8, 20, Layer.ICMP),
  /** 1 for a TCP segment with SYN and without ACK. No entry can ask for 0. */
  TCP_OPENING(4, 61, 1, 42, Layer.TCP),
  /**
   * Open vSwitch's extension: 1 for a packet out of an ERSPAN tunnel whose index is all ones. No
   * entry can ask for 0.
   */
  LAST_ERSPAN_INDEX(4, 62, 1, 11, Layer.ANY),
  /** No packet has both ARP's fields and IPv4's, so they share their bits. */
  ARP_OP(4, 32, 8, 21, Layer.ARP),
  ARP_SPA(3, 32, 32, 22, Layer.ARP),
  ARP_TPA(3, 0, 32, 23, Layer.ARP),
  /** Open vSwitch's extension: what {@link FlowAction.Track} has found, or 0. */
  CT_STATE(5, 32, 8, 105, Layer.ANY),
  /** Likewise, the low bits of the connection's mark. */
  CT_MARK(5, 44, 4, 107, Layer.ANY),
  /**
   * The protocol of the connection that an ICMP error is about, and the port to which it was
   * opened. They are in registers, where {@link FlowAction.NoteConnection} puts them. One entry
   * that matched Open vSwitch's own fields would have every untracked flow evicted at each change
   * of the tables.
   */
  CT_PROTO(18, 16, 8, 13, Layer.ANY),
  CT_DST_PORT(18, 0, 16, 14, Layer.ANY),
  /**
   * The address of that connection's end on the error's side. The number is that of Open vSwitch's
   * field for the opener, and a match on replies takes the next. It lies in a later stage of a
   * lookup than {@link #CT_STATE}, and so in no mask of another packet.
   */
  CT_END(18, 32, 32, 120, Layer.IPV4),
  /**
   * On the wire, each of these halves is one field with the half after it. IPv6's rows come last.
   */
  IPV6_SRC(10, 0, 64, 26, Layer.IPV6),
  IPV6_SRC_LOW(11, 0, 64, 26, Layer.IPV6),
  IPV6_DST(12, 0, 64, 27, Layer.IPV6),
  IPV6_DST_LOW(13, 0, 64, 27, Layer.IPV6),
  CT_IPV6_END(19, 0, 64, 122, Layer.IPV6),
  CT_IPV6_END_LOW(20, 0, 64, 122, Layer.IPV6),
  ND_TARGET(14, 0, 64, 31, Layer.SOLICITATION),
  ND_TARGET_LOW(15, 0, 64, 31, Layer.SOLICITATION),
  /** The Ethernet address in the option of a neighbour solicitation. */
  ND_SLL(16, 0, 48, 32, Layer.SOLICITATION),
  /** And in that of an advertisement. */
  ND_TLL(17, 0, 48, 33, Layer.ADVERTISEMENT);

  /** The header that a field is in. */
  enum Layer {
    ANY,
    IP,
    IPV4,
    IPV6,
    SOLICITATION,
    ADVERTISEMENT,
    PORTS,
    TCP,
    ICMP,
    ARP
  }

  public static final int VLAN_PRESENT = 0x1000;

  /** IEEE 802's first type for local use. */
  public static final int ETH_TYPE_LOCAL = 0x88b5;

  public static final int ETH_TYPE_IPV4 = 0x0800;
  public static final int ETH_TYPE_IPV6 = 0x86dd;
  public static final int ETH_TYPE_ARP = 0x0806;
  public static final int ARP_REQUEST = 1;
  public static final int ARP_REPLY = 2;
  public static final int IP_PROTO_ICMP = 1;
  public static final int IP_PROTO_TCP = 6;
  public static final int IP_PROTO_UDP = 17;
  public static final int IP_PROTO_ICMPV6 = 58;
  public static final int IP_PROTO_SCTP = 132;
  public static final int NEIGHBOUR_SOLICITATION = 135;
  public static final int NEIGHBOUR_ADVERTISEMENT = 136;
  public static final int TCP_SYN = 0x02;
  public static final int TCP_ACK = 0x10;
  public static final int FRAGMENT = 1;
  public static final int LATER = 2;
  public static final int CT_NEW = 0x01;
  public static final int CT_ESTABLISHED = 0x02;
  public static final int CT_RELATED = 0x04;
  public static final int CT_REPLY = 0x08;
  public static final int CT_INVALID = 0x10;

  private static final List<Field> ALL = List.of(values());
  private static final List<Field> WITHOUT_IPV6 = List.copyOf(ALL.subList(0, IPV6_SRC.ordinal()));

  /** Those that need no {@link RareWords}. */
  static final List<Field> COMMON = ALL.stream().filter(each -> each.word < Bits.WORDS).toList();

  final int word;
  final int shift;
  final Layer layer;
  private final int width;
  private final int number;

  Field(int word, int shift, int width, int number, Layer layer) {
    this.word = word;
    this.shift = shift;
    this.width = width;
    this.number = number;
    this.layer = layer;
  }

  /** Those that a match of that Ethernet type can have, in their order. */
  public static List<Field> allOf(long ethType) {
    return ethType == ETH_TYPE_IPV6 ? ALL : WITHOUT_IPV6;
  }

  /** Whether it is the first half of an IPv6 address. */
  public boolean hasLowHalf() {
    return this == IPV6_SRC || this == IPV6_DST || this == ND_TARGET || this == CT_IPV6_END;
  }

  public boolean isLowHalf() {
    return this == IPV6_SRC_LOW
        || this == IPV6_DST_LOW
        || this == ND_TARGET_LOW
        || this == CT_IPV6_END_LOW;
  }

  public Field lowHalf() {
    return ALL.get(ordinal() + 1);
  }

  /** Its number within its class of OXM fields. */
  public int number() {
    return number;
  }

  /** The mask of an exact match, which is also the largest value. */
  public long fullMask() {
    return -1L >>> (Long.SIZE - width);
  }

  /** The size of a value on the wire. */
  public int bytes() {
    return switch (this) {
      case IN_PORT, REG11, REG12, CT_STATE, CT_MARK, CT_PROTO, CT_DST_PORT -> Integer.BYTES;
      case ARP_OP -> Short.BYTES;
      case IPV6_SRC, IPV6_DST, ND_TARGET, CT_IPV6_END -> 2 * Long.BYTES;
      default -> Math.ceilDiv(width, Byte.SIZE);
    };
  }

  public boolean maskable() {
    return this != IN_PORT
        && this != ETH_TYPE
        && this != IP_DSCP
        && this != IP_PROTO
        && this != CT_PROTO
        && this != ARP_OP
        && layer != Layer.ICMP;
  }

  public boolean isRegister() {
    return compareTo(REG2) >= 0 && compareTo(REG12) <= 0;
  }

  public boolean settable() {
    return isRegister()
        || this == ETH_DST
        || this == ETH_SRC
        || this == VLAN_VID
        || this == IP_DSCP
        || this == ND_SLL
        || this == ND_TLL;
  }

  public boolean holds(long value) {
    return (value & ~fullMask()) == 0;
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  String format(long value) {
    return switch (this) {
      case METADATA, ETH_TYPE, VLAN_VID -> "0x" + Long.toHexString(value);
      case IPV6_SRC, IPV6_SRC_LOW, IPV6_DST, IPV6_DST_LOW, ND_TARGET, ND_TARGET_LOW ->
          "%016x".formatted(value);
      case ETH_DST, ETH_SRC, ND_SLL, ND_TLL ->
          "%012x".formatted(value).replaceAll("(..)(?!$)", "$1:");
      case CT_IPV6_END, CT_IPV6_END_LOW -> "%016x".formatted(value);
      case IPV4_SRC, IPV4_DST, CT_END ->
          "%d.%d.%d.%d".formatted(value >> 24, value >> 16 & 255, value >> 8 & 255, value & 255);
      default -> Long.toString(value);
    };
  }
}

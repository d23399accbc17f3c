package dev.hitless.network.adopt;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a flow or a rule can ask of a packet, with the names that Open vSwitch has for it. */
enum HeaderField {
  ETH_TYPE(16, "dl_type", "eth_type"),

  IP_SRC(32, "nw_src", "ip_src"),
  IP_DST(32, "nw_dst", "ip_dst"),
  IP_PROTO(8, "nw_proto", "ip_proto"),
  LATER_FRAGMENT(1),
  SRC_PORT(16, "tp_src", "tcp_src", "udp_src", "sctp_src", "icmp_type"),
  DST_PORT(16, "tp_dst", "tcp_dst", "udp_dst", "sctp_dst", "icmp_code"),
  TCP_FLAGS(12, "tcp_flags"),
  DSCP(6, "ip_dscp"),
  REPLY(1),
  RELATED(1),
  ARP_OP(16, "arp_op"),
  ARP_SPA(32, "arp_spa"),
  ARP_TPA(32, "arp_tpa"),
  // Last, so that all sets of a walk share the nodes that leave the hosts' addresses out.
  ETH_DST(48, "dl_dst", "eth_dst"),
  // The rest have one value in any walk.
  IN_PORT(16, "in_port"),
  ETH_SRC(48, "dl_src", "eth_src"),
  VLAN_TCI(16, "vlan_tci"),
  TUNNEL_ID(64, "tun_id", "tunnel_id"),
  CT_STATE(32, "ct_state"),
  CT_ZONE(16, "ct_zone"),
  CT_MARK(32, "ct_mark"),
  CONJUNCTION(32, "conj_id"),
  PACKET_MARK(32, "pkt_mark"),
  METADATA(64, "metadata"),
  REG0(32, "reg0"),
  REG1(32, "reg1"),
  REG2(32, "reg2"),
  REG3(32, "reg3"),
  REG4(32, "reg4"),
  REG5(32, "reg5"),
  REG6(32, "reg6"),
  REG7(32, "reg7"),
  REG8(32, "reg8"),
  REG9(32, "reg9"),
  REG10(32, "reg10"),
  REG11(32, "reg11"),
  REG12(32, "reg12"),
  REG13(32, "reg13"),
  REG14(32, "reg14"),
  REG15(32, "reg15");

  static final List<HeaderField> ALL = List.of(values());
  static final int IPV4 = 0x0800;
  static final int IPV6 = 0x86dd;
  static final int ARP = 0x0806;
  static final int VLAN_PRESENT = 0x1000;
  static final int VLAN_ID = 0x0fff;
  static final int SYN = 0x02;
  static final int ACK = 0x10;

  private static final Map<String, HeaderField> BY_NAME = new HashMap<>();

  static {
    ALL.forEach(field -> field.names.forEach(name -> BY_NAME.put(name, field)));
  }

  private final int bits;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> names;

  HeaderField(int bits, String... names) {
    this.bits = bits;
    this.names = List.of(names);
  }

  static Optional<HeaderField> named(String name) {
    return Optional.ofNullable(BY_NAME.get(name));
  }

  int bits() {
    return bits;
  }

  long fullMask() {
    return -1L >>> (Long.SIZE - bits);
  }

  String dumpName() {
    return names.getFirst();
  }

  /** Whether each switch starts it at zero. */
  boolean isLocalToASwitch() {
    return compareTo(TUNNEL_ID) >= 0;
  }

  /** Whether a rule can leave a host with the same packet as a flow that writes this does. */
  boolean mayBeWritten() {
    return switch (this) {
      case ETH_DST, ETH_SRC, VLAN_TCI, DSCP, IN_PORT -> true;
      default -> compareTo(METADATA) >= 0;
    };
  }

  FieldBits is(long value) {
    return new FieldBits(this, value, fullMask());
  }
}

package dev.hitless.network.adopt;

import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Match;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** What stands before a flow's actions. */
final class MatchText {
  private static final int DEFAULT_PRIORITY = 32_768;
  private static final int TAG = HeaderField.VLAN_PRESENT | HeaderField.VLAN_ID;

  /** The Ethernet type that each stands for, and the IP protocol if it has one. */
  private static final Map<String, List<Integer>> PROTOCOLS =
      Map.ofEntries(
          Map.entry("ip", List.of(HeaderField.IPV4)),
          Map.entry("icmp", List.of(HeaderField.IPV4, Match.ICMP)),
          Map.entry("igmp", List.of(HeaderField.IPV4, 2)),
          Map.entry("tcp", List.of(HeaderField.IPV4, Match.TCP)),
          Map.entry("udp", List.of(HeaderField.IPV4, Match.UDP)),
          Map.entry("sctp", List.of(HeaderField.IPV4, Match.SCTP)),
          Map.entry("ipv6", List.of(HeaderField.IPV6)),
          Map.entry("icmp6", List.of(HeaderField.IPV6, 58)),
          Map.entry("tcp6", List.of(HeaderField.IPV6, Match.TCP)),
          Map.entry("udp6", List.of(HeaderField.IPV6, Match.UDP)),
          Map.entry("sctp6", List.of(HeaderField.IPV6, Match.SCTP)),
          Map.entry("arp", List.of(HeaderField.ARP)),
          Map.entry("rarp", List.of(0x8035)),
          Map.entry("mpls", List.of(0x8847)),
          Map.entry("mplsm", List.of(0x8848)));

  private final Map<HeaderField, FieldBits> fields = new EnumMap<>(HeaderField.class);
  private int table;
  private int priority = DEFAULT_PRIORITY;
  private String unreadField = "";
  private boolean expires;

  /** The text is in lower case. */
  MatchText(String text) {
    for (String word : ValueText.words(text)) {
      int equals = word.indexOf('=');
      if (equals < 0) {
        readKeyword(word);
      } else {
        read(word.substring(0, equals), word.substring(equals + 1));
      }
    }
    require(
        HeaderField.ETH_TYPE,
        HeaderField.IP_SRC,
        HeaderField.IP_DST,
        HeaderField.IP_PROTO,
        HeaderField.DSCP);
    require(
        HeaderField.IP_PROTO, HeaderField.SRC_PORT, HeaderField.DST_PORT, HeaderField.TCP_FLAGS);
  }

  OldFlow toFlow(String file, int line, String text, List<OldAction> actions) {
    return new OldFlow(
        file,
        line,
        text,
        table,
        priority,
        List.copyOf(fields.values()),
        unreadField,
        expires,
        actions);
  }

  private void readKeyword(String word) {
    switch (word) {
      case "send_flow_rem",
          "check_overlap",
          "reset_counts",
          "no_packet_counts",
          "no_byte_counts",
          "eth" -> {}
      default -> {
        List<Integer> numbers = PROTOCOLS.get(word);
        if (numbers == null) {
          throw new InvalidPolicyException("\"%.40s\" is not part of a flow".formatted(word));
        }
        add(HeaderField.ETH_TYPE.is(numbers.getFirst()));
        if (numbers.size() > 1) {
          add(HeaderField.IP_PROTO.is(numbers.getLast()));
        }
      }
    }
  }

  private void read(String name, String value) {
    switch (name) {
      case "cookie",
          "duration",
          "n_packets",
          "n_bytes",
          "n_offload_packets",
          "n_offload_bytes",
          "idle_age",
          "hard_age",
          "importance" -> {}
      case "table", "table_id" -> table = ActionText.table(value);
      case "priority" -> priority = (int) ValueText.number(value, Short.SIZE);
      case "idle_timeout", "hard_timeout" -> expires |= ValueText.number(value, Short.SIZE) > 0;
      case "dl_vlan" ->
          add(
              ValueText.number(value, Short.SIZE) == 0xffff
                  ? new FieldBits(HeaderField.VLAN_TCI, 0, TAG)
                  : taggedWith(ValueText.number(value, 12)));
      case "vlan_vid" -> {
        FieldBits bits = ValueText.bits(HeaderField.VLAN_TCI, value);
        add(new FieldBits(HeaderField.VLAN_TCI, bits.value(), bits.mask() & TAG));
      }
      case "nw_tos" -> add(HeaderField.DSCP.is(ValueText.number(value, Byte.SIZE) >> 2));
      case "nw_frag", "ip_frag" -> {
        switch (value) {
          case "not_later" -> add(HeaderField.LATER_FRAGMENT.is(0));
          case "later" -> add(HeaderField.LATER_FRAGMENT.is(1));
          // No rule tells a first fragment from a whole packet.
          case "no", "yes", "first" -> unreadField = name + "=" + value;
          default -> unreadField = name;
        }
      }
      default ->
          HeaderField.named(name)
              .ifPresentOrElse(
                  field -> add(ValueText.bits(field, value)), () -> unreadField = word(name));
    }
  }

  private static String word(String name) {
    if (!name.matches("[a-z]\\w*")) {
      throw new InvalidPolicyException("\"%.40s\" is not the name of a field".formatted(name));
    }
    return name;
  }

  static FieldBits taggedWith(long vlan) {
    return new FieldBits(HeaderField.VLAN_TCI, HeaderField.VLAN_PRESENT | vlan, TAG);
  }

  private void add(FieldBits bits) {
    fields.put(bits.field(), bits);
  }

  private void require(HeaderField needed, HeaderField... dependents) {
    for (HeaderField field : dependents) {
      if (fields.containsKey(field) && !fields.containsKey(needed)) {
        throw new InvalidPolicyException(
            "Open vSwitch ignores %s in a flow that names no protocol. Use what ovs-ofctl dump-flows prints"
                .formatted(field.dumpName()));
      }
    }
  }
}

package dev.hitless.openflow.flow;

import java.util.List;
import java.util.StringJoiner;

/** The packets whose headers, under {@code masks}, equal {@code values}. */
public record FlowMatch(Bits values, Bits masks) {
  public static final FlowMatch ANY = new FlowMatch(Bits.ZERO, Bits.ZERO);

  public FlowMatch with(Field field, long value) {
    return with(field, value, field.fullMask());
  }

  /** Bits of the value outside the mask are ignored, and an empty mask leaves the field out. */
  public FlowMatch with(Field field, long value, long mask) {
    if (mask != 0 && mask != field.fullMask() && !field.maskable()) {
      throw new IllegalArgumentException(field.label() + " can only be matched exactly");
    }
    if (mask == 0 && mask(field) == 0) {
      return this;
    }
    return new FlowMatch(values.with(field, value & mask), masks.with(field, mask));
  }

  public boolean has(Field field) {
    return mask(field) != 0
        && switch (field.layer) {
          case PORTS -> value(Field.IP_PROTO) != icmp();
          case ICMP -> value(Field.IP_PROTO) == icmp();
          case IP, IPV4 -> value(Field.ETH_TYPE) != Field.ETH_TYPE_ARP;
          case ARP -> value(Field.ETH_TYPE) == Field.ETH_TYPE_ARP;
          case ANY, TCP, IPV6, SOLICITATION, ADVERTISEMENT -> true;
        };
  }

  /** In their order, a few more than it {@link #has}. Each entry that is sent asks for them. */
  public List<Field> possibleFields() {
    return masks.rare().isZero() ? Field.COMMON : Field.allOf(value(Field.ETH_TYPE));
  }

  public long value(Field field) {
    return values.get(field);
  }

  public long mask(Field field) {
    return masks.get(field);
  }

  public boolean matches(Bits headers) {
    return headers.and(masks).equals(values);
  }

  /** Whether {@code narrower} asks for everything that this match does, and perhaps more. */
  public boolean includes(FlowMatch narrower) {
    return narrower.masks.covers(masks) && matches(narrower.values);
  }

  /** Whether this match admits only packets that have the given field at all. */
  public boolean guarantees(Field field) {
    return switch (field.layer) {
      case ANY -> true;
      case IPV4 -> value(Field.ETH_TYPE) == Field.ETH_TYPE_IPV4;
      case PORTS ->
          hasHeaderOf(Field.IP_PROTO_TCP)
              || hasHeaderOf(Field.IP_PROTO_UDP)
              || hasHeaderOf(Field.IP_PROTO_SCTP);
      case TCP -> hasHeaderOf(Field.IP_PROTO_TCP);
      case ARP -> value(Field.ETH_TYPE) == Field.ETH_TYPE_ARP;
      case ICMP -> hasHeaderOf(icmp());
      case IPV6 -> value(Field.ETH_TYPE) == Field.ETH_TYPE_IPV6;
      case IP -> guarantees(Field.IPV4_SRC) || guarantees(Field.IPV6_SRC);
      case SOLICITATION -> isIcmpv6(Field.NEIGHBOUR_SOLICITATION);
      case ADVERTISEMENT -> isIcmpv6(Field.NEIGHBOUR_ADVERTISEMENT);
    };
  }

  private int icmp() {
    return guarantees(Field.IPV6_SRC) ? Field.IP_PROTO_ICMPV6 : Field.IP_PROTO_ICMP;
  }

  private boolean isIcmpv6(int type) {
    return guarantees(Field.IPV6_SRC)
        && guarantees(Field.ICMP_TYPE)
        && value(Field.ICMP_TYPE) == type;
  }

  private boolean hasHeaderOf(int ipProto) {
    return has(Field.IP_PROTO)
        && value(Field.IP_PROTO) == ipProto
        && (value(Field.IP_FRAG) & Field.LATER) == 0;
  }

  @Override
  public String toString() {
    var text = new StringJoiner(",").setEmptyValue("any");
    for (Field field : Field.values()) {
      if (has(field)) {
        String mask = mask(field) == field.fullMask() ? "" : "/" + field.format(mask(field));
        text.add(field.label() + "=" + field.format(value(field)) + mask);
      }
    }
    return text.toString();
  }
}

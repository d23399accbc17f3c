package dev.hitless.openflow.flow;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * How a match on a connection's own protocol and port is stored in a built-in switch from before
 * 0.7.0, which lacks those fields and may go on running through an upgrade. They are put in an
 * Ethernet source that no stamp has. So the entry reads back as it was meant, and matches nothing:
 * that switch passes no ICMP error by it.
 *
 * <p>One from before 0.8.0 lacks the connection's address. The error's own source stands in for it,
 * beside a match on having no VLAN, which every packet meets there and no rule has. So that switch
 * passes the errors of the connection's end itself, and may drop those of routers.
 */
public final class ConnectionStandIn {
  private static final long GROUP_BIT = 1L << 40;
  private static final int PROTOCOL_AT = 16;

  private static final List<Field> ENDS =
      List.of(Field.CT_END, Field.CT_IPV6_END, Field.CT_IPV6_END_LOW);
  private static final List<Field> SOURCES =
      List.of(Field.IPV4_SRC, Field.IPV6_SRC, Field.IPV6_SRC_LOW);

  private ConnectionStandIn() {}

  /** For a switch from before 0.7.0. */
  public static FlowMod written(FlowMod mod) {
    return changed(mod, match -> written(withoutEnd(match)));
  }

  /** For one of 0.7.0. */
  public static FlowMod writtenWithoutEnd(FlowMod mod) {
    return changed(mod, ConnectionStandIn::withoutEnd);
  }

  private static FlowMod changed(FlowMod mod, UnaryOperator<FlowMatch> change) {
    return switch (mod) {
      case FlowMod.Add(Flow flow) -> FlowMod.add(flow.withMatch(change.apply(flow.match())));
      case FlowMod.ModifyStrict(FlowFilter filter, int priority, var actions) ->
          new FlowMod.ModifyStrict(
              filter.matching(change.apply(filter.match())), priority, actions);
      case FlowMod.DeleteStrict(FlowFilter filter, int priority) ->
          new FlowMod.DeleteStrict(filter.matching(change.apply(filter.match())), priority);
      case FlowMod.Modify _, FlowMod.Delete _ -> mod;
    };
  }

  private static FlowMatch written(FlowMatch match) {
    if (!match.has(Field.CT_PROTO)) {
      return match;
    }
    return match
        .with(Field.CT_PROTO, 0, 0)
        .with(Field.CT_DST_PORT, 0, 0)
        .with(Field.ETH_SRC, packed(match.values()), packed(match.masks()));
  }

  private static FlowMatch withoutEnd(FlowMatch match) {
    return hasAny(match, ENDS) ? moved(match, ENDS, SOURCES).with(Field.VLAN_VID, 0) : match;
  }

  private static FlowMatch withEnd(FlowMatch match) {
    boolean standsIn =
        match.has(Field.VLAN_VID) && match.value(Field.VLAN_VID) == 0 && hasAny(match, SOURCES);
    return standsIn ? moved(match, SOURCES, ENDS).with(Field.VLAN_VID, 0, 0) : match;
  }

  private static boolean hasAny(FlowMatch match, List<Field> fields) {
    return !match.masks().rare().isZero() && fields.stream().anyMatch(match::has);
  }

  private static FlowMatch moved(FlowMatch match, List<Field> from, List<Field> to) {
    for (int each = 0; each < from.size(); each++) {
      Field field = from.get(each);
      match = match.with(to.get(each), match.value(field), match.mask(field)).with(field, 0, 0);
    }
    return match;
  }

  private static long packed(Bits bits) {
    return GROUP_BIT | bits.get(Field.CT_PROTO) << PROTOCOL_AT | bits.get(Field.CT_DST_PORT);
  }

  /** The match that this one stands in for, or else itself. */
  public static FlowMatch read(FlowMatch match) {
    return (match.value(Field.CT_STATE) & Field.CT_RELATED) == 0
        ? match
        : withEnd(withProtocol(match));
  }

  private static FlowMatch withProtocol(FlowMatch match) {
    long value = match.value(Field.ETH_SRC);
    if ((value & GROUP_BIT) == 0) {
      return match;
    }
    long ports = Field.CT_DST_PORT.fullMask();
    FlowMatch meant =
        match
            .with(Field.ETH_SRC, 0, 0)
            .with(Field.CT_PROTO, value >>> PROTOCOL_AT & Field.CT_PROTO.fullMask())
            .with(Field.CT_DST_PORT, value & ports, match.mask(Field.ETH_SRC) & ports);
    return written(meant).equals(match) ? meant : match;
  }
}

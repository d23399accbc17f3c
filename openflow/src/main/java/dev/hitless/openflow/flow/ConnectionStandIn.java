package dev.hitless.openflow.flow;

/**
 * How a match on a connection's own protocol and port is stored in a built-in switch from before
 * 0.7.0, which lacks those fields and may go on running through an upgrade. They are put in an
 * Ethernet source that no stamp has. So the entry reads back as it was meant, and matches nothing:
 * that switch passes no ICMP error by it.
 */
public final class ConnectionStandIn {
  private static final long GROUP_BIT = 1L << 40;
  private static final int PROTOCOL_AT = 16;

  private ConnectionStandIn() {}

  public static FlowMod written(FlowMod mod) {
    return switch (mod) {
      case FlowMod.Add(Flow flow) -> FlowMod.add(flow.withMatch(written(flow.match())));
      case FlowMod.ModifyStrict(FlowFilter filter, int priority, var actions) ->
          new FlowMod.ModifyStrict(filter.matching(written(filter.match())), priority, actions);
      case FlowMod.DeleteStrict(FlowFilter filter, int priority) ->
          new FlowMod.DeleteStrict(filter.matching(written(filter.match())), priority);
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

  private static long packed(Bits bits) {
    return GROUP_BIT | bits.get(Field.CT_PROTO) << PROTOCOL_AT | bits.get(Field.CT_DST_PORT);
  }

  /** The match that this one stands in for, or else itself. */
  public static FlowMatch read(FlowMatch match) {
    long value = match.value(Field.ETH_SRC);
    if ((value & GROUP_BIT) == 0 || (match.value(Field.CT_STATE) & Field.CT_RELATED) == 0) {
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

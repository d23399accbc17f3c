package dev.hitless.agent.core.pipeline;

import static dev.hitless.policy.Match.ANY;
import static dev.hitless.policy.Match.LATER;
import static dev.hitless.policy.Match.NOT_LATER;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.DecrementTtl;
import dev.hitless.openflow.flow.FlowAction.GotoTable;
import dev.hitless.openflow.flow.FlowAction.PushVlan;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.WriteMetadata;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Action;
import dev.hitless.policy.Action.Output;
import dev.hitless.policy.Condition;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;

/** A rule that is {@link Match#isOneFlow one flow} as an entry of the rule table, and back. */
public final class RuleFlows {
  private static final Field STAGE = Field.REG2;

  /** Where a flow entry has each field that a wide condition can name. */
  private static final Map<MatchField, Field> WIDE_FIELDS =
      new EnumMap<>(
          Map.of(
              MatchField.SRC_PORT,
              Field.SRC_PORT,
              MatchField.DST_PORT,
              Field.DST_PORT,
              MatchField.STAGE,
              STAGE,
              MatchField.ICMP_TYPE,
              Field.ICMP_TYPE,
              MatchField.ICMP_CODE,
              Field.ICMP_CODE,
              MatchField.CONNECTION_PROTO,
              Field.CT_PROTO,
              MatchField.CONNECTION_PORT,
              Field.CT_DST_PORT));

  /** These are bits of the tracker's state. */
  private static final Map<MatchField, Integer> STATE_BITS =
      new EnumMap<>(Map.of(MatchField.REPLY, Field.CT_REPLY, MatchField.RELATED, Field.CT_RELATED));

  /** It is made before the delivery table, which drops all for an interface that has gone. */
  private static final FlowAction COPY =
      new FlowAction.ResubmitCopy(Output.COPY_STAGE, PipelineLayout.RULES);

  private RuleFlows() {}

  /** The entry that the packets of all generations but the {@code lacking} ones see. */
  static Flow write(TenantNumber tenant, Rule rule, int lacking) {
    var packets = rule.match();
    FlowMatch match =
        PipelineLayout.packetsOf(tenant)
            .with(Field.METADATA, 0, PipelineLayout.generationMetadata(lacking))
            .with(Field.ETH_TYPE, Ipv6Matches.ethTypeOf(packets.version()));
    boolean isIpv6 = packets.version() == IpVersion.V6;
    match = narrow(match, Field.IN_PORT, packets.inPort());
    match = narrow(match, isIpv6 ? Field.IPV6_SRC : Field.IPV4_SRC, packets.ipSrc());
    match = narrow(match, isIpv6 ? Field.IPV6_DST : Field.IPV4_DST, packets.ipDst());
    match = narrow(match, Field.IP_PROTO, packets.ipProto());
    match = narrow(match, Field.SRC_PORT, packets.srcPort());
    match = narrow(match, Field.DST_PORT, packets.dstPort());
    match = narrow(match, Field.IP_DSCP, packets.dscp());
    match = narrowFragments(match, packets.laterFragment());
    match = narrow(match, Field.TCP_OPENING, packets.opensConnection() ? 1 : ANY);
    for (Condition condition : packets.wide()) {
      match = narrow(match, condition);
    }
    List<FlowAction> actions =
        switch (rule.action()) {
          case Action.NextStage next -> actionsOf(next);
          case Action.Drop _ -> List.of();
          case Action.ToLabel to -> actionsOf(to);
          case Action.Towards to -> throw new IllegalArgumentException("no switch holds " + to);
          case Output output -> actionsOf(output);
        };
    return new Flow(
        PipelineLayout.RULES, rule.priority(), PipelineLayout.cookie(tenant), match, actions);
  }

  private static FlowMatch narrow(FlowMatch match, Condition wide) {
    if (STATE_BITS.get(wide.field()) instanceof Integer bit) {
      return match.with(
          Field.CT_STATE,
          match.value(Field.CT_STATE) | wide.first() * bit,
          match.mask(Field.CT_STATE) | bit);
    } else if (wide.field().form() == MatchField.Form.BIT) {
      return GroupRegisters.narrow(match, wide);
    } else if (wide.field() == MatchField.CONNECTION_END) {
      Prefix end = wide.prefix();
      return narrow(match, end.isIpv6() ? Field.CT_IPV6_END : Field.CT_END, end);
    }
    Field field = Objects.requireNonNull(WIDE_FIELDS.get(wide.field()));
    return match.with(field, wide.first(), wide.mask() & field.fullMask());
  }

  private static FlowMatch narrow(FlowMatch match, Field field, int value) {
    return value == ANY ? match : match.with(field, value);
  }

  static FlowMatch narrow(FlowMatch match, Field field, Prefix prefix) {
    if (field.hasLowHalf()) {
      return match
          .with(field, prefix.high(), prefix.highMask())
          .with(field.lowHalf(), prefix.low(), prefix.lowMask());
    }
    return match.with(
        field, Integer.toUnsignedLong(prefix.address()), Integer.toUnsignedLong(prefix.mask()));
  }

  /**
   * A switch gives later fragments ports of zero, so an entry with ports has to shut them out. The
   * masks are those that ovs-ofctl reads "later" and "not_later" as, so saved flows come back
   * alike.
   */
  private static FlowMatch narrowFragments(FlowMatch match, int laterFragment) {
    return switch (laterFragment) {
      case LATER -> match.with(Field.IP_FRAG, Field.FRAGMENT | Field.LATER);
      case NOT_LATER -> match.with(Field.IP_FRAG, 0, Field.LATER);
      default -> match;
    };
  }

  private static List<FlowAction> actionsOf(Action.NextStage next) {
    var actions = new ArrayList<FlowAction>(4);
    if (next.reopens()) {
      actions.add(new FlowAction.ReopenConnection());
    }
    GroupRegisters.SOURCE.addWrites(next.setSrcGroups(), actions);
    GroupRegisters.DESTINATION.addWrites(next.setDstGroups(), actions);
    actions.add(new SetField(STAGE, next.stage()));
    actions.add(new FlowAction.Resubmit(PipelineLayout.RULES));
    return actions;
  }

  /** Each switch that the frame reaches takes one off its time to live. */
  private static List<FlowAction> actionsOf(Action.ToLabel to) {
    var actions = new ArrayList<>(UnderlayTag.writing(to.label()));
    if (to.setDscp() != Output.KEEP_DSCP) {
      actions.add(new SetField(Field.IP_DSCP, to.setDscp()));
    }
    actions.add(
        new WriteMetadata(
            PipelineLayout.portMetadata(UnderlayTag.LOOK_UP), PipelineLayout.PORT_MASK));
    actions.add(new GotoTable(PipelineLayout.EGRESS));
    return actions;
  }

  private static List<FlowAction> actionsOf(Output output) {
    var actions = new ArrayList<FlowAction>(5);
    if (output.copies()) {
      actions.add(COPY);
    }
    if (output.setDscp() != Output.KEEP_DSCP) {
      actions.add(new SetField(Field.IP_DSCP, output.setDscp()));
    }
    if (output.delivers()) {
      actions.add(new PushVlan());
      actions.add(new SetField(Field.VLAN_VID, PipelineLayout.vlanField(output.vlan())));
    } else {
      actions.add(new DecrementTtl());
    }
    actions.add(
        new WriteMetadata(PipelineLayout.portMetadata(output.port()), PipelineLayout.PORT_MASK));
    actions.add(new GotoTable(output.delivers() ? PipelineLayout.DELIVERY : PipelineLayout.EGRESS));
    return actions;
  }

  /**
   * The rule nearest to an entry. Only writing it again shows whether the entry is exactly that.
   *
   * @throws InvalidPolicyException if no rule comes near
   */
  public static Rule read(Flow flow) {
    FlowMatch match = flow.match();
    boolean isIpv6 = Ipv6Matches.isIpv6(flow);
    var packets =
        new Match(
                number(match, Field.IN_PORT),
                prefix(match, isIpv6 ? Field.IPV6_SRC : Field.IPV4_SRC),
                prefix(match, isIpv6 ? Field.IPV6_DST : Field.IPV4_DST),
                number(match, Field.IP_PROTO),
                number(match, Field.SRC_PORT),
                number(match, Field.DST_PORT),
                number(match, Field.IP_DSCP),
                laterFragment(match),
                match.has(Field.TCP_OPENING))
            .and(wideConditions(match));
    if (match.has(STAGE) && ActionValues.field(flow, STAGE, 0) != 0) {
      var next =
          new Action.NextStage(
              (int) ActionValues.field(flow, STAGE, 0),
              GroupRegisters.SOURCE.writtenBy(flow),
              GroupRegisters.DESTINATION.writtenBy(flow),
              TrackerFlows.reopens(flow));
      return new Rule(flow.priority(), packets, next);
    }
    if (flow.actions().isEmpty()) {
      return new Rule(flow.priority(), packets, Action.DROP);
    }
    OptionalInt label = UnderlayTag.labelWrittenBy(flow);
    if (label.isPresent()) {
      int dscp = (int) ActionValues.field(flow, Field.IP_DSCP, Output.KEEP_DSCP);
      return new Rule(flow.priority(), packets, new Action.ToLabel(label.getAsInt(), dscp));
    }
    var output =
        new Output(
            PipelineLayout.portIn(ActionValues.metadata(flow)),
            PipelineLayout.vlanIn(ActionValues.field(flow, Field.VLAN_VID, Output.NO_VLAN)),
            (int) ActionValues.field(flow, Field.IP_DSCP, Output.KEEP_DSCP),
            flow.actions().getFirst() instanceof FlowAction.ResubmitCopy);
    return new Rule(flow.priority(), packets, output);
  }

  private static int number(FlowMatch match, Field field) {
    return match.has(field) && match.mask(field) == field.fullMask()
        ? (int) match.value(field)
        : ANY;
  }

  private static List<Condition> wideConditions(FlowMatch match) {
    var conditions = new ArrayList<Condition>(0);
    if (!match.masks().rare().isZero()) {
      GroupRegisters.SOURCE.addConditionIn(match, conditions);
      GroupRegisters.DESTINATION.addConditionIn(match, conditions);
      for (Field end : List.of(Field.CT_END, Field.CT_IPV6_END)) {
        if (match.has(end)) {
          conditions.add(Condition.of(MatchField.CONNECTION_END, prefix(match, end)));
        }
      }
    }
    STATE_BITS.forEach(
        (named, bit) -> {
          if ((match.mask(Field.CT_STATE) & bit) != 0) {
            conditions.add(Condition.of(named, (match.value(Field.CT_STATE) & bit) / bit));
          }
        });
    WIDE_FIELDS.forEach(
        (named, field) -> {
          long free = field.fullMask() & ~match.mask(field);

          if (match.has(field) && (free != 0 || !named.isPacked())) {
            conditions.add(new Condition(named, match.value(field), match.value(field) | free));
          }
        });
    return conditions;
  }

  private static int laterFragment(FlowMatch match) {
    if (!match.has(Field.IP_FRAG)) {
      return ANY;
    }
    return (match.value(Field.IP_FRAG) & Field.LATER) == 0 ? NOT_LATER : LATER;
  }

  static Prefix prefix(FlowMatch match, Field field) {
    if (field.hasLowHalf()) {
      int length = Long.bitCount(match.mask(field)) + Long.bitCount(match.mask(field.lowHalf()));
      return new Prefix(IpVersion.V6, match.value(field), match.value(field.lowHalf()), length);
    }
    return new Prefix((int) match.value(field), Long.bitCount(match.mask(field)));
  }
}

package dev.hitless.lab.observe;

import dev.hitless.checker.model.Action;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Details;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Match;
import dev.hitless.checker.model.Prefix;
import dev.hitless.checker.model.Rule;
import dev.hitless.checker.model.Stage;
import dev.hitless.openflow.flow.BfdAddresses;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.GotoTable;
import dev.hitless.openflow.flow.FlowAction.Output;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.WriteMetadata;
import dev.hitless.openflow.flow.ForeignFlow;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Reads flow entries as the rules and attachments that they stand for. It is written from the
 * pipeline's description and shares nothing with the agent, whose mistakes it must show.
 */
public final class Flows {
  static final int PORTS = 0;
  static final int ATTACHMENTS = 1;
  static final int STAMPS = 2;
  static final int VERSIONS = 3;
  public static final int RULES = 5;
  static final int DELIVERY = 6;
  static final int EGRESS = 7;

  /** The tenant number of the entries that belong to nobody. */
  static final int NOBODY = 0;

  private static final int VLAN_ID = 0xfff;

  private static final List<Field> SRC_GROUPS =
      List.of(Field.REG3, Field.REG4, Field.REG5, Field.REG6);
  private static final List<Field> DST_GROUPS =
      List.of(Field.REG7, Field.REG8, Field.REG9, Field.REG10);

  private Flows() {}

  /** Whose packets the entry handles. Its cookie is believed only where it handles none. */
  public static int tenant(Flow flow) {
    if (flow.match().value(Field.ETH_DST) == Attachment.BROADCAST) {
      return NOBODY; // It has an address that was learnt.
    } else if (turnsBfdBack(flow)) {
      return NOBODY;
    } else if (flow.match().has(Field.ETH_DST)) {
      // The bit above a tenant's number is a label's.
      return (int) flow.match().value(Field.ETH_DST) & Integer.MAX_VALUE;
    }
    return isMark(flow)
        ? (int) flow.cookie()
        : (int) written(flow, Field.ETH_DST).orElse(flow.cookie()).longValue();
  }

  private static boolean turnsBfdBack(Flow flow) {
    long address = flow.match().value(Field.ETH_DST);
    return flow.table() == PORTS
        && (address == BfdAddresses.SENT || address == BfdAddresses.TURNED)
        && flow.actions().contains(new Output(Output.IN_PORT));
  }

  /** Open vSwitch learns two such entries for each link. They expire, as no tenant's does. */
  static boolean isLease(ForeignFlow flow) {
    long kind = flow.cookie() >>> 48;
    return flow.table() == EGRESS
        && (int) flow.cookie() == NOBODY
        && (kind == 0x1ea5 || kind == 0x1ea6);
  }

  /** The ledger's mark is kept in the actions of an entry for packets to port 0, which none is. */
  private static boolean isMark(Flow flow) {
    return flow.table() == EGRESS
        && flow.match().has(Field.METADATA)
        && flow.match().value(Field.METADATA) == 0;
  }

  /** The rule that it is, or the attachment that it admits packets at. */
  static Optional<Entry> entry(String switchId, Flow flow, List<String> labelled) {
    if (flow.table() == RULES) {
      return Optional.of(rule(switchId, flow, labelled));
    }
    if (flow.table() == ATTACHMENTS && !flow.actions().isEmpty() && !servesHost(flow)) {

      Set<Prefix> sources =
          flow.priority() > 1 ? Set.of(prefix(flow, Field.IPV4_SRC, Field.IPV6_SRC)) : Set.of();
      return Optional.of(place(switchId, flow).withSources(sources));
    }
    return Optional.empty();
  }

  static Attachment place(String switchId, Flow ingress) {
    return new Attachment(
        switchId,
        number(ingress, Field.IN_PORT),
        (int) ingress.match().value(Field.VLAN_VID) & VLAN_ID);
  }

  /** Whether an entry is for a host's questions or for the agent's copies, and lets nothing in. */
  static boolean servesHost(Flow flow) {
    return written(flow, Field.ETH_DST).isEmpty()
        && flow.match().has(Field.IN_PORT)
        && (flow.match().has(Field.ARP_OP)
            || flow.match().has(Field.REG2)
            || (isIpv6(flow) && flow.match().has(Field.ICMP_TYPE))
            || number(flow, Field.DST_PORT) == (isIpv6(flow) ? 547 : 67));
  }

  static Rule rule(String switchId, Flow flow, List<String> labelled) {
    var match =
        new Match(
            number(flow, Field.IN_PORT),
            prefix(flow, Field.IPV4_SRC, Field.IPV6_SRC),
            prefix(flow, Field.IPV4_DST, Field.IPV6_DST),
            number(flow, Field.IP_PROTO),
            number(flow, Field.SRC_PORT),
            number(flow, Field.DST_PORT),
            number(flow, Field.IP_DSCP),
            laterFragment(flow),
            new Details(
                lastOf(flow, Field.SRC_PORT),
                lastOf(flow, Field.DST_PORT),
                flow.match().has(Field.TCP_OPENING),
                number(flow, Field.ICMP_TYPE),
                number(flow, Field.ICMP_CODE),
                new Stage(
                    number(flow, Field.REG2),
                    groups(SRC_GROUPS, flow.match()::value),
                    groups(DST_GROUPS, flow.match()::value)),
                stateBit(flow, Field.CT_REPLY),
                stateBit(flow, Field.CT_RELATED),
                new Details.Quoted(
                    number(flow, Field.CT_PROTO),
                    number(flow, Field.CT_DST_PORT),
                    lastOf(flow, Field.CT_DST_PORT),
                    prefix(flow, Field.CT_END, Field.CT_IPV6_END))));
    return new Rule(switchId, flow.priority(), match, action(flow, labelled));
  }

  private static int stateBit(Flow flow, int bit) {
    return (flow.match().mask(Field.CT_STATE) & bit) == 0
        ? Match.ANY
        : Integer.signum(number(flow, Field.CT_STATE) & bit);
  }

  private static int lastOf(Flow flow, Field port) {
    return flow.match().has(port)
        ? number(flow, port) | (~(int) flow.match().mask(port) & 0xffff)
        : Match.ANY;
  }

  private static int laterFragment(Flow flow) {
    int bits = number(flow, Field.IP_FRAG);
    return bits == Match.ANY ? Match.ANY : bits / Field.LATER;
  }

  /** Whether a rule serves only some of its tenant's live versions. */
  static boolean isVersioned(Flow rule) {
    return rule.match().has(Field.METADATA);
  }

  private static Set<Integer> groups(List<Field> registers, ToLongFunction<Field> content) {
    Set<Integer> groups = Set.of();
    for (int index = 0; index < registers.size(); index++) {
      for (long bits = content.applyAsLong(registers.get(index)); bits != 0; bits &= bits - 1) {
        groups = new HashSet<>(groups);
        groups.add(32 * index + Long.numberOfTrailingZeros(bits));
      }
    }
    return groups;
  }

  /** The list has the switches in the order of their labels, from 1. */
  private static Action action(Flow flow, List<String> labelled) {
    if (!flow.actions().isEmpty() && flow.actions().getFirst() instanceof FlowAction.Load load) {
      long address = load.applyTo(0);
      int label = (int) (address >>> 31 & 0x1ff | address >>> 42 << 9);
      String target =
          label >= 1 && label <= labelled.size() ? labelled.get(label - 1) : "label " + label;
      return Action.carryTo(target)
          .settingDscp(written(flow, Field.IP_DSCP).map(Long::intValue).orElse(Action.NONE));
    }
    if (!flow.actions().isEmpty()
        && flow.actions().getLast() instanceof FlowAction.Resubmit(int next)
        && next == RULES) {
      return new Action(
          Action.NONE,
          Action.NONE,
          Action.NONE,
          new Stage(
              written(flow, Field.REG2).map(Long::intValue).orElse(Match.ANY),
              groups(SRC_GROUPS, field -> written(flow, field).orElse(0L)),
              groups(DST_GROUPS, field -> written(flow, field).orElse(0L))));
    }
    int output = Action.NONE;
    int nextPort = Action.NONE;
    int vlan = Action.NONE;
    int dscp = Action.NONE;
    for (var step : flow.actions()) {
      switch (step) {
        case Output(int port) -> output = port;
        case SetField(Field field, long value) when field == Field.IP_DSCP -> dscp = (int) value;
        case SetField(Field field, long value) when field == Field.VLAN_VID ->
            vlan = (value & VLAN_ID) == VLAN_ID ? Attachment.UNTAGGED : (int) value & VLAN_ID;
        case WriteMetadata(long value, _) -> nextPort = (int) (value >>> 32) & 0xffff;
        case GotoTable(int table) when table == DELIVERY || table == EGRESS -> output = nextPort;
        default -> {}
      }
    }
    var action = new Action(output, vlan, dscp);
    return !flow.actions().isEmpty() && flow.actions().getFirst() instanceof FlowAction.ResubmitCopy
        ? action.copying()
        : action;
  }

  private static Optional<Long> written(Flow flow, Field field) {
    return flow.actions().stream()
        .filter(step -> step instanceof SetField set && set.field() == field)
        .map(step -> ((SetField) step).value())
        .findAny();
  }

  private static int number(Flow flow, Field field) {
    return flow.match().has(field) ? (int) flow.match().value(field) : Match.ANY;
  }

  static boolean isIpv6(Flow flow) {
    return number(flow, Field.ETH_TYPE) == Field.ETH_TYPE_IPV6;
  }

  private static Prefix prefix(Flow flow, Field field, Field inIpv6) {
    if (isIpv6(flow)) {
      ByteBuffer address = ByteBuffer.allocate(2 * Long.BYTES);
      int length = 0;
      for (Field half : List.of(inIpv6, inIpv6.lowHalf())) {
        address.putLong(flow.match().value(half));
        length += Long.bitCount(flow.match().mask(half));
      }
      return Prefix.ofIpv6(new BigInteger(1, address.array()), length);
    }
    return flow.match().has(field)
        ? new Prefix((int) flow.match().value(field), Long.bitCount(flow.match().mask(field)))
        : Prefix.ANY;
  }
}

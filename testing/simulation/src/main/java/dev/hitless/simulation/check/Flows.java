package dev.hitless.simulation.check;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.GotoTable;
import dev.hitless.openflow.flow.FlowAction.Output;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.WriteMetadata;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Groups;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Rule;
import dev.hitless.simulation.scenario.Scenario;
import dev.hitless.wire.agent.RowName;
import dev.hitless.wire.agent.Write;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All that the checks know of the agent's tables, read apart from the agent's own decoder. */
public final class Flows {
  static final int PORTS = 0;
  static final int ATTACHMENTS = 1;
  public static final int STAMPS = 2;
  public static final int VERSIONS = 3;
  static final int FLOOR = 4;
  static final int RULES = 5;
  static final int DELIVERY = 6;
  static final long NO_MAC = 0xffffffffffffL;

  private Flows() {}

  /** 0 for the entries that belong to the switch as a whole. */
  static int tenantOf(Flow flow) {
    return (int) flow.cookie();
  }

  public static int stampOf(Flow stamp) {
    return (int) valueSet(stamp, Field.ETH_SRC, 0);
  }

  /** Whether these flows have just the rows and the stamp that the write names for its tenant. */
  public static boolean areAsIn(Write write, List<Flow> flows) {
    var holding = new Holding();
    holding.change(
        List.of(), flows.stream().filter(each -> tenantOf(each) == write.getTenant()).toList());
    return holding.stamp() == write.getStamp().getVersion()
        && holding.rows().stream()
            .map(Flows::versionOf)
            .sorted()
            .toList()
            .equals(write.getRowsList().stream().map(RowName::getVersion).sorted().toList());
  }

  /** All that an edge writes on a packet for the rows to match: the version and its series. */
  static long sourceOf(Flow stamp) {
    return valueSet(stamp, Field.ETH_SRC, 0);
  }

  static boolean takes(Flow row, long source) {
    return (source & row.match().mask(Field.ETH_SRC)) == row.match().value(Field.ETH_SRC);
  }

  /** 0 if the row leaves the floor table out. */
  static int floorOf(Flow row) {
    return row.actions().contains(new GotoTable(FLOOR)) ? (int) (metadata(row) >>> 32) : 0;
  }

  static boolean isOpenEnded(Flow row) {
    return !row.match().has(Field.ETH_SRC);
  }

  /** Of a row that serves several, the oldest. */
  static int versionOf(Flow row) {
    return Math.max((int) (metadata(row) >>> 32), (int) row.match().value(Field.ETH_SRC));
  }

  /** Whether the packets that take that row see a rule or a delivery. */
  static boolean shows(Flow row, Flow entry) {
    return ((int) metadata(row) & (int) entry.match().mask(Field.METADATA))
        == (int) entry.match().value(Field.METADATA);
  }

  static boolean admits(Flow attachment) {
    return !attachment.actions().isEmpty();
  }

  /** The port and VLAN of an entry of the attachments' table. */
  static int placeOf(Flow attachment) {
    return new Attachment(field(attachment, Field.IN_PORT), vlanOf(attachment), Attachment.NO_MAC)
        .place();
  }

  /** Whether a fixture lets a link's frames in at that port, or sends frames out of it. */
  static boolean usesPort(Flow fixture, int port) {
    return (fixture.table() == PORTS
            && field(fixture, Field.IN_PORT) == port
            && !provesLink(fixture)
            && !turnsBfdBack(fixture)
            && !closesLink(fixture))
        || fixture.actions().contains(new Output(port));
  }

  /** It lies over the entry that lets a link's frames in, and drops them. */
  static boolean closesLink(Flow fixture) {
    return fixture.table() == PORTS
        && fixture.match().has(Field.IN_PORT)
        && fixture.actions().stream().allMatch(WriteMetadata.class::isInstance);
  }

  /** It takes only frames of a type that no tenant's packet has. */
  static boolean provesLink(Flow fixture) {
    return field(fixture, Field.ETH_TYPE) == 0x88b5;
  }

  /** It takes only an address that is no tenant's tag, and sends the frame back where it came. */
  private static boolean turnsBfdBack(Flow fixture) {
    return fixture.match().value(Field.ETH_DST) >>> 24 == 0x002320
        && fixture.actions().size() == 2
        && fixture.actions().getFirst() instanceof FlowAction.SetField
        && fixture.actions().getLast().equals(new Output(Output.IN_PORT));
  }

  /** The port that a fixture accepts from, sends to or turns back to. */
  static Optional<Integer> linkPortOf(Flow fixture) {
    int lastResort = (int) (fixture.match().value(Field.METADATA) >>> 48);
    if (fixture.table() > DELIVERY
        && lastResort > Scenario.LINK_PORTS_ABOVE
        && fixture.actions().contains(new FlowAction.Resubmit(fixture.table()))) {
      return Optional.of(lastResort);
    }
    return fixture.actions().stream()
        .flatMap(action -> action instanceof Output(int port) ? Stream.of(port) : Stream.empty())
        .map(
            port ->
                port == Output.IN_PORT || port == Output.CONTROLLER
                    ? field(fixture, Field.IN_PORT)
                    : port)
        .findFirst()
        .or(() -> Optional.of(field(fixture, Field.IN_PORT)).filter(_ -> fixture.table() == PORTS))
        .filter(port -> port > Scenario.LINK_PORTS_ABOVE);
  }

  /** Reads a rule or a delivery. */
  static Entry entryOf(Flow flow) {
    if (flow.table() == DELIVERY) {
      long mac = valueSet(flow, Field.ETH_DST, NO_MAC);
      return new Attachment(
          (int) (flow.match().value(Field.METADATA) >>> 32),
          vlanOf(flow),
          mac == NO_MAC ? Attachment.NO_MAC : mac);
    }
    Match match =
        Match.of(MatchField.ALL.stream().flatMap(named -> condition(flow, named)).toList());
    return new Rule(flow.priority(), match, flow.actions().isEmpty() ? Action.DROP : output(flow));
  }

  /** The entry without the generation that it happens to have been given. */
  static String withoutGeneration(Flow flow) {
    return flow.table() == VERSIONS ? flow.match() + " from " + versionOf(flow) : flow.toString();
  }

  private static Action output(Flow rule) {
    if (rule.actions().getFirst() instanceof FlowAction.Load load) {
      long address = load.applyTo(0);
      return new Action.ToLabel(
          (int) (address >>> 31 & 0x1ff | address >>> 42 << 9),
          (int) valueSet(rule, Field.IP_DSCP, Action.Output.KEEP_DSCP));
    }
    if (rule.actions().contains(new FlowAction.Resubmit(RULES))) {
      return new Action.NextStage(
          (int) valueSet(rule, Field.REG2, 0),
          Groups.of(groups(Field.REG3, each -> valueSet(rule, each, 0)).toArray()),
          Groups.of(groups(Field.REG7, each -> valueSet(rule, each, 0)).toArray()));
    }
    return new Action.Output(
        (int) (metadata(rule) >>> 32),
        (int) valueSet(rule, Field.VLAN_VID, 0) & ~Field.VLAN_PRESENT,
        (int) valueSet(rule, Field.IP_DSCP, Action.Output.KEEP_DSCP));
  }

  private static int vlanOf(Flow flow) {
    return field(flow, Field.VLAN_VID) & ~Field.VLAN_PRESENT;
  }

  private static int field(Flow flow, Field field) {
    return flow.match().has(field) ? (int) flow.match().value(field) : Match.ANY;
  }

  /** A new field doesn't compile until it is given a place here. */
  private static Stream<Condition> condition(Flow flow, MatchField named) {
    Field field =
        switch (named) {
          case IN_PORT -> Field.IN_PORT;
          case IP_VERSION -> Field.ETH_TYPE;
          case STAGE -> Field.REG2;
          case REPLY, RELATED -> Field.CT_STATE;
          case SRC_GROUP -> Field.REG3;
          case DST_GROUP -> Field.REG7;
          case IP_SRC -> Field.IPV4_SRC;
          case IP_DST -> Field.IPV4_DST;
          case IP_PROTO -> Field.IP_PROTO;
          case SRC_PORT -> Field.SRC_PORT;
          case DST_PORT -> Field.DST_PORT;
          case DSCP -> Field.IP_DSCP;
          case LATER_FRAGMENT -> Field.IP_FRAG;
          case OPENS_CONNECTION -> Field.TCP_OPENING;
          case ICMP_TYPE -> Field.ICMP_TYPE;
          case ICMP_CODE -> Field.ICMP_CODE;
          case CONNECTION_PROTO -> Field.CT_PROTO;
          case CONNECTION_PORT -> Field.CT_DST_PORT;
          case CONNECTION_END -> Field.CT_END;
        };
    if (named.form() == MatchField.Form.BIT && !flow.match().masks().rare().isZero()) {
      return groups(field, flow.match()::value).mapToObj(group -> Condition.of(named, group));
    } else if (!flow.match().has(field)) {
      return Stream.empty();
    }
    long first = flow.match().value(field);
    if (field == Field.ETH_TYPE) {
      return Stream.of(Condition.of(named, first == Field.ETH_TYPE_IPV6 ? 6 : 4));
    }
    if (field == Field.CT_STATE) {
      int bit = named == MatchField.REPLY ? Field.CT_REPLY : Field.CT_RELATED;
      return Stream.of(Condition.of(named, Long.signum(first & bit)))
          .filter(_ -> (flow.match().mask(field) & bit) != 0);
    }
    return Stream.of(
        field == Field.IP_FRAG
            ? Condition.of(named, first / Field.LATER)
            : new Condition(named, first, first + field.fullMask() - flow.match().mask(field)));
  }

  private static long valueSet(Flow flow, Field field, long otherwise) {
    for (var action : flow.actions()) {
      if (action instanceof SetField set && set.field() == field) {
        return set.value();
      }
    }
    return otherwise;
  }

  private static long metadata(Flow flow) {
    for (var action : flow.actions()) {
      if (action instanceof WriteMetadata write) {
        return write.value();
      }
    }
    return 0;
  }

  /** The bits that are set in four registers in a row. */
  private static IntStream groups(Field first, ToLongFunction<Field> content) {
    long[] registers =
        Stream.of(Field.values())
            .dropWhile(each -> each != first)
            .limit(4)
            .mapToLong(content)
            .toArray();
    return IntStream.range(0, 128).filter(bit -> (registers[bit / 32] >> (bit % 32) & 1) == 1);
  }
}

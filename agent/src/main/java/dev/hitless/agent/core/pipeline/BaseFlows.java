package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.GotoTable;
import dev.hitless.openflow.flow.FlowAction.Output;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.WriteMetadata;
import dev.hitless.openflow.flow.FlowMatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Stream;

/** The entries that belong to no tenant. */
public final class BaseFlows {
  private static final List<Flow> CONSTANT = constant();
  private static final List<Flow> GUARDED = guarded();
  private static final Flow SHORT_SCTP = dropFirstFragmentsWithoutPorts(Field.IP_PROTO_SCTP);

  /** Above the stamps. An untagged delivery would bare that tag, which may be another tenant's. */
  private static final Flow SECOND_TAG =
      fixture(
          PipelineLayout.STAMPS,
          50,
          FlowMatch.ANY.with(Field.VLAN_VID, Field.VLAN_PRESENT, Field.VLAN_PRESENT));

  private BaseFlows() {}

  /**
   * All of them, for a switch with these links. The ports in use include them.
   *
   * @param guarded whether they must hold against flows that are put back, and against a miss that
   *     goes on to the next table
   */
  public static List<Flow> of(
      SortedSet<Integer> linkPorts, SortedSet<Integer> portsInUse, boolean guarded) {
    var flows = new ArrayList<>(guarded ? GUARDED : CONSTANT);
    linkPorts.forEach(port -> flows.add(link(port)));
    linkPorts.forEach(port -> flows.add(send(port)));
    flows.addAll(turnbacks(portsInUse));
    return flows;
  }

  /** Those, for Open vSwitch. The built-in switch needs no entry for SCTP. */
  public static List<Flow> withSctp(List<Flow> flows) {
    return Stream.concat(flows.stream(), Stream.of(SHORT_SCTP)).toList();
  }

  /**
   * Those, for Open vSwitch, which takes a frame with two tags for IP if its vlan-limit says so.
   */
  public static List<Flow> droppingSecondTags(List<Flow> flows) {
    return Stream.concat(flows.stream(), Stream.of(SECOND_TAG)).distinct().toList();
  }

  /** The entries that drop what no rule could judge. */
  static List<Flow> malformed() {
    return List.of(
        dropFirstFragmentsWithoutPorts(Field.IP_PROTO_TCP),
        dropFirstFragmentsWithoutPorts(Field.IP_PROTO_UDP),
        SHORT_SCTP,
        dropProtocolZero());
  }

  public static List<Flow> turnbacks(SortedSet<Integer> ports) {
    return ports.stream().map(BaseFlows::turnback).toList();
  }

  /** Whether only an agent would have written this entry. */
  public static boolean isSignature(Flow flow) {
    return IdentityEntry.isAt(flow)
        || MarkEntry.isAt(flow)
        || LinkEntries.isProving(flow)
        || (flow.priority() > 0 && CONSTANT.contains(flow));
  }

  /** Whether {@link #of} yields that entry for some switch. */
  public static boolean isKnown(Flow flow) {
    int port = PipelineLayout.portIn(flow.match().value(Field.METADATA));
    return CONSTANT.contains(flow)
        || GUARDED.contains(flow)
        || SHORT_SCTP.equals(flow)
        || SECOND_TAG.equals(flow)
        || GuardEntries.isAt(flow)
        || List.of(link(inPortOf(flow)), send(port), turnback(port)).contains(flow);
  }

  /**
   * Whether the fixtures that an agent has found differ from the right ones by no survey's doing.
   */
  public static boolean showForeignWrite(List<Flow> found, List<Flow> right) {
    Set<Flow> had = Set.copyOf(found);
    Set<Flow> wanted = Set.copyOf(right);
    return Set.copyOf(linkPortsAmong(found)).equals(Set.copyOf(linkPortsAmong(right)))
        && (found.stream().anyMatch(flow -> !wanted.contains(flow) && !isKnown(flow))
            || right.stream().anyMatch(flow -> !had.contains(flow) && !GuardEntries.isAt(flow)));
  }

  public static List<Integer> linkPortsAmong(List<Flow> fixtures) {
    return fixtures.stream()
        .filter(flow -> flow.equals(link(inPortOf(flow))))
        .map(BaseFlows::inPortOf)
        .toList();
  }

  private static int inPortOf(Flow flow) {
    return (int) flow.match().value(Field.IN_PORT);
  }

  private static Flow link(int port) {
    return fixture(
        PipelineLayout.PORTS,
        1,
        FlowMatch.ANY.with(Field.IN_PORT, port),
        new GotoTable(PipelineLayout.VERSIONS));
  }

  /** No rule outputs onto a link itself, so a link is closed without touching any tenant. */
  private static Flow send(int port) {
    FlowMatch match =
        FlowMatch.ANY.with(
            Field.METADATA, PipelineLayout.portMetadata(port), PipelineLayout.PORT_MASK);
    return fixture(PipelineLayout.EGRESS, 1, match, new Output(port));
  }

  private static Flow turnback(int port) {
    FlowMatch match =
        FlowMatch.ANY
            .with(Field.IN_PORT, port)
            .with(Field.METADATA, PipelineLayout.portMetadata(port), PipelineLayout.PORT_MASK);
    return fixture(PipelineLayout.EGRESS, 2, match, new Output(Output.IN_PORT));
  }

  /**
   * A first fragment that is too short for its transport header reads as having ports of zero, and
   * could pass a deny of its real port (RFC 1858, RFC 3128). So does every first fragment while the
   * switch is not in {@link PipelineLayout#FRAGMENT_MODE}, which therefore loses fragments and
   * leaks none.
   */
  private static Flow dropFirstFragmentsWithoutPorts(int ipProto) {
    FlowMatch match =
        FlowMatch.ANY
            .with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4)
            .with(Field.IP_PROTO, ipProto)
            .with(Field.IP_FRAG, Field.FRAGMENT)
            .with(Field.SRC_PORT, 0)
            .with(Field.DST_PORT, 0);
    return fixture(PipelineLayout.PORTS, 2, match);
  }

  /**
   * Open vSwitch takes protocol 0 to mean that there is no IP header, and changes nothing in it. So
   * such a packet would keep its DSCP, and loop for ever. A malformed header reads as that too.
   */
  private static Flow dropProtocolZero() {
    FlowMatch match =
        FlowMatch.ANY.with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4).with(Field.IP_PROTO, 0);
    return fixture(PipelineLayout.PORTS, 2, match);
  }

  /** The highest bit in which version and floor differ says which of them is the greater. */
  private static List<Flow> constant() {
    var flows = new ArrayList<Flow>();
    var pass = new GotoTable(PipelineLayout.RULES);
    flows.add(
        fixture(PipelineLayout.PORTS, 0, FlowMatch.ANY, new GotoTable(PipelineLayout.ATTACHMENTS)));
    flows.add(dropFirstFragmentsWithoutPorts(Field.IP_PROTO_TCP));
    flows.add(dropFirstFragmentsWithoutPorts(Field.IP_PROTO_UDP));
    flows.add(dropProtocolZero());
    flows.add(fixture(PipelineLayout.FLOOR, 0, FlowMatch.ANY, pass));
    for (int bit = 0; bit < PipelineLayout.VERSION_BITS; bit++) {
      long version = 1L << bit;
      long floor = PipelineLayout.floorMetadata(1 << bit);
      FlowMatch older =
          FlowMatch.ANY.with(Field.ETH_SRC, 0, version).with(Field.METADATA, floor, floor);
      FlowMatch newer =
          FlowMatch.ANY.with(Field.ETH_SRC, version, version).with(Field.METADATA, 0, floor);
      flows.add(fixture(PipelineLayout.FLOOR, 1 + bit, older));
      flows.add(fixture(PipelineLayout.FLOOR, 1 + bit, newer, pass));
    }
    return List.copyOf(flows);
  }

  /**
   * A packet that goes on after a miss matches nothing further, though the tables that a capacity
   * bounds have no room for an entry that drops it. It has lost any tag that a host wrote, it gets
   * past the floor only with a row's generation, and it leaves that table with no floor that could
   * be taken for a port. Nor does it reach anybody else's tables.
   */
  private static List<Flow> guarded() {
    var flows = new ArrayList<Flow>();
    CONSTANT.forEach(flow -> flows.add(clearing(flow)));
    FlowMatch withoutRow =
        FlowMatch.ANY.with(Field.METADATA, 0, PipelineLayout.generationMetadata(-1));
    flows.add(fixture(PipelineLayout.FLOOR, 1 + PipelineLayout.VERSION_BITS, withoutRow));
    flows.add(fixture(PipelineLayout.EGRESS, 0, FlowMatch.ANY));
    flows.add(SavedFlowsGuard.OPEN);
    return List.copyOf(flows);
  }

  private static Flow clearing(Flow flow) {
    if (flow.actions().isEmpty()) {
      return flow;
    }
    FlowAction clear =
        flow.table() == PipelineLayout.PORTS
            ? new SetField(Field.ETH_DST, 0)
            : new WriteMetadata(0, PipelineLayout.floorMetadata(-1));
    return fixture(flow.table(), flow.priority(), flow.match(), clear, flow.actions().getFirst());
  }

  private static Flow fixture(int table, int priority, FlowMatch match, FlowAction... actions) {
    return new Flow(table, priority, 0, match, List.of(actions));
  }
}

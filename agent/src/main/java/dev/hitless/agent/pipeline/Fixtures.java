package dev.hitless.agent.pipeline;

import dev.hitless.openflow.flow.Action;
import dev.hitless.openflow.flow.Action.GotoTable;
import dev.hitless.openflow.flow.Action.Output;
import dev.hitless.openflow.flow.Action.SetField;
import dev.hitless.openflow.flow.Action.WriteMetadata;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;

/** The entries that belong to no tenant. */
public final class Fixtures {
  private static final List<Flow> CONSTANT = constant();
  private static final List<Flow> GUARDED = guarded();

  private Fixtures() {}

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

  public static List<Flow> turnbacks(SortedSet<Integer> ports) {
    return ports.stream().map(Fixtures::turnback).toList();
  }

  /** Whether only an agent would have written this entry. */
  public static boolean isSignature(Flow flow) {
    return IdentityEntry.isAt(flow)
        || MarkEntry.isAt(flow)
        || (flow.priority() > 0 && CONSTANT.contains(flow));
  }

  public static List<Integer> linkPortsAmong(List<Flow> fixtures) {
    return fixtures.stream()
        .filter(flow -> flow.equals(link(inPortOf(flow))))
        .map(Fixtures::inPortOf)
        .toList();
  }

  private static int inPortOf(Flow flow) {
    return (int) flow.match().value(Field.IN_PORT);
  }

  private static Flow link(int port) {
    return fixture(
        Layout.PORTS, 1, Match.ANY.with(Field.IN_PORT, port), new GotoTable(Layout.VERSIONS));
  }

  /** No rule outputs onto a link itself, so a link is closed without touching any tenant. */
  private static Flow send(int port) {
    Match match = Match.ANY.with(Field.METADATA, Layout.portMetadata(port), Layout.PORT_MASK);
    return fixture(Layout.EGRESS, 1, match, new Output(port));
  }

  private static Flow turnback(int port) {
    Match match =
        Match.ANY
            .with(Field.IN_PORT, port)
            .with(Field.METADATA, Layout.portMetadata(port), Layout.PORT_MASK);
    return fixture(Layout.EGRESS, 2, match, new Output(Output.IN_PORT));
  }

  /**
   * A first fragment that is too short for its transport header reads as having ports of zero, and
   * could pass a deny of its real port (RFC 1858, RFC 3128). So does every first fragment while the
   * switch is not in {@link Layout#FRAGMENT_MODE}, which therefore loses fragments and leaks none.
   */
  private static Flow dropFirstFragmentsWithoutPorts(int ipProto) {
    Match match =
        Match.ANY
            .with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4)
            .with(Field.IP_PROTO, ipProto)
            .with(Field.IP_FRAG, Field.FRAGMENT)
            .with(Field.SRC_PORT, 0)
            .with(Field.DST_PORT, 0);
    return fixture(Layout.PORTS, 2, match);
  }

  /**
   * Open vSwitch takes protocol 0 to mean that there is no IP header, and changes nothing in it. So
   * such a packet would keep its DSCP, and loop for ever. A malformed header reads as that too.
   */
  private static Flow dropProtocolZero() {
    Match match = Match.ANY.with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4).with(Field.IP_PROTO, 0);
    return fixture(Layout.PORTS, 2, match);
  }

  /** The highest bit in which version and floor differ says which of them is the greater. */
  private static List<Flow> constant() {
    var flows = new ArrayList<Flow>();
    var pass = new GotoTable(Layout.RULES);
    flows.add(fixture(Layout.PORTS, 0, Match.ANY, new GotoTable(Layout.ATTACHMENTS)));
    flows.add(dropFirstFragmentsWithoutPorts(Field.IP_PROTO_TCP));
    flows.add(dropFirstFragmentsWithoutPorts(Field.IP_PROTO_UDP));
    flows.add(dropProtocolZero());
    flows.add(fixture(Layout.FLOOR, 0, Match.ANY, pass));
    for (int bit = 0; bit < Layout.VERSION_BITS; bit++) {
      long version = 1L << bit;
      long floor = Layout.floorMetadata(1 << bit);
      Match older = Match.ANY.with(Field.ETH_SRC, 0, version).with(Field.METADATA, floor, floor);
      Match newer = Match.ANY.with(Field.ETH_SRC, version, version).with(Field.METADATA, 0, floor);
      flows.add(fixture(Layout.FLOOR, 1 + bit, older));
      flows.add(fixture(Layout.FLOOR, 1 + bit, newer, pass));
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
    Match withoutRow = Match.ANY.with(Field.METADATA, 0, Layout.generationMetadata(-1));
    flows.add(fixture(Layout.FLOOR, 1 + Layout.VERSION_BITS, withoutRow));
    flows.add(fixture(Layout.EGRESS, 0, Match.ANY));
    flows.add(RestoreLatch.OPEN);
    return List.copyOf(flows);
  }

  private static Flow clearing(Flow flow) {
    if (flow.actions().isEmpty()) {
      return flow;
    }
    Action clear =
        flow.table() == Layout.PORTS
            ? new SetField(Field.ETH_DST, 0)
            : new WriteMetadata(0, Layout.floorMetadata(-1));
    return fixture(flow.table(), flow.priority(), flow.match(), clear, flow.actions().getFirst());
  }

  private static Flow fixture(int table, int priority, Match match, Action... actions) {
    return new Flow(table, priority, 0, match, List.of(actions));
  }
}

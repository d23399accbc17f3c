package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.Load;
import dev.hitless.openflow.flow.FlowAction.Resubmit;
import dev.hitless.openflow.flow.FlowMatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The bit by which the edge where a packet enters tells the one that delivers it that its sender
 * opened the connection. It is in the Ethernet source only while the frame is on a link. See
 * journal/bugs/connection-the-wrong-way-round.md.
 */
public final class OpenerBit {
  /** No version is negative. */
  private static final int AT = 31;

  /** Above all that its table does with a link's frames. */
  private static final int ARRIVING = 8;

  /**
   * Below the {@link LeaseEntries}, whose frames have a port's address as their source, and above
   * all that lets a frame in. The entry that closes a link has it too, and drops a frame whichever
   * of the two that meets first.
   */
  private static final int BELOW_ECHOES = 3;

  /** Below the routes, and above all that output. */
  private static final int LEAVING = 12;

  private static final int TELLING = TrackerFlags.OPENER | TrackerFlags.MAY_TELL;
  private static final FlowMatch TOLD = FlowMatch.ANY.with(TrackerFlags.FIELD, TELLING, TELLING);

  /** The first spares a frame that is on its way to a host. */
  static final List<Flow> WRITING =
      List.of(
          new Flow(
              PipelineLayout.EGRESS,
              LEAVING + 1,
              0,
              TOLD.with(Field.ETH_SRC, PipelineLayout.GATEWAY_ADDRESS),
              List.of(TrackerFlags.becoming(0), new Resubmit(PipelineLayout.EGRESS))),
          new Flow(
              PipelineLayout.EGRESS,
              LEAVING,
              0,
              TOLD,
              List.of(
                  new Load(Field.ETH_SRC, AT, 1, 1),
                  TrackerFlags.becoming(0),
                  new Resubmit(PipelineLayout.EGRESS))));

  private OpenerBit() {}

  /**
   * Takes the bit out of the IPv4 frames of that link.
   *
   * @param notes whether the switch has the register to keep it in
   */
  public static Flow reading(int port, boolean notes) {
    var actions = new ArrayList<FlowAction>();
    actions.add(new Load(Field.ETH_SRC, AT, 1, 0));
    if (notes) {
      actions.add(TrackerFlags.becoming(TELLING));
    }
    actions.add(new Resubmit(PipelineLayout.PORTS));
    FlowMatch match =
        FlowMatch.ANY
            .with(Field.IN_PORT, port)
            .with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4)
            .with(Field.ETH_SRC, -1L, 1L << AT);
    return new Flow(PipelineLayout.PORTS, ARRIVING, 0, match, actions);
  }

  /** Any fixture, as it is where the bit is left in a link's own frames. */
  public static Flow sparingEchoes(Flow fixture) {
    return isReading(fixture) ? at(BELOW_ECHOES, fixture) : fixture;
  }

  public static boolean sparesEchoes(Flow flow) {
    return flow.priority() == BELOW_ECHOES && isReading(flow);
  }

  public static boolean isReading(Flow flow) {
    int port = (int) flow.match().value(Field.IN_PORT);
    return flow.table() == PipelineLayout.PORTS
        && (flow.priority() == ARRIVING || flow.priority() == BELOW_ECHOES)
        && Stream.of(reading(port, true), reading(port, false))
            .map(own -> at(flow.priority(), own))
            .anyMatch(own -> flow.equals(own) || flow.equals(Ipv6Matches.twinOf(own)));
  }

  private static Flow at(int priority, Flow flow) {
    return new Flow(flow.table(), priority, flow.cookie(), flow.match(), flow.actions());
  }
}

package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.BfdAddresses;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction.Output;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowMatch;
import java.util.List;

/** The fixtures that turn a link's BFD packets back: the far session's, and this end's own. */
public final class BfdEntries {
  /** Above the entry that closes the link, and below the {@link SavedFlowsGuard}. */
  private static final int PRIORITY = 4;

  private BfdEntries() {}

  public static List<Flow> of(int port) {
    return List.of(
        turning(port, BfdAddresses.SENT, BfdAddresses.TURNED),
        turning(port, BfdAddresses.TURNED, BfdAddresses.USUAL));
  }

  public static boolean includes(Flow flow) {
    return flow.priority() == PRIORITY
        && of((int) flow.match().value(Field.IN_PORT)).contains(flow);
  }

  private static Flow turning(int port, long from, long to) {
    return new Flow(
        PipelineLayout.PORTS,
        PRIORITY,
        0,
        FlowMatch.ANY
            .with(Field.IN_PORT, port)
            .with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4)
            .with(Field.ETH_DST, from),
        List.of(new SetField(Field.ETH_DST, to), new Output(Output.IN_PORT)));
  }
}

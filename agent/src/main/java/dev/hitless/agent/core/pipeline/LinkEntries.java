package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.Output;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.WriteMetadata;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Port;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * The fixtures by which a link is proven, and closed until then. They lie over the link's other
 * entries and change none. Their metadata is read by no table, but by the next agent.
 */
public final class LinkEntries {
  /** In place of a wrong far end, for a link that has yet to answer. No port has this address. */
  public static final long UNPROVEN = 1;

  /** What the links' entries say of their switch as a whole. The order is stored. */
  public enum Trust {
    /** Only a wrong answer closes a link: the switch passes no frames, or its tables are old. */
    LINKS_START_OPEN,
    /** Some link has answered since the tables were blank. */
    PLACED,
    /** None has, so this may be another machine than the one that is cabled. */
    UNPLACED
  }

  private static final int CLOSING = 3;
  private static final int LISTENING = 4;
  private static final int ANSWERING = 5;

  private LinkEntries() {}

  /** Turns a {@link LinkFrames} question back as its answer, whether or not an agent runs. */
  public static Flow answering(Port own, long instance, long expectedFarEnd) {
    return answering(own.number(), own.address(), instance, expectedFarEnd);
  }

  /** The same, with an answer that says that this end is closed. */
  public static Flow answeringWhileClosed(Port own, long instance, long expectedFarEnd) {
    return answering(own.number(), LinkFrames.sourceOfClosed(own), instance, expectedFarEnd);
  }

  private static Flow answering(int port, long source, long instance, long expectedFarEnd) {
    return entry(
        PipelineLayout.PORTS,
        ANSWERING,
        proofsAt(port).with(Field.ETH_SRC, LinkFrames.ASKER),
        new SetField(Field.ETH_DST, LinkFrames.addressOf(instance)),
        new SetField(Field.ETH_SRC, source),
        new Output(Output.IN_PORT),
        new WriteMetadata(expectedFarEnd, -1L));
  }

  /**
   * Hands the far end's answers to the agent.
   *
   * @param carrierCount up to which the link's entries allow for its losses of carrier; 0 if none
   */
  public static Flow listening(int port, Trust trust, long carrierCount) {
    var toAgent = new Output(Output.CONTROLLER);
    return trust == Trust.LINKS_START_OPEN
        ? entry(PipelineLayout.PORTS, LISTENING, proofsAt(port), toAgent)
        : entry(
            PipelineLayout.PORTS,
            LISTENING,
            proofsAt(port),
            toAgent,
            new WriteMetadata(carrierCount << Byte.SIZE | trust.ordinal(), -1L));
  }

  /** By port, of the links that note one. */
  public static SortedMap<Integer, Long> carrierCountsAmong(List<Flow> fixtures) {
    SortedMap<Integer, Long> counts =
        among(fixtures, (_, flow) -> flow.priority() == LISTENING && carrierCountOf(flow) != 0);
    counts.replaceAll((_, metadata) -> metadata >>> Byte.SIZE);
    return counts;
  }

  private static long carrierCountOf(Flow flow) {
    return ActionValues.metadata(flow) >>> Byte.SIZE;
  }

  /** The least trust that any of those entries shows. */
  public static Trust trustAmong(List<Flow> fixtures) {
    Trust found = Trust.LINKS_START_OPEN;
    for (Trust trust : List.of(Trust.PLACED, Trust.UNPLACED)) {
      if (!among(
              fixtures, (port, flow) -> flow.equals(listening(port, trust, carrierCountOf(flow))))
          .isEmpty()) {
        found = trust;
      }
    }
    return found;
  }

  /** No tenant's packet comes in by that port or leaves by it. */
  public static List<Flow> closing(int port, long wrongFarEnd) {
    FlowMatch leaving =
        FlowMatch.ANY.with(
            Field.METADATA, PipelineLayout.portMetadata(port), PipelineLayout.PORT_MASK);
    return List.of(
        entry(
            PipelineLayout.PORTS,
            CLOSING,
            FlowMatch.ANY.with(Field.IN_PORT, port),
            new WriteMetadata(wrongFarEnd, -1L)),
        entry(PipelineLayout.EGRESS, CLOSING, leaving));
  }

  /** The {@link BfdEntries} have such a priority too, and so may the {@link OpenerBit}'s. */
  public static boolean isAt(Flow flow) {
    return (flow.table() == PipelineLayout.PORTS || flow.table() == PipelineLayout.EGRESS)
        && flow.priority() >= CLOSING
        && flow.priority() <= ANSWERING;
  }

  /** Whether it takes the frames by which agents prove a link. */
  static boolean isProving(Flow flow) {
    return isAt(flow) && flow.match().value(Field.ETH_TYPE) == LinkFrames.ETH_TYPE;
  }

  /** By port, the address that should answer. */
  public static SortedMap<Integer, Long> expectedAmong(List<Flow> fixtures) {
    return among(
        fixtures,
        (port, flow) ->
            flow.priority() == ANSWERING
                && flow.match().equals(proofsAt(port).with(Field.ETH_SRC, LinkFrames.ASKER)));
  }

  /** By port, the address that answered instead, or {@link #UNPROVEN}. */
  public static SortedMap<Integer, Long> wrongAmong(List<Flow> fixtures) {
    return among(
        fixtures, (port, flow) -> closing(port, ActionValues.metadata(flow)).contains(flow));
  }

  private static SortedMap<Integer, Long> among(
      List<Flow> fixtures, BiPredicate<Integer, Flow> test) {
    var found = new TreeMap<Integer, Long>();
    for (Flow flow : fixtures) {
      int port = (int) flow.match().value(Field.IN_PORT);
      long address = ActionValues.metadata(flow);
      if (isAt(flow)
          && port >= 1
          && port <= Port.HIGHEST
          && address != 0
          && test.test(port, flow)) {
        found.put(port, address);
      }
    }
    return found;
  }

  private static FlowMatch proofsAt(int port) {
    return FlowMatch.ANY.with(Field.IN_PORT, port).with(Field.ETH_TYPE, LinkFrames.ETH_TYPE);
  }

  private static Flow entry(int table, int priority, FlowMatch match, FlowAction... actions) {
    return new Flow(table, priority, 0, match, List.of(actions));
  }
}

package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.ChooseLive;
import dev.hitless.openflow.flow.FlowAction.GotoTable;
import dev.hitless.openflow.flow.FlowAction.Load;
import dev.hitless.openflow.flow.FlowAction.LoadIfLive;
import dev.hitless.openflow.flow.FlowAction.Output;
import dev.hitless.openflow.flow.FlowAction.OutputToLive;
import dev.hitless.openflow.flow.FlowAction.Resubmit;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.SetInPort;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Attachment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The fixtures that put other OpenFlow numbers, or none, in the place of an edge port's. Tenants'
 * entries go on naming the port, and a port whose interface has its number and no seal needs no
 * fixture.
 */
public final class PortEntries {
  /** Below all that drops or proves in its table. */
  private static final int ENTERING = 1;

  /** Above the tenants' entries. */
  private static final int DELIVERING = 3;

  private static final int BARRING = 4;
  private static final int LEAVING = 9;

  /** Above {@link #ENTERING}, in its table. */
  private static final int BEFORE_ENTERING = 2;

  /** Not {@link #BARRING}, so that the next agent can tell the two apart. */
  private static final int DOUBTING = 5;

  /** The bit that makes an address local, which every stamp has. */
  private static final long STAMPED = 0x0200L << 32;

  /** The bit that makes an address a group's, which no stamp has. */
  private static final long DIVERTED = 0x0100L << 32;

  /**
   * It leaves the version, for the {@link FormerHolderEntries}. It also leaves the source local, so
   * that no copy which the tracker gives back passes for a packet that has yet to be stamped.
   */
  private static final FlowAction MARK_DIVERTED =
      new Load(Field.ETH_SRC, Long.numberOfTrailingZeros(DIVERTED), 1, 1);

  /**
   * The numbers that serve a port, the preferred one first.
   *
   * @param balanced whether connections are spread over all that work
   * @param takesPackets false if what they receive enters by another port
   * @param isSealed whether its one number is served only while the switch doesn't call it live
   */
  public record Route(
      List<Integer> numbers, boolean balanced, boolean takesPackets, boolean isSealed) {}

  private PortEntries() {}

  /**
   * A port with no numbers is closed. Its packets are dropped only after their tenant's entry, so
   * that a machine that moves there finds its connections. No number may enter by two ports.
   */
  public static List<Flow> of(SortedMap<Integer, Route> routes, boolean isLevel14) {
    var flows = new ArrayList<Flow>();
    var entering = new TreeMap<Integer, Flow>();
    for (Map.Entry<Integer, Route> each : routes.entrySet()) {
      int port = each.getKey();
      List<Integer> numbers = each.getValue().numbers();
      if (!numbers.contains(port)) {
        entering.putIfAbsent(port, entering(port));
      }
      boolean takesPackets = each.getValue().takesPackets();
      boolean isSealed = each.getValue().isSealed();
      if (isSealed && takesPackets && isLevel14) {
        int number = numbers.getFirst();
        entering.put(number, askingForSeal(number, number));
        flows.addAll(judgingSeal(port, number));
      } else if (isSealed && takesPackets && !numbers.contains(port)) {
        entering.put(numbers.getFirst(), askingForSeal(port, numbers.getFirst()));
        flows.add(enteringWithSeal(port));
      } else if (takesPackets) {
        numbers.stream()
            .filter(number -> number != port)
            .forEach(number -> entering.put(number, enteringAs(port, number)));
      }
      if (!numbers.equals(List.of(port)) || (isSealed && isLevel14)) {
        flows.add(diverting(port, isLevel14));
        flows.add(leaving(port, each.getValue()));
      }
    }
    flows.addAll(entering.values());
    return flows;
  }

  /** Nothing is delivered to that attachment, whoever serves its port. */
  public static Flow barring(Attachment place) {
    return barring(place, BARRING);
  }

  private static Flow barring(Attachment place, int priority) {
    FlowMatch match =
        stampedFor(place.port()).with(Field.VLAN_VID, PipelineLayout.vlanField(place.vlan()));
    return entry(PipelineLayout.DELIVERY, priority, match);
  }

  /** Nothing is delivered to that attachment, and nothing enters it by those numbers. */
  public static List<Flow> doubting(Attachment place, List<Integer> numbers) {
    var flows = new ArrayList<>(List.of(barring(place, DOUBTING)));
    long tag = place.vlan() == Attachment.UNTAGGED ? 0 : PipelineLayout.vlanField(place.vlan());
    for (int number : numbers) {
      FlowMatch match = FlowMatch.ANY.with(Field.IN_PORT, number).with(Field.VLAN_VID, tag);
      flows.add(entry(PipelineLayout.PORTS, BEFORE_ENTERING, match));
    }
    return flows;
  }

  /** The {@link Attachment#place}s that {@link #doubting} was given. */
  public static Set<Integer> doubtedAmong(List<Flow> fixtures) {
    return fixtures.stream()
        .filter(flow -> flow.table() == PipelineLayout.DELIVERY && flow.priority() == DOUBTING)
        .map(flow -> portOf(flow) << 12 | PipelineLayout.vlanIn(flow.match().value(Field.VLAN_VID)))
        .collect(Collectors.toSet());
  }

  /** Whether the entry is in a place that only these take. */
  public static boolean isAt(Flow flow) {
    return switch (flow.table()) {
      case PipelineLayout.PORTS ->
          flow.priority() == ENTERING
              ? flow.actions().isEmpty() || flow.actions().getFirst() instanceof SetInPort
              : flow.priority() == BEFORE_ENTERING
                  && flow.match().has(Field.IN_PORT)
                  && (flow.match().has(Field.VLAN_VID) || flow.match().has(Field.METADATA));
      case PipelineLayout.DELIVERY -> flow.priority() >= DELIVERING && flow.priority() <= DOUBTING;
      case PipelineLayout.EGRESS -> flow.priority() == LEAVING;
      default -> false;
    };
  }

  public static boolean areOfLevel14(List<Flow> fixtures) {
    return fixtures.stream().anyMatch(flow -> isAt(flow) && flow.actions().contains(MARK_DIVERTED));
  }

  /** The ports that are closed, or served by other numbers than their own. */
  public static Set<Integer> divertedAmong(List<Flow> fixtures) {
    Set<Flow> all = Set.copyOf(fixtures);
    return fixtures.stream()
        .filter(flow -> flow.table() == PipelineLayout.DELIVERY && flow.priority() == DELIVERING)
        .filter(
            flow ->
                List.of(stampedFor(portOf(flow)), undivertedFor(portOf(flow)))
                    .contains(flow.match()))
        .map(PortEntries::portOf)
        .filter(port -> !all.contains(leaving(port, new Route(List.of(port), false, true, true))))
        .collect(Collectors.toSet());
  }

  public static Set<Integer> closedAmong(List<Flow> fixtures) {
    Set<Flow> all = Set.copyOf(fixtures);
    var none = new Route(List.of(), false, true, false);
    return divertedAmong(fixtures).stream()
        .filter(port -> all.contains(closing(port)) || all.contains(leaving(port, none)))
        .collect(Collectors.toSet());
  }

  /** The ports that the other fixtures treat apart, which are those of links. */
  public static Set<Integer> reservedBy(List<Flow> fixtures) {
    return fixtures.stream()
        .filter(flow -> flow.table() == PipelineLayout.PORTS && !isAt(flow))
        .filter(flow -> BaseFlows.isKnown(flow) || LinkEntries.isAt(flow))
        .map(flow -> (int) flow.match().value(Field.IN_PORT))
        .collect(Collectors.toSet());
  }

  private static int portOf(Flow flow) {
    return PipelineLayout.portIn(flow.match().value(Field.METADATA));
  }

  /** How tables from below format level 7 close a port. It is only read. */
  private static Flow closing(int port) {
    return entry(PipelineLayout.DELIVERY, DELIVERING, stampedFor(port));
  }

  /** It clears the tag as {@link BaseFlows} does for all other edge ports. */
  private static Flow enteringAs(int port, int number) {
    return entering(
        number,
        new SetInPort(port),
        new SetField(Field.ETH_DST, 0),
        new GotoTable(PipelineLayout.ATTACHMENTS));
  }

  /** At level 13, a packet without the seal then meets the entry that drops the port's number. */
  private static Flow askingForSeal(int port, int number) {
    return entering(
        number,
        new SetInPort(port),
        new LoadIfLive(number, false),
        new Resubmit(PipelineLayout.PORTS));
  }

  private static Flow enteringWithSeal(int port) {
    return entry(
        PipelineLayout.PORTS,
        BEFORE_ENTERING,
        boundFor(ChooseLive.NO_PORT).with(Field.IN_PORT, port),
        new Load(Field.METADATA, ChooseLive.OFFSET, ChooseLive.BITS, 0),
        new SetField(Field.ETH_DST, 0),
        new GotoTable(PipelineLayout.ATTACHMENTS));
  }

  /** The packet keeps its number until it is judged, since the port's may serve another port. */
  private static List<Flow> judgingSeal(int port, int number) {
    Flow sealed = enteringWithSeal(number);
    return List.of(
        sealed.withActions(
            Stream.concat(Stream.of(new SetInPort(port)), sealed.actions().stream()).toList()),
        entry(PipelineLayout.PORTS, BEFORE_ENTERING, boundFor(number).with(Field.IN_PORT, number)));
  }

  private static Flow entering(int number, FlowAction... actions) {
    return entry(
        PipelineLayout.PORTS, ENTERING, FlowMatch.ANY.with(Field.IN_PORT, number), actions);
  }

  /**
   * The tenant's entry must write the addresses, and its output must not happen. No switch outputs
   * to the port that a packet came in by, so the packet is said to have come by that one, and goes
   * through the table again with a source that is no stamp.
   */
  private static Flow diverting(int port, boolean isLevel14) {
    return entry(
        PipelineLayout.DELIVERY,
        DELIVERING,
        isLevel14 ? undivertedFor(port) : stampedFor(port),
        isLevel14 ? MARK_DIVERTED : new SetField(Field.ETH_SRC, 0),
        new SetInPort(port),
        new Resubmit(PipelineLayout.DELIVERY));
  }

  /** Likewise the packet is said to have come by a number that has lost its seal. */
  private static Flow leaving(int port, Route route) {
    List<FlowAction> output =
        switch (route.numbers().size()) {
          case 0 -> List.of();
          case 1 -> {
            int number = route.numbers().getFirst();
            yield List.of(
                route.isSealed() ? new LoadIfLive(number, true) : new SetInPort(0),
                new Output(number));
          }
          default -> List.of(new SetInPort(0), new OutputToLive(route.numbers(), route.balanced()));
        };
    return entry(PipelineLayout.EGRESS, LEAVING, boundFor(port).with(Field.IN_PORT, port))
        .withActions(output);
  }

  /**
   * The tenant's entry gives the packet a local source again, but by then it has left the table.
   */
  private static FlowMatch stampedFor(int port) {
    return boundFor(port).with(Field.ETH_SRC, STAMPED, STAMPED);
  }

  private static FlowMatch undivertedFor(int port) {
    return boundFor(port).with(Field.ETH_SRC, STAMPED, STAMPED | DIVERTED);
  }

  private static FlowMatch boundFor(int port) {
    return FlowMatch.ANY.with(
        Field.METADATA, PipelineLayout.portMetadata(port), PipelineLayout.PORT_MASK);
  }

  private static Flow entry(int table, int priority, FlowMatch match, FlowAction... actions) {
    return new Flow(table, priority, 0, match, List.of(actions));
  }
}

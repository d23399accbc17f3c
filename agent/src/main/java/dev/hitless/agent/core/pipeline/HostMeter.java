package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.policy.Attachment;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Each attachment has its own of these, so that nothing else can use up a host's answers. */
public enum HostMeter {
  /** ARP, neighbour discovery and DHCP. */
  SERVICES(4),
  /** The agent's copies of what opens a TCP connection. */
  OPENINGS(5),
  /** Its copies of other segments. */
  SEGMENTS(6);

  private static final int PLACE_BITS = 28;

  private final int range;

  HostMeter(int range) {
    this.range = range;
  }

  public static boolean isOwn(int id) {
    return Stream.of(values()).anyMatch(kind -> kind.range == id >>> PLACE_BITS);
  }

  /**
   * Those of a tenant's entries that are as they seem. Open vSwitch binds an output to the agent to
   * its meter only when the entry is added, and shows no difference if there was none. A meter has
   * been missing if the entry that can't exist without it is.
   */
  public static List<Flow> withoutUnbound(List<Flow> found, List<Flow> wanted) {
    List<Flow> metered = startingWith(FlowAction.Meter.class, wanted);
    if (Set.copyOf(startingWith(FlowAction.Meter.class, found)).containsAll(metered)) {
      return found;
    }
    Set<Flow> unbound = Set.copyOf(startingWith(FlowAction.ToController.class, wanted));
    return found.stream().filter(flow -> !unbound.contains(flow)).toList();
  }

  private static List<Flow> startingWith(Class<? extends FlowAction> kind, List<Flow> flows) {
    return flows.stream()
        .filter(flow -> !flow.actions().isEmpty() && kind.isInstance(flow.actions().getFirst()))
        .toList();
  }

  int of(Attachment at) {
    return range << PLACE_BITS | at.place();
  }

  List<FlowAction> toAgent(Attachment at) {
    return List.of(new FlowAction.ToController(of(at)));
  }
}

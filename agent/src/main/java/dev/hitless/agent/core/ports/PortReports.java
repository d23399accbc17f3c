package dev.hitless.agent.core.ports;

import dev.hitless.agent.core.pipeline.PeeringEntries;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Peering;
import dev.hitless.protocol.EdgePortLists;
import dev.hitless.wire.agent.EdgePortList;
import dev.hitless.wire.api.PortStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Describes ports for operators. */
public final class PortReports {
  /** So many of a port's barred VLANs and twins fit in what a controller takes of one port. */
  private static final int MAX_VLANS = 256;

  private static final int MAX_TWINS = 3;

  private PortReports() {}

  /** If they don't all fit in a report, those that are up are the first to lose their details. */
  public static EdgePortList of(
      Set<Integer> ports,
      PortBindings bindings,
      Map<Integer, String> ids,
      List<Attachment> barred) {
    Set<Integer> joined = PeeringEntries.joinedAmong(ids, _ -> true).keySet();
    List<PortStatus> all =
        ports.stream()
            .map(
                port ->
                    ids.get(port) instanceof String id && Peering.isId(id)
                        ? ofPeering(port, id, joined.contains(port))
                        : of(port, bindings, barred))
            .sorted(Comparator.comparing(PortReports::isSimplyUp))
            .toList();
    return EdgePortLists.of(all);
  }

  private static boolean isSimplyUp(PortStatus status) {
    return status.getState() == PortStatus.State.UP
        && status.getBarredVlansCount() + status.getUnservedTwinsCount() == 0;
  }

  /** One that its peer has yet to agree to is no fault, like a machine that is off. */
  private static PortStatus ofPeering(int port, String id, boolean isJoined) {
    return PortStatus.newBuilder()
        .setPort(port)
        .setInterface(id)
        .setState(isJoined ? PortStatus.State.UP : PortStatus.State.DOWN)
        .build();
  }

  private static PortStatus of(int port, PortBindings bindings, List<Attachment> barred) {
    List<BridgeInterface> serving = bindings.serving(port);
    var status =
        PortStatus.newBuilder()
            .setPort(port)
            .setState(stateOf(port, bindings))
            .setInterface(
                Origin.nameIn(bindings.bindings().getOrDefault(port, PortBindings.AWAITS)));
    serving.forEach(each -> status.addNumbers(each.number()));
    barred.stream()
        .filter(each -> each.port() == port)
        .limit(MAX_VLANS)
        .forEach(each -> status.addBarredVlans(each.vlan()));
    bindings.unservedTwinsOf(port).stream()
        .limit(MAX_TWINS)
        .forEach(each -> status.addUnservedTwins(each.name()));
    bindings
        .holderOf(port)
        .filter(holder -> !serving.contains(holder))
        .ifPresent(holder -> status.setNumberHeldBy(holder.name()));
    return status.build();
  }

  private static PortStatus.State stateOf(int port, PortBindings bindings) {
    List<BridgeInterface> serving = bindings.serving(port);
    if (serving.isEmpty()) {
      return PortStatus.State.MISSING;
    } else if (serving.stream().noneMatch(BridgeInterface::hasCarrier)) {
      return PortStatus.State.DOWN;
    } else if (bindings.splitsBond(port)) {
      return PortStatus.State.SPLIT_BOND;
    } else if (!serving.stream().allMatch(BridgeInterface::hasCarrier)) {
      return PortStatus.State.DEGRADED;
    }
    return bindings.isNamed(port) || serving.stream().anyMatch(each -> each.number() == port)
        ? PortStatus.State.UP
        : PortStatus.State.MOVED;
  }
}

package dev.hitless.controller.server.service;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.controller.server.stream.ConnectedAgents;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.PortStatus;
import dev.hitless.wire.api.PortStatus.State;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What the connected agents have last said of their edge ports, in words. The name of an interface
 * may give a tenant away, so a token that is limited to some tenants sees only their ports.
 */
public record PortStatuses(ConnectedAgents agents) {
  private static final int MAX_ALARMS = 10;
  private static final int MAX_PER_TENANT = 10_000;
  private static final String IN_DOUBT = "(unknown)";

  public void addMeters(MeterRegistry meters) {
    for (State state : EnumSet.complementOf(EnumSet.of(State.UNRECOGNIZED))) {
      Gauge.builder("hitless.edge.ports", () -> count(state))
          .tag("state", state.name().toLowerCase(Locale.ROOT))
          .description("Ports of Open vSwitch that have attachments, on the switches in reach")
          .register(meters);
    }
  }

  private long count(State state) {
    return agents.all().stream()
        .flatMap(agent -> agent.edgePorts().stream())
        .filter(port -> port.getState() == state)
        .count();
  }

  List<PortStatus> of(SwitchId id, Principal reader) {
    return reader.seesAll()
        ? reported(id).stream()
            .sorted(Comparator.comparing(PortStatus::getPort))
            .map(port -> worded(id, port))
            .toList()
        : List.of();
  }

  /** Those of its attachments that are not simply up. */
  List<PortStatus> troubling(Policy policy) {
    var found = new ArrayList<PortStatus>();
    for (SwitchId id : policy.switches()) {
      List<PortStatus> troubled =
          reported(id).stream()
              .map(port -> seenFrom(policy.sliceOn(id), port))
              .filter(port -> port.getState() != State.UP || port.getUnservedTwinsCount() > 0)
              .toList();
      if (!troubled.isEmpty()) {
        Map<Integer, List<Attachment>> own =
            policy.sliceOn(id).attachments().stream().collect(groupingBy(Attachment::port));
        troubled.stream()
            .filter(
                port ->
                    own.getOrDefault(port.getPort(), List.of()).stream()
                        .anyMatch(each -> isAbout(each, port)))
            .limit(MAX_PER_TENANT - found.size())
            .forEach(port -> found.add(worded(id, port.toBuilder().clearNumberHeldBy().build())));
      }
    }
    return found;
  }

  /** A port whose agent is not heard is neither among these nor among the troubled ones. */
  List<String> upInterfacesOf(Policy policy) {
    var found = new ArrayList<String>();
    for (SwitchId id : policy.switches()) {
      Map<Integer, PortStatus> working =
          reported(id).stream()
              .filter(port -> port.getState() == State.UP || port.getState() == State.DEGRADED)
              .collect(toMap(PortStatus::getPort, port -> port, (first, _) -> first));
      policy
          .sliceOn(id)
          .attachmentsWithIds()
          .filter(each -> working.get(each.port()) instanceof PortStatus up && isAbout(each, up))
          .forEach(each -> found.add(id + "/" + each.interfaceId()));
    }
    return found;
  }

  /** Not if it names another interface by its id, as a report that is late may. */
  private static boolean isAbout(Attachment attachment, PortStatus port) {
    String name = port.getInterface();
    boolean namesAnId =
        port.getPort() >= InterfaceIds.FIRST_PORT
            && (name.startsWith("iface-id:") || Peering.isId(name));
    return !namesAnId
        || name.replaceFirst("^iface-id:(" + InterfaceIds.OF_A_PATCH + ")?", "")
            .equals(attachment.interfaceId());
  }

  /**
   * The missing ones first, but last those whose machines may only be off. A port without a carrier
   * is no alarm at all, for that reason.
   */
  List<String> alarms(Principal reader) {
    if (!reader.seesAll()) {
      return List.of();
    }
    var troubled = new ArrayList<PortStatus>();
    for (AgentConnection agent : agents.all()) {
      agent.edgePorts().stream()
          .filter(
              port ->
                  port.getBarredVlansCount() > 0
                      || (port.getState() != State.UP && port.getState() != State.DOWN))
          .forEach(
              port -> troubled.add(port.toBuilder().setSwitch(agent.switchId().value()).build()));
    }
    troubled.sort(
        Comparator.comparing(PortStatuses::lacksItsMachine)
            .thenComparing(port -> port.getState() != State.MISSING)
            .thenComparing(PortStatus::getSwitch));
    var alarms = new ArrayList<String>();
    troubled.stream().limit(MAX_ALARMS).map(PortStatuses::message).forEach(alarms::add);
    if (troubled.size() > MAX_ALARMS) {
      alarms.add("%d more ports are missing or changed".formatted(troubled.size() - MAX_ALARMS));
    }
    return alarms;
  }

  private List<PortStatus> reported(SwitchId id) {
    return agents.find(id).map(AgentConnection::edgePorts).orElse(List.of());
  }

  /** A port is closed to a tenant that it bars, and its other tenants hear nothing of that. */
  private static PortStatus seenFrom(Slice own, PortStatus port) {
    if (port.getBarredVlansCount() == 0) {
      return port;
    }
    return port.getBarredVlansList().stream().anyMatch(vlan -> hasAttachment(own, port, vlan))
        ? PortStatus.newBuilder()
            .setPort(port.getPort())
            .setState(State.MISSING)
            .setInterface(IN_DOUBT)
            .build()
        : port.toBuilder().clearBarredVlans().build();
  }

  private static boolean hasAttachment(Slice own, PortStatus port, int vlan) {
    return !own.attachmentsAt(
            place -> Attachment.portOf(place) == port.getPort() && Attachment.vlanOf(place) == vlan)
        .isEmpty();
  }

  private static PortStatus worded(SwitchId id, PortStatus reported) {
    PortStatus port = reported.toBuilder().setSwitch(id.value()).build();
    return port.toBuilder().setMessage(message(port)).build();
  }

  private static String message(PortStatus port) {
    String name = port.getInterface();
    String numbers = port.getNumbersList().stream().map(String::valueOf).collect(joining(" and "));
    return "%s port %d ".formatted(port.getSwitch(), port.getPort())
        + switch (port.getState()) {
          case MISSING -> whyClosed(port);
          case DOWN ->
              port.getNumbersCount() == 0 && Peering.isId(name)
                  ? "is down: it is the peering %s, and the peer has no endpoint for it on that switch"
                      .formatted(name)
                  : "is down: %s has no carrier".formatted(name);
          case MOVED ->
              "is served by %s, which now has the OpenFlow number %s. To undo that, give it ofport_request=%d"
                  .formatted(name, numbers, port.getPort());
          case DEGRADED -> "is the bond %s, of which a member has no carrier".formatted(name);
          case SPLIT_BOND ->
              "has only part of a bond, since attachments name another member too. Let them all name"
                  + " one, and the bond fails over";
          case UP, UNRECOGNIZED -> "is up";
        }
        + whatIsUnserved(port);
  }

  private static String whatIsUnserved(PortStatus port) {
    if (port.getBarredVlansCount() > 0 && port.getState() != State.MISSING) {
      return ". It doesn't serve %s, which came back and may have been made for another interface. If this interface is right, run there: %s"
          .formatted(
              port.getBarredVlansList().stream()
                  .map(vlan -> Attachment.describeVlan("VLAN ", vlan))
                  .collect(joining(" or ")),
              bindingCommand(port));
    }
    return port.getUnservedTwinsCount() == 0
        ? ""
        : ". Its iface-id is also on %s, which is not served. Unplug the interface that is left over"
            .formatted(String.join(" and ", port.getUnservedTwinsList()));
  }

  private static String bindingCommand(PortStatus port) {
    return "ovs-vsctl set Open_vSwitch . external_ids:hitless-%s-port-%d=INTERFACE"
        .formatted(port.getSwitch(), port.getPort());
  }

  private static String whatIsMissing(PortStatus port) {
    return switch (port.getInterface()) {
      case "" -> "no interface has ofport_request=" + port.getPort();
      case IN_DOUBT -> "an attachment came back that may have been made for another interface";
      case String name when name.startsWith("iface-id:") ->
          "its interface %s is gone or serves another port".formatted(name);
      case String name ->
          "its interface %s is gone or serves another port (a new one of that name doesn't count)"
              .formatted(name);
    };
  }

  private static boolean lacksItsMachine(PortStatus port) {
    return port.getState() == State.MISSING
        && port.getPort() >= InterfaceIds.FIRST_PORT
        && port.getInterface().startsWith("iface-id:");
  }

  private static String whyClosed(PortStatus port) {
    if (lacksItsMachine(port)) {
      return "is closed: the switch has no free interface with external_ids:"
          + port.getInterface().replaceFirst(":", "=");
    }
    String refused =
        port.getNumberHeldBy().isEmpty()
            ? ""
            : ", and %s, which has that number, is not let in".formatted(port.getNumberHeldBy());
    return "is closed: %s%s. To give the port to an interface, run there: %s"
        .formatted(whatIsMissing(port), refused, bindingCommand(port));
  }
}

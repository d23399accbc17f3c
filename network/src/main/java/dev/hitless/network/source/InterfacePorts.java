package dev.hitless.network.source;

import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Gives a port to each endpoint that names its interface. One that is attached keeps the port that
 * it has, and a new one gets the first of its id's that is free.
 */
public final class InterfacePorts {
  private record Interface(SwitchId on, String id) {}

  private final Policy inUse;
  private final Predicate<Port> isTaken;
  private final Set<SwitchId> read = new HashSet<>();
  private final Map<Interface, Integer> ports = new HashMap<>();
  private final Set<Port> used = new HashSet<>();
  private final Set<Port> numbered = new HashSet<>();

  private InterfacePorts(Policy inUse, Predicate<Port> isTaken) {
    this.inUse = inUse;
    this.isTaken = isTaken;
  }

  /**
   * @param isTaken whether a link or another tenant has a port
   * @throws NetworkException if an interface can have none
   */
  public static List<Endpoint> givenTo(
      List<Endpoint> endpoints, Policy inUse, Predicate<Port> isTaken) {
    if (endpoints.stream().allMatch(each -> each.attachment().interfaceId().isEmpty())) {
      return endpoints;
    }
    var ports = new InterfacePorts(inUse, isTaken);
    endpoints.stream()
        .filter(each -> each.attachment().interfaceId().isEmpty())
        .forEach(each -> ports.numbered.add(new Port(each.switchId(), each.attachment().port())));
    return endpoints.stream().map(ports::placed).toList();
  }

  private Endpoint placed(Endpoint endpoint) {
    Attachment at = endpoint.attachment();
    if (at.interfaceId().isEmpty()) {
      return endpoint;
    }
    SwitchId on = endpoint.switchId();
    if (read.add(on)) {
      for (Attachment each : inUse.sliceOn(on).attachments()) {
        used.add(new Port(on, each.port()));
        ports.put(new Interface(on, each.interfaceId()), each.port());
      }
    }
    int port = ports.computeIfAbsent(new Interface(on, at.interfaceId()), _ -> take(endpoint));
    if (numbered.contains(new Port(on, port))) {
      throw endpoint
          .line()
          .error(
              "the interface of %s has port %d of %s, which another endpoint names. Give that one another port",
              endpoint.name(), port, on);
    }
    return new Endpoint(
        endpoint.name(),
        on,
        new Attachment(port, at.vlan(), at.mac(), at.addressing()),
        endpoint.address(),
        endpoint.line());
  }

  private int take(Endpoint endpoint) {
    for (int number : InterfaceIds.portsOf(endpoint.attachment().interfaceId())) {
      var port = new Port(endpoint.switchId(), number);
      if (!numbered.contains(port) && !isTaken.test(port) && used.add(port)) {
        return number;
      }
    }
    throw endpoint
        .line()
        .error(
            "all ports of %s that the interface of %s could have are taken. Give it another id",
            endpoint.switchId(), endpoint.name());
  }
}

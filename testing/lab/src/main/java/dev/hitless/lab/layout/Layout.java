package dev.hitless.lab.layout;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which processes a lab has, on which hosts and ports.
 *
 * @param edgePorts by switch, where the dataplane has only the ports that it is given
 */
public record Layout(
    List<ControllerSite> controllers,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<HubSite> hubs,
    List<SwitchGroup> groups,
    String dataplane,
    int switchesPerProcess,
    Map<String, List<Integer>> edgePorts,
    Geography geography) {

  public static final String LOOPBACK = "127.0.0.1";

  public record ControllerSite(
      String name, String host, int apiPort, int agentPort, int peerPort, int ledgerPort) {
    public String url() {
      return "https://" + host + ":" + apiPort;
    }

    /** Where agents dial it. */
    public String agents() {
      return host + ":" + agentPort;
    }
  }

  public record HubSite(String name, String hall, String host, int port) {
    /** Where agents dial it. */
    public String address() {
      return host + ":" + port;
    }
  }

  /**
   * Switches that share a process, and whose agents share another.
   *
   * @param port 0 for unix sockets; otherwise the process's own, with one after it for each switch
   * @param hall empty if the lab has no hubs
   */
  public record SwitchGroup(
      int number,
      String host,
      int port,
      List<String> switches,
      @JsonSetter(nulls = Nulls.AS_EMPTY) String hall) {}

  public List<HubSite> hubsOf(String hall) {
    return hubs.stream().filter(hub -> hub.hall().equals(hall)).toList();
  }

  public Map<String, String> hallBySwitch() {
    Map<String, String> halls = new HashMap<>();
    groups.forEach(group -> group.switches().forEach(id -> halls.put(id, group.hall())));
    return halls;
  }

  public Layout spreadOver(Geography other) {
    return new Layout(controllers, hubs, groups, dataplane, switchesPerProcess, edgePorts, other);
  }

  public int siteOf(String controller) {
    return geography.siteOf(
        controllers.stream().map(ControllerSite::name).toList().indexOf(controller));
  }

  public List<Integer> edgePortsOf(String switchId) {
    return edgePorts.getOrDefault(switchId, List.of());
  }

  public List<String> switchIds() {
    return groups.stream().flatMap(group -> group.switches().stream()).toList();
  }
}

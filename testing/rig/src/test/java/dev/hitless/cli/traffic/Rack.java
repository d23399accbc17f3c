package dev.hitless.cli.traffic;

import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Loops;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Role;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Cables hosts to a lab's edge ports, and tags their frames as a hypervisor would, so that they
 * need no VLAN support in the kernel. It is one more Open vSwitch, in a namespace of its own, with
 * fixed flows that look at nothing but port and VLAN.
 */
final class Rack implements AutoCloseable {
  private final Lab lab;
  private final PrivateOvs bridge;
  private final Map<Endpoint.Unix, Integer> uplinks = new HashMap<>();
  private int lastPort;

  Rack(Lab lab) throws IOException {
    this.lab = lab;
    Site site = lab.site();
    bridge =
        PrivateOvs.start(
            site.dir().shortPath("rack"),
            (daemon, command) -> {
              List<String> apart =
                  Stream.concat(Stream.of("unshare", "--net"), command.stream()).toList();
              return ProcessHandle.of(
                      site.supervisor()
                          .start(Role.SWITCH.processName(0) + "-" + daemon, apart)
                          .number())
                  .orElseThrow();
            });
  }

  /** The host sends and receives untagged frames, which the edge port carries on this VLAN. */
  void attach(Host host, String switchId, int edgePort, int vlan) throws IOException {
    int uplink = uplink(switchId, edgePort);
    int port = plug(host);
    int tag = Field.VLAN_PRESENT | vlan;
    add(
        from(port),
        uplink,
        new FlowAction.PushVlan(),
        new FlowAction.SetField(Field.VLAN_VID, tag));
    add(from(uplink).with(Field.VLAN_VID, tag), port, new FlowAction.PopVlan());
  }

  /** The host has the edge port to itself, and its frames pass untouched. */
  void attachBare(Host host, String switchId, int edgePort) throws IOException {
    int uplink = uplink(switchId, edgePort);
    int port = plug(host);
    add(from(port), uplink);
    add(from(uplink), port);
  }

  @Override
  public void close() {
    bridge.close();
  }

  private int uplink(String switchId, int edgePort) throws IOException {
    Path folder = ((Endpoint.Unix) Endpoint.parse(lab.switches().frames(switchId))).path();
    Endpoint.Unix socket = PrivateOvs.port(folder, edgePort);
    if (!uplinks.containsKey(socket)) {
      uplinks.put(socket, ++lastPort);
      bridge.addPorts(List.of(), Map.of(lastPort, socket));
    }
    return uplinks.getOrDefault(socket, lastPort);
  }

  private int plug(Host host) throws IOException {
    String cable = "host" + ++lastPort;
    host.plugInto(bridge.process(), cable);
    bridge.vsctl(
        "add-port %s %s -- set interface %2$s ofport_request=%d"
            .formatted(PrivateOvs.BRIDGE, cable, lastPort)
            .split(" "));
    return lastPort;
  }

  private void add(FlowMatch match, int output, FlowAction... before) {
    List<FlowAction> actions = new ArrayList<>(List.of(before));
    actions.add(new FlowAction.Output(output));
    try (SwitchClient client = Loops.openflow(bridge.openflow().toString())) {
      FlowMod flow = FlowMod.add(new Flow(0, 1, 0, match, actions));
      Waiting.result("write to the rack", client.commit(List.of(flow)));
    }
  }

  private static FlowMatch from(int port) {
    return FlowMatch.ANY.with(Field.IN_PORT, port);
  }
}

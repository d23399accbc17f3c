package dev.hitless.lab.dataplane;

import static java.util.Objects.requireNonNull;

import dev.hitless.checker.model.Fabric;
import dev.hitless.lab.LabException;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.layout.Layout.SwitchGroup;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Role;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A private Open vSwitch for each switch. A link is a socket, on which its end {@code a} listens
 * and which its end {@code b} dials.
 */
final class OvsSwitches implements Switches {
  /** The tables that the agent fills for tenants, and wants bounded. */
  private static final List<Integer> BOUNDED_TABLES = List.of(1, 2, 3, 5, 6);

  private interface Step {
    void on(String switchId) throws IOException;
  }

  private final Site site;
  private final List<String> ids;
  private final Map<String, PrivateOvs> bridges = new ConcurrentHashMap<>();
  private final Set<Fabric.Link> cutLinks = new HashSet<>();

  OvsSwitches(Site site) {
    this.site = site;
    ids = site.layout().switchIds();
    if (site.layout().groups().stream().anyMatch(group -> group.port() != 0)) {
      throw new LabException("a lab of Open vSwitches can't span hosts");
    }
  }

  @Override
  public void start(List<SwitchGroup> groups) {
    try (var progress = new Progress("Starting switches", ids.size())) {
      each(
          ids,
          id -> {
            launch(id);
            progress.advance(1);
          });
      // Only now, because a dial that fails is tried again no sooner than a second later.
      each(ids, id -> bridge(id).addPorts(List.of(), dialledBy(id)));
    }
  }

  @Override
  public Optional<Pid> pid(String switchId) {
    return site.supervisor().find(processName(switchId, "ovs-vswitchd"));
  }

  @Override
  public String openflow(String switchId) {
    return "unix:" + folder(switchId).resolve(PrivateOvs.BRIDGE + ".mgmt");
  }

  @Override
  public String frames(String switchId) {
    return "unix:" + folder(switchId);
  }

  @Override
  public void pause(Collection<String> switchIds) {
    each(switchIds, id -> pid(id).orElseThrow().pause());
  }

  @Override
  public void resume(Collection<String> switchIds) {
    each(switchIds, id -> pid(id).orElseThrow().resume());
  }

  @Override
  public void powerOff(Collection<String> switchIds) {
    each(
        switchIds,
        id -> {
          site.supervisor().kill(processName(id, "ovs-vswitchd"));
          bridge(id).powerOff();
        });
  }

  @Override
  public void powerOn(Collection<String> switchIds) {
    each(switchIds, id -> bridge(id).powerOn());
    // The neighbours have backed off by now, for up to eight seconds.
    List<Fabric.Link> waiting =
        site.fabric().links().stream()
            .filter(link -> switchIds.contains(link.a().switchId()) && !cutLinks.contains(link))
            .toList();
    Parallel.forEach(
        waiting,
        Parallel.CORES,
        link -> {
          hangUp(link);
          dial(link);
        });
  }

  @Override
  public void cut(String switchId, int port) {
    cutLinks.add(link(switchId, port));
    hangUp(link(switchId, port));
  }

  @Override
  public void restore(String switchId, int port) {
    cutLinks.remove(link(switchId, port));
    dial(link(switchId, port));
  }

  private void launch(String id) throws IOException {
    PrivateOvs ovs =
        PrivateOvs.start(
            folder(id),
            (daemon, command) -> {
              Pid pid = site.supervisor().start(processName(id, daemon), command);
              return ProcessHandle.of(pid.number())
                  .orElseThrow(() -> new IOException(daemon + " of " + id + " stopped at once"));
            });
    bridges.put(id, ovs);
    Map<Integer, Integer> limits = new HashMap<>();
    BOUNDED_TABLES.forEach(table -> limits.put(table, site.fabric().capacities().get(id)));
    ovs.limitTables(limits);
    List<Integer> listening = new ArrayList<>(site.layout().edgePortsOf(id));
    site.fabric().links().stream()
        .filter(link -> link.a().switchId().equals(id))
        .forEach(link -> listening.add(link.a().number()));
    ovs.addPorts(listening, Map.of());
  }

  private Map<Integer, Endpoint.Unix> dialledBy(String id) {
    Map<Integer, Endpoint.Unix> sockets = new HashMap<>();
    site.fabric().links().stream()
        .filter(link -> link.b().switchId().equals(id))
        .forEach(link -> sockets.put(link.b().number(), socket(link)));
    return sockets;
  }

  private void hangUp(Fabric.Link link) {
    configure(link.b(), "options={}");
  }

  private void dial(Fabric.Link link) {
    configure(link.b(), "options:stream=\"" + socket(link) + '"');
  }

  // A switch that is off or frozen finds the change in its database when it is back.
  private void configure(Fabric.Port end, String setting) {
    boolean running = pid(end.switchId()).filter(p -> p.isAlive() && !p.isPaused()).isPresent();
    String[] words = {
      running ? "--" : "--no-wait", "set", "interface", "p" + end.number(), setting
    };
    each(List.of(end.switchId()), id -> bridge(id).vsctl(words));
  }

  private Endpoint.Unix socket(Fabric.Link link) {
    return PrivateOvs.port(folder(link.a().switchId()), link.a().number());
  }

  private Fabric.Link link(String switchId, int port) {
    var end = new Fabric.Port(switchId, port);
    return site.fabric().links().stream()
        .filter(link -> link.a().equals(end) || link.b().equals(end))
        .findAny()
        .orElseThrow();
  }

  private PrivateOvs bridge(String id) {
    return requireNonNull(bridges.get(id));
  }

  private Path folder(String id) {
    return site.dir().shortPath("ovs-" + (ids.indexOf(id) + 1));
  }

  private String processName(String id, String daemon) {
    return Role.SWITCH.processName(ids.indexOf(id) + 1) + "-" + daemon;
  }

  private static void each(Collection<String> switchIds, Step step) {
    Parallel.forEach(
        switchIds,
        Parallel.CORES,
        id -> {
          try {
            step.on(id);
          } catch (IOException e) {
            throw new LabException("the Open vSwitch of " + id + " failed", e);
          }
        });
  }
}

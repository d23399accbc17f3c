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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A private Open vSwitch for each switch. A link is a socket, on which its end {@code a} listens
 * and which its end {@code b} dials, unless the lab carries the links on its {@link Cables}.
 */
final class OvsSwitches implements Switches {
  /** The tables that the agent fills for tenants, and wants bounded. */
  private static final List<Integer> BOUNDED_TABLES = List.of(1, 3, 5, 6);

  private interface Step {
    void on(String switchId) throws IOException;
  }

  private final Site site;
  private final List<String> ids;
  private final Map<String, PrivateOvs> bridges = new ConcurrentHashMap<>();
  private final Optional<Cables> cables;

  OvsSwitches(Site site, Optional<Cables> cables) {
    this.site = site;
    this.cables = cables;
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
      cables.ifPresentOrElse(
          own -> own.lay(site.fabric().links(), this::socket),
          () -> each(ids, id -> bridge(id).addPorts(List.of(), dialledBy(id))));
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
    setFrozen(switchIds, true);
    each(switchIds, id -> pid(id).orElseThrow().pause());
  }

  @Override
  public void resume(Collection<String> switchIds) {
    setFrozen(switchIds, false);
    each(switchIds, id -> pid(id).orElseThrow().resume());
  }

  @Override
  public void powerOff(Collection<String> switchIds) {
    setFrozen(switchIds, false);
    each(switchIds, id -> site.supervisor().kill(processName(id, "ovs-vswitchd")));
  }

  @Override
  public void powerOn(Collection<String> switchIds) {
    each(
        switchIds,
        id -> {
          Pid pid = site.supervisor().restart(processName(id, "ovs-vswitchd"));
          // Any change to the database is waited for, so this shows that it is up.
          PrivateOvs.vsctl(
              folder(id), "set", "Open_vSwitch", ".", "external_ids:pid=" + pid.number());
        });
  }

  @Override
  public void cut(String switchId, int port) {
    var end = new Fabric.Port(switchId, port);
    cables.ifPresentOrElse(own -> own.cut(end), () -> redial(end, false));
  }

  @Override
  public void restore(String switchId, int port) {
    var end = new Fabric.Port(switchId, port);
    Fabric.Port peer = requireNonNull(site.fabric().peer(switchId, port));
    cables.ifPresentOrElse(own -> own.restore(end, peer), () -> redial(end, true));
  }

  /**
   * Has a direct link dial its other end, or nowhere. The database outlasts a pause or a reboot.
   */
  private void redial(Fabric.Port end, boolean whole) {
    Fabric.Link link =
        site.fabric().links().stream()
            .filter(one -> one.a().equals(end) || one.b().equals(end))
            .findAny()
            .orElseThrow();
    each(
        List.of(link.b().switchId()),
        id -> {
          List<String> words = new ArrayList<>();
          if (pid(id).filter(pid -> pid.isAlive() && !pid.isPaused()).isEmpty()) {
            words.add("--no-wait");
          }
          words.addAll(List.of("set", "interface", "p" + link.b().number()));
          words.add("options:stream=\"" + socket(link.a()) + (whole ? "" : "-cut") + '"');
          PrivateOvs.vsctl(folder(id), words.toArray(String[]::new));
        });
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
        .flatMap(link -> cables.isPresent() ? Stream.of(link.a(), link.b()) : Stream.of(link.a()))
        .filter(end -> end.switchId().equals(id))
        .forEach(end -> listening.add(end.number()));
    ovs.addPorts(listening, Map.of());
  }

  private Map<Integer, Endpoint.Unix> dialledBy(String id) {
    Map<Integer, Endpoint.Unix> sockets = new HashMap<>();
    site.fabric().links().stream()
        .filter(link -> link.b().switchId().equals(id))
        .forEach(link -> sockets.put(link.b().number(), socket(link.a())));
    return sockets;
  }

  private Endpoint.Unix socket(Fabric.Port port) {
    return PrivateOvs.port(folder(port.switchId()), port.number());
  }

  private void setFrozen(Collection<String> switchIds, boolean frozen) {
    cables.ifPresent(own -> switchIds.forEach(id -> own.inlet(id).setFrozen(frozen)));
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

package dev.hitless.lab.dataplane;

import static java.util.Objects.requireNonNull;

import dev.hitless.checker.model.Fabric;
import dev.hitless.lab.LabException;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.layout.Layout.SwitchGroup;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Role;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.plane.Command;
import dev.hitless.openflow.plane.Command.PortVerb;
import dev.hitless.openflow.plane.Command.SwitchVerb;
import dev.hitless.openflow.plane.PlaneClient;
import dev.hitless.openflow.plane.PlaneListener;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Processes of built-in switches. A switch that has a process to itself is hit with real signals;
 * one that shares it, through the process's admin channel.
 */
final class BuiltinSwitches implements Switches {
  private static final Duration START_LIMIT = Duration.ofMinutes(3);

  private final Site site;
  private final Map<String, SwitchGroup> groupOf = new HashMap<>();
  private final Map<String, List<Fabric.Port>> linkPorts = new HashMap<>();
  private final Map<String, PlaneClient> admins = new ConcurrentHashMap<>();
  private final Set<Fabric.Port> cutEnds = ConcurrentHashMap.newKeySet();

  BuiltinSwitches(Site site) {
    this.site = site;
    for (SwitchGroup group : site.layout().groups()) {
      group.switches().forEach(id -> groupOf.put(id, group));
    }
    for (Fabric.Link link : site.fabric().links()) {
      for (Fabric.Port end : List.of(link.a(), link.b())) {
        linkPorts.computeIfAbsent(end.switchId(), _ -> new ArrayList<>()).add(end);
      }
    }
  }

  @Override
  public void start(List<SwitchGroup> groups) {
    try (var progress = new Progress("Starting switches", groups.size())) {
      Parallel.forEach(
          groups,
          Parallel.CORES,
          group -> {
            launch(group);
            progress.advance(1);
          });
    }
  }

  @Override
  public Optional<Pid> pid(String switchId) {
    return site.supervisor().find(processName(group(switchId)));
  }

  @Override
  public String openflow(String switchId) {
    SwitchGroup group = group(switchId);
    return group.port() == 0
        ? "unix:" + site.dir().socket(switchId + ".sock")
        : "tcp:" + group.host() + ":" + (group.port() + 1 + group.switches().indexOf(switchId));
  }

  @Override
  public String frames(String switchId) {
    SwitchGroup group = group(switchId);
    return group.port() == 0
        ? "unix:" + site.dir().socket(processName(group) + ".frames")
        : "tcp:" + group.host() + ":" + group.port();
  }

  @Override
  public void pause(Collection<String> switchIds) {
    hit(switchIds, SwitchVerb.PAUSE, group -> site.supervisor().get(processName(group)).pause());
  }

  @Override
  public void resume(Collection<String> switchIds) {
    hit(switchIds, SwitchVerb.RESUME, group -> site.supervisor().get(processName(group)).resume());
  }

  @Override
  public void powerOff(Collection<String> switchIds) {
    hit(
        switchIds,
        SwitchVerb.POWER_OFF,
        group -> {
          Optional.ofNullable(admins.remove(processName(group))).ifPresent(PlaneClient::close);
          site.supervisor().kill(processName(group));
        });
  }

  @Override
  public void powerOn(Collection<String> switchIds) {
    hit(switchIds, SwitchVerb.POWER_ON, this::launch);
  }

  @Override
  public void cut(String switchId, int port) {
    cutEnds.addAll(ends(switchId, port));
    tellEnds(PortVerb.CUT, switchId, port);
  }

  @Override
  public void restore(String switchId, int port) {
    ends(switchId, port).forEach(cutEnds::remove);
    tellEnds(PortVerb.RESTORE, switchId, port);
  }

  private void hit(Collection<String> switchIds, SwitchVerb verb, Consumer<SwitchGroup> ifAlone) {
    Parallel.forEach(
        switchIds,
        Parallel.CORES,
        id -> {
          if (group(id).switches().size() == 1) {
            ifAlone.accept(group(id));
          } else {
            Waiting.result(verb + " " + id, tell(id, new Command.OnSwitch(verb, id)));
          }
        });
  }

  private void tellEnds(PortVerb verb, String switchId, int port) {
    for (Fabric.Port end : ends(switchId, port)) {
      var command = new Command.OnPort(verb, end.switchId(), end.number());
      Waiting.require(START_LIMIT, () -> tryToTell(command), () -> "can't " + verb + " " + end);
    }
  }

  /**
   * A dead process learns of a cut when it is launched, and a frozen one when it wakes. Another
   * program may have restarted it, so that it doesn't listen yet or the connection is stale.
   */
  private boolean tryToTell(Command.OnPort command) {
    String name = processName(group(command.id()));
    Pid process = pid(command.id()).orElseThrow();
    if (!process.isAlive()) {
      return true;
    } else if (!admins.containsKey(name) && !connect(name, frames(command.id()))) {
      return false;
    }
    CompletableFuture<Boolean> told =
        tell(command.id(), command)
            .handle(
                (_, failure) -> {
                  if (failure instanceof IOException) {
                    Optional.ofNullable(admins.remove(name)).ifPresent(PlaneClient::close);
                  } else if (failure != null) {
                    throw new CompletionException(failure);
                  }
                  return failure == null;
                });
    return process.isPaused() || Waiting.result(command.toString(), told);
  }

  private CompletableFuture<Void> tell(String switchId, Command command) {
    String name = processName(group(switchId));
    // Another command may have started it.
    if (!admins.containsKey(name) && !connect(name, frames(switchId))) {
      throw new LabException(name + " doesn't listen: see " + site.supervisor().log(name));
    }
    return requireNonNull(admins.get(name)).execute(command);
  }

  private void launch(SwitchGroup group) {
    String name = processName(group);
    String endpoint = frames(group.switches().getFirst());
    String settings = site.dir().writeSettings(name, settings(group)).toString();
    var arguments = List.of("switch", "run", "--listen", endpoint, "--config", settings);
    site.supervisor()
        .start(name, site.jvm().command(Role.SWITCH, site.load(group.switches()), arguments));
    Waiting.require(
        START_LIMIT, () -> connect(name, endpoint), () -> name + " doesn't listen at " + endpoint);
  }

  private boolean connect(String name, String endpoint) {
    site.supervisor().requireNotCrashed(name);
    return PlaneClient.connect(Loops.SHARED, Endpoint.parse(endpoint), new PlaneListener() {})
        .thenAccept(client -> admins.put(name, client))
        .handle((_, refused) -> refused == null)
        .join();
  }

  private List<String> settings(SwitchGroup group) {
    List<Command> commands = new ArrayList<>();
    for (String id : group.switches()) {
      int capacity = requireNonNull(site.fabric().capacities().get(id));
      commands.add(new Command.AddSwitch(id, capacity, Endpoint.parse(openflow(id))));
      for (Fabric.Port end : linkPorts.getOrDefault(id, List.of())) {
        Fabric.Port peer = ends(id, end.number()).getLast();
        Endpoint peerProcess = Endpoint.parse(frames(peer.switchId()));
        commands.add(
            new Command.Link(id, end.number(), peer.switchId(), peer.number(), peerProcess));
        if (cutEnds.contains(end)) {
          commands.add(new Command.OnPort(PortVerb.CUT, id, end.number()));
        }
      }
    }
    return commands.stream().map(Command::toString).toList();
  }

  private List<Fabric.Port> ends(String switchId, int port) {
    return List.of(
        new Fabric.Port(switchId, port), requireNonNull(site.fabric().peer(switchId, port)));
  }

  private SwitchGroup group(String switchId) {
    return requireNonNull(groupOf.get(switchId), switchId);
  }

  private static String processName(SwitchGroup group) {
    return Role.SWITCH.processName(group.number());
  }
}

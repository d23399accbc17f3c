package dev.hitless.lab.deploy;

import static java.util.Objects.requireNonNull;

import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Switches;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Layout.SwitchGroup;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Folders;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * The lab's agents, and which process runs each. A process whose agents are all killed gets a real
 * SIGKILL; otherwise just those agents die inside it. Thread-safe.
 */
public final class Agents {
  private static final Duration LIMIT = Duration.ofMinutes(3);
  private static final String SWITCH_OPTION = "--switch=";

  private final Site site;
  private final Switches switches;
  private final Routes routes;

  /** Each switch's latest process, and during an upgrade also the one before. */
  private final Map<String, AgentProcess> current = new HashMap<>();

  private final Map<String, AgentProcess> outgoing = new HashMap<>();
  private final Set<String> dead = new HashSet<>();
  private final Map<String, String> hallBySwitch;

  /** The halls whose next agents dial the controllers, though they have hubs. */
  private final Set<String> withoutHubs = new HashSet<>();

  private Jvm jvm;
  private int lastNumber;

  Agents(Site site, Switches switches, Routes routes) {
    this.site = site;
    this.switches = switches;
    this.routes = routes;
    jvm = site.jvm();
    hallBySwitch = site.layout().hallBySwitch();
    lastNumber = site.layout().groups().size();
  }

  void start(List<SwitchGroup> groups) {
    try (var progress = new Progress("Starting agents", groups.size())) {
      Parallel.forEach(
          groups,
          Parallel.CORES,
          group -> {
            launch(group.number(), group.switches());
            // Until the fabric is entered, no controller can admit them.
            await(group.switches(), "waiting", "serving");
            progress.advance(1);
          });
    }
  }

  /** Takes charge of agents that another command started. A switch's is the last started for it. */
  public synchronized void adopt() {
    String name;
    for (int number = 1;
        site.supervisor().find(name = Role.AGENT.processName(number)).isPresent();
        number++) {
      lastNumber = Math.max(lastNumber, number);
      var process = new AgentProcess(name, site.supervisor().get(name), controlSocket(name));
      for (String word : site.supervisor().commandOf(name)) {
        if (word.startsWith(SWITCH_OPTION)) {
          current.put(word.split("=", -1)[1], process);
        }
      }
    }
  }

  private Path controlSocket(String name) {
    return site.dir().socket(name + ".control");
  }

  synchronized Optional<Pid> pid(String switchId) {
    return Optional.ofNullable(current.get(switchId)).map(AgentProcess::pid);
  }

  /** The agents die without warning, both old and new if they are being upgraded. */
  public synchronized void kill(Collection<String> switchIds) {
    dead.addAll(switchIds);
    stop(switchIds, outgoing);
    outgoing.keySet().removeAll(switchIds);
    stop(switchIds, current);
  }

  public void emptyDisk(String switchId) {
    Folders.delete(site.dir().agentDisks().resolve(switchId));
  }

  /** Starts killed agents again, and doesn't wait for them. */
  public synchronized void revive(Collection<String> switchIds) {
    dead.removeAll(switchIds);
    byProcess(switchIds, current)
        .forEach(
            (process, ids) -> {
              if (!tell(process, "start", ids)) {
                launch(++lastNumber, ids);
              }
            });
  }

  /** Starts new agents beside the old, and returns once the old ones are gone. */
  public void upgrade(List<String> switchIds, Jvm next) {
    Waiting.require(
        LIMIT, () -> beginUpgrade(switchIds, next), () -> "agents are still down: " + switchIds);
    awaitServing(switchIds);
    synchronized (this) {
      Map<String, AgentProcess> replaced = new HashMap<>(outgoing);
      outgoing.keySet().removeAll(switchIds);
      // One that had lost its switch was never told that it is demoted.
      byProcess(switchIds, replaced)
          .forEach(
              (process, ids) -> {
                ids.retainAll(process.inState("starting", "waiting", "serving"));
                if (!ids.isEmpty()) {
                  stop(ids, replaced);
                }
              });
    }
  }

  /**
   * Replaces the agents of a hall by ones that dial its hubs, or by ones that dial the controllers.
   */
  public List<String> move(String hall, boolean toHubs) {
    Jvm same;
    synchronized (this) {
      withoutHubs.remove(hall);
      withoutHubs.addAll(toHubs ? Set.of() : Set.of(hall));
      same = jvm;
    }
    List<Layout.SwitchGroup> groups =
        site.layout().groups().stream().filter(group -> group.hall().equals(hall)).toList();
    groups.forEach(group -> upgrade(group.switches(), same));
    return groups.stream().flatMap(group -> group.switches().stream()).toList();
  }

  private String hallOf(String switchId) {
    return hallBySwitch.getOrDefault(switchId, "");
  }

  // An upgrade replaces agents that serve: started beside one that doesn't, either might win.
  private synchronized boolean beginUpgrade(List<String> switchIds, Jvm next) {
    if (switchIds.stream().anyMatch(id -> dead.contains(id) || outgoing.containsKey(id))
        || !allAre(switchIds, "serving")) {
      return false;
    }
    jvm = next;
    switchIds.forEach(id -> outgoing.put(id, requireNonNull(current.get(id))));
    switchIds.stream()
        .collect(Collectors.groupingBy(this::hallOf, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(
            ofHall ->
                ofHall.stream().gather(Gatherers.windowFixed(site.layout().switchesPerProcess())))
        .forEach(ids -> launch(++lastNumber, ids));
    return true;
  }

  /** Those that are killed meanwhile aren't waited for. */
  public void awaitServing(List<String> switchIds) {
    await(switchIds, "serving");
  }

  private void await(List<String> switchIds, String... states) {
    Waiting.require(
        LIMIT,
        () -> allAre(switchIds, states),
        () -> "not all of these agents are " + String.join(" or ", states) + ": " + switchIds);
  }

  private boolean allAre(List<String> switchIds, String... states) {
    Map<AgentProcess, List<String>> expected;
    synchronized (this) {
      expected = byProcess(switchIds.stream().filter(id -> !dead.contains(id)).toList(), current);
      expected.keySet().forEach(process -> site.supervisor().requireNotCrashed(process.name()));
    }
    return expected.entrySet().stream()
        .allMatch(entry -> entry.getKey().inState(states).containsAll(entry.getValue()));
  }

  private void stop(Collection<String> switchIds, Map<String, AgentProcess> places) {
    byProcess(switchIds, places)
        .forEach(
            (process, ids) -> {
              if (runsOthers(process)) {
                tell(process, "stop", ids);
              } else {
                site.supervisor().kill(process.name());
              }
            });
  }

  private boolean runsOthers(AgentProcess process) {
    return List.of(current, outgoing).stream()
        .flatMap(places -> places.entrySet().stream())
        .anyMatch(place -> place.getValue().equals(process) && !dead.contains(place.getKey()));
  }

  /** Returns false if the process is gone. */
  private static boolean tell(AgentProcess process, String verb, List<String> switchIds) {
    Waiting.require(
        LIMIT,
        () -> !process.pid().isAlive() || process.tell(verb, switchIds),
        () -> process.name() + " doesn't answer on " + process.controlSocket());
    return process.pid().isAlive();
  }

  private synchronized void launch(int number, List<String> switchIds) {
    String name = Role.AGENT.processName(number);
    Path control = controlSocket(name);
    List<String> arguments = new ArrayList<>();
    arguments.add("agent");
    arguments.add("--certificates=" + site.dir().certificates());
    arguments.add("--data-dir=" + site.dir().agentDisks());
    arguments.add("--witness=" + site.dir().witnesses().resolve(name));
    arguments.add("--control-socket=" + control);
    String hall = hallOf(switchIds.getFirst());
    boolean hasHubs = !hall.isEmpty() && !withoutHubs.contains(hall);
    if (hasHubs) {
      arguments.add("--hall=" + hall);
      site.layout().hubsOf(hall).forEach(hub -> arguments.add("--hub=" + hub.address()));
    } else {
      site.layout().controllers().forEach(one -> arguments.add("--controller=" + one.agents()));
    }
    for (String id : switchIds) {
      arguments.add(SWITCH_OPTION + id + "=" + switches.openflow(id));
      (hasHubs ? routes.detourToHubs(id) : routes.detourFrom(id))
          .ifPresent(
              via ->
                  arguments.add(
                      (hasHubs ? "--hub-of=" : "--controller-of=")
                          + id
                          + "="
                          + String.join(",", via)));
    }
    Pid pid =
        site.supervisor().start(name, jvm.command(Role.AGENT, site.load(switchIds), arguments));
    var process = new AgentProcess(name, pid, control);
    switchIds.forEach(id -> current.put(id, process));
  }

  private static Map<AgentProcess, List<String>> byProcess(
      Collection<String> switchIds, Map<String, AgentProcess> places) {
    Map<AgentProcess, List<String>> groups = new LinkedHashMap<>();
    for (String id : switchIds) {
      if (places.containsKey(id)) {
        groups.computeIfAbsent(places.get(id), _ -> new ArrayList<>()).add(id);
      }
    }
    return groups;
  }
}

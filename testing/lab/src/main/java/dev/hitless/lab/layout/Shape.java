package dev.hitless.lab.layout;

import dev.hitless.checker.model.Fabric;
import dev.hitless.lab.LabException;
import dev.hitless.lab.layout.Layout.ControllerSite;
import dev.hitless.lab.layout.Layout.HubSite;
import dev.hitless.lab.layout.Layout.SwitchGroup;
import dev.hitless.lab.process.Ports;
import dev.hitless.lab.process.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a person asks of a lab, from which its {@link Layout} follows.
 *
 * @param switchesPerProcess if empty, 1 while memory allows
 */
public record Shape(
    int controllers,
    String dataplane,
    OptionalInt switchesPerProcess,
    Map<String, List<Integer>> edgePorts,
    Halls halls) {
  private static final int PORTS_PER_CONTROLLER = 4;
  private static final long MEBIBYTE = 1 << 20;
  private static final long BYTES_PER_PROCESS_PAIR = 200 * MEBIBYTE;

  /** What is left of a whole lab's 32 GiB beside the controllers and the lab itself. */
  private static final long MAX_BYTES_FOR_PAIRS = 16_384 * MEBIBYTE;

  private static final int SHARED_PROCESSES = 10;

  /**
   * Where processes run. A host may be named several times, and in both lists.
   *
   * @param hubs if there are none, a hall's hubs run on the hosts of its switches
   * @param firstPort each host's ports count up from this one
   */
  public record Hosts(
      List<String> controllers, List<String> switches, List<String> hubs, int firstPort) {
    public Hosts(List<String> controllers, List<String> switches, int firstPort) {
      this(controllers, switches, List.of(), firstPort);
    }
  }

  public Shape {
    if (controllers < 1 || switchesPerProcess.orElse(1) < 1) {
      throw new LabException("--controllers and --switches-per-process must be 1 or more");
    }
  }

  public Shape(
      int controllers,
      String dataplane,
      OptionalInt switchesPerProcess,
      Map<String, List<Integer>> edgePorts) {
    this(controllers, dataplane, switchesPerProcess, edgePorts, Halls.NONE);
  }

  public Layout onThisMachine(LabDir dir, Fabric fabric) {
    Iterator<Integer> ports =
        Ports.claim(dir.root(), PORTS_PER_CONTROLLER * controllers + halls.hubCount()).iterator();
    int perProcess = perProcess(fabric.capacities().size());
    List<SwitchGroup> groups = new ArrayList<>();
    for (List<String> ids : split(fabric, perProcess)) {
      groups.add(
          new SwitchGroup(groups.size() + 1, Layout.LOOPBACK, 0, ids, halls.of(ids.getFirst())));
    }
    List<String> hosts = Stream.generate(() -> Layout.LOOPBACK).limit(controllers).toList();
    return new Layout(
        sites(hosts, _ -> ports.next()),
        hubs(groups, List.of(), _ -> ports.next()),
        groups,
        dataplane,
        perProcess,
        edgePorts,
        Geography.ONE_SITE);
  }

  /** The hosts decide the number of controllers. */
  public Layout across(Hosts hosts, Fabric fabric) {
    Map<String, Integer> used = new HashMap<>();
    ToIntFunction<String> nextPort =
        host -> hosts.firstPort() + used.merge(host, 1, Integer::sum) - 1;
    List<ControllerSite> sites = sites(hosts.controllers(), nextPort);
    int perProcess = perProcess(Math.ceilDiv(fabric.capacities().size(), hosts.switches().size()));
    List<List<String>> parts = split(fabric, perProcess);
    List<SwitchGroup> groups = new ArrayList<>();
    for (List<String> ids : parts) {
      String host = hosts.switches().get(groups.size() * hosts.switches().size() / parts.size());
      int port = hosts.firstPort() + used.getOrDefault(host, 0);
      used.merge(host, 1 + ids.size(), Integer::sum);
      groups.add(new SwitchGroup(groups.size() + 1, host, port, ids, halls.of(ids.getFirst())));
    }
    return new Layout(
        sites,
        hubs(groups, hosts.hubs(), nextPort),
        groups,
        dataplane,
        perProcess,
        edgePorts,
        Geography.ONE_SITE);
  }

  private int perProcess(int switches) {
    long room = Math.min(MAX_BYTES_FOR_PAIRS, availableBytes() / 2);
    boolean fits = switches * BYTES_PER_PROCESS_PAIR <= room;
    return switchesPerProcess.orElse(fits ? 1 : Math.ceilDiv(switches, SHARED_PROCESSES));
  }

  private static List<ControllerSite> sites(List<String> hosts, ToIntFunction<String> nextPort) {
    List<ControllerSite> sites = new ArrayList<>();
    for (String host : hosts) {
      sites.add(
          new ControllerSite(
              Role.CONTROLLER.processName(sites.size() + 1),
              host,
              nextPort.applyAsInt(host),
              nextPort.applyAsInt(host),
              nextPort.applyAsInt(host),
              nextPort.applyAsInt(host)));
    }
    return sites;
  }

  /** They take their own hosts in turn, or else those of their hall's switches. */
  private List<HubSite> hubs(
      List<SwitchGroup> groups, List<String> ownHosts, ToIntFunction<String> nextPort) {
    List<HubSite> hubs = new ArrayList<>();
    for (String hall : groups.stream().map(SwitchGroup::hall).distinct().toList()) {
      List<String> hosts =
          groups.stream()
              .filter(group -> group.hall().equals(hall))
              .map(SwitchGroup::host)
              .distinct()
              .toList();
      for (int place = 0; place < halls.hubs(); place++) {
        String host =
            ownHosts.isEmpty()
                ? hosts.get(place % hosts.size())
                : ownHosts.get(hubs.size() % ownHosts.size());
        hubs.add(
            new HubSite(
                Role.HUB.processName(hubs.size() + 1), hall, host, nextPort.applyAsInt(host)));
      }
    }
    return hubs;
  }

  private List<List<String>> split(Fabric fabric, int size) {
    return fabric.capacities().keySet().stream()
        .collect(Collectors.groupingBy(halls::of, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(ids -> deal(ids, size).stream())
        .toList();
  }

  /** Deals them out like cards, so that no process gets all the busy switches of one tier. */
  private static List<List<String>> deal(List<String> ids, int size) {
    int parts = Math.ceilDiv(ids.size(), size);
    return IntStream.range(0, parts)
        .mapToObj(
            part ->
                IntStream.iterate(part, i -> i < ids.size(), i -> i + parts)
                    .mapToObj(ids::get)
                    .toList())
        .toList();
  }

  private static long availableBytes() {
    try {
      return Files.readAllLines(Path.of("/proc/meminfo")).stream()
          .filter(line -> line.startsWith("MemAvailable:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      throw new LabException("the lab runs on Linux, and can't read /proc/meminfo", e);
    }
  }
}

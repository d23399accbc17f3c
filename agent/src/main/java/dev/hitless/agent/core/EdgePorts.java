package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.PeeringEntries;
import dev.hitless.agent.core.pipeline.PortEntries;
import dev.hitless.agent.core.ports.BridgeInterface;
import dev.hitless.agent.core.ports.PortBindings;
import dev.hitless.agent.core.ports.PortReleases;
import dev.hitless.agent.core.ports.PortReports;
import dev.hitless.agent.core.ports.PortUse;
import dev.hitless.agent.core.ports.StoredBindings;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Attachment;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.EdgePortList;
import dev.hitless.wire.agent.KnownPorts;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each port that has attachments on the interface that it is bound to, and closed to any
 * other. The bindings are stored in the switch, beside its interfaces, so they outlast the agent
 * and its disk. A switch that names no interfaces has none of this. A port whose attachment names
 * its interface needs no binding, and no note of its past.
 */
final class EdgePorts {
  private final Outbox outbox;
  private final Streams streams;
  private final InstalledTables tables;
  private final PortReleases releases;
  private final Set<Long> toldStreams = new HashSet<>();

  /**
   * Ports that have had their first attachment before, so that whatever has the number now may be
   * anybody's. Each is with the binding that it gets if none is stored.
   */
  private final Map<Integer, String> notNew = new HashMap<>();

  /** Stored bindings whose attachments went with no commit's write, as while the switch was off. */
  private final Map<Integer, String> ended = new HashMap<>();

  /** Ports that are {@link PortBindings#IN_DOUBT}, until that is stored. */
  private final Set<Integer> disputed = new HashSet<>();

  /** Ports that have got a first attachment since the bindings were last stored. */
  private final Map<Integer, PortUse.Arrival> arrivals = new HashMap<>();

  private Set<Integer> foundClosed = Set.of();
  private Event.@Nullable InterfacesRead bridge;
  private boolean hasInterfaces;
  private boolean mustRead;
  private boolean wentLast;
  private int level;
  private Set<Integer> linkPorts = Set.of();

  /**
   * Attachments that wait to be collected, on ports that have passed to another interface. Old
   * packets must not reach that. Such a port's binding is stored only once they have gone, so that
   * the next agent bars them too.
   */
  private List<Attachment> barred = List.of();

  private Set<Integer> handedOver = Set.of();

  /** What the next four were worked out for. Null if something else has changed since. */
  private @Nullable Set<Integer> decidedFor;

  private Map<Integer, String> decidedForIds = Map.of();
  private StoredBindings wantedBindings = StoredBindings.NONE;
  private Map<BridgeInterface, Integer> pinChanges = Map.of();
  private Set<Integer> missing = Set.of();
  private EdgePortList report = EdgePortList.getDefaultInstance();

  EdgePorts(Outbox outbox, Streams streams, InstalledTables tables) {
    this.outbox = outbox;
    this.streams = streams;
    this.tables = tables;
    releases = new PortReleases(tables);
  }

  void onInterfacesChanged() {
    hasInterfaces = true;
    mustRead = true;
  }

  void onCarrierChanged() {
    mustRead = hasInterfaces;
  }

  /** For whenever the other fixtures, which say where the links are, or the level may differ. */
  void follow(List<Flow> otherFixtures, int formatLevel) {
    if (hasInterfaces) {
      level = formatLevel;
      linkPorts = PortEntries.reservedBy(otherFixtures);
      decidedFor = null;
    }
  }

  /** These are the fixtures that an agent has found, or remembers. */
  void recall(List<Flow> fixtures) {
    PortEntries.divertedAmong(fixtures).forEach(this::doubt);
    foundClosed = PortEntries.closedAmong(fixtures);
  }

  /** The agent remembers attachments on those ports from its last connection. */
  void onRefill(Set<Integer> ports) {
    if (level != DriftRepair.NO_LEVEL) {
      ports.forEach(this::doubt);
      ports.forEach(port -> arrivals.put(port, PortUse.Arrival.REFILLED));
    }
  }

  private void doubt(int port) {
    notNew.putIfAbsent(port, PortBindings.AWAITS);
  }

  /**
   * A port in use, to which that write rolls back an attachment that was made for another
   * interface. To close it would let one tenant cut another off. An automatic rollback closes it
   * all the same, since its tenant still had the port when the window began.
   */
  Optional<Integer> takenFrom(InstalledSlice held, InstalledSlice next, Write write) {
    return enteredAsStranger(held, next, write).stream()
        .filter(write.getKnownPorts().getRolledBackList()::contains)
        .filter(_ -> !write.getRollsBack())
        .filter(
            port ->
                tables.edgePorts().contains(port)
                    || write.getKnownPorts().getUsedList().contains(port))
        .findFirst();
  }

  /** A free port that the write adds, and whose moved interface another's rollback may need. */
  Optional<Integer> keptFrom(InstalledSlice next, Write write) {
    if (bridge == null || !isOn(bridge) || write.getKnownPorts().getReturningCount() == 0) {
      return Optional.empty();
    }
    var use = new PortUse(write, next.live());
    StoredBindings stored = bridge.bindings();
    PortBindings now = resolve(bridge, tables.edgePorts());
    return next.claims().stream()
        .filter(claim -> claim.interfaceId().isEmpty())
        .map(Attachment::port)
        .filter(use::isKeptForAnother)
        .filter(port -> !tables.edgePorts().contains(port) && !stored.present().containsKey(port))
        .filter(port -> now.hasFree(stored.lastOf(port)) && !now.isAt(port, stored.lastOf(port)))
        .findFirst();
  }

  /** A write is about to be made. Returns the ports that it must {@link #dispute}. */
  Set<Integer> onAttaching(InstalledSlice held, InstalledSlice next, Write write) {
    Set<Integer> ports = enteredAsStranger(held, next, write);
    if (bridge != null && !ports.isEmpty()) {
      decidedFor = null;
      var use = new PortUse(write, next.live());
      StoredBindings stored = bridge.bindings();
      KnownPorts known = write.getKnownPorts();
      ports.removeIf(
          port ->
              known.getRolledBackList().contains(port)
                  ? write.getRollsBack()
                      && stored.mayBeUnchanged(port)
                      && !known.getPassedOnList().contains(port)
                  : (!use.isPutBack(port) && !(use.wasTakenUnseen(port) && keepsItsMachine(port)))
                      || (use.isRefilled(port) && stored.awaitsRefill(port, write.getTenant())));
    }
    return ports;
  }

  /**
   * The ports at which that write gives its tenant an interface that only others have had. Where
   * the switch has yet to note whose it is, the ledger's word counts.
   */
  private Set<Integer> enteredAsStranger(InstalledSlice held, InstalledSlice next, Write write) {
    var ports = new TreeSet<Integer>();
    if (bridge == null || !isOn(bridge)) {
      return ports;
    }
    next.claims().stream()
        .filter(claim -> claim.interfaceId().isEmpty())
        .filter(next::isCurrent)
        .forEach(claim -> ports.add(claim.port()));
    held.claims().stream().filter(held::isCurrent).forEach(claim -> ports.remove(claim.port()));
    StoredBindings stored = bridge.bindings();
    List<Integer> passedOn = write.getKnownPorts().getPassedOnList();
    ports.removeIf(
        port ->
            !isStranger(stored, port, write.getTenant())
                && (!passedOn.contains(port) || stored.keepsItsLast(port)));
    return ports;
  }

  /**
   * Whether the port's last machine is still plugged into it. Nobody could unplug that while the
   * switch was isolated, so the commit that has passed the port on says nothing of it.
   */
  private boolean keepsItsMachine(int port) {
    return bridge != null && machinesAt(port).anyMatch(bridge.bindings().lastOf(port)::equals);
  }

  /** The interfaces with an id that have that number or ask for it, as a binding names them. */
  private Stream<String> machinesAt(int number) {
    return Objects.requireNonNull(bridge).interfaces().stream()
        .filter(each -> each.number() == number || each.requested() == number)
        .filter(each -> !each.id().isEmpty())
        .map(BridgeInterface::identity);
  }

  private boolean isStranger(StoredBindings stored, int port, int tenant) {
    return Feature.NOTED_PORT_TENANTS.isOnAt(level)
        ? stored.mayBeAnothers(port, tenant)
        : stored.isAnothers(port, tenant);
  }

  /** They serve nobody from now on. */
  void dispute(Set<Integer> ports) {
    disputed.addAll(ports);
  }

  /** A write is about to change which ports have attachments. */
  void onPortsAdded(Set<Integer> before, Set<Integer> after, PortUse use) {
    if (bridge == null || !isOn(bridge)) {
      return;
    }
    StoredBindings stored = bridge.bindings();
    Map<Integer, String> stale = stored.used();
    stale.keySet().removeIf(port -> before.contains(port) || !use.isFree(port));
    ended.putAll(stale);
    decidedFor = null;
    var added = new TreeSet<>(after);
    added.removeAll(before);
    notNew.keySet().removeAll(added);
    added.removeAll(tables.interfaceIds().keySet());
    PortBindings others = resolve(bridge, before);
    for (int port : added) {
      arrivals.put(port, use.arrivalAt(port));
      boolean isGivenAway = use.isKeptForAnother(port) && others.isAskedFor(port);
      if (isGivenAway || (use.comesBack(port) && others.isTaken(stored.lastOf(port)))) {
        doubt(port);
      } else if (use.comesBack(port)) {
        notNew.put(port, stored.lastOf(port));
      } else if (use.wasTakenUnseen(port) && machinesAt(port).findAny().isPresent()) {
        // Its caller can't have seen who has the number, so the interface must ask for it.
        doubt(port);
      } else if (use.isUsed(port)
          || (stored.hadMoved(port) && others.hasFree(stored.lastOf(port)))) {
        // In the second case, a file that is applied again may mean either interface.
        doubt(port);
      }
    }
  }

  /** Those fixtures, with these in place of any others. */
  List<Flow> addTo(List<Flow> fixtures) {
    var all = new ArrayList<>(fixtures);
    all.removeIf(flow -> PeeringEntries.isAt(flow) || (bridge != null && PortEntries.isAt(flow)));
    all.addAll(entriesFor(tables.edgePorts(), tables.interfaceIds()));
    return all;
  }

  /** A write that changes the ports in use has the difference of these in its bundle. */
  List<Flow> entriesFor(Set<Integer> portsInUse, Map<Integer, String> ids) {
    List<Flow> entries = PeeringEntries.of(ids);
    if (bridge == null || !isOn(bridge)) {
      return entries;
    }
    PortBindings bindings = resolve(bridge, portsInUse, ids);
    var routes = new TreeMap<Integer, PortEntries.Route>();
    for (int port : withoutLinks(portsInUse)) {
      List<BridgeInterface> serving = bindings.serving(port);
      routes.put(
          port,
          new PortEntries.Route(
              serving.stream().map(BridgeInterface::number).toList(),
              serving.stream().anyMatch(each -> each.role() == BridgeInterface.Role.BALANCED),
              bindings.takesPackets(port)));
    }
    var all = new ArrayList<>(entries);
    all.addAll(PortEntries.of(routes));
    barred.forEach(place -> all.add(PortEntries.barring(place)));
    return all;
  }

  /** Until then, a port's number may be another tenant's interface. */
  boolean knowsInterfaces() {
    return !hasInterfaces || bridge != null;
  }

  /** Out of an interface that serves the port, if it has any. */
  void send(int port, byte[] frame) {
    Stream<Integer> numbers =
        bridge == null || !isOn(bridge)
            ? Stream.of(port)
            : resolve(bridge, tables.edgePorts()).serving(port).stream()
                .filter(BridgeInterface::hasCarrier)
                .map(BridgeInterface::number);
    numbers
        .findFirst()
        .ifPresent(
            number -> outbox.emit(new Effect.SendFrames(List.of(new PortFrame(number, frame)))));
  }

  /** The switch has taken that write. */
  void onWritten(InstalledSlice before, InstalledSlice after, Write write) {
    if (bridge == null || !isOn(bridge)) {
      return;
    }
    if (!write.getBackground() || write.getLatePortsCount() > 0) {
      var use = new PortUse(write, after.live());
      releases.onCommit(
          before, after, each -> missing.contains(each.port()) && use.isNewcomer(each));
    }
    mustRead |=
        !handedOver.isEmpty()
            && Stream.concat(before.claims().stream(), after.claims().stream())
                .anyMatch(claim -> handedOver.contains(claim.port()));
  }

  /**
   * Returns whether it has started a request. Interfaces that keep changing get every other turn,
   * unless nothing else wants it.
   */
  boolean takeTurn(DriftRepair driftRepair) {
    if (!hasInterfaces) {
      return false;
    }
    if (bridge != null
        && isOn(bridge)
        && !(tables.edgePorts().equals(decidedFor)
            && tables.interfaceIds().equals(decidedForIds))) {
      decide(bridge);
    }
    boolean mustStore =
        bridge != null
            && (!releases.isEmpty()
                || !releases.notes().equals(bridge.bindings().newcomers())
                || !ended.isEmpty()
                || !disputed.isEmpty()
                || !wantedBindings.equals(bridge.bindings()));
    mustRead |= !pinChanges.isEmpty();
    wentLast = mustStore || (mustRead && !wentLast);
    if (wentLast) {
      refresh(driftRepair);
    }
    return wentLast;
  }

  /** Takes a turn that nothing else has, and tells how the ports are to whoever has not heard. */
  void endTurn(DriftRepair driftRepair) {
    if (mustRead && outbox.isIdle()) {
      takeTurn(driftRepair);
    }
    if (bridge != null && isOn(bridge) && pinChanges.isEmpty()) {
      streams.tellOnce(() -> Report.newBuilder().setEdgePorts(report).build(), toldStreams);
    }
  }

  /**
   * Nothing is bound by an earlier reading: an operator may just have plugged something in. No pin
   * is taken away before the tables have closed the number that its interface is waiting for.
   */
  private void refresh(DriftRepair driftRepair) {
    mustRead = false;
    Set<Flow> before = Set.copyOf(driftRepair.fixtures());
    Runnable rewrite =
        () -> {
          if (!before.equals(Set.copyOf(driftRepair.fixtures()))) {
            driftRepair.rewriteFixtures();
          }
        };
    ask(
        new Effect.SyncInterfaces(StoredBindings.NONE, StoredBindings.NONE, Map.of()),
        now -> {
          StoredBindings next = wantedBindings.after(releases);
          ended.clear();
          disputed.clear();
          arrivals.clear();
          var pins = new LinkedHashMap<>(pinChanges);
          if (pins.containsValue(0) && !before.equals(Set.copyOf(driftRepair.fixtures()))) {
            pins.values().removeIf(pin -> pin == 0);
          }
          if (next.equals(now.bindings()) && pins.isEmpty()) {
            rewrite.run();
          } else {
            ask(new Effect.SyncInterfaces(now.bindings(), next, pins), _ -> rewrite.run());
          }
        });
  }

  private void ask(Effect.Request request, Consumer<Event.InterfacesRead> then) {
    outbox.ask(
        request,
        Event.InterfacesRead.class,
        now -> {
          if (bridge == null) {
            releases.recall(now.bindings().newcomers());
            recallDisputes(now.bindings());
          }
          bridge = now;
          notNew.replaceAll(
              (port, last) ->
                  now.bindings().present().containsKey(port) ? PortBindings.AWAITS : last);
          wantedBindings = now.bindings();
          pinChanges = Map.of();
          decidedFor = null;
          if (isOn(now)) {
            findHandovers(now);
            decide(now);
          }
          then.accept(now);
        });
  }

  /** The last agent may have died between closing a port and storing why. */
  private void recallDisputes(StoredBindings stored) {
    foundClosed.stream()
        .filter(
            port -> tables.tenantsAt(port).stream().anyMatch(each -> stored.isAnothers(port, each)))
        .forEach(disputed::add);
  }

  private void findHandovers(Event.InterfacesRead now) {
    PortBindings bindings = resolve(now, tables.edgePorts());
    barred =
        tables.edgePorts().stream()
            .filter(port -> PortBindings.AWAITS.equals(now.bindings().present().get(port)))
            .filter(port -> !bindings.serving(port).isEmpty())
            .flatMap(tables::attachmentsAt)
            .filter(place -> !tables.isCurrent(place))
            .toList();
    handedOver = barred.stream().map(Attachment::port).collect(Collectors.toSet());
  }

  private void decide(Event.InterfacesRead known) {
    decidedFor = Set.copyOf(tables.edgePorts());
    PortBindings bindings = resolve(known, decidedFor);
    decidedForIds = tables.interfaceIds();
    Set<Integer> numbered = withoutLinks(decidedFor);
    numbered.removeAll(decidedForIds.keySet());
    var wanted = new TreeMap<>(bindings.bindings());
    wanted.keySet().removeAll(decidedForIds.keySet());
    handedOver.forEach(port -> wanted.replace(port, PortBindings.AWAITS));
    StoredBindings stored = known.bindings();
    // Only while no port shows that numbers have changed, or that the database was lost.
    if (stored.last().isEmpty()
        && bindings.showsNoRenumbering()
        && decidedFor.stream().anyMatch(stored.present()::containsKey)) {
      stored = stored.withFirstNotes(known.interfaces());
    }
    wantedBindings = stored.with(wanted, numbered, bindings, arrivals, tables::tenantsAt, level);
    pinChanges = bindings.pinChanges();
    missing = new TreeSet<>(numbered);
    missing.removeIf(port -> !bindings.serving(port).isEmpty());
    releases.forgetUnless(missing::contains);
    EdgePortList now = PortReports.of(withoutLinks(decidedFor), bindings, decidedForIds);
    if (!now.equals(report)) {
      report = now;
      toldStreams.clear();
    }
  }

  /**
   * Until its first survey an agent binds no port anew, but keeps up the bindings that it finds.
   */
  private boolean isOn(Event.InterfacesRead known) {
    return level != DriftRepair.NO_LEVEL
        || !known.bindings().present().isEmpty()
        || !notNew.isEmpty()
        || !tables.interfaceIds().isEmpty();
  }

  private PortBindings resolve(Event.InterfacesRead known, Set<Integer> portsInUse) {
    return resolve(known, portsInUse, tables.interfaceIds());
  }

  private PortBindings resolve(
      Event.InterfacesRead known, Set<Integer> portsInUse, Map<Integer, String> ids) {
    var stored = new TreeMap<>(known.bindings().present());
    ended.forEach(stored::remove);
    disputed.forEach(port -> stored.put(port, PortBindings.IN_DOUBT));
    portsInUse.forEach(port -> stored.computeIfAbsent(port, notNew::get));
    var bindings =
        new PortBindings(
            known.interfaces().stream().filter(each -> !linkPorts.contains(each.number())).toList(),
            stored,
            withoutLinks(portsInUse),
            ids,
            Feature.INTERFACE_ORIGINS.isOnAt(level));
    return tables.hasSuccessions() ? bindings.sharing(tables::entranceOf) : bindings;
  }

  private Set<Integer> withoutLinks(Set<Integer> ports) {
    var edges = new TreeSet<>(ports);
    edges.removeAll(linkPorts);
    return edges;
  }
}

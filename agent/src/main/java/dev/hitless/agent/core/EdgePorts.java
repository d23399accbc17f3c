package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.PeeringEntries;
import dev.hitless.agent.core.pipeline.PortEntries;
import dev.hitless.agent.core.ports.BridgeInterface;
import dev.hitless.agent.core.ports.PortBars;
import dev.hitless.agent.core.ports.PortBindings;
import dev.hitless.agent.core.ports.PortReleases;
import dev.hitless.agent.core.ports.PortReports;
import dev.hitless.agent.core.ports.PortUse;
import dev.hitless.agent.core.ports.ReturningAttachments;
import dev.hitless.agent.core.ports.StoredBindings;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.EdgePortList;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Tenure;
import dev.hitless.wire.agent.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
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
  private final PortBars bars;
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

  /** Those that writes have named, and that wait for a new reading of the interfaces. */
  private final Set<Tenure> missedTenures = new LinkedHashSet<>();

  private Mark newestMark = Mark.getDefaultInstance();
  private Set<Integer> foundClosed = Set.of();
  private Set<Integer> foundBarred = Set.of();
  private Event.@Nullable InterfacesRead bridge;
  private boolean hasInterfaces;
  private boolean mustRead;
  private boolean wentLast;
  private int level;

  /** As {@link Feature#SEALED_NUMBERS}. Until the first survey, the tables tell. */
  private boolean sealsAll;

  private Set<Integer> linkPorts = Set.of();

  /**
   * Attachments that wait to be collected, on ports that have passed to another interface. Old
   * packets must not reach that. Such a port's binding is stored only once they have gone, so that
   * the next agent bars them too.
   */
  private List<Attachment> barred = List.of();

  private Set<Integer> handedOver = Set.of();

  /** What the next five were worked out for. Null if something else has changed since. */
  private @Nullable Set<Integer> decidedFor;

  private Map<Integer, String> decidedForIds = Map.of();
  private StoredBindings wantedBindings = StoredBindings.NONE;
  private Map<BridgeInterface, Integer> pinChanges = Map.of();
  private Map<BridgeInterface, Boolean> sealChanges = Map.of();
  private Set<Integer> missing = Set.of();
  private EdgePortList report = EdgePortList.getDefaultInstance();

  EdgePorts(Outbox outbox, Streams streams, InstalledTables tables) {
    this.outbox = outbox;
    this.streams = streams;
    this.tables = tables;
    bars = new PortBars(tables);
    releases = new PortReleases(tables, bars);
  }

  /** That of an order which has passed the fence. */
  void hear(Mark mark) {
    newestMark = InstalledTables.isNewer(mark, newestMark) ? mark : newestMark;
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
      sealsAll |= Feature.SEALED_NUMBERS.isOnAt(level);
      linkPorts = PortEntries.reservedBy(otherFixtures);
      decidedFor = null;
    }
  }

  /** These are the fixtures that an agent has found, or remembers. */
  void recall(List<Flow> fixtures) {
    PortEntries.divertedAmong(fixtures).forEach(this::doubt);
    sealsAll |= PortEntries.areOfLevel14(fixtures);
    foundClosed = PortEntries.closedAmong(fixtures);
    foundBarred = PortEntries.doubtedAmong(fixtures);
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
   * interface. An automatic rollback is made all the same, and that attachment is not served.
   */
  Optional<Integer> takenFrom(InstalledSlice held, InstalledSlice next, Write write) {
    if (write.getRollsBack() || write.getKnownPorts().getRolledBackCount() == 0) {
      return Optional.empty();
    }
    return judging(held, next, write).stream()
        .flatMap(returning -> returning.enteredAsStranger().stream())
        .filter(write.getKnownPorts().getRolledBackList()::contains)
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
    if (!(judging(held, next, write).orElse(null) instanceof ReturningAttachments returning)) {
      return Set.of();
    }
    SortedSet<Integer> strange = returning.enteredAsStranger();
    if (strange.isEmpty()) {
      return strange;
    }
    decidedFor = null;
    return returning.doubtful(strange);
  }

  private Optional<ReturningAttachments> judging(
      InstalledSlice held, InstalledSlice next, Write write) {
    return Optional.ofNullable(bridge)
        .filter(this::isOn)
        .map(
            known ->
                new ReturningAttachments(
                    write, held, next, known.interfaces(), known.bindings(), level));
  }

  /** The ports' notes and their report may then differ too. */
  void onAttachmentsChanged() {
    decidedFor = null;
  }

  /** Whether that tenant's write may change the ports' entries though it changes no port. */
  boolean hasBarsBeside(int tenant) {
    return bars.mayConcern(tenant);
  }

  /** Those of the ports that have an attachment which is not barred. */
  Set<Integer> unbarred(Set<Integer> ports) {
    var rest = new TreeSet<>(ports);
    rest.removeAll(bars.wholePorts());
    return rest;
  }

  /** The tables have just taken that write, whose tenant those ports must not serve. */
  void dispute(Set<Integer> ports, InstalledSlice held, InstalledSlice next, Write write) {
    var use = new PortUse(write, next.live());
    judging(held, next, write).stream()
        .flatMap(returning -> returning.entered().stream())
        .filter(port -> !use.isPutBack(port) && !use.isRolledBack(port))
        .forEach(port -> bars.lift(port, write.getTenant()));
    if (Feature.BARRED_TENANTS.isOnAt(level)) {
      ports.forEach(port -> bars.add(port, write.getTenant()));
    } else {
      disputed.addAll(ports);
    }
  }

  /** The tables have just taken that write, which changes the ports that are {@link #unbarred}. */
  void onPortsAdded(
      Set<Integer> before,
      Set<Integer> after,
      InstalledSlice held,
      InstalledSlice next,
      Write write) {
    if (!(judging(held, next, write).orElse(null) instanceof ReturningAttachments returning)) {
      return;
    }
    var use = new PortUse(write, next.live());
    StoredBindings stored = returning.stored();
    Map<Integer, String> stale = stored.used();
    stale.keySet().removeIf(port -> before.contains(port) || !use.isFree(port));
    ended.putAll(stale);
    decidedFor = null;
    var added = new TreeSet<>(after);
    added.removeAll(before);
    notNew.keySet().removeAll(added);
    added.removeAll(tables.interfaceIds().keySet());
    PortBindings all = resolve(Objects.requireNonNull(bridge), before);
    for (int port : added) {
      PortBindings others = withoutThoseFollowedBy(port, before).orElse(all);
      arrivals.put(port, use.arrivalAt(port));
      boolean isGivenAway = use.isKeptForAnother(port) && others.isAskedFor(port);
      if (isGivenAway || (use.comesBack(port) && others.isTaken(stored.lastOf(port)))) {
        doubt(port);
      } else if (use.comesBack(port)) {
        notNew.put(port, stored.lastOf(port));
      } else if (use.wasTakenUnseen(port) && returning.hasMachineAt(port)) {
        // Its caller can't have seen who has the number, so the interface must ask for it.
        doubt(port);
      } else if (use.isUsed(port)
          || (stored.hadMoved(port) && others.hasFree(stored.lastOf(port)))) {
        // In the second case, a file that is applied again may mean either interface.
        doubt(port);
      }
    }
  }

  /**
   * Empty unless that port takes the place of named ones, whose interfaces are then free for it.
   */
  private Optional<PortBindings> withoutThoseFollowedBy(int port, Set<Integer> portsInUse) {
    if (!tables.hasSuccessions()) {
      return Optional.empty();
    }
    var ids = new HashMap<>(tables.interfaceIds());
    ids.replaceAll((named, id) -> tables.areSuccessive(port, named) ? InterfaceIds.NONE : id);
    return Optional.of(resolve(Objects.requireNonNull(bridge), portsInUse, ids));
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
    List<Flow> entries = PeeringEntries.of(ids, tables::admitsUntagged);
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
              bindings.takesPackets(port),
              bindings.isSealed(port) && (sealsAll || bindings.isNamed(port))));
    }
    var all = new ArrayList<>(entries);
    all.addAll(PortEntries.of(routes, sealsAll));
    barred.forEach(place -> all.add(PortEntries.barring(place)));
    for (Attachment place : bars.attachments()) {
      if (routes.get(place.port()) instanceof PortEntries.Route route) {
        all.addAll(PortEntries.doubting(place, route.numbers()));
      }
    }
    return all;
  }

  /** Until then, a port's number may be another tenant's interface. */
  boolean knowsInterfaces() {
    return !hasInterfaces || bridge != null;
  }

  /** Out of an interface that serves the frame's attachment, if it has any. */
  void send(int port, byte[] frame) {
    int tag = (int) Headers.of(frame).get(Field.VLAN_VID) & ~Field.VLAN_PRESENT;
    if (bars.has(new Attachment(port, tag == 0 ? Attachment.UNTAGGED : tag, Attachment.NO_MAC))) {
      return;
    }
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
    write.getMissedTenuresList().stream()
        .filter(bridge.bindings()::hasMissed)
        .forEach(missedTenures::add);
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
                || !bars.notes(bridge.bindings().present()).equals(bridge.bindings().bars())
                || !missedTenures.isEmpty()
                || !ended.isEmpty()
                || !disputed.isEmpty()
                || !wantedBindings.equals(bridge.bindings()));
    mustRead |= !pinChanges.isEmpty() || !sealChanges.isEmpty();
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
        new Effect.SyncInterfaces(StoredBindings.NONE, StoredBindings.NONE, Map.of(), Map.of()),
        now -> {
          StoredBindings next = withMissedTenures(wantedBindings).after(releases, bars);
          ended.clear();
          disputed.clear();
          arrivals.clear();
          var pins = new LinkedHashMap<>(pinChanges);
          if (pins.containsValue(0) && !before.equals(Set.copyOf(driftRepair.fixtures()))) {
            pins.values().removeIf(pin -> pin == 0);
          }
          if (next.equals(now.bindings()) && pins.isEmpty() && sealChanges.isEmpty()) {
            rewrite.run();
          } else {
            ask(
                new Effect.SyncInterfaces(now.bindings(), next, pins, sealChanges),
                _ -> rewrite.run());
          }
        });
  }

  /** Such an attachment was added anew, so an interface that has gone was not meant for it. */
  private StoredBindings withMissedTenures(StoredBindings wanted) {
    StoredBindings heard = wanted;
    for (Tenure tenure : missedTenures) {
      if (wanted.hasMissed(tenure)) {
        heard = heard.hearing(tenure);
        if (missing.contains(Attachment.portOf(tenure.getPlace()))) {
          releases.onRetaken(tenure.getPlace());
        }
      }
    }
    missedTenures.clear();
    return heard;
  }

  private void ask(Effect.Request request, Consumer<Event.InterfacesRead> then) {
    outbox.ask(
        request,
        Event.InterfacesRead.class,
        now -> {
          if (bridge == null) {
            releases.recall(now.bindings().newcomers());
            bars.recall(now.bindings(), foundBarred);
            recallDisputes(now.bindings());
          }
          bars.liftWhereBoundByHand(now.bindings());
          bridge = now;
          notNew.replaceAll(
              (port, last) ->
                  now.bindings().present().containsKey(port) ? PortBindings.AWAITS : last);
          wantedBindings = now.bindings();
          pinChanges = Map.of();
          sealChanges = Map.of();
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
            port -> servedTenantsAt(port).stream().anyMatch(each -> stored.isAnothers(port, each)))
        .forEach(disputed::add);
  }

  private Set<Integer> servedTenantsAt(int port) {
    var tenants = new HashSet<>(tables.tenantsAt(port));
    tenants.removeIf(tenant -> bars.has(port, tenant));
    return tenants;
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
    numbered.removeIf(bindings::isNamed);
    var wanted = new TreeMap<>(bindings.bindings());
    wanted.keySet().removeIf(bindings::isNamed);
    handedOver.forEach(port -> wanted.replace(port, PortBindings.AWAITS));
    StoredBindings stored = known.bindings();
    // Only while no port shows that numbers have changed, or that the database was lost.
    if (stored.last().isEmpty()
        && bindings.showsNoRenumbering()
        && decidedFor.stream().anyMatch(stored.present()::containsKey)) {
      stored = stored.withFirstNotes(known.interfaces());
    }
    hear(tables.newestMark());
    wantedBindings =
        stored
            .with(wanted, numbered, bindings, arrivals, this::servedTenantsAt, level)
            .withPastsSince(stored, numbered, bindings, tables::hasUntagged, newestMark);
    pinChanges = bindings.pinChanges();
    sealChanges = bindings.sealChanges(known.interfaces(), sealsAll);
    missing = new TreeSet<>(numbered);
    missing.removeIf(port -> !bindings.serving(port).isEmpty());
    releases.forgetUnless(missing::contains);
    EdgePortList now =
        PortReports.of(withoutLinks(decidedFor), bindings, decidedForIds, bars.attachments());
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
    var named = new HashMap<>(ids);
    bars.wholePorts().forEach(port -> named.put(port, InterfaceIds.NONE));
    var bindings =
        new PortBindings(
            known.interfaces().stream().filter(each -> !linkPorts.contains(each.number())).toList(),
            stored,
            withoutLinks(portsInUse),
            named,
            level,
            tables::areSuccessive);
    return tables.hasSuccessions() ? bindings.sharing(tables::admitsUntagged) : bindings;
  }

  private Set<Integer> withoutLinks(Set<Integer> ports) {
    var edges = new TreeSet<>(ports);
    edges.removeAll(linkPorts);
    return edges;
  }
}

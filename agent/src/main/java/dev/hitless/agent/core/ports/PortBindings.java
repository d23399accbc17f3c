package dev.hitless.agent.core.ports;

import dev.hitless.agent.core.ports.BridgeInterface.Role;
import dev.hitless.agent.core.ports.BridgeInterface.Seal;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Peering;
import dev.hitless.protocol.Feature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/**
 * Decides which interfaces serve each port that has attachments.
 *
 * <p>A port is bound to the interface that has its number when it is first used, and from then on
 * the number no longer matters. If no free interface has it then, the port {@link #AWAITS} one that
 * asks for that number, since a switch hands out free numbers to anybody.
 */
public final class PortBindings {
  /** In place of an interface's name. */
  public static final String AWAITS = "";

  /** Likewise, for a port that only an operator can bind. */
  public static final String IN_DOUBT = "(unknown)";

  private final Map<Integer, BridgeInterface> byNumber = new HashMap<>();
  private final Map<Integer, BridgeInterface> byRequest = new HashMap<>();
  private final Map<String, List<BridgeInterface>> byName = new HashMap<>();
  private final Map<String, List<BridgeInterface>> byGroup = new HashMap<>();
  private final Map<String, List<BridgeInterface>> byId = new HashMap<>();
  private final Set<Integer> inUse;
  private final Set<Integer> named;
  private final int level;
  private final BiPredicate<Integer, Integer> areSuccessive;
  private final SortedMap<Integer, String> bindings;
  private final Set<Integer> onlyDelivering = new HashSet<>();
  private Map<Integer, List<BridgeInterface>> serving;

  /**
   * @param interfaces without those at a link's port
   * @param ids by port, what its attachment names in place of a stored binding; empty if in doubt.
   *     No interface serves a peering
   * @param level says how much of its {@link Origin} a binding by name is to get
   * @param areSuccessive given a port and a named one, whether they take each other's place, and so
   *     may share an interface
   */
  public PortBindings(
      List<BridgeInterface> interfaces,
      Map<Integer, String> stored,
      Set<Integer> inUse,
      Map<Integer, String> ids,
      int level,
      BiPredicate<Integer, Integer> areSuccessive) {
    named = ids.keySet();
    this.level = level;
    this.areSuccessive = areSuccessive;
    this.inUse = new TreeSet<>(inUse);
    for (BridgeInterface each : interfaces) {
      byNumber.put(each.number(), each);
      byRequest.merge(
          each.requested(),
          each,
          (one, other) -> other.number() == other.requested() ? other : one);
      byGroup.computeIfAbsent(each.group(), _ -> new ArrayList<>()).add(each);
      for (String name : new TreeSet<>(List.of(each.name(), each.identity()))) {
        byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(each);
      }
      if (!each.id().isEmpty()) {
        byId.computeIfAbsent(each.id(), _ -> new ArrayList<>()).add(each);
      }
    }
    bindings = new TreeMap<>(stored);
    ids.forEach(
        (port, id) ->
            bindings.put(port, id.isEmpty() || Peering.isId(id) ? IN_DOUBT : bindingTo(id)));
    List<Integer> numbered = this.inUse.stream().filter(port -> !named.contains(port)).toList();
    numbered.forEach(this::followToNewBridge);
    serving = resolve();
    numbered.forEach(this::bindIfUnbound);
    serving = resolve();
    numbered.forEach(this::nameDurably);
    serving = resolve();
  }

  /**
   * Lets an interface serve all ports that take each other's place.
   *
   * @param admits whether packets enter by that named port, and so by none of the others
   */
  public PortBindings sharing(IntPredicate admits) {
    for (int port : new TreeSet<>(named)) {
      if (!serving(port).isEmpty()) {
        continue;
      }
      List<BridgeInterface> wanted =
          called(bindings.getOrDefault(port, AWAITS)).stream().min(bestFor(port)).stream().toList();
      List<Integer> others = wanted.isEmpty() ? List.of() : portsServedBy(wanted.getFirst());
      if (!others.isEmpty()
          && others.stream()
              .allMatch(
                  other -> serving(other).equals(wanted) && areSuccessive.test(other, port))) {
        serving.put(port, wanted);
        onlyDelivering.addAll(admits.test(port) ? others : List.of(port));
      }
    }
    return this;
  }

  private List<Integer> portsServedBy(BridgeInterface one) {
    return serving.keySet().stream().filter(port -> serving(port).contains(one)).toList();
  }

  /** False for a port that {@link #sharing} leaves only its deliveries. */
  public boolean takesPackets(int port) {
    return !onlyDelivering.contains(port);
  }

  private String bindingTo(String id) {
    String ofItsPatch = InterfaceIds.OF_A_PATCH + id;
    return BridgeInterface.BY_ID + (byId.containsKey(ofItsPatch) ? ofItsPatch : id);
  }

  /** Whether its attachment names its interface, whose number then doesn't matter. */
  public boolean isNamed(int port) {
    return named.contains(port);
  }

  /** As they should be stored. Those of ports without attachments stay: a refill may bring some. */
  public SortedMap<Integer, String> bindings() {
    return bindings;
  }

  /** The preferred one first. Empty if the port must be closed. */
  public List<BridgeInterface> serving(int port) {
    return serving.getOrDefault(port, List.of());
  }

  /** The interfaces that have a carrier and the id by which the port is bound, and serve none. */
  public List<BridgeInterface> unservedTwinsOf(int port) {
    return serving(port).isEmpty()
        ? List.of()
        : called(bindings.getOrDefault(port, AWAITS)).stream()
            .filter(each -> each.hasCarrier() && !serving(port).contains(each))
            .filter(each -> portsServedBy(each).isEmpty())
            .toList();
  }

  public Optional<BridgeInterface> holderOf(int number) {
    return Optional.ofNullable(byNumber.get(number));
  }

  /** Whether that interface, or a member of that bond, has the number. */
  public boolean isAt(int number, String binding) {
    return holderOf(number).filter(it -> it.answersTo(binding)).isPresent();
  }

  public boolean isAskedFor(int number) {
    return byRequest.containsKey(number);
  }

  /** Whether the bridge has an interface or a bond of that name which serves no port. */
  public boolean hasFree(String binding) {
    return meantBy(binding).stream()
        .anyMatch(each -> serving.values().stream().noneMatch(all -> all.contains(each)));
  }

  /** Whether some port is bound to that name, or served by what has it. */
  public boolean isTaken(String binding) {
    return bindings.containsValue(binding) || (!meantBy(binding).isEmpty() && !hasFree(binding));
  }

  private List<BridgeInterface> meantBy(String binding) {
    List<BridgeInterface> called = called(binding);
    return called.isEmpty() ? inGroup(binding) : called;
  }

  /** A word that names an interface or a bond is never taken for an id. */
  private List<BridgeInterface> called(String binding) {
    String name = Origin.nameIn(binding);
    return (byName.containsKey(name) || byGroup.containsKey(name) ? byName : byId)
        .getOrDefault(name, List.of()).stream().filter(each -> each.isCalled(binding)).toList();
  }

  private List<BridgeInterface> inGroup(String binding) {
    return byGroup.getOrDefault(Origin.nameIn(binding), List.of()).stream()
        .filter(each -> each.isInGroup(binding))
        .toList();
  }

  /** Whether each port in use has its own interface at its number, or is missing and unclaimed. */
  public boolean showsNoRenumbering() {
    return inUse.stream()
        .allMatch(
            port ->
                isNamed(port)
                    || holderOf(port).map(serving(port)::contains).orElse(serving(port).isEmpty()));
  }

  /** Whether some member of that interface's bond doesn't serve the port. */
  public boolean splitsBond(int port) {
    return serving(port).stream().anyMatch(each -> !serving(port).containsAll(bondOf(each)));
  }

  /**
   * The interfaces whose pins must change, each with its new one. A switch takes a number from its
   * holder and gives it to whoever asks, unless the holder asks for it too, and then does so as
   * soon as the holder goes. So both the holder of a number in service and its rivals are pinned
   * where they are.
   */
  public Map<BridgeInterface, Integer> pinChanges() {
    var inService = new HashSet<Integer>();
    inUse.forEach(port -> serving(port).forEach(each -> inService.add(each.number())));
    var changes = new LinkedHashMap<BridgeInterface, Integer>();
    for (BridgeInterface each : byNumber.values()) {
      int pin = needsPin(each, inService) ? each.number() : 0;
      if (pin != each.pin()) {
        changes.put(each, pin);
      }
    }
    return changes;
  }

  /**
   * Those of the bridge's interfaces whose {@link Seal} must be set, or else removed.
   *
   * @param sealsAll whether those of numbered ports get one too
   */
  public Map<BridgeInterface, Boolean> sealChanges(List<BridgeInterface> all, boolean sealsAll) {
    var wanted = new HashSet<BridgeInterface>();
    (sealsAll ? inUse : named).forEach(port -> wanted.addAll(serving(port)));
    var changes = new LinkedHashMap<BridgeInterface, Boolean>();
    for (BridgeInterface each : all) {
      if (each.seal() == Seal.ABSENT && wanted.contains(each)) {
        changes.put(each, true);
      } else if ((each.seal() == Seal.SET || each.seal() == Seal.HOLDING)
          && (each.role() != Role.ALONE || !wanted.contains(each))) {
        changes.put(each, false);
      }
    }
    return Feature.SEALED_INTERFACES.isOnAt(level) ? changes : Map.of();
  }

  /** Whether one interface serves the port, and has a seal that holds. */
  public boolean isSealed(int port) {
    return serving(port).size() == 1
        && serving(port).getFirst().role() == Role.ALONE
        && serving(port).getFirst().seal() == Seal.HOLDING;
  }

  private boolean needsPin(BridgeInterface each, Set<Integer> inService) {
    return each.requested() != each.number()
        && (inService.contains(each.requested())
            || (inService.contains(each.number()) && !isAboutToMove(each, inService)));
  }

  private boolean isAboutToMove(BridgeInterface each, Set<Integer> inService) {
    return each.requested() != 0
        && holderOf(each.requested())
            .filter(
                holder ->
                    holder.requested() == holder.number() || inService.contains(holder.requested()))
            .isEmpty();
  }

  /**
   * Network managers make a bridge and all its rows anew at each boot. An interface that has the
   * same name there and asks for the port's number is configured to be the same.
   */
  private void followToNewBridge(int port) {
    String binding = bindings.getOrDefault(port, AWAITS);
    BridgeInterface asking = byRequest.get(port);
    if (asking == null || !meantBy(binding).isEmpty()) {
      return;
    }
    if (asking.origin().isRemadeFrom(asking.name(), binding)) {
      bindings.put(port, asking.origin().with(Origin.Device.UNKNOWN).after(asking.name()));
    } else if (asking.groupOrigin().isRemadeFrom(asking.group(), binding)) {
      bindings.put(port, asking.groupOrigin().after(asking.group()));
    }
  }

  private void bindIfUnbound(int port) {
    boolean isNew = bindings.putIfAbsent(port, AWAITS) == null;
    BridgeInterface holder = byRequest.getOrDefault(port, byNumber.get(port));
    if (holder == null || !AWAITS.equals(bindings.get(port))) {
      return;
    }
    List<Integer> formerPorts =
        portsServedBy(holder).stream()
            .filter(other -> !(isNamed(other) && areSuccessive.test(port, other)))
            .toList();
    if (formerPorts.stream().anyMatch(former -> ignoresNumberOf(former, holder))) {
      return;
    }
    if (holder.requested() == port || (isNew && formerPorts.isEmpty())) {
      formerPorts.forEach(
          former ->
              bindings.computeIfPresent(former, (_, old) -> holder.isCalled(old) ? AWAITS : old));
      bindings.put(port, holder.name());
    }
  }

  /** Whether attachments have that interface by its id or its bond, whatever number it asks for. */
  private boolean ignoresNumberOf(int port, BridgeInterface serving) {
    return isNamed(port)
        || (inUse.contains(port) && !serving.isCalled(bindings.getOrDefault(port, AWAITS)));
  }

  /**
   * A bond outlasts its members, and an id the names that its interface is given. A name alone
   * would outlast the machine that it was meant for.
   */
  private void nameDurably(int port) {
    if (serving(port).isEmpty()) {
      return;
    }
    BridgeInterface first = serving(port).getFirst();
    String binding = bindings.getOrDefault(port, AWAITS);
    boolean withOrigin = Feature.INTERFACE_ORIGINS.isOnAt(level) || Origin.in(binding).isPresent();
    boolean hasBondToItself =
        first.role() != Role.ALONE
            && serving.entrySet().stream()
                .filter(other -> other.getKey() != port)
                .noneMatch(other -> other.getValue().stream().anyMatch(bondOf(first)::contains));
    if (hasBondToItself || !first.isCalled(binding)) {
      bindings.put(port, withOrigin ? first.groupOrigin().after(first.group()) : first.group());
    } else if (binding.equals(first.id()) || List.of(first).equals(byId.get(first.id()))) {
      bindings.put(port, first.identity());
    } else if (withOrigin && !binding.equals(BridgeInterface.BY_ID + first.id())) {
      bindings.put(port, originToStore(first.origin(), binding).after(first.name()));
    }
  }

  /** The device that is stored stays until the level and the switch allow a later one. */
  private Origin originToStore(Origin seen, String binding) {
    return Feature.INTERFACE_DEVICES.isOnAt(level) && !seen.device().equals(Origin.Device.UNKNOWN)
        ? seen
        : seen.with(Origin.in(binding).map(Origin::device).orElse(Origin.Device.UNKNOWN));
  }

  /** Of several with one id, the older ones are what a machine's earlier starts have left. */
  private static Comparator<BridgeInterface> bestFor(int port) {
    return Comparator.comparing((BridgeInterface each) -> !each.hasCarrier())
        .thenComparing(each -> each.number() != port)
        .thenComparing(each -> -each.origin().device().index())
        .thenComparing(each -> -each.number());
  }

  /** No interface serves two ports. One that is named itself goes before its bond. */
  private Map<Integer, List<BridgeInterface>> resolve() {
    var found = new TreeMap<Integer, List<BridgeInterface>>();
    var taken = new HashSet<BridgeInterface>();
    List<Integer> ports = bindings.keySet().stream().sorted(strongestClaimFirst()).toList();
    for (int port : ports) {
      called(bindings.getOrDefault(port, AWAITS)).stream()
          .filter(each -> !taken.contains(each))
          .min(bestFor(port))
          .ifPresent(
              each -> {
                taken.add(each);
                found.put(port, List.of(each));
              });
    }
    for (int port : ports) {
      found.computeIfAbsent(
          port,
          _ ->
              inGroup(bindings.getOrDefault(port, AWAITS)).stream()
                  .filter(taken::add)
                  .sorted(
                      Comparator.comparing(BridgeInterface::role)
                          .thenComparing(BridgeInterface::number))
                  .toList());
    }
    return found;
  }

  /** Naming an interface doesn't take it from a port that has it by its number. */
  private Comparator<Integer> strongestClaimFirst() {
    return Comparator.comparing((Integer port) -> !inUse.contains(port))
        .thenComparing(this::isNamed)
        .thenComparing(
            port ->
                holderOf(port)
                    .filter(holder -> holder.isCalled(bindings.getOrDefault(port, AWAITS)))
                    .isEmpty());
  }

  private List<BridgeInterface> bondOf(BridgeInterface member) {
    return byGroup.getOrDefault(member.group(), List.of());
  }
}

package dev.hitless.ledger.state;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.protocol.FabricPatches;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.FabricPatch;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The step from one fabric to the next, and what the tenants' live versions have against it.
 *
 * @param touched in order, the switches that come, go or change, and those that have a named port
 * @param separation whether links led from one switch to another, and no longer do
 */
record FabricChange(
    Fabric before,
    Fabric after,
    Map<SwitchId, Set<Integer>> namedPorts,
    List<SwitchId> touched,
    BiPredicate<SwitchId, SwitchId> separation,
    Tenants tenants) {
  private static final int MAX_NAMED = 10;

  FabricChange(
      Fabric before, Fabric after, Map<SwitchId, Set<Integer>> namedPorts, Tenants tenants) {
    this(
        before,
        after,
        namedPorts,
        Stream.concat(before.differingFrom(after).stream(), namedPorts.keySet().stream())
            .sorted()
            .distinct()
            .toList(),
        (one, other) -> before.joins(one, other) && !after.joins(one, other),
        tenants);
  }

  static FabricChange of(Fabric before, FabricPatch patch, Tenants tenants) {
    var ports = new HashMap<String, Set<Integer>>();
    Stream.concat(patch.getRemovedLinksList().stream(), patch.getLinksList().stream())
        .flatMap(link -> Stream.of(link.getA(), link.getB()))
        .forEach(
            end -> ports.computeIfAbsent(end.getSwitch(), _ -> new HashSet<>()).add(end.getPort()));
    var named = new HashMap<SwitchId, Set<Integer>>();
    ports.forEach((name, numbers) -> named.put(new SwitchId(name), numbers));
    return new FabricChange(before, FabricPatches.apply(before, patch), named, tenants);
  }

  static FabricPatch patchOf(Fabric before, PutFabric put) {
    return put.hasPatch()
        ? put.getPatch()
        : FabricPatches.between(before, FabricSpecs.read(put.getFabric()));
  }

  /** The ports that were in no link, and now are. */
  private Set<Integer> linked(Fabric.Switch old) {
    var ports = new TreeSet<>(namedPorts.getOrDefault(old.id(), Set.of()));
    ports.removeIf(old.links()::containsKey);
    return ports;
  }

  private Stream<Fabric.Switch> touchedIn(Fabric fabric) {
    return fabric.findAll(touched).stream();
  }

  Set<SwitchId> removed() {
    return touchedIn(before)
        .map(Fabric.Switch::id)
        .filter(id -> after.find(id).isEmpty())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The switches that stay, and have lost a link, even if another has taken its port. */
  List<SwitchId> unlinked() {
    return touchedIn(after)
        .filter(next -> before.find(next.id()).filter(old -> losesALink(old, next)).isPresent())
        .map(Fabric.Switch::id)
        .toList();
  }

  private static boolean losesALink(Fabric.Switch old, Fabric.Switch next) {
    return !old.equals(next)
        && old.links().keySet().stream()
            .anyMatch(port -> !peerOf(old, port).equals(peerOf(next, port)));
  }

  List<SwitchId> entered() {
    return touchedIn(after).map(Fabric.Switch::id).filter(id -> before.find(id).isEmpty()).toList();
  }

  /** The new links of the switches that stay, which must hear of them before anything uses them. */
  Map<SwitchId, Set<Integer>> rewired() {
    return touchedIn(before)
        .filter(old -> after.find(old.id()).isPresent() && !linked(old).isEmpty())
        .collect(Collectors.toMap(Fabric.Switch::id, this::linked));
  }

  /** The ports that led to one of those switches, and now lead elsewhere. */
  List<Port> takenFrom(Set<SwitchId> switches) {
    return touchedIn(before)
        .filter(old -> switches.contains(old.id()))
        .flatMap(old -> old.links().values().stream())
        .map(Fabric.LinkEnd::peer)
        .filter(port -> peerIn(after, port).isPresent())
        .filter(port -> !peerIn(after, port).equals(peerIn(before, port)))
        .toList();
  }

  private static Optional<Port> peerIn(Fabric fabric, Port port) {
    return fabric.find(port.switchId()).flatMap(on -> peerOf(on, port.number()));
  }

  /**
   * @param mayCut whether a link may go although tenants send over it. Their packets are then
   *     dropped
   */
  Optional<Blocker> obstacle(boolean mayCut) {
    return touchedIn(before)
        .flatMap(old -> problem(old, mayCut).stream())
        .findFirst()
        .map(message -> Blocker.lasting(Refusal.Reason.CONFLICT, message));
  }

  /** The switches at which it clashes with what tenants have there. */
  List<SwitchId> obstructed() {
    boolean splits = splitsUnderlay();
    return (splits ? before.switches().stream() : touchedIn(before))
        .filter(
            old ->
                problem(old, false).isPresent() || (splits && !targetsCutFrom(old.id()).isEmpty()))
        .map(Fabric.Switch::id)
        .toList();
  }

  private Optional<String> problem(Fabric.Switch old, boolean mayCut) {
    SwitchId id = old.id();
    int fullest = tenants.on(id).tableUsage.fullest();
    Fabric.Switch next = after.find(id).orElse(null);
    if (fullest == 0 || old.equals(next)) {
      return Optional.empty();
    } else if (next == null) {
      return usedBy(id, _ -> true)
          .map(
              users ->
                  "switch "
                      + id
                      + " is used by "
                      + users
                      + ". Move them off it first, and evict it if it is dead. A version that"
                      + " used it stays for 12 s if another of its switches is silent and not evicted");
    } else if (next.capacity() < fullest) {
      return Optional.of(
          id
              + " holds "
              + fullest
              + " entries, more than a capacity of "
              + next.capacity()
              + ". Move tenants off it first");
    }
    Set<Integer> changed = changedPorts(old, next, mayCut);
    Set<Integer> linked = linked(old);
    SwitchTotals held = tenants.on(id);
    if (changed.stream().noneMatch(held::sendsTo)
        && (linked.isEmpty() || !held.hasAttachmentOn(linked::contains))) {
      return Optional.empty();
    }
    List<Integer> used =
        changed.stream()
            .filter(
                port ->
                    held.sendsTo(port)
                        || (linked.contains(port) && held.hasAttachmentOn(port::equals)))
            .toList();
    return usedBy(id, slice -> uses(slice, changed, linked))
        .map(
            users ->
                "ports "
                    + used
                    + " of "
                    + id
                    + " are used by "
                    + users
                    + ". Move them off before the links there change");
  }

  Optional<Blocker> obstacleOfTwins() {
    return touchedIn(after)
        .filter(
            next ->
                before.find(next.id()).filter(old -> next.capacity() < old.capacity()).isPresent())
        .filter(next -> !new TwinUsage(next.id(), tenants).fits(next.capacity()))
        .findFirst()
        .map(
            next ->
                Blocker.lasting(
                    Refusal.Reason.CONFLICT,
                    "the attachments on %s need more than a capacity of %d, since one without addresses counts twice beside a rule for IPv6. Move tenants off it first"
                        .formatted(next.id(), next.capacity())));
  }

  /** A rule with {@code towards} names no link, and needs only that some path remains. */
  Optional<Blocker> obstacleOfLastPaths() {
    return !splitsUnderlay()
        ? Optional.empty()
        : before.switches().stream()
            .flatMap(old -> lastPathFrom(old.id()).stream())
            .findFirst()
            .map(message -> Blocker.lasting(Refusal.Reason.CONFLICT, message));
  }

  /** Only its proposer can tell, since the ledger doesn't know which links are down. */
  Optional<Blocker> obstacleOfWorkingPaths(Supplier<List<ClosedLinks>> unusable) {
    return unlinked().isEmpty()
        ? Optional.empty()
        : unusable.get().stream()
            .flatMap(closed -> amongOldLinksBut(closed).obstacleOfLastPaths().stream())
            .findFirst()
            .map(
                last ->
                    Blocker.lasting(
                        Refusal.Reason.CONFLICT,
                        last.refusal().getMessage()
                            + ". Every other path has a link that is new, closed or down. Add links in an edit of their own, and wait until they are up: hitless link list --down"));
  }

  /** The same step, between the links that are there before it and are not closed. */
  private FabricChange amongOldLinksBut(ClosedLinks closed) {
    Set<Port> ends = closed.ends();
    Fabric.Builder from = before.toBuilder();
    Fabric.Builder to = after.toBuilder();
    ends.stream().filter(end -> peerIn(before, end).isPresent()).forEach(from::unlink);
    ends.stream().filter(end -> peerIn(after, end).isPresent()).forEach(to::unlink);
    namedPorts.forEach(
        (id, ports) ->
            ports.stream()
                .map(port -> new Port(id, port))
                .filter(
                    end ->
                        peerIn(after, end).isPresent()
                            && !peerIn(after, end).equals(peerIn(before, end)))
                .forEach(to::unlink));
    var step = new FabricChange(from.build(), to.build(), namedPorts, tenants);
    var joined = step.before.joinsAround(closed.switches());
    var joins = step.after.joinsAround(closed.switches());
    return new FabricChange(
        step.before, step.after, namedPorts, step.touched, joined.and(joins.negate()), tenants);
  }

  /** The switches with a rule or a rollback that sends towards one to which no path would lead. */
  List<SwitchId> strandedSenders() {
    return !splitsUnderlay()
        ? List.of()
        : before.switches().stream()
            .map(Fabric.Switch::id)
            .filter(id -> !targetsCutFrom(id).isEmpty())
            .toList();
  }

  private boolean splitsUnderlay() {
    return !before.labels().isEmpty()
        && touchedIn(before)
            .filter(old -> after.find(old.id()).filter(next -> !losesALink(old, next)).isEmpty())
            .anyMatch(
                old ->
                    old.links().values().stream()
                        .anyMatch(link -> separates(old.id(), link.peer().switchId())));
  }

  private boolean separates(SwitchId one, SwitchId other) {
    return separation.test(one, other);
  }

  /** The labels that its rules and rollbacks send towards, and that would have no path. */
  private BitSet targetsCutFrom(SwitchId id) {
    if (tenants.on(id).tableUsage.fullest() == 0 && reservingOn(id).findAny().isEmpty()) {
      return new BitSet();
    }
    BitSet used = tenants.on(id).labels();
    reservingOn(id).forEach(tenant -> used.or(tenant.reservedOn(id).labels()));
    used.clear(SwitchLabels.UNLABELLED);
    var cut = new BitSet();
    used.stream().filter(label -> separates(id, before.labels().nameOf(label))).forEach(cut::set);
    return cut;
  }

  private Optional<String> lastPathFrom(SwitchId id) {
    int label = targetsCutFrom(id).nextSetBit(0);
    if (label < 0) {
      return Optional.empty();
    }
    return usedBy(id, slice -> slice.labels().get(label))
        .map(users -> users + " use. Move them first")
        .or(
            () ->
                reservingOn(id)
                    .filter(tenant -> tenant.reservedOn(id).labels().get(label))
                    .map(Tenant::id)
                    .min(Comparator.naturalOrder())
                    .map(
                        "the rollback of tenant %1$s's unconfirmed commit needs. Wait for the end of its window, or first: hitless confirm %1$s"
                            ::formatted))
        .map(
            why ->
                "this would take the last path from %s towards %s, which %s"
                    .formatted(id, before.labels().nameOf(label), why));
  }

  private Stream<Tenant> reservingOn(SwitchId id) {
    return tenants.on(id).reservations.tenants().stream()
        .flatMap(number -> tenants.find(number).stream());
  }

  /** Their removal lets commits come into force, which is true only if they forward nothing. */
  Optional<Blocker> obstacleOfPins() {
    Set<SwitchId> removed = removed();
    if (removed.isEmpty()) {
      return Optional.empty();
    }
    return tenants.unfinished().stream()
        .flatMap(
            tenant ->
                tenant.pins().keySet().stream()
                    .filter(removed::contains)
                    .map(id -> stillForwards(id, tenant)))
        .min(Comparator.naturalOrder())
        .map(message -> Blocker.lasting(Refusal.Reason.CONFLICT, message));
  }

  private static String stillForwards(SwitchId id, Tenant tenant) {
    return ("%1$s has not confirmed a commit of tenant %2$s, and may still forward between its own"
            + " ports by the old rules. Bring its agent back, or switch it off and say so: hitless"
            + " fabric remove --powered-off %1$s. Its links can be removed meanwhile, as %1$s:PORT")
        .formatted(id, tenant.id());
  }

  /** What the rollbacks of unconfirmed commits have against it. */
  Optional<Blocker> obstacleOfRollbacks(boolean mayCut) {
    return touchedIn(before)
        .flatMap(old -> rollbacksHarmedOn(old, mayCut).map(tenant -> keptFor(tenant, old, mayCut)))
        .min(Comparator.naturalOrder())
        .map(message -> Blocker.lasting(Refusal.Reason.CONFLICT, message));
  }

  private static String keptFor(Tenant tenant, Fabric.Switch on, boolean mayCut) {
    return "the rollback of tenant %s's unconfirmed commit needs %s as it is. "
            .formatted(tenant.id(), on.id())
        + (mayCut
            ? "Until the restore is over, only its links can be removed"
            : "Wait for the end of its window, or first: hitless confirm " + tenant.id());
  }

  private Stream<Tenant> rollbacksHarmedOn(Fabric.Switch old, boolean mayCut) {
    SwitchTotals held = tenants.on(old.id());
    if (held.reservations.tenants().isEmpty()) {
      return Stream.empty();
    }
    Stream<Tenant> waiting = reservingOn(old.id());
    Fabric.Switch next = after.find(old.id()).orElse(null);
    if (next == null
        || next.capacity()
            < Math.min(old.capacity(), held.tableUsage.fullestWith(held.reservations.room()))) {
      return waiting;
    }
    return old.equals(next)
        ? Stream.empty()
        : waiting.filter(
            tenant ->
                uses(tenant.reservedOn(old.id()), changedPorts(old, next, mayCut), linked(old)));
  }

  private Set<Integer> changedPorts(Fabric.Switch old, Fabric.Switch next, boolean mayCut) {
    var changed = new TreeSet<>(namedPorts.getOrDefault(old.id(), Set.of()));
    changed.removeIf(port -> peerOf(old, port).equals(peerOf(next, port)));
    changed.removeIf(port -> mayCut && !next.links().containsKey(port));
    return changed;
  }

  private static boolean uses(Slice slice, Set<Integer> changed, Set<Integer> linked) {
    return slice.sendsTo(changed::contains)
        || slice.attachments().stream().anyMatch(each -> linked.contains(each.port()));
  }

  private static Optional<Port> peerOf(Fabric.Switch on, int port) {
    return Optional.ofNullable(on.links().get(port)).map(Fabric.LinkEnd::peer);
  }

  /** Reads the slices of one switch, and only for an edit that is then refused. */
  private Optional<String> usedBy(SwitchId id, Predicate<Slice> uses) {
    List<String> users =
        tenants.on(id).tenants().stream()
            .filter(number -> tenants.slicesOn(id, number).stream().anyMatch(uses))
            .map(number -> tenants.stored.nameOf(number).orElseThrow().value())
            .sorted()
            .toList();
    String named = String.join(", ", users.subList(0, Math.min(users.size(), MAX_NAMED)));
    return users.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "tenants "
                + named
                + (users.size() > MAX_NAMED ? " and " + (users.size() - MAX_NAMED) + " more" : ""));
  }
}

package dev.hitless.ledger.state;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.StoredAdmin;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * The switches whose links an eviction has closed, because they stood in the way of commits that
 * don't change them. Such a switch is wrong or may hold an aborted wave, and is no longer needed
 * once no packet can get there (rule 2).
 */
public final class IsolatedSwitches {
  private final SortedSet<SwitchId> switches;
  private final SortedSet<SwitchId> closing;
  private final Isolations isolations;

  /** The ledger's own, so that no rule of a later format level applies before the raise. */
  private final IntSupplier level;

  IsolatedSwitches(StoredAdmin stored, IntSupplier level) {
    this.level = level;
    switches = Tenant.idsOf(stored.getCutOffList());
    closing = Tenant.idsOf(stored.getClosingList());
    isolations = new Isolations(stored);
  }

  Isolations isolations() {
    return isolations;
  }

  /** A live view. */
  public SortedSet<SwitchId> all() {
    return Collections.unmodifiableSortedSet(switches);
  }

  public boolean contains(SwitchId id) {
    return switches.contains(id);
  }

  /** Whether it is isolated, and no commit waits for it or its links, even one that changes it. */
  public boolean isPassedOver(SwitchId id) {
    return contains(id)
        && Feature.LAGGING_EDGES.isOnAt(level.getAsInt())
        && isolations.stageOf(id) != Isolation.Stage.RETURNING;
  }

  /**
   * A live view of the switches that have yet to confirm closing a link: to one of these, or one
   * that has left the fabric.
   */
  public SortedSet<SwitchId> closing() {
    return Collections.unmodifiableSortedSet(closing);
  }

  /** Whether no packet of that policy can get to the switch over a link. */
  public boolean isShutOut(SwitchId id, Policy policy, Fabric fabric) {
    return contains(id) && openWaysTo(id, policy, fabric).isEmpty();
  }

  NeededSwitches neededFor(
      Tenant tenant, Policy result, Collection<SwitchId> touched, Fabric fabric) {
    boolean goesWithout =
        tenant.open().isPresent()
            ? tenant.mayGoWithout()
            : Feature.LAGGING_EDGES.isOnAt(level.getAsInt());
    return new NeededSwitches(tenant, result, touched, fabric, this, goesWithout);
  }

  /**
   * Those that its open wave awaits and doesn't change. With none open, those that even an empty
   * change would await. Also those that have stopped a commit which began to send to them.
   */
  SortedSet<SwitchId> inTheWayOf(Tenant tenant, Version next, Fabric fabric) {
    List<SwitchId> touched = tenant.open().map(Wave::touched).orElse(List.of());
    if (tenant.leftovers().size() == touched.size()) {
      return Collections.emptySortedSet();
    }
    Policy result =
        tenant.open().map(Wave::result).orElseGet(() -> tenant.committed().renewedAs(next));
    SortedSet<SwitchId> awaited =
        neededFor(tenant, result, touched, fabric)
            .awaited(Predicate.not(Set.copyOf(touched)::contains));
    tenant.blocking().stream().filter(id -> !contains(id)).forEach(awaited::add);
    touched.forEach(awaited::remove);
    return awaited;
  }

  /**
   * The switches that may still send that policy's packets to one that is cut off. A neighbour that
   * is cut off too is passed over. It stamps no new version before it has closed its own links,
   * since a survey goes ahead of any write.
   */
  public Set<SwitchId> openWaysTo(SwitchId target, Policy policy, Fabric fabric) {
    // Routes change without commits, so a packet that the underlay carries may come over any link,
    // from a switch where its tenant has no rule.
    boolean isCarried =
        EarlierRules.CARRIED_WAYS.isOnAt(level.getAsInt())
            && switches.stream()
                .filter(id -> id.equals(target) || closing.contains(id))
                .anyMatch(id -> policy.sendsTowards(id, fabric));
    return openWays(
        target,
        fabric,
        from ->
            isCarried || policy.sliceOn(from.switchId()).sendsTo(port -> port == from.number()));
  }

  /** Whether no packet of any tenant can get from it to a switch that is not isolated. */
  public boolean isSealedOff(SwitchId id, Fabric fabric) {
    return contains(id) && openWays(id, fabric, _ -> true).isEmpty();
  }

  /**
   * Whether it is sealed off from the isolated switches with hosts too. Two silent neighbours can't
   * close the link between them.
   */
  public boolean reachesNone(SwitchId id, Predicate<SwitchId> hasHosts, Fabric fabric) {
    return contains(id)
        && joinedTo(id, fabric, _ -> true).stream()
            .allMatch(other -> contains(other) && !hasHosts.test(other));
  }

  private Set<SwitchId> openWays(SwitchId target, Fabric fabric, Predicate<Port> isUsed) {
    Set<SwitchId> open = joinedTo(target, fabric, isUsed);
    open.removeIf(this::contains);
    return open;
  }

  /** The switches that may have open links to it, or to an isolated one among them. */
  private Set<SwitchId> joinedTo(SwitchId target, Fabric fabric, Predicate<Port> isUsed) {
    var joined = new TreeSet<SwitchId>();
    var seen = new HashSet<>(Set.of(target));
    for (var next = new ArrayDeque<>(seen); !next.isEmpty(); ) {
      for (Fabric.LinkEnd link : fabric.require(next.remove()).links().values()) {
        SwitchId peer = link.peer().switchId();
        if (closing.contains(peer) && isUsed.test(link.peer()) && seen.add(peer)) {
          joined.add(peer);
          if (contains(peer)) {
            next.add(peer);
          }
        }
      }
    }
    return joined;
  }

  void add(Fabric.Switch target, Predicate<SwitchId> mayHaveOpenLinks) {
    switches.add(target.id());
    target.links().values().stream()
        .map(link -> link.peer().switchId())
        .filter(mayHaveOpenLinks)
        .forEach(closing::add);
  }

  void addClosing(Collection<SwitchId> unlinked) {
    closing.addAll(unlinked);
  }

  /** They have heard which links are closed and are reconciled, or have left the fabric. */
  void removeAll(Set<SwitchId> done) {
    isolations.removeAll(done.stream().filter(switches::contains).toList());
    switches.removeAll(done);
    closing.removeAll(done);
  }

  /** They have yet to hear which of their links to other switches are closed. */
  void endIsolations(Set<SwitchId> returned) {
    isolations.removeAll(returned);
    switches.removeAll(returned);
  }

  /** It has heard which links are closed, and holds no slice. */
  void removeBlank(SwitchId id) {
    isolations.beginRefill(id);
    switches.remove(id);
  }

  void addTo(StoredAdmin.Builder stored) {
    switches.forEach(each -> stored.addCutOff(each.value()));
    closing.forEach(each -> stored.addClosing(each.value()));
    isolations.addTo(stored);
  }
}

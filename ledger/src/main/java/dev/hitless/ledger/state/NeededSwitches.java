package dev.hitless.ledger.state;

import dev.hitless.policy.Arrivals;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Which switches a policy needs before it can be committed, and why (rules 1 and 2). It follows
 * from the ledger alone. Admission, the commit, refusals, alarms and evictions all ask here.
 */
public final class NeededSwitches {
  /** How a switch bears on the commit. */
  public enum Need {
    /** Other switches' packets can meet the change there, so it must confirm. */
    CHANGED,
    /** It may hold what an earlier wave left, and that could harm this one, so it must confirm. */
    LEFTOVER,
    /** It is isolated, and some neighbours must yet confirm that they have closed their links. */
    BEING_ISOLATED,
    /** It is isolated, and no packet can get to it. */
    SHUT_OUT,
    /**
     * It is an edge, and only its own packets can meet what it lacks. It stamps those itself, so it
     * may get its rules together with the flip.
     */
    MAY_LAG
  }

  private final Tenant tenant;
  private final Policy result;
  private final Set<SwitchId> touched;
  private final Fabric fabric;
  private final IsolatedSwitches isolated;
  private final boolean goesWithout;
  private Supplier<Optional<Policy>> wayBack = Optional::empty;
  private final SortedSet<SwitchId> concerned;
  private final Map<SwitchId, Boolean> mayLag = new HashMap<>();

  /**
   * @param result the open wave's policy, or that of the next
   * @param goesWithout whether a commit may go on without a switch that it changes
   */
  NeededSwitches(
      Tenant tenant,
      Policy result,
      Collection<SwitchId> touched,
      Fabric fabric,
      IsolatedSwitches isolated,
      boolean goesWithout) {
    this.tenant = tenant;
    this.result = result;
    this.touched = new HashSet<>(touched);
    this.fabric = fabric;
    this.isolated = isolated;
    this.goesWithout = goesWithout;
    concerned = new TreeSet<>(tenant.leftovers());
    if (tenant.continuesSeries(result)) {
      concerned.removeIf(id -> tenant.harmless().contains(id) && !tenant.lagging().contains(id));
    }
    concerned.addAll(touched);
    concerned.removeIf(this::isLeft);
  }

  private boolean isLeft(SwitchId id) {
    return result.sliceOn(id).isEmpty() && !result.sendsTo(fabric.require(id), fabric);
  }

  /**
   * For a commit with a confirm window, whose rollback must not wait for an edge that it let lag,
   * or left altogether.
   *
   * @param policy gives what that rollback would restore, or nothing if there is no window
   */
  public NeededSwitches keepingAWayBackTo(Supplier<Optional<Policy>> policy) {
    wayBack = policy;
    List<SwitchId> emptied = touched.stream().filter(id -> !concerned.contains(id)).toList();
    if (goesWithout && !emptied.isEmpty() && policy.get().orElse(null) instanceof Policy earlier) {
      emptied.stream()
          .filter(id -> earlier.sliceOn(id).attachmentCount() > 0)
          .forEach(concerned::add);
    }
    return this;
  }

  /**
   * The switches that the policy changes and the leftovers that could harm it, except any that it
   * leaves altogether.
   */
  public SortedSet<SwitchId> concerned() {
    return Collections.unmodifiableSortedSet(concerned);
  }

  /** For one of those. This may read all of the tenant's rules, so ask only if it is late. */
  public Need of(SwitchId id) {
    boolean isPassable = isPassable(id);
    if (isPassable && isolated.isShutOut(id, result, fabric)) {
      return Need.SHUT_OUT;
    } else if (goesWithout && mayLag.computeIfAbsent(id, this::mayLag)) {
      return Need.MAY_LAG;
    } else if (isPassable) {
      return Need.BEING_ISOLATED;
    }
    return touched.contains(id) ? Need.CHANGED : Need.LEFTOVER;
  }

  /** Whether it is isolated, and the commit may go on once its links are closed. */
  public boolean isPassable(SwitchId id) {
    return isolated.contains(id)
        && (!touched.contains(id) || (goesWithout && isolated.isPassedOver(id)));
  }

  /**
   * The switches that must be heard. In place of one that is being isolated, they are those that
   * may still send to it.
   *
   * @param isLate the switches that are left out if they may lag
   */
  public SortedSet<SwitchId> awaited(Predicate<SwitchId> isLate) {
    var awaited = new TreeSet<SwitchId>();
    for (SwitchId id : concerned) {
      if (!isPassable(id) && !isLate.test(id)) {
        awaited.add(id);
        continue;
      }
      switch (of(id)) {
        case CHANGED, LEFTOVER -> awaited.add(id);
        case BEING_ISOLATED -> awaited.addAll(isolated.openWaysTo(id, result, fabric));
        case SHUT_OUT, MAY_LAG -> {}
      }
    }
    return awaited;
  }

  private boolean mayLag(SwitchId id) {
    Set<SwitchId> behind = tenant.open().isPresent() ? tenant.lagging() : tenant.leftovers();
    boolean mayLagNow =
        (tenant.servesOthersRightly(id, result)
                && goesUnnoticed(id, tenant.committed(), result, behind.contains(id)))
            || (tenant.leftovers().contains(id) && holdsEnoughFor(id, result));
    return mayLagNow
        && wayBack
            .get()
            .map(earlier -> goesUnnoticed(id, result, earlier, true) || holdsEnoughFor(id, earlier))
            .orElse(true);
  }

  /**
   * Whatever a lagging edge holds treats the packets that the committed policy sends there as that
   * policy does. This stays true if no new packets are sent there, and none meets the change.
   */
  private boolean goesUnnoticed(SwitchId id, Policy from, Policy to, boolean lagsAlready) {
    Slice before = from.sliceOn(id);
    return (before.equals(to.sliceOn(id)) || isEnough(before, id, to))
        && (!lagsAlready || arrivalsAt(id, to).areAmongThoseOf(from));
  }

  /** Where it is known what the edge holds, packets may also come back that had been stopped. */
  private boolean holdsEnoughFor(SwitchId id, Policy policy) {
    return tenant.heldBy(id).filter(held -> isEnough(held, id, policy)).isPresent();
  }

  private boolean isEnough(Slice held, SwitchId id, Policy policy) {
    return keepsItsPlaces(held, policy.sliceOn(id))
        && arrivalsAt(id, policy).areTreatedAlikeBy(held);
  }

  private Arrivals arrivalsAt(SwitchId id, Policy policy) {
    return new Arrivals(policy, fabric.require(id), fabric);
  }

  /** A host at a new attachment would be let in as whichever tenant the switch last had there. */
  private static boolean keepsItsPlaces(Slice before, Slice after) {
    return before.attachmentCount() > 0
        && after.attachments().stream()
            .allMatch(each -> before.hasAttachment(each.port(), each.vlan()));
  }
}

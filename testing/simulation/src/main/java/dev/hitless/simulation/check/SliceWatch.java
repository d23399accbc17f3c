package dev.hitless.simulation.check;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Entry;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.reference.Intent;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.reference.Paths;
import dev.hitless.simulation.scenario.Scenario;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Judges what one switch holds for one tenant, each time that it changes. */
final class SliceWatch {
  private static final int FLOWS_OF_A_METER = 3;

  private final Engine engine;
  private final Scenario scenario;
  private final SwitchId on;
  private final TenantHistory tenant;
  private final Holding holding = new Holding();
  private final Map<Integer, Long> stampedUntilMicros = new HashMap<>();
  private final BitSet keptAway = new BitSet();
  private List<SliceWatch> behindClosedLinks = List.of();
  private Set<Flow> rowsLostWhileDisowned = Set.of();
  private Set<Flow> rowsRemembered = Set.of();
  private IntPredicate isShutOutFrom = _ -> false;
  private int newestShown;
  private int inForce;
  private int evictedThrough = -1;
  private boolean disowned;
  private boolean restoring;
  private int lostBelow;
  private boolean cutOff;
  private int mayLackThrough = -1;
  private boolean blank;
  private boolean corrupted;
  private boolean stampIsForeign;

  SliceWatch(Engine engine, Scenario scenario, SwitchId on, TenantHistory tenant) {
    this.engine = engine;
    this.scenario = scenario;
    this.on = on;
    this.tenant = tenant;
  }

  void follow(CutOffWatch cutOffs) {
    isShutOutFrom = version -> cutOffs.isShutOut(on, tenant.carriedBy(version));
  }

  Holding holding() {
    return holding;
  }

  void change(List<Flow> removed, List<Flow> added, long nowMicros) {
    noteStamping(nowMicros);
    holding.change(removed, added);
    blank &= corrupted && holding.flowCount() == 0;
    if (holding.flowCount() > 0) {
      // The agent puts back what it remembers, also if the switch has been entered meanwhile.
      disowned |= !holding.rows().isEmpty() && rowsLostWhileDisowned.containsAll(holding.rows());
      rowsLostWhileDisowned = Set.of();
      rowsRemembered = Set.of();
    }
  }

  /** Its packets may be dropped until the first write, which must then bring back everything. */
  void wipe(long nowMicros, boolean remembered) {
    noteStamping(nowMicros);
    if (!remembered || holding.flowCount() > 0) {
      rowsRemembered = remembered ? Set.copyOf(holding.rows()) : Set.of();
      rowsLostWhileDisowned = disowned ? rowsRemembered : Set.of();
    }
    holding.clear();
    blank = true;
    // Only the switch knew the rows of a lost history.
    mayLackThrough = restoring ? tenant.highestBeforeRestore() : mayLackThrough;
    corrupted &= remembered;
    stampIsForeign &= remembered;
  }

  /** A stamp that a stranger has put back obliges no other switch. */
  private void noteStamping(long nowMicros) {
    if (!stampIsForeign) {
      stampedUntilMicros.put(holding.stamp(), nowMicros);
    }
  }

  void corrupt(List<Flow> removed, List<Flow> added) {
    noteStamping(engine.nowMicros());
    int stampBefore = holding.stamp();
    holding.change(removed, added);
    stampIsForeign |= holding.stamp() != stampBefore;
    corrupted = true;
  }

  void noteMended() {
    corrupted = false;
    stampIsForeign = false;
  }

  boolean isCorrupted() {
    return corrupted;
  }

  boolean isExcused() {
    return blank || corrupted;
  }

  /**
   * Eviction waives rule 5 and no other: the versions so far may be collected under its packets.
   */
  void noteEvicted() {
    evictedThrough = tenant.highestEver();
  }

  /** No answer speaks of what a switch holds outside the fabric, which {@link LinkWatch} judges. */
  void noteOutsideFabric() {
    noteEvicted();
    disowned = true;
    rowsLostWhileDisowned = rowsRemembered;
  }

  /** A slice that is there on entry stays stale until it has been removed. */
  void noteInFabric() {
    disowned &= holding.flowCount() > 0;
  }

  /** Whether it still holds what it held outside the fabric, or when a restore left it out. */
  boolean isStale() {
    return (disowned && holding.flowCount() > 0) || holdsLostRows();
  }

  private boolean holdsLostRows() {
    return holding.rows().stream().anyMatch(row -> Flows.versionOf(row) < lostBelow);
  }

  /** Until the restore has finished, its stamp may be of the lost history. Packets are judged. */
  void noteLedgerWentBack() {
    restoring = true;
    newestShown = 0;
    inForce = 0;
    if (isExcused() || cutOff) {
      mayLackThrough = tenant.highestEver();
    }
  }

  /** The restore that skipped to that version goes on without this switch. */
  void noteLeftOut(int skippedTo) {
    lostBelow = skippedTo;
    noteEvicted();
  }

  /**
   * Nothing that an earlier restore excused it from is excused any more, unless closed links still
   * keep that restore's versions away.
   */
  void noteIncluded(int skippedTo, List<SliceWatch> behindClosedLinks) {
    if (!behindClosedLinks.isEmpty() && lostBelow > 0) {
      this.behindClosedLinks = behindClosedLinks;
      keptAway.set(lostBelow, skippedTo);
    }
    lostBelow = 0;
    if (blank) {
      // Only the switch knew the rows of an earlier restore, too.
      mayLackThrough = tenant.highestBeforeRestore();
    }
  }

  /** Whether a restore has left it out, and it has not been trusted since. */
  void setCutOff(boolean distrusted) {
    cutOff = distrusted && lostBelow > 0;
  }

  void noteRestored() {
    restoring = false;
    if (!cutOff && !isExcused()) {
      Check.RESTORE_IS_COMPLETE.require(isSettled(), () -> "the restore has finished, yet " + this);
    }
  }

  /** Whether it is no fault if it has nothing for packets of that version. */
  boolean mayLack(int version) {
    return cutOff || version <= mayLackThrough;
  }

  /** Whether a packet that entered here under that version since that time must still be served. */
  boolean stampedSince(int version, long sinceMicros) {
    return version > evictedThrough
        && ((holding.stamp() == version && !stampIsForeign)
            || stampedUntilMicros.getOrDefault(version, Long.MIN_VALUE) > sinceMicros);
  }

  /** When the last packet that must be served entered here under that version. */
  long stampedUntil(int version) {
    return wasEvictedWith(version)
        ? Long.MIN_VALUE
        : stampedUntilMicros.getOrDefault(version, Long.MIN_VALUE);
  }

  boolean wasEvictedWith(int version) {
    return version <= evictedThrough;
  }

  /** No owner keeps a version for a pinned edge beyond the end of its range. */
  void requireStampWithin(int pinnedThrough) {
    Check.NO_COMMITTED_FLOW_REMOVED.require(
        isExcused() || holding.stamp() <= pinnedThrough,
        () -> this + " stamps past its pin, which ends at version " + pinnedThrough);
  }

  void requireInForce(int version) {
    if (version > inForce && !disowned && !isStale() && !restoring) {
      inForce = version;
      requireStampInOrder();
    }
  }

  /** Whether it still admits hosts under a version from before that one, outside the fabric. */
  boolean wasRemovedBefore(int version) {
    int stamp = holding.stamp();
    return disowned && !isExcused() && stamp > 0 && stamp < version && !isBystander(stamp);
  }

  void requireStampInOrder() {
    if (isExcused()) {
      return;
    }
    int stamp = holding.stamp();
    if (restoring || holdsLostRows()) {
      Check.VERSIONS_IN_COMMIT_ORDER.require(
          stamp <= tenant.latest() || tenant.isLost(stamp),
          () -> this + " stamps a version that no history has committed");
      return;
    }
    Check.VERSIONS_IN_COMMIT_ORDER.require(
        stamp <= tenant.latest(), () -> this + " stamps a version that is not committed");
    int shown = stamp > 0 ? stamp : firstWithoutAttachmentsFrom(newestShown);
    Check.NO_COMMITTED_FLOW_REMOVED.require(
        shown <= tenant.latest(), () -> this + " has stopped stamping, and is still an edge");
    Check.VERSIONS_IN_COMMIT_ORDER.require(
        shown >= newestShown, () -> this + " has gone back from version " + newestShown);
    newestShown = shown;
    Check.IN_FORCE_IS_TRUE.require(
        stamp > 0
            ? stamp >= inForce || isBystander(stamp)
            : firstWithoutAttachmentsFrom(inForce) <= tenant.latest(),
        () -> "version " + inForce + " was answered to be in force, yet " + this);
    var places = new TreeSet<Integer>();
    for (Entry entry : tenant.at(shown).on(on)) {
      if (entry instanceof Attachment attachment) {
        places.add(attachment.place());
      }
    }
    Check.ONE_VERSION_PER_PACKET.require(
        places.equals(holding.admittedPlaces()),
        () -> this + " admits at other attachments than version " + shown + " has");
  }

  /** Rule 12, where the controllers use it: no packet could tell that the stamp is too old. */
  private boolean isBystander(int stamp) {
    boolean same =
        tenant.at(stamp).attachments().stream().map(Item::on).distinct().count()
                > scenario.coreSettings().fewEdges()
            && IntStream.rangeClosed(inForce, tenant.latest())
                .mapToObj(
                    version -> new Paths(scenario.cabling(), tenant.at(stamp), tenant.at(version)))
                .anyMatch(paths -> paths.areSameFrom(on));
    if (same) {
      engine.reach(RarePath.IN_FORCE_AT_A_BYSTANDER);
    }
    return same;
  }

  private int firstWithoutAttachmentsFrom(int version) {
    int first = version;
    while (first <= tenant.latest() && tenant.at(first).isEdge(on)) {
      first++;
    }
    return first;
  }

  /** Judges what a packet with a stamp that was once given would meet, however late it came. */
  void requireWhole(long source, boolean needed) {
    int version = (int) source;
    if (isExcused()
        || isKeptAway(version)
        || !tenant.reaches(version, on)
        || (cutOff && holdsLostRows())
        || (holding.stamp() != version && isShutOutFrom.test(version))) {
      return;
    }
    Set<Entry> intended = tenant.carriedBy(version).flowsOn(on);
    Optional<Set<Entry>> seen = holding.seenBy(source);
    Check.ONE_VERSION_PER_PACKET.require(
        seen.isEmpty() || seen.get().equals(intended) || lagsUnnoticed(version, seen.get()),
        () ->
            "%s shows a packet of version %d%n  %s%nin place of%n  %s"
                .formatted(this, version, seen.orElseThrow(), intended));
    Check.NO_COMMITTED_FLOW_REMOVED.require(
        seen.isPresent() || intended.isEmpty() || !needed || mayLack(version),
        () -> "%s has nothing for version %d, which packets still carry".formatted(this, version));
  }

  /**
   * Rule 1: an edge may lack a version that it doesn't stamp yet, if every packet of that version
   * which gets here from another switch meets the very same entries.
   */
  private boolean lagsUnnoticed(int version, Set<Entry> seen) {
    Intent intent = tenant.carriedBy(version);
    return seen.stream().anyMatch(Attachment.class::isInstance)
        && (holding.stamp() < version || wasTakenPast(version))
        && new Paths(scenario.cabling(), intent, Intent.of(on, seen)).areSameOnArrivalAt(on);
  }

  /** A restore can't give a lagging edge the lost version, so the edge never stamps it. */
  private boolean wasTakenPast(int version) {
    return tenant.isLost(version)
        && holding.stamp() != version
        && !stampedUntilMicros.containsKey(version);
  }

  /** Closed links keep away no version that a switch on this side of them has stamped. */
  private boolean isKeptAway(int version) {
    return keptAway.get(version)
        && behindClosedLinks.stream()
            .noneMatch(
                each ->
                    each.holding.stamp() == version
                        || each.stampedUntilMicros.containsKey(version));
  }

  void requireCollectedBefore(int version) {
    if (isExcused() || isStale() || restoring) {
      return;
    }
    for (Flow row : holding.rows()) {
      Check.COLLECTED_IS_TRUE.require(
          Flows.versionOf(row) >= version
              || (Flows.isOpenEnded(row) && isStillWantedAt(row, version)),
          () -> "version " + version + " was answered to be collected, yet " + this);
    }
  }

  /** Of the versions that share a wave, only the last ever reaches a switch. */
  private boolean isStillWantedAt(Flow row, int version) {
    return holding.entriesOf(row).equals(tenant.afterWaveOf(version).flowsOn(on));
  }

  /** Whether it holds the latest version, and not one flow besides. */
  boolean isSettled() {
    Set<Entry> intended = tenant.at(tenant.latest()).flowsOn(on);
    if (intended.isEmpty()) {
      return holding.flowCount() == 0;
    }
    int attachments = intended.size() - tenant.at(tenant.latest()).ruleCountOn(on);
    int rowsAndStamps = attachments > 0 ? 2 : 1;
    return holding.rows().stream().allMatch(Flows::isOpenEnded)
        && holding.seenBy(tenant.latest()).equals(Optional.of(intended))
        && holding.stamp() == (attachments > 0 ? tenant.latest() : 0)
        && holding.flowCount() == intended.size() + entrances() + rowsAndStamps;
  }

  /** One for each attachment, or else those for its addresses and for metering its ARP. */
  private int entrances() {
    int flows = 0;
    for (Entry entry : tenant.at(tenant.latest()).on(on)) {
      if (entry instanceof Attachment at) {
        flows += at.addressing().isNone() ? 1 : at.addressing().flowCount() + FLOWS_OF_A_METER;
      }
    }
    return flows;
  }

  /** Once it has settled, nothing that happened before excuses it any more. */
  void endExcuses() {
    blank = false;
    noteMended();
  }

  @Override
  public String toString() {
    return "%s on %s (%s)".formatted(tenant, on, holding);
  }
}

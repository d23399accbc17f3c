package dev.hitless.ledger.state;

import com.google.common.collect.ImmutableSortedSet;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.Stamps;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.TakenAddresses;
import dev.hitless.wire.agent.Tenure;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.ConfirmWindow;
import dev.hitless.wire.ledger.FoundByWave;
import dev.hitless.wire.ledger.PinRange;
import dev.hitless.wire.ledger.Progress;
import dev.hitless.wire.ledger.SharedSeries;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.StoredTenant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that the ledger knows of one tenant. Immutable: a record makes a new one. */
public final class Tenant {
  private final TenantId id;
  private final TenantNumber number;
  // Assigned only while a fresh copy is being made, before anything else can see it.
  private long revision;
  private List<Policy> live = List.of(Policy.NONE);
  private @Nullable Wave open;
  private SortedSet<SwitchId> leftovers = ImmutableSortedSet.of();
  private SortedSet<SwitchId> harmless = ImmutableSortedSet.of();
  private SortedSet<SwitchId> blocking = ImmutableSortedSet.of();
  private SortedSet<SwitchId> lagging = ImmutableSortedSet.of();

  /** The leftovers that have been sent nothing since they held the slice of their pin's first. */
  private SortedSet<SwitchId> asPinned = ImmutableSortedSet.of();

  /**
   * The switches that the open wave changes and that could not have lagged when it began. Null if
   * no wave is open, or if it began at a level at which every such switch must confirm.
   */
  private @Nullable SortedSet<SwitchId> foundWrong;

  private MissedTenures missedTenures = MissedTenures.NONE;
  private Stamps stamps = Stamps.UNSHARED;
  private SortedSet<SwitchId> untidy = ImmutableSortedSet.of();
  private SortedMap<SwitchId, Pin> pins = Collections.emptySortedMap();
  private Version inForce = Version.NONE;
  private SortedSet<SwitchId> unclosed = ImmutableSortedSet.of();
  private Version announced = Version.NONE;
  private Version flipped = Version.NONE;
  private boolean inForceExact;
  private Version collected = Version.NONE;
  private AddressTakings takings = AddressTakings.NONE;
  private String chargedTo = "";
  private boolean deleted;
  private @Nullable Rollback rollback;
  private Reserved forRollback = Reserved.NOTHING;

  /** The same, with what the edits of the open wave would add. */
  private Reserved reserved = Reserved.NOTHING;

  Tenant(TenantId id, TenantNumber number) {
    this.id = id;
    this.number = number;
  }

  /** A tenant that the ledger has never heard of, and that has no number yet. */
  public static Tenant unborn(TenantId id) {
    return new Tenant(id, new TenantNumber(0));
  }

  public TenantId id() {
    return id;
  }

  public TenantNumber number() {
    return number;
  }

  /** Rises with every record that applies to this tenant. */
  public long revision() {
    return revision;
  }

  public Version version() {
    return committed().version();
  }

  public Policy committed() {
    return live.getLast();
  }

  /** The committed versions that packets may carry, oldest first. */
  public List<Policy> live() {
    return live;
  }

  public Optional<Wave> open() {
    return Optional.ofNullable(open);
  }

  /** Switches that may hold something wrong for the next version (rule 2). */
  public SortedSet<SwitchId> leftovers() {
    return leftovers;
  }

  /**
   * The leftovers that show their committed slice to every later version of the present series,
   * whether or not they hold the wave that made them leftovers.
   */
  public SortedSet<SwitchId> harmless() {
    return harmless;
  }

  /** The leftovers that a commit has waited for only because it began to send to them. */
  public SortedSet<SwitchId> blocking() {
    return blocking;
  }

  /**
   * The leftovers that commits have gone on without. Whatever they hold treats the packets that the
   * committed policy sends there as that policy does. If one is also {@link #harmless}, that is
   * true only of the present series.
   */
  public SortedSet<SwitchId> lagging() {
    return lagging;
  }

  /**
   * The very slice that the switch shows to every later version, if that is known. For one that is
   * no leftover, it is known only as long as it is sent nothing.
   */
  Optional<Slice> heldBy(SwitchId id) {
    return !leftovers.contains(id)
        ? Optional.of(committed().sliceOn(id))
        : pinnedSliceOn(id).filter(_ -> asPinned.contains(id));
  }

  /** Empty if it may be written to, or an eviction has given that version up. */
  private Optional<Slice> pinnedSliceOn(SwitchId id) {
    return pins.get(id) instanceof Pin pin && !pin.isWidened()
        ? live.stream()
            .filter(policy -> policy.version().equals(pin.from()))
            .findAny()
            .map(policy -> policy.sliceOn(id))
        : Optional.empty();
  }

  /** Whether the open wave began at a level at which it may go on without a switch. */
  public boolean mayGoWithout() {
    return foundWrong != null;
  }

  /**
   * Whether it is a leftover for any other reason than that the open wave changes it. Under load
   * some wave that does is nearly always open.
   */
  public boolean mayHaveGoneOnWithout(SwitchId id) {
    return leftovers.contains(id)
        && (foundWrong == null
            || foundWrong.contains(id)
            || lagging.contains(id)
            || !open().orElseThrow().touched().contains(id));
  }

  /**
   * Whether that switch, if it never hears of that policy, shows its packets either the committed
   * slice or what a lagging edge does. The policy is the open wave's or the next one's.
   */
  boolean servesOthersRightly(SwitchId id, Policy result) {
    if (foundWrong != null && !result.sliceOn(id).equals(committed().sliceOn(id))) {
      return !foundWrong.contains(id);
    }
    return !leftovers.contains(id)
        || (harmless.contains(id) ? continuesSeries(result) : lagging.contains(id));
  }

  /** For every write to that switch: the {@link MissedTenures} of the attachments that it gets. */
  public List<Tenure> missedTenuresOn(SwitchId id) {
    return missedTenures.in(open == null ? committed() : open.result(), id);
  }

  Tenant notingMissedTenures(Wave wave, Commit record, Mark now) {
    return changed(next -> next.missedTenures = missedTenures.after(wave, record, now));
  }

  /** What its edges should stamp. */
  public Stamp stamp() {
    return stamps.of(version());
  }

  /** Switches that hold, or may hold, more than the committed slice. Includes the leftovers. */
  public SortedSet<SwitchId> untidy() {
    return untidy;
  }

  public SortedMap<SwitchId, Pin> pins() {
    return pins;
  }

  /** Switches that may still take its packets from an edge that was removed while it was behind. */
  public SortedSet<SwitchId> unclosed() {
    return unclosed;
  }

  /** No edge stamps anything older. The owner may know of more than is recorded. */
  public Version inForce() {
    return inForce;
  }

  /** No edge that isn't pinned stamps anything older. */
  public Version flipped() {
    return flipped.max(inForce);
  }

  /** Recorded to be in force, though edges that can't tell may stamp an older one (rule 12). */
  public Version announced() {
    return announced.max(inForce);
  }

  /** Whether no answer has said more than {@link #announced}, and none will. */
  public boolean isInForceExact() {
    return inForceExact;
  }

  /** No switch holds anything for an older version. The owner may know of more than is recorded. */
  public Version collected() {
    return collected;
  }

  /** For every write to an edge: the {@link AddressTakings}. */
  public List<TakenAddresses> takenAddresses() {
    return takings.all();
  }

  /** Whether its edges are to hold entries against an address's former holder. */
  public boolean hasFormerHolders() {
    return takings.displacesAny();
  }

  Tenant notingTakenAddresses(Wave wave, boolean isLevel14) {
    return changed(next -> next.takings = takings.after(wave, this, isLevel14));
  }

  public Optional<Rollback> rollback() {
    return Optional.ofNullable(rollback);
  }

  /**
   * What is kept from other tenants for its rollback, however its open wave ends. It is not stored,
   * since the history has it.
   */
  public SortedMap<SwitchId, Slice> reserved() {
    return reserved.slices();
  }

  /** What its rollback would put, as of the committed version. */
  public Reserved forRollback() {
    return forRollback;
  }

  Slice reservedOn(SwitchId switchId) {
    return reserved.on(switchId);
  }

  /** Those of its live versions and its open wave, and what its rollback would put back. */
  public Stream<Slice> possibleSlicesOn(SwitchId switchId) {
    Stream<Policy> versions = Stream.concat(live.stream(), open().map(Wave::result).stream());
    return Stream.concat(
        versions.map(each -> each.sliceOn(switchId)), Stream.of(reservedOn(switchId)));
  }

  /** Likewise, without its older versions. */
  Stream<Slice> comingSlicesOn(SwitchId switchId) {
    return possibleSlicesOn(switchId).skip(live.size() - 1L);
  }

  /** The name of the first operator's token that began a change of it; empty if none has. */
  public String chargedTo() {
    return chargedTo;
  }

  /** It keeps its number, its history and its request ids, and comes back with its next change. */
  public boolean isDeleted() {
    return deleted;
  }

  /** Whether its waves have all failed, so that it is charged to whoever begins the next. */
  public boolean wasNeverMade() {
    return deleted && version().equals(Version.NONE);
  }

  /** Whether it is deleted, and its open wave or its rollback may bring it back. */
  boolean mayReturn() {
    return deleted && (rollback != null || (open != null && !isDeletedAfter(open)));
  }

  private boolean isDeletedAfter(Wave wave) {
    boolean gone = deleted && !wasNeverMade();
    for (Step step : wave.steps()) {
      gone = step.getProvenance().getDeletes() || (gone && isIdle(step));
    }
    return gone;
  }

  /** Whether its owner has anything left to do. */
  public boolean isUnfinished() {
    return open != null
        || rollback != null
        || !untidy.isEmpty()
        || !pins.isEmpty()
        || !unclosed.isEmpty()
        || collected.isBefore(version());
  }

  /** Whether it has old versions, and all else that its owner had to do is recorded as done. */
  public boolean awaitsOnlyPackets() {
    return live.size() > 1
        && open == null
        && rollback == null
        && leftovers.isEmpty()
        && pins.isEmpty()
        && unclosed.isEmpty()
        && inForce.equals(version())
        && !collected.isBefore(live.getFirst().version());
  }

  /** What that switch should hold. It includes the open wave, also on a rebuild (rule 9). */
  public LiveSlice sliceOn(SwitchId switchId) {
    if (open == null) {
      return LiveSlice.of(switchId, live, committed(), stamps);
    }
    LiveSlice prepared = sliceOn(switchId, open.result());
    return harmless.contains(switchId)
            && prepared.openEnded()
            && committed().sliceOn(switchId).isEmpty()
        ? prepared.dropping(stamp())
        : prepared;
  }

  /** The switches whose slices may differ from an earlier state's. Empty if any may. */
  @SuppressWarnings("ReferenceEquality") // What a record doesn't change is shared.
  public Optional<List<SwitchId>> switchesChangedSince(Tenant earlier) {
    if (revision != earlier.revision + 1
        || live != earlier.live
        || stamps != earlier.stamps
        || !pins.equals(earlier.pins)) {
      return Optional.empty();
    }
    return Optional.of(
        open()
            .or(earlier::open)
            .filter(_ -> open != earlier.open)
            .map(Wave::touched)
            .orElse(List.of()));
  }

  /** What that switch would hold with the given policy prepared. */
  LiveSlice sliceOn(SwitchId switchId, Policy prepared) {
    var policies = new ArrayList<Policy>(live.size() + 1);
    live.forEach(policies::add);
    policies.add(prepared);
    return LiveSlice.of(switchId, policies, committed(), stamps);
  }

  /** Whether that policy, which is the open wave's or the next one's, takes the present series. */
  boolean continuesSeries(Policy result) {
    return open != null
        ? stamps.continuesAfter(version())
        : !harmless.isEmpty() && Stamp.canShareSeries(version(), result.version());
  }

  Tenant charging(String token) {
    return changed(next -> next.chargedTo = token);
  }

  Tenant blockedBy(List<SwitchId> switches) {
    return changed(next -> next.blocking = union(blocking, switches));
  }

  Tenant revised() {
    return changed(next -> next.revision++);
  }

  /** Takes in what the switches have confirmed. The open wave's switches must wait for its end. */
  Tenant with(Progress progress) {
    var confirmed = idsOf(progress.getConfirmedList());
    open().ifPresent(wave -> wave.touched().forEach(confirmed::remove));
    var nextPins = new TreeMap<>(pins);
    idsOf(progress.getUnpinList()).forEach(nextPins::remove);
    idsOf(progress.getWidenList())
        .forEach(edge -> nextPins.computeIfPresent(edge, (_, pin) -> pin.widened()));
    progress
        .getPinList()
        .forEach(
            pin ->
                nextPins.put(
                    new SwitchId(pin.getSwitch()), new Pin(new Version(pin.getFrom()), version())));
    return changed(
        next -> {
          next.leftovers = without(leftovers, confirmed::contains);
          next.harmless = without(harmless, confirmed::contains);
          next.untidy = without(untidy, each -> confirmed.contains(each) && sliceOn(each).isTidy());
          next.pins = frozen(nextPins);
          next.asPinned = without(asPinned, each -> progress.getWidenList().contains(each.value()));
          next.inForce = inForce.max(new Version(progress.getInForce()));
          next.takings = takings.since(next.inForce);
          if (hasFormerHolders() && !next.hasFormerHolders()) {
            // Those entries go only with a write.
            next.untidy = union(next.untidy, committed().edges());
          }
          next.announced = announced.max(new Version(progress.getAnnounced()));
          next.flipped = flipped.max(new Version(progress.getFlipped()));
          next.inForceExact =
              (inForceExact || progress.getInForceExact()) && next.inForce.isBefore(version());
          next.collected = collected.max(new Version(progress.getCollected()));
          next.missedTenures =
              missedTenures.told(
                  committed(),
                  each -> next.inForce.equals(version()) && !next.leftovers.contains(each));
        });
  }

  /** For an owner that records before it answers. Nobody can have said more than the latest. */
  Tenant exactIfAnnounced() {
    return announced().isBefore(version()) ? this : changed(next -> next.inForceExact = true);
  }

  Tenant collecting(List<Integer> versions) {
    return changed(
        next -> {
          next.live =
              live.stream()
                  .filter(
                      policy ->
                          policy == committed() || !versions.contains(policy.version().value()))
                  .toList();
          next.stamps = stamps.among(next.live);
        });
  }

  /**
   * If the wave begins a series, the committed version's row on each switch that it touches goes on
   * serving the present one. That makes the switch harmless, unless it has no such row or may hold
   * something else already.
   *
   * @param getsEmptyRow whether a switch that the tenant is new to gets a row for that purpose
   * @param mayGoWithout whether edges may lag behind this wave
   */
  Tenant beginning(Wave wave, Predicate<SwitchId> getsEmptyRow, boolean mayGoWithout) {
    boolean continues = continuesSeries(wave.result());
    var stillHarmless = new TreeSet<>(harmless);
    var stillLagging = new TreeSet<>(lagging);
    for (SwitchId each : lagging) {
      if (!servesOthersRightly(each, wave.result())) {
        stillLagging.remove(each);
        stillHarmless.remove(each);
      }
    }
    var wrong = new TreeSet<SwitchId>();
    for (SwitchId each : wave.touched()) {
      boolean hasRow = !committed().sliceOn(each).isEmpty() || getsEmptyRow.test(each);
      boolean isEdge = committed().sliceOn(each).attachmentCount() > 0;
      if (leftovers.contains(each) && !(isEdge && servesOthersRightly(each, wave.result()))) {
        wrong.add(each);
        stillLagging.remove(each);
      }
      if (mayGoWithout && harmless.contains(each) && !wrong.contains(each)) {
        // It may still hold the aborted wave, which only its row for the series keeps out of sight.
        stillLagging.add(each);
      } else if (continues || leftovers.contains(each) || !hasRow) {
        stillHarmless.remove(each);
      } else {
        stillHarmless.add(each);
      }
    }
    List<SwitchId> sentNothing =
        pins.keySet().stream()
            .filter(each -> mayGoWithout && !leftovers.contains(each))
            .filter(each -> pinnedSliceOn(each).equals(heldBy(each)))
            .toList();
    return changed(
        next -> {
          next.open = wave;
          next.reserve(forRollback);
          next.asPinned = union(asPinned, sentNothing);
          next.harmless = frozen(stillHarmless);
          next.lagging = frozen(stillLagging);
          next.foundWrong = mayGoWithout ? frozen(wrong) : null;
          next.stamps = continues ? stamps.endingAt(version(), wave.result().version()) : stamps;
          next.leftovers = union(leftovers, wave.touched());
          next.untidy = union(untidy, wave.touched());
        });
  }

  /** The switches that the wave has gone on without stay leftovers. */
  Tenant committing(
      Wave wave,
      Commit record,
      Fabric fabric,
      IsolatedSwitches isolatedSwitches,
      Function<Step, ConfirmWindow> windows) {
    var needed =
        new NeededSwitches(
            this, wave.result(), wave.touched(), fabric, isolatedSwitches, mayGoWithout());
    SortedSet<SwitchId> late = idsOf(record.getLaggingList());
    SortedSet<SwitchId> shutOut = idsOf(record.getShutOutList());
    Predicate<SwitchId> isPrepared =
        each ->
            needed.concerned().contains(each)
                && (mayGoWithout()
                    ? !late.contains(each) && !shutOut.contains(each)
                    : !isolatedSwitches.contains(each));
    // Closed links keep packets from a switch in any series, so the series needn't go on for it.
    Predicate<SwitchId> needsNoSeries =
        each ->
            mayGoWithout()
                && (isPrepared.test(each)
                    || shutOut.contains(each)
                    || isolatedSwitches.isShutOut(each, wave.result(), fabric));
    SortedSet<SwitchId> stillHarmless =
        continuesSeries(wave.result()) ? without(harmless, needsNoSeries) : ImmutableSortedSet.of();
    Predicate<SwitchId> losesItsSeries =
        each -> lagging.contains(each) && harmless.contains(each) && !stillHarmless.contains(each);
    return changed(
        next -> {
          next.open = null;
          next.foundWrong = null;
          next.live =
              Stream.concat(
                      live.stream().filter(policy -> !policy.version().equals(Version.NONE)),
                      Stream.of(wave.result()))
                  .toList();
          next.leftovers = without(leftovers, isPrepared);
          next.harmless = stillHarmless;
          next.lagging = without(union(lagging, late), losesItsSeries.or(shutOut::contains));
          Version before = version();
          for (Step step : wave.steps()) {
            Version made = before.plus(1 + step.getSkipped());
            if (!step.getKeepsWindow()) {
              next.rollback =
                  step.getConfirmWithinMs() == 0
                      ? null
                      : new Rollback(made, before, windows.apply(step));
            }
            next.reserve(
                next.rollback == null
                    ? Reserved.NOTHING
                    : step.getKeepsWindow()
                        ? next.forRollback.after(List.of(step))
                        : Reserved.openedBy(step, fabric));
            before = made;
          }
          next.deleted = isDeletedAfter(wave);
        });
  }

  /** As a confirmation is. */
  static boolean isIdle(Step step) {
    return step.getDifference().getEditsCount() == 0
        && !step.getRevives()
        && !step.getProvenance().hasFile()
        && step.getProvenance().getSourceBytes().isEmpty();
  }

  /** As it was before it was stored, given the step that awaits confirmation and all since. */
  Tenant reserving(List<Step> steps, Fabric fabric) {
    return rollback == null
        ? this
        : changed(
            next ->
                next.reserve(
                    Reserved.openedBy(steps.getFirst(), fabric)
                        .after(steps.subList(1, steps.size()))));
  }

  /** Only for a fresh copy, which has its rollback and its open wave. */
  private void reserve(Reserved committed) {
    forRollback = committed;
    reserved =
        open == null || rollback == null ? committed : committed.or(committed.after(open.steps()));
  }

  /** One whose first wave fails is like a deleted one, so that it doesn't count for its token. */
  Tenant deletedIfUnborn(int level) {
    return open == null
            && !chargedTo.isEmpty()
            && version().equals(Version.NONE)
            && EarlierRules.UNBORN_TENANTS_ARE_DELETED.isOnAt(level)
        ? changed(next -> next.deleted = true)
        : this;
  }

  /**
   * A lagging edge that may have got the wave may now hold anything. One whose pin was never
   * widened was sent nothing, and stands as it did before.
   */
  Tenant aborting() {
    var mayHoldIt = new HashSet<SwitchId>();
    var unspoilt = new HashSet<SwitchId>();
    if (foundWrong != null) {
      for (SwitchId each : open().orElseThrow().touched()) {
        boolean gotNothing = pins.get(each) instanceof Pin pin && !pin.isWidened();
        if (lagging.contains(each) && !gotNothing) {
          mayHoldIt.add(each);
        } else if (!lagging.contains(each) && gotNothing && !foundWrong.contains(each)) {
          unspoilt.add(each);
        }
      }
    }
    return changed(
        next -> {
          next.open = null;
          next.reserve(forRollback);
          next.foundWrong = null;
          next.leftovers = without(leftovers, unspoilt::contains);
          next.lagging = without(lagging, mayHoldIt::contains);
          next.harmless =
              without(harmless, each -> mayHoldIt.contains(each) || unspoilt.contains(each));
          next.stamps = stamps.endingAt(version(), version());
        });
  }

  /**
   * The committed policy as the only live version, under a number that no lost history has used. An
   * open wave ends undecided. Every switch is untidy, and no version is in force: what the ledger
   * knew of the edges' stamps, the lost history may have undone.
   */
  Tenant renewedAs(Version version, Fabric fabric) {
    var renewed =
        stored().toBuilder().clearOpen().clearInForce().clearCollected().setInForceExact(true);
    renewed
        .clearHarmless()
        .clearLagging()
        .clearFound()
        .clearSeries()
        .clearAnnounced()
        .clearFlipped()
        .clearAsPinned();
    renewed.getPinsBuilderList().forEach(PinRange.Builder::clearFrom);
    committed().switches().forEach(each -> renewed.addUntidy(each.value()));
    return restored(id, renewed.build(), List.of(committed().renewedAs(version)), fabric).revised();
  }

  /** Gives its window an agreed end, if it has none and that time, after the commit, is not 0. */
  Tenant timingWindowFrom(long agreedMs) {
    if (rollback == null || rollback.window().getAgreedEndMs() != 0 || agreedMs == 0) {
      return this;
    }
    ConfirmWindow window = rollback.window();
    var timed =
        new Rollback(
            rollback.unconfirmed(),
            rollback.to(),
            window.toBuilder().setAgreedEndMs(agreedMs + window.getLengthMs()).build());
    return changed(next -> next.rollback = timed);
  }

  Tenant withoutRollback() {
    return changed(
        next -> {
          next.rollback = null;
          next.reserve(Reserved.NOTHING);
        });
  }

  /**
   * Stops waiting for switches that have left the fabric. Hosts may still get in through one that
   * is pinned, so it waits instead for those of its switches that have yet to close a link.
   *
   * @param isCarried whether the underlay may take those packets through any other switch too
   */
  Tenant forgetting(Set<SwitchId> removed, Set<SwitchId> closing, boolean isCarried) {
    boolean leavesAWayIn =
        removed.stream().anyMatch(each -> pins.containsKey(each) || unclosed.contains(each));
    List<SwitchId> ways =
        closing.stream()
            .filter(each -> leavesAWayIn && (isCarried || mayHaveEntriesOn(each)))
            .toList();
    var nextPins = new TreeMap<>(pins);
    nextPins.keySet().removeAll(removed);
    return changed(
        next -> {
          next.revision++;
          next.leftovers = without(leftovers, removed::contains);
          next.harmless = without(harmless, removed::contains);
          next.untidy = without(untidy, removed::contains);
          next.pins = frozen(nextPins);
          next.unclosed = without(union(unclosed, ways), removed::contains);
        });
  }

  private boolean mayHaveEntriesOn(SwitchId switchId) {
    return untidy.contains(switchId) || !sliceOn(switchId).isAbsent();
  }

  Tenant closedAt(Set<SwitchId> switches) {
    return revised().changed(next -> next.unclosed = without(unclosed, switches::contains));
  }

  StoredTenant stored() {
    var stored =
        StoredTenant.newBuilder()
            .setNumber(number.value())
            .setRevision(revision)
            .setChargedTo(chargedTo)
            .setDeleted(deleted)
            .setInForce(inForce.value())
            .setAnnounced(inForce.isBefore(announced) ? announced.value() : 0)
            .setFlipped(inForce.isBefore(flipped) ? flipped.value() : 0)
            .setInForceExact(inForceExact)
            .addAllTaken(takings.all())
            .setCollected(collected.value());
    live.forEach(policy -> stored.addLive(policy.version().value()));
    open().ifPresent(wave -> stored.setOpen(wave.begin()).setOpenedAtRevision(wave.attempt()));
    leftovers.forEach(each -> stored.addLeftovers(each.value()));
    blocking.forEach(each -> stored.addBlocking(each.value()));
    harmless.forEach(each -> stored.addHarmless(each.value()));
    lagging.forEach(each -> stored.addLagging(each.value()));
    asPinned.forEach(each -> stored.addAsPinned(each.value()));
    stored.addAllMissedTenures(missedTenures.all());
    if (foundWrong != null) {
      stored.setFound(
          FoundByWave.newBuilder().addAllWrong(foundWrong.stream().map(SwitchId::value).toList()));
    }
    for (Stamps.Series series : stamps.shared()) {
      stored.addSeries(
          SharedSeries.newBuilder()
              .setFirst(series.first().value())
              .setLast(series.last().value()));
    }
    unclosed.forEach(each -> stored.addUnclosed(each.value()));
    untidy.forEach(each -> stored.addUntidy(each.value()));
    pins.forEach(
        (edge, pin) ->
            stored.addPins(
                PinRange.newBuilder()
                    .setSwitch(edge.value())
                    .setFrom(pin.from().value())
                    .setThrough(pin.through().value())));
    rollback()
        .ifPresent(
            due ->
                stored
                    .setRollbackTo(due.to().value())
                    .setConfirmWindow(due.window())
                    .setUnconfirmed(
                        due.unconfirmed().equals(version()) ? 0 : due.unconfirmed().value()));
    return stored.build();
  }

  static Tenant restored(TenantId id, StoredTenant stored, List<Policy> live, Fabric fabric) {
    var tenant = new Tenant(id, new TenantNumber(stored.getNumber()));
    tenant.revision = stored.getRevision();
    tenant.chargedTo = stored.getChargedTo();
    tenant.deleted = stored.getDeleted();
    tenant.takings = new AddressTakings(stored.getTakenList());
    tenant.live = List.copyOf(live);
    tenant.open =
        stored.hasOpen()
            ? Wave.of(stored.getOpenedAtRevision(), stored.getOpen(), live.getLast(), fabric)
            : null;
    tenant.leftovers = frozen(idsOf(stored.getLeftoversList()));
    tenant.blocking = frozen(idsOf(stored.getBlockingList()));
    tenant.harmless = frozen(idsOf(stored.getHarmlessList()));
    tenant.lagging = frozen(idsOf(stored.getLaggingList()));
    tenant.asPinned = frozen(idsOf(stored.getAsPinnedList()));
    tenant.missedTenures = new MissedTenures(stored.getMissedTenuresList());
    tenant.foundWrong = stored.hasFound() ? frozen(idsOf(stored.getFound().getWrongList())) : null;
    tenant.stamps =
        Stamps.of(
            stored.getSeriesList().stream()
                .map(
                    each ->
                        new Stamps.Series(
                            new Version(each.getFirst()), new Version(each.getLast())))
                .toList());
    tenant.untidy = frozen(idsOf(stored.getUntidyList()));
    var pins = new TreeMap<SwitchId, Pin>();
    stored
        .getPinsList()
        .forEach(
            pin ->
                pins.put(
                    new SwitchId(pin.getSwitch()),
                    new Pin(new Version(pin.getFrom()), new Version(pin.getThrough()))));
    tenant.pins = frozen(pins);
    tenant.inForce = new Version(stored.getInForce());
    tenant.unclosed = frozen(idsOf(stored.getUnclosedList()));
    tenant.announced = new Version(stored.getAnnounced());
    tenant.flipped = new Version(stored.getFlipped());
    tenant.inForceExact = stored.getInForceExact();
    tenant.collected = new Version(stored.getCollected());
    tenant.rollback =
        !stored.hasConfirmWindow()
            ? null
            : new Rollback(
                stored.getUnconfirmed() == 0
                    ? tenant.version()
                    : new Version(stored.getUnconfirmed()),
                new Version(stored.getRollbackTo()),
                stored.getConfirmWindow());
    return tenant;
  }

  private Tenant changed(Consumer<Tenant> change) {
    var next = new Tenant(id, number);
    next.revision = revision;
    next.live = live;
    next.open = open;
    next.leftovers = leftovers;
    next.harmless = harmless;
    next.blocking = blocking;
    next.lagging = lagging;
    next.foundWrong = foundWrong;
    next.asPinned = asPinned;
    next.missedTenures = missedTenures;
    next.stamps = stamps;
    next.untidy = untidy;
    next.pins = pins;
    next.inForce = inForce;
    next.unclosed = unclosed;
    next.announced = announced;
    next.flipped = flipped;
    next.inForceExact = inForceExact;
    next.collected = collected;
    next.takings = takings;
    next.chargedTo = chargedTo;
    next.deleted = deleted;
    next.rollback = rollback;
    next.forRollback = forRollback;
    next.reserved = reserved;
    change.accept(next);
    if (!next.blocking.isEmpty()) {
      next.blocking = without(next.blocking, each -> !next.leftovers.contains(each));
    }
    next.lagging = without(next.lagging, each -> !next.leftovers.contains(each));
    next.asPinned = without(next.asPinned, each -> !next.leftovers.contains(each));
    return next;
  }

  static SortedSet<SwitchId> idsOf(List<String> names) {
    return names.stream().map(SwitchId::new).collect(Collectors.toCollection(TreeSet::new));
  }

  private static SortedSet<SwitchId> union(SortedSet<SwitchId> set, Collection<SwitchId> more) {
    return set.containsAll(more)
        ? set
        : ImmutableSortedSet.<SwitchId>naturalOrder().addAll(set).addAll(more).build();
  }

  private static SortedSet<SwitchId> without(SortedSet<SwitchId> set, Predicate<SwitchId> gone) {
    if (set.isEmpty()) {
      return set;
    }
    var rest = new ArrayList<>(set);
    return rest.removeIf(gone) ? ImmutableSortedSet.copyOf(rest) : set;
  }

  /** An array is quicker to copy and to search than a tree, and every record does both. */
  private static SortedSet<SwitchId> frozen(SortedSet<SwitchId> set) {
    return ImmutableSortedSet.copyOfSorted(set);
  }

  private static <V> SortedMap<SwitchId, V> frozen(SortedMap<SwitchId, V> map) {
    return map.isEmpty() ? Collections.emptySortedMap() : Collections.unmodifiableSortedMap(map);
  }
}

package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.ledger.StoredHold;
import dev.hitless.wire.ledger.StoredUnprovenStart;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;

/**
 * The switches that no controller may write to, because they have seen what this ledger has not,
 * and the hold, during which none may write to any switch. Only an operator ends either, except
 * that the hold after an unproven start ends once the switches have vouched for the ledger.
 *
 * <p>At format level 9 such a start is only <i>noted</i>. Controllers obey the note as they do a
 * hold. But replicas of earlier releases have none, so whatever applies a record must ask only for
 * what is <i>on record</i>.
 */
public final class Quarantines {
  /** This many switches with true marks that the ledger lacks hold a fabric of any size. */
  private static final int MIN_TO_HOLD = 3;

  /** For other reasons it takes this share of the fabric too, as a spare machine is none. */
  private static final int MIN_PERCENT_TO_HOLD = 1;

  /** No lost history gets further ahead than this. The API shows epochs in 32 bits. */
  private static final long MAX_EPOCHS_SKIPPED = 2_000_000;

  private static final long MAX_EPOCH_SKIPPED_TO = Integer.MAX_VALUE / 2;

  private final Store store;
  private final SortedMap<SwitchId, Quarantine> current = new TreeMap<>();
  private final SortedMap<SwitchId, Quarantine> released = new TreeMap<>();
  private StoredHold state;
  private long changes;

  Quarantines(Store store) {
    this.store = store;
    state = Keys.parse(StoredHold.parser(), store.get(Keys.HOLD));
    store.scan(
        Keys.QUARANTINES,
        Keys.end(Keys.QUARANTINES),
        (_, value) -> {
          remember(Keys.parse(Quarantine.parser(), value));
          return true;
        });
  }

  /** The gravest reason why the cluster is held. */
  public Optional<Hold> hold() {
    if (isUnproven() && !isHeldFor(Hold.Cause.SWITCHES_AHEAD)) {
      StoredUnprovenStart start = start();
      Hold.Cause cause = start.getRefuted() ? Hold.Cause.SWITCHES_AHEAD : Hold.Cause.UNPROVEN_START;
      return Optional.of(Hold.newBuilder().setCause(cause).setTimeMs(start.getTimeMs()).build());
    }
    return state.hasHold() ? Optional.of(state.getHold()) : Optional.empty();
  }

  public boolean isHeld() {
    return state.hasHold() || isUnproven();
  }

  public boolean isHeldOnRecord() {
    return state.hasHold() || isUnprovenOnRecord();
  }

  /** Whether it is held for a cause that no switch's word ends. */
  public boolean hasLastingHold() {
    return state.hasHold();
  }

  private boolean isHeldFor(Hold.Cause cause) {
    return state.hasHold() && state.getHold().getCause() == cause;
  }

  /**
   * Whether most voters have started on disks that may be old, and neither the switches nor an
   * operator have accepted the ledger since. Nothing may be answered about a tenant meanwhile.
   */
  public boolean isUnproven() {
    return isUnprovenOnRecord() || hasNotedStart();
  }

  boolean isUnprovenOnRecord() {
    return state.hasUnprovenStart();
  }

  public boolean hasNotedStart() {
    return state.hasNotedStart();
  }

  private StoredUnprovenStart start() {
    return isUnprovenOnRecord() ? state.getUnprovenStart() : state.getNotedStart();
  }

  /** Whether it is unproven, and nothing so far says that it has lost records. */
  public boolean awaitsSwitches() {
    return isUnproven() && !start().getRefuted() && !isHeldFor(Hold.Cause.SWITCHES_AHEAD);
  }

  /** Tells one unproven start from the next. It is 0 while there is none. */
  public long unprovenStartRevision() {
    return start().getRevision();
  }

  /** Whether the ledger has been accepted, and the tenants are on their way back to it. */
  public boolean isRestoring() {
    return isHeldFor(Hold.Cause.RESTORING);
  }

  /** Whether the hold can end only by a restore. Nothing else may change a tenant until then. */
  boolean awaitsRestore() {
    return state.hasHold()
        && state.getHold().getCause() != Hold.Cause.SWITCHES_AHEAD
        && state.getHold().getCause() != Hold.Cause.OPERATOR;
  }

  /** Whether it is held since it may have lost records, such as a token's revocation. */
  public boolean mayHaveLostRecords() {
    return hasNotedStart() || showsLossOnRecord();
  }

  boolean showsLossOnRecord() {
    return isUnprovenOnRecord() || isHeldForALoss();
  }

  /** Whether the doubt may end by itself, with no restore. */
  boolean mayProveCurrent() {
    return awaitsSwitches() && !isHeldForALoss();
  }

  private boolean isHeldForALoss() {
    return state.hasHold()
        && !isRestoring()
        && (state.getHold().getCause() != Hold.Cause.OPERATOR
            || current.values().stream()
                .anyMatch(
                    each ->
                        each.getReason() == Quarantine.Reason.UNKNOWN_MARK && !each.getReviewed()));
  }

  /** That which the last restore skipped to. */
  public Epoch acceptedEpoch() {
    return new Epoch(state.getAcceptedEpoch());
  }

  /** A live view. */
  public SortedMap<SwitchId, Quarantine> current() {
    return Collections.unmodifiableSortedMap(current);
  }

  /** The switch's last quarantine, if an operator has ended it. */
  public Optional<Quarantine> released(SwitchId id) {
    return Optional.ofNullable(released.get(id));
  }

  /** Whether its switch is not in quarantine, or only for a lesser reason. */
  public boolean isGraver(Quarantine found) {
    Quarantine known = current.get(new SwitchId(found.getSwitch()));
    return known == null
        || known.getReasonValue() < found.getReasonValue()
        || (known.getOnlyTold() && holdsUnknownRules(found));
  }

  /** Whether it shows only a history that an operator has since given up for this one. */
  public boolean isGivenUp(Quarantine found) {
    var accepted = new Epoch(state.getAcceptedEpoch());
    return found.getReason() != Quarantine.Reason.OTHER_CLUSTER
        && new Epoch(found.getEpoch()).isBefore(accepted)
        && isGivenUp(found.getMark());
  }

  /** A switch keeps a lost history's mark until it is next written, whatever epoch it has taken. */
  public boolean isGivenUp(Mark mark) {
    return new Epoch(mark.getEpoch()).isBefore(acceptedEpoch());
  }

  /**
   * Whether so many switches disagree with the ledger, with these, that it is the suspect. A loss
   * that no seal can show, as of the cluster's key with empty disks, leaves no switch that agrees.
   * So the agents' bare word counts unless more of them contradict it.
   */
  public boolean wouldHold(Collection<Quarantine> more, int agreeing, Fabric fabric) {
    var bySwitch = new TreeMap<>(current);
    more.forEach(each -> bySwitch.put(new SwitchId(each.getSwitch()), each));
    List<Quarantine> all = bySwitch.values().stream().filter(each -> !each.getReviewed()).toList();
    int switches = fabric.switches().size();
    int few = Math.clamp(switches / 2 + 1, 2, MIN_TO_HOLD);
    boolean believed = all.size() >= agreeing || !all.stream().allMatch(Quarantine::getUnsealed);
    return all.stream().filter(Quarantines::provesLoss).count() >= few
        || (believed
            && all.size() >= Math.max(few, Math.ceilDiv(switches * MIN_PERCENT_TO_HOLD, 100)));
  }

  private static boolean provesLoss(Quarantine quarantine) {
    return quarantine.getReason() == Quarantine.Reason.UNKNOWN_MARK && !quarantine.getUnsealed();
  }

  /** Whether its tables may hold rows of a history that is not this ledger's. */
  static boolean holdsUnknownRules(Quarantine quarantine) {
    return quarantine.getReason() != Quarantine.Reason.EPOCH_AHEAD && !quarantine.getOnlyTold();
  }

  void add(List<Quarantine> found, int agreeing, Fabric fabric, long timeMs) {
    boolean added = false;
    for (Quarantine each : found) {
      if (fabric.find(new SwitchId(each.getSwitch())).isPresent() && isGraver(each)) {
        save(each.toBuilder().setTimeMs(timeMs).build());
        noLongerAwait(new SwitchId(each.getSwitch()));
        added = true;
        if (isUnproven() && !each.getUnsealed()) {
          setRefuted(true);
        }
      }
    }
    if (added && wouldHold(List.of(), agreeing, fabric)) {
      hold(Hold.Cause.SWITCHES_AHEAD, timeMs);
    }
  }

  /** A hold that is on keeps its cause, unless this one is harder to end. */
  void hold(Hold.Cause cause, long timeMs) {
    var hold = Hold.newBuilder().setCause(cause).setTimeMs(timeMs);
    if (cause == Hold.Cause.RESTORED || cause == Hold.Cause.FORCED_START) {
      save(state.toBuilder().setHold(hold).clearUnprovenStart().clearNotedStart());
    } else if (!state.hasHold()) {
      save(state.toBuilder().setHold(hold));
    }
  }

  /** Whether an operator has yet to confirm a restore, for which every switch must be heard too. */
  boolean awaitsAcceptance() {
    return awaitsRestore() && !isRestoring();
  }

  /** What a switch has shown against the ledger after an earlier such start still stands. */
  void beginUnprovenStart(long revision, long timeMs, Collection<SwitchId> givenUp) {
    StoredHold.Builder next = state.toBuilder().clearNotedStart();
    if (!isUnprovenOnRecord()) {
      givenUp.forEach(id -> next.getUnprovenStartBuilder().addGivenUpBefore(id.value()));
    }
    next.getUnprovenStartBuilder().setRevision(revision).setTimeMs(timeMs);
    save(next);
  }

  void noteUnprovenStart(long position, long timeMs) {
    long revision = Long.MIN_VALUE | position;
    if (hasNotedStart()) {
      revision = Math.max(revision, state.getNotedStart().getRevision() + 1);
    }
    StoredHold.Builder next = state.toBuilder();
    next.getNotedStartBuilder().setRevision(revision).setTimeMs(timeMs);
    save(next);
  }

  /** Returns whether that has ended the noted start. */
  boolean vouchForNotedStart(long revision) {
    boolean ends = hasNotedStart() && awaitsSwitches() && revision == unprovenStartRevision();
    if (ends) {
      forgetNotedStart();
    }
    return ends;
  }

  void forgetNotedStart() {
    save(state.toBuilder().clearNotedStart());
  }

  /** Whether a vouch would end an unproven start. */
  boolean awaitsVouch() {
    return isUnprovenOnRecord() && awaitsSwitches();
  }

  /**
   * Whether the unproven start found that switch in use. One that was given up before holds no lost
   * commit alone, since its return leaves a mark on others.
   */
  boolean wasInUseAtStart(SwitchId id) {
    return !start().getGivenUpBeforeList().contains(id.value());
  }

  void endUnprovenStart(Collection<SwitchId> without) {
    SortedSet<SwitchId> all = unheard();
    all.addAll(without);
    save(withUnheard(all).clearUnprovenStart());
  }

  /** The switches without which an unproven start has ended, and which are not back yet. */
  public SortedSet<SwitchId> unheard() {
    return Tenant.idsOf(state.getUnheardList());
  }

  /** It has been compared with the ledger, or has left the fabric. */
  void noLongerAwait(SwitchId id) {
    SortedSet<SwitchId> rest = unheard();
    if (rest.remove(id)) {
      save(withUnheard(rest));
    }
  }

  private StoredHold.Builder withUnheard(Collection<SwitchId> switches) {
    return state.toBuilder()
        .clearUnheard()
        .addAllUnheard(switches.stream().map(SwitchId::value).toList());
  }

  private void setRefuted(boolean refuted) {
    StoredHold.Builder next = state.toBuilder();
    (isUnprovenOnRecord() ? next.getUnprovenStartBuilder() : next.getNotedStartBuilder())
        .setRefuted(refuted);
    save(next);
  }

  Optional<Blocker> release(ReleaseSwitches release) {
    Collection<SwitchId> switches = Tenant.idsOf(release.getSwitchesList());
    for (SwitchId id : switches) {
      Quarantine quarantine = current.get(id);
      if (quarantine == null) {
        return conflict(id + " is not quarantined. See: hitless switch list --quarantined");
      } else if (holdsUnknownRules(quarantine) && !release.getOverwrite()) {
        return conflict(
            "releasing %s would erase rules that the ledger knows nothing of: %s. If you mean that, add --overwrite"
                .formatted(id, quarantine.getEvidence()));
      }
    }
    for (SwitchId id : switches) {
      save(Objects.requireNonNull(current.get(id)).toBuilder().setReleased(true).build());
    }
    return Optional.empty();
  }

  /**
   * The epoch that the ledger must skip to. It passes that of a released switch if a controller of
   * a lost history could have given it, so that the switch's fence never falls below such an epoch.
   * Only one that is further ahead is taken off the agent instead.
   */
  Epoch leastEpoch(ReleaseSwitches release, Epoch current) {
    var named = Set.copyOf(release.getSwitchesList());
    long limit = Math.min(current.value() + MAX_EPOCHS_SKIPPED, MAX_EPOCH_SKIPPED_TO);
    return new Epoch(
        released.values().stream()
            .filter(each -> named.contains(each.getSwitch()))
            .mapToLong(Quarantine::getEpoch)
            .filter(epoch -> epoch > current.value() && epoch <= limit)
            .map(epoch -> epoch + 1)
            .reduce(state.getAcceptedEpoch(), Math::max));
  }

  /**
   * Ends a hold that was a false alarm. Quarantines stay, but count towards no later hold. An
   * unproven start goes on waiting for the switches that have not been heard.
   */
  Optional<Blocker> resume() {
    if (!isHeld()) {
      return conflict("the cluster is not held");
    } else if (awaitsRestore()) {
      return conflict(
          "the ledger was restored or started by force, and must skip the numbers that it may have lost. See: hitless restore");
    } else if (!state.hasHold() && (awaitsSwitches() || hasNotedStart())) {
      return conflict(
          "this hold ends by itself, once every switch has been heard or evicted. See: hitless cluster status");
    } else if (isUnproven()) {
      setRefuted(false);
    }
    List.copyOf(current.values()).forEach(each -> save(each.toBuilder().setReviewed(true).build()));
    save(state.toBuilder().clearHold());
    return Optional.empty();
  }

  /**
   * Begins a restore, by giving up whatever the switches saw before that epoch, which the ledger
   * has skipped to. That also goes for switches that are heard from only later. The others have
   * just been heard, and that counts for more than a quarantine which the lost history may have
   * ended.
   */
  void accept(Epoch epoch, Set<SwitchId> leftOut, List<String> shutOut, long timeMs) {
    var restoring = Hold.newBuilder().setCause(Hold.Cause.RESTORING).setTimeMs(timeMs);
    save(
        state.toBuilder()
            .setHold(restoring)
            .clearUnprovenStart()
            .clearNotedStart()
            .clearUnheard()
            .setAcceptedEpoch(epoch.value())
            .clearShutOut()
            .addAllShutOut(shutOut));
    for (Quarantine each : List.copyOf(current.values())) {
      if (isGivenUp(each) || !leftOut.contains(new SwitchId(each.getSwitch()))) {
        forget(new SwitchId(each.getSwitch()));
      } else {
        save(each.toBuilder().setReviewed(true).build());
      }
    }
  }

  /** The switches that this restore distrusts of its own accord. */
  public Set<SwitchId> shutOut() {
    return Tenant.idsOf(state.getShutOutList());
  }

  void finishRestore() {
    save(state.toBuilder().clearHold().clearShutOut());
  }

  /** Rises with every change to a quarantine or the hold. It starts afresh with each load. */
  public long changes() {
    return changes;
  }

  void forget(SwitchId id) {
    current.remove(id);
    released.remove(id);
    noLongerAwait(id);
    store.delete(Keys.quarantine(id));
  }

  private static Optional<Blocker> conflict(String message) {
    return Optional.of(Blocker.lasting(Refusal.Reason.CONFLICT, message));
  }

  private void save(StoredHold.Builder next) {
    changes++;
    state = next.build();
    store.put(Keys.HOLD, state.toByteArray());
  }

  private void save(Quarantine quarantine) {
    changes++;
    remember(quarantine);
    store.put(Keys.quarantine(new SwitchId(quarantine.getSwitch())), quarantine.toByteArray());
  }

  private void remember(Quarantine quarantine) {
    var id = new SwitchId(quarantine.getSwitch());
    current.remove(id);
    released.remove(id);
    (quarantine.getReleased() ? released : current).put(id, quarantine);
  }
}

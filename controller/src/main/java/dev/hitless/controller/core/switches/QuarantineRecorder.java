package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.ledger.state.Quarantines;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.QuarantineSwitches;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which switches this controller keeps away from, and has the ledger record those that it
 * finds itself. A finding counts here at once, and so does the hold that it will bring.
 */
public final class QuarantineRecorder {
  /** What may be sent to a switch. */
  enum Access {
    ALL,
    /** Only the order to drop what it was quarantined for, since an operator has released it. */
    RELEASE,
    NONE
  }

  private final LedgerReplica replica;
  private final SortedMap<SwitchId, Quarantine> unrecorded = new TreeMap<>();

  /** Those that have shown a mark of this ledger, or taken a survey, and nothing else since. */
  private final Set<SwitchId> agreeing = new HashSet<>();

  private boolean agentsHaveGathered;
  private LedgerReplica.@Nullable Proposal proposal;
  private boolean held;
  private boolean recordedLostRaise;

  QuarantineRecorder(LedgerReplica replica) {
    this.replica = replica;
  }

  public boolean isHeld() {
    return held;
  }

  /** Whether an operator holds the cluster, and nothing suggests that the ledger lost commits. */
  public boolean isOnlyPaused() {
    return quarantines().hold().filter(hold -> hold.getCause() == Hold.Cause.OPERATOR).isPresent()
        && !quarantines().mayHaveLostRecords()
        && unrecorded.isEmpty();
  }

  /** Why nothing is written to any switch, and what to do about it. */
  public Optional<String> whyHeld() {
    Hold expected = Hold.newBuilder().setCause(Hold.Cause.SWITCHES_AHEAD).build();
    return held
        ? Optional.of(QuarantineMessages.of(quarantines().hold().orElse(expected)))
        : Optional.empty();
  }

  public Optional<Quarantine> find(SwitchId id) {
    return Optional.ofNullable(quarantines().current().getOrDefault(id, unrecorded.get(id)));
  }

  /** Whether there is no hold, and no finding that may yet bring one. */
  boolean isSettled() {
    return !held && unrecorded.isEmpty();
  }

  boolean hasUnrecorded() {
    return !unrecorded.isEmpty() || owesHold();
  }

  /** Whether a quarantine that is recorded now closes no link. A noted start doesn't stop that. */
  boolean keepsLinksOpen() {
    return held
        && (!quarantines().hasNotedStart() || quarantines().isHeldOnRecord() || wouldHold());
  }

  int count() {
    var recorded = quarantines().current().keySet();
    return recorded.size()
        + (int) unrecorded.keySet().stream().filter(id -> !recorded.contains(id)).count();
  }

  Access accessTo(SwitchId id, Optional<Quarantine> found) {
    if (find(id).isPresent()) {
      return Access.NONE;
    } else if (found.isEmpty() || quarantines().isGivenUp(found.get())) {
      return Access.ALL;
    }
    return isReleased(id, found.get()) ? Access.RELEASE : Access.NONE;
  }

  /** Takes up what a hello has shown about a switch of the fabric, unless that is no news. */
  void report(SwitchId id, Quarantine found) {
    agreeing.remove(id);
    if (isNews(id, found) && unrecorded.putIfAbsent(id, found) == null) {
      held = held || wouldHold();
    }
  }

  void onAgreed(SwitchId id) {
    agreeing.add(id);
  }

  /** Until then the first to be heard could outnumber the rest. */
  void onAgentsGathered() {
    agentsHaveGathered = true;
    follow();
  }

  private boolean wouldHold() {
    return owesHold()
        || quarantines().wouldHold(unrecorded.values(), agreeingCount(), replica.ledger().fabric());
  }

  /**
   * Disks from before a raise of the level have lost the rule by which one sealed mark is enough
   * for a hold, and at level 9 no such mark brings one after an unproven start either. The ledger
   * can't apply those rules at their level, so the hold is proposed.
   */
  private boolean owesHold() {
    return !quarantines().hasLastingHold() && (showsLostRaise() || refutesNotedStart());
  }

  /** An earlier release may have recorded the finding, and couldn't read its seal. */
  private boolean showsLostRaise() {
    return recordedLostRaise || unrecorded.values().stream().anyMatch(this::isOfALostLevel);
  }

  private boolean isOfALostLevel(Quarantine found) {
    return !found.getReviewed() && replica.ledger().lostLevelOf(found.getMark()).isPresent();
  }

  private boolean refutesNotedStart() {
    return quarantines().hasNotedStart()
        && !(quarantines().awaitsSwitches()
            && unrecorded.values().stream().allMatch(Quarantine::getUnsealed));
  }

  /**
   * Findings without a seal bring a hold only if they are as many as this. From level 10 they never
   * do: empty disks found no cluster by themselves, and another cluster's disks have no proof.
   */
  private int agreeingCount() {
    return agentsHaveGathered && !replica.ledger().has(Feature.SEALED_HOLDS)
        ? agreeing.size()
        : Integer.MAX_VALUE;
  }

  private boolean isNews(SwitchId id, Quarantine found) {
    return replica.ledger().fabric().find(id).isPresent()
        && quarantines().isGraver(found)
        && !quarantines().isGivenUp(found)
        && !isReleased(id, found);
  }

  private boolean isReleased(SwitchId id, Quarantine found) {
    return quarantines()
        .released(id)
        .filter(
            ended ->
                LedgerDivergenceCheck.covers(ended, found, replica.ledger().ownership().epoch()))
        .isPresent();
  }

  /** The fabric, the quarantines or the hold may have changed. */
  void follow() {
    unrecorded.entrySet().removeIf(each -> !isNews(each.getKey(), each.getValue()));
    agreeing.removeIf(id -> replica.ledger().fabric().find(id).isEmpty());
    recordedLostRaise = quarantines().current().values().stream().anyMatch(this::isOfALostLevel);
    held = quarantines().isHeld() || owesHold() || (!unrecorded.isEmpty() && wouldHold());
  }

  /** A snapshot may hide that the record on its way has applied. */
  void onRestored() {
    if (proposal != null) {
      proposal.abandon();
      proposal = null;
    }
  }

  /** Records what has been found. */
  void flush() {
    if (proposal == null
        && hasUnrecorded()
        && (agentsHaveGathered
            || keepsLinksOpen()
            || !unrecorded.values().stream().allMatch(Quarantine::getUnsealed))) {
      var record = AdminRecord.newBuilder().setReadRevision(replica.ledger().adminRevision());
      if (owesHold()) {
        record.setHold(Hold.Cause.SWITCHES_AHEAD);
      } else {
        record.setQuarantine(
            QuarantineSwitches.newBuilder()
                .addAllSwitches(unrecorded.values())
                .setAgreeing(agreeingCount()));
      }
      proposal = replica.propose(LedgerRecord.newBuilder().setAdmin(record), _ -> proposal = null);
    }
  }

  private Quarantines quarantines() {
    return replica.ledger().quarantines();
  }
}

package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.NeededSwitches;
import dev.hitless.ledger.state.NeededSwitches.Need;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Step;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** How far a tenant's open wave has got, and whether it may go on waiting. */
final class WaveProgress {
  /**
   * A wave that waits for a dead or declining switch makes way for other commits after this long.
   */
  static final long YIELD_MS = 1_000;

  /** How long an automatic rollback that is past its deadline waits for a silent switch. */
  private static final long MAX_ROLLBACK_SILENCE_MS = 300_000;

  /** A confirmation with less time left than this would undo a rollback in vain. */
  private static final long MIN_CONFIRMATION_MS = 250;

  /**
   * A switch that answers gets this long to confirm, before a wave goes on without it if it may.
   */
  private static final long PATIENCE_MS = 100;

  /**
   * If more than one in so many are slow, all are busy, and going on would only add to the work.
   */
  private static final int SWITCHES_PER_STRAGGLER = 16;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final WakeUpTimer timer;
  private final SliceWriter sliceWriter;
  private final PendingCommits pendingCommits;
  private Tenant tenant;
  private @Nullable NeededSwitches needed;
  private Fabric fabric = Fabric.EMPTY;
  private long openedMs;
  private long ownAttempt = -1;
  private OptionalLong silentSinceMs = OptionalLong.empty();

  WaveProgress(
      LedgerReplica replica,
      AgentSessions sessions,
      Outbox out,
      WakeUpTimer timer,
      SliceWriter sliceWriter,
      PendingCommits pendingCommits,
      Tenant tenant) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.timer = timer;
    this.sliceWriter = sliceWriter;
    this.pendingCommits = pendingCommits;
    this.tenant = tenant;
    openedMs = out.nowMs();
  }

  void follow(Tenant latest) {
    if (!latest.open().map(Wave::attempt).equals(tenant.open().map(Wave::attempt))) {
      openedMs = out.nowMs();
    }
    tenant = latest;
    needed = null;
  }

  @SuppressWarnings("ReferenceEquality") // An edit makes a new fabric.
  private NeededSwitches needs(Wave wave) {
    if (needed == null || fabric != replica.ledger().fabric()) {
      fabric = replica.ledger().fabric();
      needed =
          replica
              .ledger()
              .neededFor(tenant, wave.result(), wave.touched())
              .keepingAWayBackTo(() -> wave.wayBack(fabric));
    }
    return needed;
  }

  void onBeginning() {
    silentSinceMs = OptionalLong.empty();
  }

  /** The ledger has taken this owner's begin record. */
  void onBegun(long attempt) {
    ownAttempt = attempt;
  }

  boolean isOwn(Wave wave) {
    return wave.attempt() == ownAttempt;
  }

  /** How many switches the open wave concerns. */
  int switchCount() {
    return tenant.open().map(wave -> needs(wave).concerned().size()).orElse(0);
  }

  /**
   * The record that commits the wave, once every switch that it needs has confirmed this very
   * attempt, and could serve it.
   */
  Optional<Commit> commitOf(Wave wave) {
    var commit = Commit.newBuilder();
    List<SwitchId> unconfirmed = unconfirmed(wave);
    for (SwitchId id : unconfirmed) {
      switch (excuseOf(id, wave, unconfirmed.size()).orElse(null)) {
        case MAY_LAG -> commit.addLagging(id.value());
        case SHUT_OUT -> commit.addShutOut(id.value());
        case null, default -> {
          return Optional.empty();
        }
      }
    }
    return sessions.restartingUnder(wave.result()).isEmpty()
        ? Optional.of(tenant.mayGoWithout() ? commit.build() : Commit.getDefaultInstance())
        : Optional.empty();
  }

  boolean isOutOfTime(Wave wave) {
    return wave.steps().stream()
            .anyMatch(step -> deadlineOf(wave, step).map(timer::reached).orElse(true))
        && !mayOverrun(wave);
  }

  /** The open wave's commit record must leave before then, unless it is an automatic rollback. */
  long commitByMs() {
    Wave wave = tenant.open().orElseThrow();
    return ConfirmTimer.isRollingBack(tenant)
        ? Long.MAX_VALUE
        : wave.steps().stream()
            .mapToLong(step -> deadlineOf(wave, step).orElse(out.nowMs()))
            .min()
            .orElseThrow();
  }

  /** Whether it waits for a dead or declining switch, while others wait for it. */
  boolean isInTheWay(Wave wave, long begunMs) {
    return timer.reached(begunMs + YIELD_MS)
        && unprepared(wave).stream().anyMatch(sliceWriter::isStuck)
        && (wave.steps().size() > 1
            || holdsOthersUp(wave)
            || holdsARepairUp(wave)
            || holdsAReturnUp());
  }

  /** The committed slice may fit without the wave's, and is cleared only while none is open. */
  private boolean holdsARepairUp(Wave wave) {
    return unprepared(wave).stream().anyMatch(sliceWriter::isDecliningRepair);
  }

  /** Likewise, an isolated switch catches up with what it has missed only while none is open. */
  private boolean holdsAReturnUp() {
    return replica.ledger().isolatedSwitches().all().stream()
        .filter(id -> replica.ledger().isolations().stageOf(id) != Isolation.Stage.AWAITING_REBOOT)
        .anyMatch(id -> tenant.mayHaveGoneOnWithout(id) && !sliceWriter.isStuck(id));
  }

  /** Ends the wave's commits whose time is up, and notes for the others what it waited for. */
  void onAborting(Wave wave, WaveStep.Cause cause, long begunMs) {
    List<SwitchId> unprepared = unprepared(wave);
    List<SwitchId> stuck = unprepared.stream().filter(sliceWriter::isStuck).toList();
    pendingCommits.onWaveFailed(unprepared, stuck, out.nowMs() - begunMs);
    switch (cause) {
      case OUT_OF_TIME -> {
        List<PendingCommit> expired =
            pendingCommits.expireBegun(tenant, unprepared, sliceWriter::whyUnprepared);
        if (stuck.isEmpty()) {
          pendingCommits.onWaveOutOfTime(tenant, expired);
        }
      }
      case IN_THE_WAY ->
          unprepared.stream().filter(sliceWriter::isDeclining).forEach(id -> setBack(wave, id));
      case CALLED_OFF -> {}
    }
  }

  /** An automatic rollback makes way only for a confirmation that looks like succeeding. */
  private boolean holdsOthersUp(Wave wave) {
    if (!ConfirmTimer.isRollingBack(tenant)) {
      return pendingCommits.hasMoreThan(wave);
    }
    return pendingCommits.couldBeginInPlaceOf(
        wave,
        tenant,
        pendingCommit ->
            Admission.isConfirmation(pendingCommit.call(), tenant)
                && !pendingCommit.isOvertakenIn(tenant)
                && pendingCommit.deadlineMs() - out.nowMs() >= MIN_CONFIRMATION_MS);
  }

  /** The commits that need that switch would otherwise take the others into their next wave. */
  private void setBack(Wave wave, SwitchId declining) {
    var setback =
        new PendingCommit.Setback(
            new Wait.Declined(List.of(declining), sliceWriter.whyUnprepared(List.of(declining))),
            out.nowMs() + YIELD_MS);
    for (Step step : wave.steps()) {
      if (!wave.touched().contains(declining)
          || step.getDifference().getEditsList().stream()
              .anyMatch(edit -> edit.getSwitch().equals(declining.value()))) {
        pendingCommits
            .find(step.getRequestId())
            .ifPresent(pendingCommit -> pendingCommit.onSetback(setback));
      }
    }
  }

  /**
   * Nobody has said how long an automatic rollback may take, and to undo a large one and begin it
   * again would never end. But it makes way for a commit, which may be the one that confirms. An
   * agent can fall silent for as long as a large write takes.
   */
  private boolean mayOverrun(Wave wave) {
    if (!ConfirmTimer.isRollingBack(tenant) || holdsOthersUp(wave)) {
      return false;
    } else if (unprepared(wave).stream().allMatch(sessions::isUp)) {
      silentSinceMs = OptionalLong.empty();
      return true;
    }
    silentSinceMs = OptionalLong.of(silentSinceMs.orElse(out.nowMs()));
    return !timer.reached(silentSinceMs.getAsLong() + MAX_ROLLBACK_SILENCE_MS);
  }

  /**
   * Empty if the wave is inherited and the clocks don't agree, or have stepped past its deadline.
   * It can't be committed then, so it is undone, and whoever still waits for it has it begun again.
   */
  private Optional<Long> deadlineOf(Wave wave, Step step) {
    return pendingCommits
        .find(step.getRequestId())
        .filter(_ -> isOwn(wave))
        .map(PendingCommit::deadlineMs)
        .or(
            () ->
                replica
                    .clocks()
                    .toStopwatchMs(step.getDeadlineMs())
                    .filter(ms -> ms > replica.clocks().lastStepMs().orElse(Long.MIN_VALUE)));
  }

  /** The switches that it still waits for. */
  List<SwitchId> unprepared(Wave wave) {
    List<SwitchId> unconfirmed = unconfirmed(wave);
    return unconfirmed.stream()
        .filter(id -> excuseOf(id, wave, unconfirmed.size()).isEmpty())
        .toList();
  }

  private List<SwitchId> unconfirmed(Wave wave) {
    return needs(wave).concerned().stream()
        .filter(id -> !sliceWriter.hasPrepared(id, wave))
        .toList();
  }

  /** Why the wave may go on without that switch, which is one of so many that are unconfirmed. */
  private Optional<Need> excuseOf(SwitchId id, Wave wave, int unconfirmed) {
    NeededSwitches needs = needs(wave);
    if (needs.isPassable(id)) {
      // Its links stay closed while it is a leftover, so one that has come back gets its chance.
      boolean isLate =
          !sessions.isUp(id)
              || replica.ledger().isolations().isUnwritten(id)
              || !wave.touched().contains(id)
              || isOutOfPatience();
      if (isLate && needs.of(id) == Need.SHUT_OUT) {
        return Optional.of(Need.SHUT_OUT);
      }
    }
    return tenant.mayGoWithout() && isLate(id, wave, unconfirmed) && needs.of(id) == Need.MAY_LAG
        ? Optional.of(Need.MAY_LAG)
        : Optional.empty();
  }

  /** One that declines, or whose new link is closed, would not catch up by being left behind. */
  private boolean isLate(SwitchId id, Wave wave, int unconfirmed) {
    if (!sessions.isUp(id)) {
      return sessions.isAbsent(id);
    }
    return (unconfirmed - 1) * SWITCHES_PER_STRAGGLER <= switchCount()
        && (tenant.lagging().contains(id) || isOutOfPatience())
        && !sliceWriter.isDeclining(id)
        && !sessions.stateOf(id).isDoubted()
        && !sessions.cablingReports().awaitsProof(id)
        && !sessions
            .cablingReports()
            .beginsToUse(id, tenant.committed().sliceOn(id), wave.result().sliceOn(id));
  }

  private boolean isOutOfPatience() {
    return timer.reached(openedMs + PATIENCE_MS);
  }

  /**
   * The ledger can't tell by itself that these leftovers are in the way, and an eviction must know.
   */
  List<SwitchId> newlyBlocking() {
    return tenant.leftovers().stream()
        .filter(id -> tenant.committed().sliceOn(id).isEmpty() || tenant.lagging().contains(id))
        .filter(id -> !tenant.blocking().contains(id))
        .filter(id -> sliceWriter.isStuck(id) && isAwaitedUnchanged(id))
        .toList();
  }

  private boolean isAwaitedUnchanged(SwitchId id) {
    return tenant
        .open()
        .map(wave -> !wave.touched().contains(id) && unprepared(wave).contains(id))
        .orElseGet(
            () ->
                pendingCommits.requests().stream()
                    .anyMatch(
                        each -> each.waitsFor().switches().contains(id) && !each.changes(id)));
  }
}

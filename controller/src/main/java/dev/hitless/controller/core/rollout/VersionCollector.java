package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.Pin;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.PinRange;
import dev.hitless.wire.ledger.Progress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Decides which versions may go and which edges to stop waiting for, and reports what is done. */
final class VersionCollector {
  /** An edge that is this many live versions behind is pinned, so that it holds no more. */
  private static final int MAX_VERSIONS_BEHIND = 3;

  /**
   * While versions are kept for a silent switch, waves are spaced by this much for each beyond the
   * first few. So the busiest tenant's rows last for a long pause.
   */
  private static final long SPACING_STEP_MS = 50;

  private static final int UNSPACED_VERSIONS = 8;

  /** Each takes a row on every switch that changes, so they are drained once there are so many. */
  private static final int MAX_UNDRAINED = LiveSlice.MAX_ROWS * 5 / 8;

  /**
   * Fewer are drained only if they came so fast that the rows would run out. Draining those of a
   * wide tenant takes thousands of frames. See journal/decisions/deciding-thread.md.
   */
  private static final int BURST_VERSIONS = LiveSlice.MAX_ROWS / 4;

  private static final long BURST_MS = 2_500;

  /**
   * A wider tenant's attachment is freed on demand. See journal/decisions/vacant-attachments.md.
   */
  private static final int MAX_SWITCHES_DRAINED_UNASKED = 128;

  /** Each collection costs writes, so those that nobody waits for are made several at a time. */
  private static final long RESTING_GAP_MS = 1_600;

  /**
   * Old rules are promised to go within 2 s of their grace period's end. Their writes need some.
   */
  private static final long MAX_LATENESS_MS = 1_700;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final WakeUpTimer timer;
  private final SliceWriter sliceWriter;
  private final GracePeriods gracePeriods;

  /** Something waits for the versions before this one to go. */
  private Version wantedBefore = Version.NONE;

  private long wantedMs;

  /** Those before this one have attachments that another tenant may come to want. */
  private Version freeingBefore = Version.NONE;

  private long freeingMs;
  private long collectedMs = Long.MIN_VALUE / 2;
  private long unstampedMs;

  VersionCollector(
      LedgerReplica replica,
      AgentSessions sessions,
      JobScheduler jobScheduler,
      Outbox out,
      CoreSettings coreSettings,
      WakeUpTimer timer,
      SliceWriter sliceWriter,
      TenantId id,
      Runnable onNews) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.coreSettings = coreSettings;
    this.timer = timer;
    this.sliceWriter = sliceWriter;
    gracePeriods =
        new GracePeriods(replica, sessions, jobScheduler, out, coreSettings, timer, id, onNews);
  }

  /** Returns whether it is news that something waits for the versions before that one to go. */
  boolean hasten(Version version) {
    boolean news = wantedBefore.isBefore(version);
    if (news && !gracePeriods.hasUndrainedBefore(wantedBefore)) {
      wantedMs = out.nowMs();
    }
    wantedBefore = wantedBefore.max(version);
    return news;
  }

  boolean isAwaited(Tenant tenant) {
    return tenant.collected().isBefore(wantedBefore);
  }

  void observe(Tenant tenant) {
    gracePeriods.keepOnly(tenant.live());
    int before = gracePeriods.size();
    findUnstamped(tenant);
    boolean grew = gracePeriods.size() > before;
    unstampedMs = grew ? out.nowMs() : unstampedMs;
    if (grew && tenant.untidy().stream().anyMatch(replica.ledger()::isShortOfRoom)) {
      hasten(tenant.version());
    } else if (grew && isWorthFreeingAttachments(tenant)) {
      if (!wantedBefore.isBefore(freeingBefore)) {
        boolean yields = sessions.waitingWrites().isBacklogged();
        freeingMs = out.nowMs() + (yields ? WriteDelay.MAX_MS : 0);
      }
      freeingBefore = tenant.version();
    }
    if (wantedBefore.isBefore(freeingBefore) && timer.reached(freeingMs)) {
      hasten(freeingBefore);
    }
    if (isWanted()
        || gracePeriods.unservedCount() >= MAX_UNDRAINED
        || replica.oldVersions().callsForDrain(gracePeriods.entries())
        || tenant.live().size() > LiveSlice.MAX_ROWS - BURST_VERSIONS
        || gracePeriods.unservedCountSince(out.nowMs() - BURST_MS) >= BURST_VERSIONS
        || replica.ledger().evicted().stream().anyMatch(id -> isHeldBy(tenant, id))) {
      gracePeriods.drain(wantedBefore);
    }
  }

  /** The next tenant to want one would otherwise wait for the whole drain. */
  private static boolean isWorthFreeingAttachments(Tenant tenant) {
    Policy committed = tenant.committed();
    for (Policy old : tenant.live()) {
      if (old.switches().size() <= MAX_SWITCHES_DRAINED_UNASKED) {
        for (SwitchId edge : old.edges()) {
          Slice was = old.sliceOn(edge);
          Slice is = committed.sliceOn(edge);
          if (!was.hasAttachmentsOf(is)
              && !was.attachmentsAlone()
                  .minus(is)
                  .withoutIdentities(is.attachmentsAlone())
                  .isEmpty()) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** A flip that is under way gets a moment, so that one drain serves its version too. */
  private boolean isWanted() {
    return gracePeriods.hasUndrainedBefore(wantedBefore)
        && (!sliceWriter.stamped().isBefore(wantedBefore)
            || timer.reached(wantedMs + coreSettings.graceMs() / 4));
  }

  /** An operator evicts a switch in order to free what it holds. An isolation is routine. */
  private boolean isHeldBy(Tenant tenant, SwitchId evicted) {
    return (tenant.untidy().contains(evicted) || tenant.pins().containsKey(evicted))
        && !(replica.ledger().isolations().all().get(evicted) instanceof Isolation isolation
            && isolation.getCause() != Isolation.Cause.EVICTED);
  }

  void abandon() {
    gracePeriods.abandon();
  }

  /** When an old version first goes, if nothing waits for it. */
  long firstDueMs() {
    return gracePeriods.firstEndMs();
  }

  /**
   * Rule 5: notes the versions that every edge has moved past, can't have been sent, or is evicted
   * from.
   */
  private void findUnstamped(Tenant tenant) {
    List<Policy> live = tenant.live();
    if (gracePeriods.size() == live.size() - 1) {
      return;
    }
    Version passed = tenant.version();
    var pinned = new ArrayList<SliceProgress>();
    Set<SwitchId> evicted = replica.ledger().evicted();
    for (SliceProgress sliceProgress : sliceWriter.targets()) {
      if (!tenant.pins().containsKey(sliceProgress.id)) {
        passed =
            sliceProgress.isEdge() ? passed.min(sliceWriter.stampOf(sliceProgress.id)) : passed;
      } else if (!evicted.contains(sliceProgress.id)) {
        pinned.add(sliceProgress);
      }
    }
    for (Policy policy : live) {
      Version version = policy.version();
      if (version.isBefore(passed)
          && pinned.stream().noneMatch(edge -> pins(edge, tenant, version))) {
        gracePeriods.begin(policy, tenant);
      }
    }
  }

  /** The ledger has a range, for any owner. This one also knows which of those it has sent. */
  private boolean pins(SliceProgress edge, Tenant tenant, Version version) {
    Version through = Objects.requireNonNull(tenant.pins().get(edge.id)).through();
    return new Pin(sliceWriter.stampOf(edge.id), through).covers(version)
        && edge.mayHaveGot(version);
  }

  /**
   * What to record now.
   *
   * @param record the rest of the record; if it has nothing else, only progress that can't wait for
   *     a later record is reported
   * @param preparing whether a commit is about to need the tenant's next record
   */
  Optional<Progress> report(
      Tenant tenant, Optional<WaveStep> step, boolean refusing, boolean preparing) {
    boolean riding = step.isPresent() || refusing;
    var progress = Progress.newBuilder();
    movePins(tenant, progress, step);
    if (riding || !preparing) {
      collect(progress);
    }
    boolean urgent =
        riding
            || (!preparing && tenant.collected().isBefore(sliceWriter.collected()))
            || progress.getCollectCount() + progress.getWidenCount() + progress.getPinCount() > 0;
    if (!urgent && (preparing || sliceWriter.isWriting() || mayWaitForCollection(tenant))) {
      return Optional.empty();
    }
    confirm(tenant, progress);
    Progress report = progress.build();
    out.count(CoreCounters.Name.EDGES_PINNED, report.getPinCount());
    out.count(CoreCounters.Name.PINS_WIDENED, report.getWidenCount());
    out.count(CoreCounters.Name.VERSIONS_COLLECTED, report.getCollectCount());
    return report.getSerializedSize() == 0 ? Optional.empty() : Optional.of(report);
  }

  /** A successor would write again to the switches that the ledger doesn't show to be done. */
  private boolean mayWaitForCollection(Tenant tenant) {
    boolean ledgerLags =
        tenant.inForce().isBefore(sliceWriter.stamped())
            || !tenant.leftovers().isEmpty()
            || !tenant.pins().isEmpty();
    return isCollecting() && !(ledgerLags && timer.reached(unstampedMs + coreSettings.graceMs()));
  }

  private void collect(Progress.Builder progress) {
    if (isCollecting()
        && timer.reached(
            isUnhurried()
                ? gracePeriods.lastEndWithinMs(RESTING_GAP_MS)
                : collectedMs + coreSettings.graceMs() / 4)) {
      for (Version version : gracePeriods.over()) {
        progress.addCollect(version.value());
        collectedMs = out.nowMs();
        sliceWriter.onCollecting(gracePeriods.firstEndMs() + MAX_LATENESS_MS);
      }
    }
  }

  /** Whether some old version is only waiting for its packets. */
  boolean isCollecting() {
    return gracePeriods.size() > 0;
  }

  /** Whether all of them are, and nothing waits for them. */
  boolean isResting(Tenant tenant) {
    return gracePeriods.size() == tenant.live().size() - 1 && isUnhurried();
  }

  boolean isUnhurried() {
    return gracePeriods.areResting() && !gracePeriods.hasUndrainedBefore(wantedBefore);
  }

  /** Whether its old versions take so much memory that a new wave should wait for some to go. */
  boolean isShortOfMemory() {
    return gracePeriods.size() > 1 && replica.oldVersions().isUsedUpFor(gracePeriods.entries());
  }

  /** How far apart waves should begin, as things are. */
  long spacingMs() {
    return gracePeriods.isHeldUp()
        ? SPACING_STEP_MS * (gracePeriods.size() - UNSPACED_VERSIONS)
        : 0;
  }

  /**
   * A pin only frees later versions, so it is recorded with the commit that makes the next one. But
   * a silent edge that a wave changes is pinned as that begins, and none while it is open. So the
   * ledger knows at an abort that an edge whose pin was never widened has not got the wave.
   */
  private void movePins(Tenant tenant, Progress.Builder progress, Optional<WaveStep> step) {
    var doubtful = new TreeSet<SwitchId>();
    boolean committing = step.orElse(null) instanceof WaveStep.Commit;
    if (step.orElse(null) instanceof WaveStep.Begin(var wave)
        && replica.ledger().has(Feature.LAGGING_EDGES)) {
      wave.getStepsList().stream()
          .flatMap(each -> each.getDifference().getEditsList().stream())
          .map(edit -> new SwitchId(edit.getSwitch()))
          .filter(id -> !sessions.isUp(id) && tenant.committed().sliceOn(id).attachmentCount() > 0)
          .forEach(doubtful::add);
    } else if (committing) {
      doubtful.addAll(tenant.committed().edges());
      sliceWriter.targets().stream()
          .filter(SliceProgress::isEdge)
          .forEach(sliceProgress -> doubtful.add(sliceProgress.id));
    }
    for (SwitchId id : replica.ledger().evicted()) {
      if ((committing || !tenant.mayGoWithout())
          && sliceWriter.find(id).filter(SliceProgress::isEdge).isPresent()
          && sliceWriter.stampOf(id).isBefore(tenant.version())
          && !sessions.reaches(id)) {
        doubtful.add(id);
      }
    }
    List<Policy> live = tenant.live();
    Version tooOld =
        live.size() > MAX_VERSIONS_BEHIND
            ? live.get(live.size() - MAX_VERSIONS_BEHIND).version()
            : Version.NONE;
    for (SwitchId id : doubtful) {
      Pin pin = tenant.pins().get(id);
      if ((pin == null || pin.isWidened())
          && (!sessions.isUp(id) || sliceWriter.stampOf(id).isBefore(tooOld))) {
        progress.addPin(
            PinRange.newBuilder().setSwitch(id.value()).setFrom(sliceWriter.stampOf(id).value()));
      }
    }
    tenant
        .pins()
        .forEach(
            (id, pin) -> {
              if (!pin.isWidened()
                  && sessions.reaches(id)
                  && sliceWriter.find(id).filter(SliceProgress::isWriting).isEmpty()) {
                progress.addWiden(id.value());
              }
            });
  }

  private void confirm(Tenant tenant, Progress.Builder progress) {
    Set<SwitchId> preparing = new HashSet<>(tenant.open().map(Wave::touched).orElse(List.of()));
    for (SliceProgress sliceProgress : sliceWriter.targets()) {
      SwitchId id = sliceProgress.id;
      if (sliceProgress.isSatisfied()) {
        if (!preparing.contains(id)
            && (tenant.leftovers().contains(id)
                || (sliceProgress.desired().isTidy() && tenant.untidy().contains(id)))) {
          progress.addConfirmed(id.value());
        }
        Pin pin = tenant.pins().get(id);
        if (pin != null && pin.isWidened()) {
          progress.addUnpin(id.value());
        }
      }
    }
    if (tenant.inForce().isBefore(sliceWriter.stamped())) {
      progress.setInForce(sliceWriter.stamped().value());
    }
    // A pin may stand for hours, and each new owner would have all the other edges confirm again.
    if (!tenant.pins().isEmpty() && replica.ledger().has(Feature.LAGGING_EDGES)) {
      Version flipped = sliceWriter.flipped();
      progress.setFlipped(tenant.flipped().isBefore(flipped) ? flipped.value() : 0);
    }
    if (tenant.collected().isBefore(sliceWriter.collected())) {
      progress.setCollected(sliceWriter.collected().value());
    }
  }
}

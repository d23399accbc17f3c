package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Pin;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.wire.agent.Declined;
import dev.hitless.wire.agent.ListSlices;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.SliceList;
import dev.hitless.wire.agent.Write;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Refusal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes one tenant's slices what the ledger says. Prepare, flip, undo, collection, takeover and
 * repair all come down to this, and differ only in what the ledger says.
 */
final class SliceWriter {
  /** Long enough for the flips that a commit waits for, and its answer, to be out of the way. */
  private static final long BYSTANDERS_WAIT_MS = 10;

  /** A confirmation that is not the last of its round is looked at after this long at most. */
  private static final long GATHER_MS = 10;

  /** Nothing says when a restart has taken too long to be waited for. */
  private static final long RESTART_POLL_MS = 1_000;

  /** The writes that were sent together. To look at all switches after each would be quadratic. */
  private static final class Round {
    int unanswered;
    boolean waited;
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final WakeUpTimer timer;
  private final Runnable onNews;
  private final Map<SwitchId, SliceProgress> targets = new LinkedHashMap<>();
  private final UnaffectedEdges unaffectedEdges;
  private final WriteDelay delay;
  private final Consumer<SwitchId> onOtherWrite = this::join;
  private boolean abandoned;
  private Tenant tenant;
  private Fabric fabric = Fabric.EMPTY;
  private SliceProgress.Proof current;
  private Version stamped = Version.NONE;
  private Version inForce = Version.NONE;
  private Version collected = Version.NONE;
  private long committedMs;
  private int writing;
  private Optional<SwitchId> lastConfirmed = Optional.empty();

  SliceWriter(
      LedgerReplica replica,
      AgentSessions sessions,
      Outbox out,
      CoreSettings coreSettings,
      WakeUpTimer timer,
      Tenant tenant,
      Runnable onNews) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.timer = timer;
    this.onNews = onNews;
    this.tenant = tenant;
    this.current = SliceProgress.Proof.of(tenant);
    unaffectedEdges = new UnaffectedEdges(replica, coreSettings);
    delay = new WriteDelay(replica, sessions.waitingWrites(), out, coreSettings, timer);
    follow(tenant);
  }

  /** Takes up a state that the ledger has applied; never one that is only proposed (rules 3, 4). */
  void follow(Tenant next) {
    if (tenant.version().isBefore(next.version())) {
      committedMs = out.nowMs();
    }
    Optional<List<SwitchId>> changed =
        next == tenant || next.hasFormerHolders() != tenant.hasFormerHolders()
            ? Optional.empty()
            : next.switchesChangedSince(tenant);
    tenant = next;
    unaffectedEdges.follow(next);
    current = SliceProgress.Proof.of(next);
    if (changed.isPresent() && fabric == replica.ledger().fabric()) {
      changed.get().forEach(id -> target(id).follow(next, current));
      targets.values().forEach(sliceProgress -> sliceProgress.prove(current));
      return;
    }
    next.untidy().forEach(this::target);
    next.pins().keySet().forEach(this::target);
    if (next.flipped().isBefore(next.version())) {
      next.committed().edges().forEach(this::target);
    }
    fabric = replica.ledger().fabric();
    targets.keySet().removeIf(id -> fabric.find(id).isEmpty());
    targets.values().forEach(sliceProgress -> sliceProgress.follow(next, current));
  }

  private SliceProgress target(SwitchId id) {
    return targets.computeIfAbsent(
        id, _ -> new SliceProgress(id, replica.ledger().digestKey(id), tenant));
  }

  Collection<SliceProgress> targets() {
    return targets.values();
  }

  Optional<SliceProgress> find(SwitchId id) {
    return Optional.ofNullable(targets.get(id));
  }

  /** The switch's digest is not the ledger's. */
  void suspect(SwitchId id, boolean missing) {
    SliceProgress sliceProgress = target(id);
    sliceProgress.suspect(missing);
    sliceProgress.follow(tenant, current);
  }

  /**
   * Rule 11: one write per slice is in flight, and each is computed as it is sent.
   *
   * @param hurried whether something waits for a collection
   */
  void send(boolean hurried) {
    if (sessions.doubtsLedger()) {
      return;
    }
    List<SwitchId> doubted =
        tenant.collected().isBefore(tenant.version())
            ? sessions.suspectSlices().about(tenant)
            : List.of();
    // An answer waits for these, so they don't wait their turn among the repairs.
    doubted.stream()
        .filter(id -> sessions.reaches(id) && find(id).map(SliceProgress::isSatisfied).orElse(true))
        .forEach(id -> suspect(id, false));
    delay.begin(hurried);
    var due = new ArrayList<SliceProgress>();
    for (SliceProgress sliceProgress : targets.values()) {
      if (isDue(sliceProgress)) {
        if (!isAwaited(sliceProgress)
            && !doubted.contains(sliceProgress.id)
            && delay.delay(sliceProgress, tenant)) {
          sessions
              .waitingWrites()
              .add(sliceProgress.id, onOtherWrite, sliceProgress.freedEntries());
        } else {
          due.add(sliceProgress);
        }
      } else if ((!sliceProgress.isSatisfied() || isPinnedShut(sliceProgress.id))
          && !sliceProgress.isWriting()) {
        sessions.upgrades().whenOver(sliceProgress.id, onNews);
      }
    }
    if (!due.isEmpty()) {
      sessions.waitingWrites().onRound(out.nowMs());
    }
    var round = new Round();
    due.forEach(sliceProgress -> send(sliceProgress, round));
  }

  private boolean isDue(SliceProgress sliceProgress) {
    return isOwed(sliceProgress)
        && !isPinnedShut(sliceProgress.id)
        && !replica.ledger().isolations().isUnwritten(sliceProgress.id)
        && timer.reached(sliceProgress.retryAtMs())
        && !mayWait(sliceProgress)
        && !awaitsRestart(sliceProgress);
  }

  /**
   * A switch whose daemon is away would drop the packets of an edge that got a new stamp now. An
   * edge whose packets get nowhere has none to lose, and a wave that leaves that switch goes first.
   */
  boolean awaitsRestart(SliceProgress edge) {
    List<SwitchId> restarting = sessions.restartingUnder(tenant.committed());
    if (restarting.isEmpty()
        || !edge.isEdge()
        || !stampOf(edge).isBefore(tenant.version())
        || edge.needsWhole()
        || replica.ledger().goesOnWithout(edge.id)
        || restarting.contains(edge.id)
        || restarting.stream().noneMatch(sessions.announcedRestarts()::mayHaveBegun)
        || tenant
            .open()
            .filter(it -> sessions.restartingUnder(it.result()).isEmpty())
            .isPresent()) {
      return false;
    }
    timer.reached(out.nowMs() + RESTART_POLL_MS);
    return true;
  }

  private boolean isAwaited(SliceProgress sliceProgress) {
    return sliceProgress.isEdge() && inForceAt(sliceProgress).isBefore(tenant.version());
  }

  /** Another write is leaving for that switch. */
  private void join(SwitchId id) {
    SliceProgress sliceProgress = targets.get(id);
    if (sliceProgress != null
        && !abandoned
        && !sessions.doubtsLedger()
        && isDue(sliceProgress)
        && tenant.revision() == replica.ledger().tenantOrUnborn(tenant.id()).revision()) {
      out.count(CoreCounters.Name.WRITES_JOINED);
      var round = new Round();
      round.waited = true;
      send(sliceProgress, round);
    }
  }

  void onCollecting(long latestMs) {
    delay.onCollecting(latestMs);
  }

  /** Nothing more is sent. */
  void abandon() {
    abandoned = true;
    targets.keySet().forEach(id -> sessions.waitingWrites().remove(id, onOtherWrite));
  }

  private boolean isOwed(SliceProgress sliceProgress) {
    return !sliceProgress.isSatisfied()
        && !sliceProgress.isWriting()
        && sessions.reaches(sliceProgress.id);
  }

  /** A flip that only collection needs. */
  private boolean mayWait(SliceProgress sliceProgress) {
    return tenant.open().isEmpty()
        && sliceProgress.isEdge()
        && stampOf(sliceProgress).isBefore(tenant.version())
        && inForceAt(sliceProgress).equals(tenant.version())
        && !timer.reached(committedMs + BYSTANDERS_WAIT_MS);
  }

  private boolean isPinnedShut(SwitchId id) {
    Pin pin = tenant.pins().get(id);
    return pin != null && !pin.isWidened();
  }

  private Write writeFor(SliceProgress sliceProgress) {
    var held = new ArrayList<Slice>();
    if (!sliceProgress.needsWhole()) {
      // Every live version was prepared before it was committed, so a healthy switch has them all.
      Version newest =
          mayHaveMissedCommits(sliceProgress.id)
              ? sliceProgress.proven().stamp()
              : tenant.version();
      for (Policy policy : tenant.live()) {
        if (!newest.isBefore(policy.version())) {
          held.add(policy.sliceOn(sliceProgress.id).asFlows());
        }
      }
    }
    LiveSlice next = sliceProgress.needsClearing() ? LiveSlice.ABSENT : sliceProgress.desired();
    Write.Builder write =
        SliceWrites.describe(tenant.number(), next, held, sliceProgress.key)
            .setCommitted(SliceWrites.nameOf(tenant.stamp()))
            .addAllTaken(next.stamp().isNone() ? List.of() : tenant.takenAddresses())
            .setRollsBack(ConfirmTimer.isRollingBack(tenant))
            .setOverwritesHistory(mayHoldLostHistory(sliceProgress.id))
            .setBackground(sliceProgress.isSuspect() && !tenant.isUnfinished());
    replica.ledger().portsBeside(tenant, sliceProgress.id).ifPresent(write::setKnownPorts);
    write.addAllMissedTenures(tenant.missedTenuresOn(sliceProgress.id));
    replica.ledger().addLatePorts(tenant, sliceProgress.id, write);
    tenant.open().ifPresent(wave -> cutLabels(wave, sliceProgress.id).forEach(write::addCutLabels));
    return write.build();
  }

  private boolean mayHaveMissedCommits(SwitchId id) {
    return tenant.lagging().contains(id)
        || (replica.ledger().isolatedSwitches().contains(id) && tenant.leftovers().contains(id));
  }

  /** No route leads to an isolated switch or from one, unless it is left from before. */
  private IntStream cutLabels(Wave wave, SwitchId from) {
    Ledger ledger = replica.ledger();
    Slice slice = wave.result().sliceOn(from);
    if (ledger.isolations().all().isEmpty() || !slice.isWide()) {
      return IntStream.empty();
    }
    return slice.labels().stream()
        .filter(
            label ->
                ledger.isolatedSwitches().contains(from)
                    || ledger.isolatedSwitches().contains(ledger.fabric().labels().nameOf(label)));
  }

  /**
   * An eviction distrusts a switch too, and loses no commit. But once there has been a restore,
   * nothing says whether that left the evicted switch out.
   */
  private boolean mayHoldLostHistory(SwitchId id) {
    Ledger ledger = replica.ledger();
    if (ledger.isolations().all().get(id) instanceof Isolation isolation
        && ledger.isolatedSwitches().contains(id)) {
      return isolation.getMayHoldLostHistory();
    }
    return ledger.distrusts(id)
        && (!ledger.isolatedSwitches().contains(id)
            || !ledger.quarantines().acceptedEpoch().equals(Epoch.NONE));
  }

  private void send(SliceProgress sliceProgress, Round round) {
    Write write = writeFor(sliceProgress);
    if (sliceProgress.needsWhole()) {
      LiveSlice.Size size = sliceProgress.desired().size();
      out.count(CoreCounters.Name.ENTRIES_SENT_WHOLE, size.rules() + size.attachments());
    }
    boolean clears = sliceProgress.needsClearing();
    long digest = sliceProgress.desiredDigest();
    SliceProgress.Proof proof = current;
    boolean isRoutine = !sliceProgress.isSuspect();
    sliceProgress.onSent(proof);
    writing++;
    round.unanswered++;
    long sentMs = out.nowMs();
    sessions.waitingWrites().onWrite(sliceProgress.id);
    out.count(CoreCounters.Name.WRITES_SENT);
    sessions.send(
        sliceProgress.id,
        Order.newBuilder().setWrite(write),
        answer -> {
          writing--;
          if (answer.isEmpty()) {
            sliceProgress.onUnknown();
          } else if (answer.get().hasWritten() && clears) {
            sliceProgress.onCleared();
          } else if (answer.get().hasWritten()) {
            sliceProgress.onWritten(digest, proof, current);
            lastConfirmed = Optional.of(sliceProgress.id);
            sessions.suspectSlices().onConfirmed(sliceProgress.id, tenant.number());
          } else {
            Declined declined = answer.get().getDeclined();
            out.count(
                declined.getCause() == Declined.Cause.MISMATCH
                    ? CoreCounters.Name.WRITES_MISMATCHED
                    : CoreCounters.Name.WRITES_DECLINED);
            sliceProgress.onDeclined(
                declined, proof, mayHaveMissedCommits(sliceProgress.id), out.nowMs());
            askForStampIfPinned(sliceProgress);
            if (declined.getCause() == Declined.Cause.MISMATCH) {
              sessions.suspectSlices().onWrong(sliceProgress.id, tenant.number());
            }
          }
          boolean isWritten = answer.filter(Report::hasWritten).isPresent();
          if (--round.unanswered == 0 && isWritten && isRoutine) {
            sessions.roundTimes().onRound(tenant.id(), sentMs, out.nowMs());
          }
          if (round.unanswered > 0 && isWritten) {
            timer.reached(out.nowMs() + GATHER_MS);
          } else if (!round.waited || !sliceProgress.isSatisfied() || !delay.isUnderWay()) {
            onNews.run();
          }
        });
  }

  private void askForStampIfPinned(SliceProgress sliceProgress) {
    if (!tenant.pins().containsKey(sliceProgress.id)
        || !sliceProgress.shouldBeAskedForStamp()
        || !sessions.reaches(sliceProgress.id)) {
      return;
    }
    int shardCount = replica.ledger().ownership().shardCount();
    var listing =
        ListSlices.newBuilder()
            .setShardCount(shardCount)
            .addShards(tenant.number().shard(shardCount))
            .setDigestKey(DigestKeys.write(sliceProgress.key));
    sliceProgress.onAskedForStamp();
    sessions.send(
        sliceProgress.id,
        Order.newBuilder().setListSlices(listing),
        answer -> {
          answer
              .filter(Report::hasSliceList)
              .ifPresentOrElse(
                  report -> stampIn(report.getSliceList()).ifPresent(sliceProgress::onStampListed),
                  sliceProgress::onStampUnheard);
          onNews.run();
        });
  }

  /** A damaged slice lists no stamp, and may have any. */
  private Optional<Version> stampIn(SliceList list) {
    int index = list.getTenantsList().indexOf(tenant.number().value());
    return index >= 0 && index < list.getStampsCount() && list.getStamps(index).getVersion() > 0
        ? Optional.of(new Version(list.getStamps(index).getVersion()))
        : Optional.empty();
  }

  Optional<SwitchId> lastConfirmed() {
    return lastConfirmed;
  }

  boolean isWriting() {
    return writing > 0;
  }

  /** Whether nothing is left to do that could be done now. */
  boolean isIdle() {
    return writing == 0 && targets.values().stream().noneMatch(this::isOwed);
  }

  /**
   * The switches that have yet to confirm, if none of them can be reached and no other is in doubt.
   * Otherwise it is empty.
   */
  List<SwitchId> awaitedIfAllSilent() {
    var silent = new ArrayList<SwitchId>();
    for (SliceProgress each : targets.values()) {
      if (!each.isSatisfied()) {
        if (each.isWriting() || sessions.isUp(each.id) || sessions.reaches(each.id)) {
          return List.of();
        }
        silent.add(each.id);
      }
    }
    return silent.containsAll(inDoubt()) ? silent : List.of();
  }

  boolean hasPrepared(SwitchId id, Wave wave) {
    SliceProgress sliceProgress = targets.get(id);
    return sliceProgress != null
        && sliceProgress.proven().attempt() == wave.attempt()
        && !sessions.cablingReports().awaitsProof(id)
        && !sessions
            .cablingReports()
            .beginsToUse(id, tenant.committed().sliceOn(id), wave.result().sliceOn(id))
        && !sessions.cablingReports().isMisplaced(id);
  }

  /** For a wave whose deadline has passed. */
  Refusal whyUnprepared(List<SwitchId> unprepared) {
    List<SwitchId> unreachable = unprepared.stream().filter(id -> !sessions.reaches(id)).toList();
    if (!unreachable.isEmpty()) {
      return Admission.unreachableObstacle(unreachable, tenant, sessions, replica.ledger())
          .refusal();
    }
    for (SwitchId id : unprepared) {
      Optional<Declined> declined = find(id).flatMap(SliceProgress::lastDecline);
      if (declined.isPresent()) {
        // A full table would end an automatic rollback for good, and a switch's may pass.
        var reason =
            declined.get().getCause() == Declined.Cause.FULL && !ConfirmTimer.isRollingBack(tenant)
                ? Refusal.Reason.TABLE_FULL
                : Refusal.Reason.TIMED_OUT;
        return Blocker.lasting(
                reason,
                id
                    + " declined the change until its deadline: "
                    + declined.get().getDetail()
                    + ". See: hitless switch show "
                    + id
                    + BlockedSwitchAdvice.past(List.of(id), tenant, replica.ledger()))
            .refusal();
      }
    }
    return Blocker.lasting(
            Refusal.Reason.TIMED_OUT,
            "the deadline passed"
                + (unprepared.isEmpty() ? "" : " while waiting for " + Admission.named(unprepared))
                + ". Try again with a longer timeoutMs")
        .refusal();
  }

  /** Whether a write to that switch can't be expected to get through. */
  boolean isStuck(SwitchId id) {
    return !sessions.isUp(id) || isDeclining(id);
  }

  boolean isDeclining(SwitchId id) {
    return find(id).flatMap(SliceProgress::lastDecline).isPresent();
  }

  /** Whether it declines a write while it is known to lack the tenant's committed slice. */
  boolean isDecliningRepair(SwitchId id) {
    return isDeclining(id) && find(id).filter(SliceProgress::needsWhole).isPresent();
  }

  /** The switch stamps nothing older than this. */
  Version stampOf(SwitchId id) {
    SliceProgress sliceProgress = targets.get(id);
    return sliceProgress == null ? tenant.flipped() : stampOf(sliceProgress);
  }

  private Version stampOf(SliceProgress sliceProgress) {
    return sliceProgress.proven().stamp().max(tenant.inForce());
  }

  private Version inForceAt(SliceProgress edge) {
    return unaffectedEdges.inForceAt(edge.id, stampOf(edge));
  }

  /** No edge stamps anything older. */
  Version stamped() {
    stamped = stamped.max(tenant.inForce());
    if (stamped.isBefore(tenant.version())) {
      stamped = raised(stamped, leastOfEdges(edge -> edge.proven().stamp()));
    }
    return stamped;
  }

  /** No edge that isn't pinned stamps anything older. */
  Version flipped() {
    Version least =
        leastOfEdges(edge -> tenant.pins().containsKey(edge.id) ? tenant.version() : stampOf(edge));
    return tenant.flipped().isBefore(least) && isSureOfPaths() ? least : tenant.flipped();
  }

  Version inForce() {
    inForce = inForce.max(tenant.inForce());
    if (inForce.isBefore(tenant.version())) {
      inForce = raised(inForce, leastOfEdges(this::inForceAt));
    }
    return inForce;
  }

  /** What the writes have proved counts only while no other switch is in doubt. */
  private Version raised(Version known, Version proved) {
    return known.isBefore(proved) && inDoubt().isEmpty() ? proved : known;
  }

  private List<SwitchId> inDoubt() {
    return Stream.of(
            sessions.suspectSlices().awaitedFor(tenant).toList(),
            sessions.cablingReports().about(tenant.committed()),
            tenant.unclosed())
        .<SwitchId>flatMap(Collection::stream)
        .toList();
  }

  private Version leastOfEdges(Function<SliceProgress, Version> version) {
    Version least = tenant.version();
    for (SliceProgress sliceProgress : targets.values()) {
      if (sliceProgress.isEdge()) {
        least = least.min(version.apply(sliceProgress));
      }
    }
    return least;
  }

  Version collected() {
    Version least = current.oldest().min(stamped());
    collected = collected.max(tenant.collected());
    if (collected.isBefore(least)) {
      for (SwitchId id : tenant.untidy()) {
        least = least.min(target(id).proven().oldest());
      }
    }
    collected = raised(collected, least);
    return collected;
  }

  /** The edges at which that version may not be in force, and the switches that are in doubt. */
  List<SwitchId> pendingFor(Version version) {
    return !inForce().isBefore(version)
        ? List.of()
        : Stream.concat(edgesBefore(version), inDoubt().stream()).distinct().sorted().toList();
  }

  /** The edges at which that version may not be in force. */
  Stream<SwitchId> edgesBefore(Version version) {
    return targets.values().stream()
        .filter(each -> each.isEdge() && inForceAt(each).isBefore(version))
        .map(each -> each.id);
  }

  /** Whether no switch that is in doubt can get a packet which entered at another. */
  boolean isSureOfPaths() {
    Ledger ledger = replica.ledger();
    return inDoubt().stream()
        .allMatch(
            id ->
                !tenant.unclosed().contains(id)
                    && tenant.live().stream()
                        .allMatch(each -> ledger.isolatedSwitches().isShutOut(id, each, fabric)));
  }
}

package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.compile.NetworkCompiler;
import dev.hitless.controller.core.queue.CallMemoryPool;
import dev.hitless.controller.core.switches.SwitchDowntimes;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.source.Network;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A change that has no outcome yet, however many calls are waiting for it. */
final class PendingCommit {
  /** A commit is let out of the queue only with time for this many waves like the last. */
  private static final int WAVES_OF_SLACK = 3;

  private static final long USUAL_WAY_MS = 250;
  private static final int BYTES_READ_PER_MS = 1_024;

  /** Why a switch declined its wave, and until when it leaves the turn to other commits. */
  record Setback(Wait.Declined declined, long untilMs) {}

  private enum Read {
    NOT_ASKED,
    ASKED,
    DONE
  }

  private final Call call;
  private final long arrivedMs;
  private final ChangeResolver changeResolver;

  /** Empty for a controller's own rollback. */
  final Optional<CallMemoryPool.Claim> memory;

  /** It came while the agents were still finding this controller, which is no fault of theirs. */
  final boolean early;

  /** Present once it has been found to want an attachment that another tenant keeps. */
  Optional<RemovalInquiries.Inquiry> inquiry = Optional.empty();

  final WaitTimes times;
  final LivenessCheck.Round echoRound;
  private final LongSupplier nowMs;
  private final Supplier<Ledger> ledger;
  private Read read = Read.NOT_ASKED;

  private Optional<Setback> setback = Optional.empty();
  private boolean wasUndone;

  PendingCommit(
      Call call,
      LongSupplier nowMs,
      Supplier<Ledger> ledger,
      SwitchDowntimes downtimes,
      ChangeResolver changeResolver,
      Optional<CallMemoryPool.Claim> memory,
      boolean early) {
    this.call = call;
    this.nowMs = nowMs;
    this.ledger = ledger;
    arrivedMs = nowMs.getAsLong();
    this.changeResolver = changeResolver;
    this.memory = memory;
    this.early = early;
    times =
        new WaitTimes(
            () -> downtimes.listenedUntil(nowMs.getAsLong()), downtimes::silentForMs, usualWayMs());
    echoRound = new LivenessCheck.Round(arrivedMs);
  }

  /**
   * What any attempt may take on its way here, or to the ledger. A time-out that is too short for
   * that must end in a refusal, or its caller would be told to try again for ever.
   */
  private long usualWayMs() {
    return USUAL_WAY_MS + call.getSerializedSize() / BYTES_READ_PER_MS;
  }

  /** Whether it is a controller's own rollback. */
  boolean isAutomatic() {
    return memory.isEmpty();
  }

  /**
   * Whether it may have been sent before its tenant's unconfirmed commit, and so says nothing in
   * its favour. The order of arrival doesn't tell, since any request may be a repeat. An empty
   * commit that can't confirm is refused instead, as its success would be misread.
   */
  boolean isOvertakenIn(Tenant tenant) {
    Rollback due = tenant.rollback().orElse(null);
    if (due == null || keepsWindow()) {
      return false;
    }
    List<Long> ids = due.window().getOvertakenList();
    return (!mayConfirm(due.unconfirmed()) && !Admission.isEmpty(call))
        || (!ids.isEmpty() && Collections.binarySearch(ids, Rollback.hashOf(id())) >= 0);
  }

  boolean keepsWindow() {
    return NetworkCompiler.keepsWindow(call);
  }

  /** One that names its base is refused if the commit before it goes through. */
  boolean mayBeDraftedAhead() {
    return keepsWindow()
        && !call.hasBaseVersion()
        && call.getMalformed().isEmpty()
        && (waitsFor() instanceof Wait.Turn || waitsFor() instanceof Wait.Begin);
  }

  boolean mayConfirm(Version unconfirmed) {
    return isAutomatic()
        || !call.getMalformed().isEmpty()
        || Admission.mayConfirm(call, unconfirmed, ledger.get());
  }

  Call call() {
    return call;
  }

  String id() {
    return call.getRequestId();
  }

  long arrivedMs() {
    return arrivedMs;
  }

  /** Nobody could give an automatic rollback more time for the work that it takes. */
  long deadlineMs() {
    return arrivedMs
        + Integer.toUnsignedLong(call.getTimeoutMs())
        + (isAutomatic() ? changeResolver.workedMs() : 0);
  }

  /**
   * After this it would be let out of the queue only to miss its deadline. It may always wait for a
   * quarter of its time, so a wave that an election has delayed turns nobody away.
   */
  long lastChanceMs(long lastWaveMs) {
    return deadlineMs() - Math.clamp(WAVES_OF_SLACK * lastWaveMs, quarterMs(), 3 * quarterMs());
  }

  long halfTimeMs() {
    return (arrivedMs + deadlineMs()) / 2;
  }

  Wait waitsFor() {
    return times.current();
  }

  void await(Wait next) {
    times.enter(next);
  }

  /** By another tenant's commit. Two that want each other's attachments must not both wait. */
  boolean mayBeWaitedFor() {
    return inquiry.isEmpty() && !(waitsFor() instanceof Wait.Earlier);
  }

  boolean isBlocked() {
    return waitsFor() instanceof Wait.Blocked;
  }

  /**
   * Whether the ledger has been read since it arrived, so that a refusal rests on nothing stale. If
   * not, it will be.
   */
  boolean isFresh(LedgerReplica replica, Runnable onFresh) {
    if (read == Read.NOT_ASKED) {
      read = Read.ASKED;
      replica.afterRead(
          () -> {
            read = Read.DONE;
            onFresh.run();
          });
    }
    return read == Read.DONE;
  }

  void onUndone() {
    wasUndone = true;
  }

  /** A wave of it has been aborted. Newcomers, which could keep doing that, share no other. */
  boolean wasUndone() {
    return wasUndone;
  }

  void onSetback(Setback latest) {
    setback = Optional.of(latest);
  }

  /** After one it shares no wave. */
  Optional<Setback> setback() {
    return setback;
  }

  /**
   * Neither its call nor the room in the tables bounds the draft of a rollback or a network, so it
   * counts at once.
   */
  void onDrafted() {
    if (call.hasRollbackTo() || call.hasCompile()) {
      memory.ifPresent(claim -> claim.holdDraft(changeResolver.bytesHeld()));
    }
  }

  /**
   * How much more time it can lose, and still be refused for what it waits for. It may lose a
   * quarter, to anything but that and the work that every attempt takes.
   */
  long slackMs() {
    return slackMs(
        switch (waitsFor()) {
          case Wait.Room _ -> times.forRoomMs();
          case Wait.Rollback _ -> times.forRollbackMs();
          // It could have been refused at once.
          case Wait.Earlier _, Wait.Removal _ -> deadlineMs() - arrivedMs + call.getTimeoutUsedMs();
          default -> times.awaited().stream().mapToLong(times::forSwitchMs).max().orElse(0);
        });
  }

  private long slackMs(long waitedForCauseMs) {
    long onTheWayMs = call.getTimeoutUsedMs() > usualWayMs() ? call.getTimeoutUsedMs() : 0;
    long allowedMs = Math.max(1, (Integer.toUnsignedLong(call.getTimeoutMs()) + onTheWayMs) / 4);
    long spentMs = onTheWayMs + Math.min(nowMs.getAsLong(), deadlineMs()) - arrivedMs;
    return early ? -1 : allowedMs - (spentMs - ownWorkMs() - waitedForCauseMs);
  }

  /** What any attempt would have taken. */
  private long ownWorkMs() {
    long askingMs = inquiry.isEmpty() ? 0 : inquiry.get().checkingMs(nowMs.getAsLong());
    return changeResolver.workedMs() + times.beginningMs() + Math.min(askingMs, usualWayMs());
  }

  boolean hasLostTime() {
    return slackMs() < 0;
  }

  boolean hasTimeForItsOwnWorkOnly() {
    return slackMs(0) >= 0;
  }

  /** Those of the switches that have had the time that its caller allowed. */
  List<SwitchId> toBlameOf(List<SwitchId> switches) {
    return switches.stream().filter(id -> slackMs(times.forSwitchMs(id)) >= 0).toList();
  }

  long quarterMs() {
    return ((long) call.getTimeoutMs() + call.getTimeoutUsedMs()) / 4;
  }

  ChangeResolver changeResolver() {
    return changeResolver;
  }

  /** Its latest draft, which may no longer hold. */
  Optional<ResolvedChange.Edits> edits() {
    return changeResolver.latest().orElse(null) instanceof ResolvedChange.Edits edits
        ? Optional.of(edits)
        : Optional.empty();
  }

  /** The tenants that have attachments of its latest draft, if that obstacle may be about those. */
  List<Tenant> holdersBehind(Refusal obstacle, Tenant own) {
    return obstacle.getReason() == Refusal.Reason.CONFLICT
            && edits().orElse(null) instanceof ResolvedChange.Edits edits
            && edits.basis().fabric() == ledger.get().fabric()
        ? ledger.get().holdersOf(own, edits.result(), edits.difference().edits().keySet())
        : List.of();
  }

  /** By its latest draft. */
  boolean changes(SwitchId id) {
    return edits().filter(edits -> edits.difference().edits().containsKey(id)).isPresent();
  }

  /** By its latest draft. */
  Slice putsOn(SwitchId id) {
    return edits()
        .map(edits -> edits.difference().edits().get(id))
        .map(Edit::put)
        .orElse(Slice.EMPTY);
  }

  /**
   * Whether the order of the two is likely to matter: they name one rule, or attachments of a
   * switch. Two edits of machines must share a name, a place or an address.
   */
  boolean interferesWith(PendingCommit other) {
    if (!(changeResolver.latest().orElse(null) instanceof ResolvedChange.Edits mine
        && other.changeResolver.latest().orElse(null) instanceof ResolvedChange.Edits theirs)) {
      return true;
    } else if (!keepsWindow() || !other.keepsWindow()) {
      return mine.asked().mayInterfereWith(theirs.asked());
    }
    // An edit that is compiled whole asks for the whole policy, and means only its own machines.
    return mine.difference().mayConcernOneHostWith(theirs.difference())
        || !Collections.disjoint(machinesOf(mine), machinesOf(theirs));
  }

  private static List<String> machinesOf(ResolvedChange.Edits edits) {
    return edits.provenance().getFile().getEndpointsList().stream()
        .map(Network::firstPlaceOf)
        .toList();
  }
}

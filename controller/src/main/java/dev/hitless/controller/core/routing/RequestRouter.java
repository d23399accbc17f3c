package dev.hitless.controller.core.routing;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.ResendDelay;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.queue.CallMemoryPool;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.Phases;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.api.TimeSpent;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.PeerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Takes calls about any tenant and sees each to an answer, sending it to whoever owns the tenant's
 * shard and again whenever that changes. The request id makes it safe to send twice. A large call
 * goes without its change, which the owner asks for if it doesn't have it.
 */
public final class RequestRouter {
  private static final long SCAN_EVERY_MS = 50;

  /** It has room for what this many owners queue, so it is full only if some don't answer. */
  private static final int OWNERS = 4;

  private static final Answer ASK_ELSEWHERE =
      CallAnswers.undecided("this controller can't reach a majority of the ledger. Ask another", 0);
  private static final long REROUTE_DELAY_MS = 100;

  /** Many calls are open only if owners are late, and they must not be sent more for that. */
  private static final long RESEND_MS_PER_OPEN_CALL = 5;

  private static final class Open {
    final Call call;
    final TenantId tenant;
    final long takenMs;
    final long deadlineMs;
    final CallMemoryPool.Claim room;

    /** To the present owner. */
    long firstSentMs;

    Epoch ownerSince = Epoch.NONE;
    long resendMs;
    int sendings;
    boolean changeWithheld;

    Open(Call call, long arrivedMs, long nowMs, Runnable onEvicted) {
      this.room = new CallMemoryPool.Claim(call, call.getSerializedSize(), onEvicted);
      this.call = call;
      this.tenant = new TenantId(call.getTenant());
      this.takenMs = nowMs;
      this.firstSentMs = nowMs;
      this.deadlineMs = Math.min(arrivedMs, nowMs) + Integer.toUnsignedLong(call.getTimeoutMs());
    }
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final PeerMessenger peerMessenger;
  private final Outbox out;
  private final Map<CallId, Open> calls = new LinkedHashMap<>();
  private final Map<ControllerId, Long> heardMs = new HashMap<>();
  private final CallMemoryPool callMemoryPool;
  private long nextScanMs;

  public RequestRouter(
      LedgerReplica replica,
      AgentSessions sessions,
      PeerMessenger peerMessenger,
      Outbox out,
      CoreSettings coreSettings) {
    this.replica = replica;
    this.sessions = sessions;
    this.peerMessenger = peerMessenger;
    this.out = out;
    int queuedCalls = coreSettings.queuedCalls();
    callMemoryPool = new CallMemoryPool(OWNERS * queuedCalls, queuedCalls);
  }

  public int size() {
    return calls.size();
  }

  /** The commits that it would send to a new owner. Some may have their outcome already. */
  public Stream<Call> commits() {
    return calls.values().stream()
        .map(open -> open.call)
        .filter(call -> call.getKind() == Call.Kind.COMMIT && !call.getById());
  }

  public void take(CallId id, Call call, long arrivedMs) {
    var open = new Open(call, arrivedMs, out.nowMs(), () -> shed(id));
    calls.put(id, open);
    open.room.moveTo(callMemoryPool);
    if (!open.room.isEvicted()) {
      route(id, open);
    }
  }

  private void shed(CallId id) {
    out.count(CoreCounters.Name.CALLS_SHED);
    onAnswer(id, CallAnswers.SHARE_FULL);
  }

  public void onAnswer(CallId id, Answer answer) {
    Open open = calls.get(id);
    if (open == null || !answer.getUndecided().getSendChange() || open.call.getById()) {
      end(id, answer);
    } else if (open.changeWithheld) {
      out.count(CoreCounters.Name.CHANGES_FORWARDED_ON_REQUEST);
      send(id, open, true);
    }
  }

  private void end(CallId id, Answer answer) {
    Open open = calls.remove(id);
    if (open != null) {
      open.room.release();
      out.emit(new Effect.Reply(id, open.call.getTimed() ? timed(answer, open) : answer));
    }
  }

  private Answer timed(Answer answer, Open open) {
    TimeSpent spent =
        answer.getTimeSpent().toBuilder().setController(replica.self().value()).build();
    spent = Phases.within(CommitPhase.FORWARDING, out.nowMs() - open.firstSentMs, spent);
    spent = Phases.within(CommitPhase.AWAITING_OWNER, out.nowMs() - open.takenMs, spent);
    return answer.toBuilder().setTimeSpent(spent).build();
  }

  /** Every deciding thread that runs says something to every other, many times a second. */
  public void onHeard(ControllerId from) {
    heardMs.put(from, out.nowMs());
  }

  public void onOwnershipChanged() {
    calls.forEach(this::route);
  }

  /**
   * What was sent to that owner may be lost, and so may its answers until it notices the cut too.
   */
  public void onRerouted(ControllerId owner) {
    Ownership ownership = replica.ledger().ownership();
    for (Open open : calls.values()) {
      if (open.sendings > 0
          && ownership.owners().get(ownership.shardOf(open.tenant)).equals(owner)) {
        open.resendMs = Math.min(open.resendMs, out.nowMs() + REROUTE_DELAY_MS);
      }
    }
  }

  public void flush() {
    long nowMs = out.nowMs();
    if (nowMs < nextScanMs) {
      return;
    }
    nextScanMs = nowMs + SCAN_EVERY_MS;
    var hopeless = new ArrayList<CallId>();
    boolean cutOff = !replica.isInTouch();
    calls.forEach(
        (id, open) -> {
          if (nowMs > open.deadlineMs + CallAnswers.PATIENCE_MS
              || (cutOff && nowMs > open.takenMs + CallAnswers.PATIENCE_MS)
              || (isOverdue(open) && (cutOff || !mayBeAnsweredSoon(open)))) {
            hopeless.add(id);
          } else if (nowMs >= open.resendMs) {
            route(id, open);
          }
        });
    String why =
        sessions.quarantines().whyHeld().orElse("the tenant's owner did not answer in time");
    hopeless.forEach(id -> end(id, cutOff ? ASK_ELSEWHERE : CallAnswers.undecided(why)));
  }

  private boolean isOverdue(Open open) {
    return (open.call.getKind() == Call.Kind.COMMIT || open.call.getKind() == Call.Kind.VALIDATE)
        && out.nowMs() > open.deadlineMs + CallAnswers.MARGIN_MS;
  }

  /**
   * A refusal is recorded only at the deadline. It is worth more than a 503, so it is waited for
   * while its owner and the ledger are at work.
   */
  private boolean mayBeAnsweredSoon(Open open) {
    Ownership ownership = replica.ledger().ownership();
    long silenceMs = CallAnswers.SILENCE_MS + replica.lagMs();
    if (ownership.shardCount() == 0 || replica.readingMs() > silenceMs) {
      return false;
    }
    ControllerId owner = ownership.owners().get(ownership.shardOf(open.tenant));
    return owner.equals(replica.self())
        || (heardMs.getOrDefault(owner, Long.MIN_VALUE) >= out.nowMs() - silenceMs
            && replica.verdict().of(owner).said().getOldestEventMs() <= silenceMs);
  }

  private void route(CallId id, Open open) {
    Ownership ownership = replica.ledger().ownership();
    if (ownership.shardCount() == 0) {
      return;
    }
    int shard = ownership.shardOf(open.tenant);
    long nowMs = out.nowMs();
    if (ownership.since(shard).equals(open.ownerSince) && nowMs < open.resendMs) {
      return;
    }
    if (open.sendings > 0) {
      out.count(CoreCounters.Name.CALLS_FORWARDED_AGAIN);
    }
    if (!ownership.since(shard).equals(open.ownerSince)) {
      open.firstSentMs = nowMs;
      open.sendings = 0;
    }
    open.ownerSince = ownership.since(shard);
    open.sendings++;
    send(id, open, !open.call.getLarge());
  }

  private void send(CallId id, Open open, boolean whole) {
    Ownership ownership = replica.ledger().ownership();
    int leftMs = (int) Math.max(0, open.deadlineMs - out.nowMs());
    Call.Builder call =
        open.call.toBuilder()
            .setTimeoutMs(leftMs)
            .setDeadlineMs(open.deadlineMs)
            .setTimeoutUsedMs(open.call.getTimeoutMs() - leftMs);
    if (!whole) {
      call.setById(true).clearChange().getProvenanceBuilder().clearSource();
    }
    open.changeWithheld = !whole;
    long waitMs = ResendDelay.waitMs(open.sendings, whole ? open.call.getSerializedSize() : 0);
    long spacingMs = open.sendings > 1 ? RESEND_MS_PER_OPEN_CALL * calls.size() : 0;
    open.resendMs = out.nowMs() + Math.max(waitMs, spacingMs);
    peerMessenger.send(
        ownership.owners().get(ownership.shardOf(open.tenant)),
        PeerMessage.newBuilder()
            .setIncarnation(replica.incarnation())
            .setCallId(id.value())
            .setCall(call));
  }
}

package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.ReplyAddress;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.health.Fitness;
import dev.hitless.controller.core.health.MemberHealth;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.PeerMessage;
import dev.hitless.wire.peer.RemovalQuery;
import dev.hitless.wire.peer.RemovalSearch;
import dev.hitless.wire.peer.RemovalState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers {@link RemovalInquiries}. The holder's owner looks at its queue, and at the commits that
 * it has just turned away, since their callers have been told to send them again. If it finds no
 * removal, the query goes from one controller to the next, and each looks at its {@link
 * HeardCommits}.
 */
final class ExpectedRemovals {
  private static final long REMEMBER_MS = 3L * CallAnswers.MAX_RETRY_AFTER_MS;
  private static final long MAX_REMEMBERED_BYTES = 8 << 20;

  /** After so long, the two tenants may each be keeping the other's removal out of its queue. */
  private static final long MAYBE_IN_A_CIRCLE_MS = 5_000;

  private record TurnedAway(Call call, long untilMs) {}

  private final LedgerReplica replica;
  private final PeerMessenger peerMessenger;
  private final Outbox out;
  private final HeardCommits heardCommits;
  private final Deque<TurnedAway> turnedAway = new ArrayDeque<>();
  private final Map<Integer, Long> unknownUntilMs = new HashMap<>();
  private long bytes;

  ExpectedRemovals(LedgerReplica replica, PeerMessenger peerMessenger, Outbox out) {
    this.replica = replica;
    this.peerMessenger = peerMessenger;
    this.out = out;
    heardCommits = new HeardCommits(replica, out);
  }

  void onTurnedAway(Call call) {
    turnedAway.add(new TurnedAway(call, out.nowMs() + REMEMBER_MS));
    bytes += call.getSerializedSize();
    forgetOld();
  }

  void onShardGained(int shard) {
    unknownUntilMs.put(shard, out.nowMs() + REMEMBER_MS);
  }

  void forgetOld() {
    heardCommits.forgetOld();
    while (!turnedAway.isEmpty()
        && (bytes > MAX_REMEMBERED_BYTES || turnedAway.getFirst().untilMs() < out.nowMs())) {
      bytes -= turnedAway.removeFirst().call().getSerializedSize();
    }
  }

  HeardCommits heardCommits() {
    return heardCommits;
  }

  /**
   * One that comes to a controller which is not the holder's owner is asked again.
   *
   * @param waiting the holder's queue, if it is here
   */
  void onQuery(ReplyAddress from, RemovalQuery query, List<PendingCommit> waiting) {
    var held = HeldAttachment.of(query);
    if (query.hasSearch()) {
      var asker = new ControllerId(query.getSearch().getAsker());
      search(new ReplyAddress(asker, from.incarnation(), from.id()), query);
    } else if (replica.owns(held.holder())) {
      RemovalState state = stateOf(held, waiting);
      if (state == RemovalState.REMOVAL_EXPECTED
          || !replica.ledger().has(Feature.REMOVALS_SOUGHT_EVERYWHERE)
          || mayWaitInACircle(query, waiting)) {
        answer(from, state);
        return;
      }
      var search =
          RemovalSearch.newBuilder().setAsker(from.controller().value()).setOtherwise(state);
      waiting.stream()
          .filter(each -> HeardCommits.mayRemove(each.call()))
          .forEach(each -> search.addJudged(Rollback.hashOf(each.id())));
      search(from, query.toBuilder().setSearch(search).build());
    }
  }

  /** Commits that wait for other tenants' attachments can take all of the holder's room. */
  private static boolean mayWaitInACircle(RemovalQuery query, List<PendingCommit> waiting) {
    return query.getWaitedMs() >= MAYBE_IN_A_CIRCLE_MS
        && waiting.stream().anyMatch(each -> each.inquiry.isPresent());
  }

  private void search(ReplyAddress asker, RemovalQuery query) {
    if (heardCommits.mayGiveUp(query)) {
      answer(asker, RemovalState.REMOVAL_EXPECTED);
      return;
    }
    RemovalQuery.Builder onward = query.toBuilder();
    List<String> searched =
        onward.getSearchBuilder().addSearched(replica.self().value()).getSearchedList();
    replica.ledger().ownership().members().keySet().stream()
        .filter(id -> !searched.contains(id.value()) && wouldAnswer(id))
        .findFirst()
        .ifPresentOrElse(
            next -> peerMessenger.send(next, messageFor(asker).setRemovalQuery(onward)),
            () -> answer(asker, query.getSearch().getOtherwise()));
  }

  /** However late. The callers of one that is down or deaf turn to the others. */
  private boolean wouldAnswer(ControllerId id) {
    MemberHealth health = replica.verdict().of(id);
    return health.toLead() != Fitness.DOWN
        && health.said().getHearsList().contains(replica.self().value());
  }

  private void answer(ReplyAddress asker, RemovalState state) {
    peerMessenger.send(asker.controller(), messageFor(asker).setRemovalState(state));
  }

  private static PeerMessage.Builder messageFor(ReplyAddress asker) {
    return PeerMessage.newBuilder()
        .setIncarnation(asker.incarnation())
        .setCallId(asker.id().value());
  }

  private RemovalState stateOf(HeldAttachment held, List<PendingCommit> waiting) {
    Ledger ledger = replica.ledger();
    if (!held.isKeptBy(ledger.tenantOrUnborn(held.holder())) || include(held, waiting)) {
      return RemovalState.REMOVAL_EXPECTED;
    }
    return out.nowMs() < unknownUntilMs.getOrDefault(ledger.ownership().shardOf(held.holder()), 0L)
        ? RemovalState.REMOVAL_UNKNOWN
        : RemovalState.NO_REMOVAL;
  }

  /**
   * Whether one of the holder's commits may give that up: one of these, or one that will return.
   */
  private boolean include(HeldAttachment held, List<PendingCommit> waiting) {
    return waiting.stream().anyMatch(each -> each.mayBeWaitedFor() && mayGiveUp(each, held))
        || turnedAway.stream()
            .map(TurnedAway::call)
            .anyMatch(
                call ->
                    call.getTenant().equals(held.holder().value())
                        && held.isGivenUpBy(call.getChange()));
  }

  private static boolean mayGiveUp(PendingCommit pendingCommit, HeldAttachment held) {
    Call call = pendingCommit.call();
    return pendingCommit
        .edits()
        .map(edits -> held.isIn(edits.basis().policy()) && !held.isIn(edits.result()))
        .orElseGet(() -> HeardCommits.needsDraft(call) || held.isGivenUpBy(call.getChange()));
  }
}

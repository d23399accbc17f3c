package dev.hitless.controller.core.rollout;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.ReplyAddress;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Matches each call about one tenant with what is known of its request id: an outcome, a request
 * that is under way, or nothing.
 *
 * @param latest the tenant as the ledger now has it
 * @param unprepared the switches that its open wave waits for, out of {@code neededCount}
 */
record TenantCalls(
    LedgerReplica replica,
    AgentSessions sessions,
    PeerMessenger peerMessenger,
    Outbox out,
    CoreSettings coreSettings,
    PendingCommits pendingCommits,
    CommitWaiters waiters,
    Supplier<Tenant> latest,
    Function<Wave, List<SwitchId>> unprepared,
    IntSupplier neededCount) {
  /** Rule 10: the first outcome for a request id stands, so it is looked up before all else. */
  void commit(ReplyAddress caller, Call call) {
    if (waiters.includes(caller)) {
      return;
    }
    Tenant tenant = latest.get();
    String requestId = call.getRequestId();
    Optional<Outcome> recorded = replica.ledger().archive().recorded(tenant.id(), requestId);
    Optional<ByteString> other =
        recorded
            .map(Outcome::getFingerprint)
            .or(() -> tenant.open().flatMap(wave -> wave.step(requestId)).map(Step::getFingerprint))
            .or(() -> pendingCommits.fingerprintOf(requestId))
            .filter(first -> !first.equals(call.getFingerprint()));
    Optional<Outcome> outcome =
        recorded.filter(first -> other.isPresent() || Archive.isDecided(first));
    boolean isNew =
        outcome.isEmpty() && other.isEmpty() && pendingCommits.find(requestId).isEmpty();
    if (call.getById()) {
      // Only the change itself can begin a request, or be told that its id is another's.
      if (other.isEmpty()
          && (outcome.isPresent() || pendingCommits.isUnderWay(tenant, requestId))) {
        out.count(CoreCounters.Name.CALLS_JOINED_BY_ID);
        waiters.add(caller, call, outcome, false);
      } else {
        peerMessenger.answer(caller, CallAnswers.SEND_CHANGE);
      }
      return;
    }
    boolean mustBind = other.isPresent() && recorded.isEmpty();
    String account = RequestIdQuota.accountOf(tenant, call.getProvenance());
    Optional<Answer> objection =
        mustBind
            ? RequestIdQuota.of(replica.ledger(), coreSettings)
                .inPlaceOfRefusal(account, requestId, "the requestId is in use")
            : sessions.quarantines().whyHeld().filter(_ -> isNew).map(CallAnswers::undecided);
    if (objection.isPresent()) {
      peerMessenger.answer(caller, objection.get());
      return;
    }
    if (isNew) {
      pendingCommits.add(call);
    } else if (mustBind) {
      // A queue dies with its owner, and the next might take this call for the first. So it is
      // turned away only once the ledger knows which change the id belongs to.
      pendingCommits.bind(requestId, other.get(), account);
    }
    waiters.add(caller, call, outcome, isNew);
  }

  /** The call gets the first outcome that the ledger records for the id, whichever that is. */
  void cancel(ReplyAddress caller, Call call) {
    Tenant tenant = latest.get();
    String requestId = call.getRequestId();
    Optional<Outcome> outcome = replica.ledger().archive().outcome(tenant.id(), requestId);
    String account = RequestIdQuota.accountOf(tenant, call.getProvenance());
    Optional<Answer> objection =
        RequestIdQuota.of(replica.ledger(), coreSettings)
            .inPlaceOfCancellation(account, requestId)
            .or(
                () ->
                    sessions
                        .quarantines()
                        .whyHeld()
                        .filter(_ -> !sessions.quarantines().isOnlyPaused())
                        .map(CallAnswers::undecided));
    if (outcome.isEmpty() && objection.isPresent()) {
      peerMessenger.answer(caller, objection.get());
    } else {
      waiters.add(caller, call, outcome, false);
    }
  }

  /** Answers a lookup or a status call. A linearizable one needs a read of the ledger first. */
  void describe(ReplyAddress caller, Call call) {
    if (waiters.includes(caller)) {
      return;
    }
    Tenant tenant = latest.get();
    String requestId = call.getRequestId();
    Optional<Outcome> outcome =
        call.getKind() != Call.Kind.STATUS
            ? replica.ledger().archive().outcome(tenant.id(), requestId)
            : Optional.of(Outcome.newBuilder().setVersion(tenant.version().value()).build())
                .filter(current -> current.getVersion() > 0);
    Optional<Wave> wave = tenant.open().filter(open -> open.includes(requestId));
    if (outcome.isPresent()) {
      waiters.add(caller, call, outcome, false);
    } else if (wave.isPresent() || pendingCommits.find(requestId).isPresent()) {
      List<SwitchId> pending =
          wave.map(unprepared)
              .orElseGet(() -> pendingCommits.find(requestId).orElseThrow().waitsFor().switches());
      var answer =
          CallAnswers.undecided(
              "the commit is under way"
                  + (pending.isEmpty() ? "" : ", and waits for " + Admission.named(pending)))
              .toBuilder();
      answer
          .getUndecidedBuilder()
          .addAllPendingSwitches(pending.stream().map(SwitchId::value).toList())
          .setSwitchCount(wave.isPresent() ? neededCount.getAsInt() : pending.size());
      peerMessenger.answer(caller, answer.build());
    } else {
      peerMessenger.answer(caller, CallAnswers.NOT_FOUND);
    }
  }
}

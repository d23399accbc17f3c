package dev.hitless.controller.server.service;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.access.LastingTrail;
import dev.hitless.controller.server.access.RevokedCertificates;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.metrics.CommitTimes;
import dev.hitless.ledger.raft.MembershipRefused;
import dev.hitless.ledger.raft.ReplicatedLog;
import dev.hitless.protocol.Problems;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Endorsement;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Countersignature;
import dev.hitless.wire.api.Activity;
import dev.hitless.wire.api.AuditTrail;
import dev.hitless.wire.api.GetActivityRequest;
import dev.hitless.wire.api.GetAuditRequest;
import dev.hitless.wire.api.ListTurnedAwayRequest;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.TurnedAwayList;
import dev.hitless.wire.api.UpgradeLease;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.AuditCopy;
import dev.hitless.wire.peer.CancellationsQuery;
import dev.hitless.wire.peer.FirstAdminQuery;
import dev.hitless.wire.peer.FirstAdminState;
import dev.hitless.wire.peer.HandOverOrder;
import dev.hitless.wire.peer.PeerQueriesGrpc;
import dev.hitless.wire.peer.QueueQuery;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** What only this controller can do or tell, for its own callers and for other controllers'. */
public final class LocalQueries extends PeerQueriesGrpc.PeerQueriesImplBase {
  private static final Duration HANDOVER_PATIENCE = Duration.ofSeconds(5);
  private static final Duration ROLL_CALL_PATIENCE = Duration.ofSeconds(5);

  private final CoreQueries coreQueries;
  private final ReplicatedLog log;
  private final AuditLog audit;
  private final CommitTimes times;
  private final RejectedAgents rejectedAgents;
  private final AdminToken firstAdmin;
  private final Credentials credentials;
  final UpgradeLeases upgradeLeases = new UpgradeLeases();
  private final AtomicBoolean handedOver = new AtomicBoolean();

  public LocalQueries(
      CoreQueries coreQueries,
      ReplicatedLog log,
      AuditLog audit,
      CommitTimes times,
      RejectedAgents rejectedAgents,
      AdminToken firstAdmin,
      Credentials credentials) {
    this.credentials = credentials;
    this.firstAdmin = firstAdmin;
    this.rejectedAgents = rejectedAgents;
    this.coreQueries = coreQueries;
    this.log = log;
    this.audit = audit;
    this.times = times;
  }

  /** Shards go first: moving them needs a leader, and the leadership may be slow to move. */
  public void handOver() {
    handedOver.set(true);
    Answer shards = giveShardsAway(Long.MAX_VALUE);
    awaitMembership(log.handOverLeadership(), HANDOVER_PATIENCE);
    if (!shards.hasDone()) {
      throw new ProblemException(CoreAnswers.problem(shards).build());
    }
  }

  public boolean isHandedOver() {
    return handedOver.get();
  }

  /**
   * The notice is empty unless it was handed over already. A failure leaves that as it was. Orders
   * are carried out one at a time, so one that has passed its check can't be overtaken.
   */
  synchronized Notice handOver(HandOverOrder order) {
    if (!order.getCallKey().isEmpty()
        && coreQueries.read(ledger -> ledger.calls().find(order.getCallKey())).getRevision()
            != order.getCallRevision()) {
      throw ProblemException.askLater("the attempt that asked for this has ended");
    }
    boolean already = isHandedOver();
    if (order.getResume()) {
      resume();
    } else {
      try {
        handOver();
      } catch (ProblemException failed) {
        if (!already) {
          resume();
        }
        throw failed;
      }
    }
    return Notice.newBuilder().setMessage(already ? "it was handed over already" : "").build();
  }

  private void resume() {
    if (handedOver.getAndSet(false)) {
      giveShardsAway(0);
    }
  }

  private Answer giveShardsAway(long forMs) {
    return coreQueries.ask(id -> new Event.HandOver(id, forMs), HANDOVER_PATIENCE);
  }

  static void awaitMembership(CompletableFuture<?> step, Duration patience) {
    try {
      CoreQueries.await(step, patience);
    } catch (MembershipRefused refused) {
      String why = String.valueOf(refused.getMessage());
      throw refused.isUnfinished()
          ? ProblemException.unfinished(why)
          : new ProblemException(Problem.Reason.CONFLICT, why);
    }
  }

  RejectedAgents rejectedAgents() {
    return rejectedAgents;
  }

  AuditTrail audit(GetAuditRequest request) {
    return AuditTrail.newBuilder().addAllEntries(audit.latest(request.getLimit())).build();
  }

  Activity activity() {
    var own = coreQueries.peek(Controller::activity);
    return times
        .recent()
        .setPreparing(own.queued() + own.beginning() + own.preparing() + own.committing())
        .setFlipping(own.flipping())
        .build();
  }

  @Override
  public void handOver(HandOverOrder order, StreamObserver<Notice> reply) {
    answer(reply, () -> handOver(order));
  }

  @Override
  public void getAudit(GetAuditRequest request, StreamObserver<AuditTrail> reply) {
    answer(reply, () -> audit(request));
  }

  @Override
  public void getAdministration(GetAuditRequest request, StreamObserver<AuditTrail> reply) {
    answer(reply, () -> lasting(AuditCopy.Trail.ADMINISTRATION, request.getLimit()));
  }

  @Override
  public void getCancellations(CancellationsQuery query, StreamObserver<AuditTrail> reply) {
    answer(reply, () -> lasting(query.getTrail(), query.getLimit()));
  }

  private AuditTrail lasting(AuditCopy.Trail trail, int limit) {
    return audit.lasting().get(trail) instanceof LastingTrail kept
        ? AuditTrail.newBuilder().addAllEntries(kept.latest(limit)).build()
        : AuditTrail.getDefaultInstance();
  }

  @Override
  public void keepAudit(AuditCopy copy, StreamObserver<Notice> reply) {
    answer(
        reply,
        () -> {
          if (!audit.keep(copy)) {
            throw ProblemException.askElsewhere("this controller's disk has not taken it either");
          }
          return Notice.getDefaultInstance();
        });
  }

  @Override
  public void getFirstAdmin(FirstAdminQuery query, StreamObserver<FirstAdminState> reply) {
    answer(
        reply,
        () -> FirstAdminState.newBuilder().setAccepted(firstAdmin.hash().isPresent()).build());
  }

  @Override
  public void getActivity(GetActivityRequest request, StreamObserver<Activity> reply) {
    answer(reply, this::activity);
  }

  @Override
  public void listTurnedAway(ListTurnedAwayRequest request, StreamObserver<TurnedAwayList> reply) {
    answer(reply, () -> rejectedAgents.own(request));
  }

  @Override
  public void listQueue(QueueQuery query, StreamObserver<QueuePage> reply) {
    answer(reply, () -> new LocalQueueListing(coreQueries).list(query));
  }

  @Override
  public void leaseUpgrade(UpgradeLease wanted, StreamObserver<UpgradeLease> reply) {
    answer(reply, () -> upgradeLeases.takeHere(wanted));
  }

  @Override
  public void countersign(Challenge challenge, StreamObserver<Countersignature> reply) {
    answer(reply, () -> countersignatureOf(challenge));
  }

  private Countersignature countersignatureOf(Challenge challenge) {
    SerialNumber serial = CertificateHandler.parse(challenge.getCertificate());
    if (isRevoked(serial)) {
      throw new ProblemException(Problem.Reason.FORBIDDEN, "that certificate is revoked");
    }
    ByteString digest = challenge.getNoncesDigest();
    var endorsement =
        digest.isEmpty()
            ? Endorsement.of(serial, challenge.getNonce(), credentials.keys())
            : Endorsement.of(
                Endorsement.notRevokedAtAll(serial, digest.toByteArray()), credentials.keys());
    return Countersignature.newBuilder()
        .setNoncesDigest(digest)
        .setNonce(challenge.getNonce())
        .setCertificates(ByteString.copyFrom(endorsement.certificates()))
        .setSignature(ByteString.copyFrom(endorsement.signature()))
        .build();
  }

  /** A controller votes long before it has loaded the ledger. Until then it asks the others. */
  private boolean isRevoked(SerialNumber serial) {
    if (credentials.revocations().isCurrent()) {
      return coreQueries
          .read(ledger -> ledger.setting(RevokedCertificates.keyOf(serial)))
          .isPresent();
    }
    return CoreQueries.await(log.revokedByRollCall(), ROLL_CALL_PATIENCE)
        .orElseThrow(() -> ProblemException.askElsewhere("this controller is loading the ledger"))
        .contains(serial);
  }

  private static <A> void answer(StreamObserver<A> reply, Supplier<A> work) {
    Thread.startVirtualThread(
        () -> {
          try {
            send(reply, work);
          } catch (RejectedExecutionException _) {
            // The port has closed meanwhile, which has ended the call.
          }
        });
  }

  private static <A> void send(StreamObserver<A> reply, Supplier<A> work) {
    try {
      reply.onNext(work.get());
      reply.onCompleted();
    } catch (ProblemException e) {
      reply.onError(Problems.toException(e.problem()));
    }
  }
}

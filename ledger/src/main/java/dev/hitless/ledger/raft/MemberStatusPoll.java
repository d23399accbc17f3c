package dev.hitless.ledger.raft;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.MemberReport;
import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.gate.Voters;
import dev.hitless.ledger.raft.transport.Transport;
import dev.hitless.policy.ClusterId;
import dev.hitless.protocol.Release;
import dev.hitless.wire.replication.Acquaintances;
import dev.hitless.wire.replication.MemberAddress;
import dev.hitless.wire.replication.RollCallAnswer;
import dev.hitless.wire.replication.RollCallAnswer.GatePhase;
import dev.hitless.wire.replication.RollCallRequest;
import io.grpc.Status;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Asks members how they stand, and answers when they ask. It works while the gate is shut. */
final class MemberStatusPoll {
  private static final Duration DEADLINE = Duration.ofMillis(500);
  private static final int MAX_TERMS_NAMED = 32;
  private static final ByteString PADDING = ByteString.copyFrom(new byte[10_000]);
  private static final Duration PADDED_DEADLINE = Duration.ofSeconds(3);

  final PeerAuthorizer peerAuthorizer;
  final LeftOutVoters leftOut = new LeftOutVoters();
  final RecentAnswers recentAnswers = new RecentAnswers();
  final Founding founding = new Founding();
  private final RoundTrips roundTrips = new RoundTrips();
  private final LocalRaft raft;
  private final LocalMemberState localMemberState;
  private final Transport transport;
  private final ClusterIdFile clusterIdFile;
  private final RollCallRequest request;
  private final MemberReferences references;
  private final AcquaintanceFile acquaintances;
  private final PromiseRecorder promises;
  private final List<MemberAddress> startedWith;
  private final Set<String> ofOtherClusters = ConcurrentHashMap.newKeySet();

  MemberStatusPoll(
      LocalRaft raft,
      LocalMemberState localMemberState,
      Transport transport,
      ClusterIdFile clusterIdFile,
      PromiseRecorder promises,
      LogSettings settings) {
    this.promises = promises;
    startedWith =
        settings.members().stream()
            .map(each -> each.withAddedAt(Member.FOUNDING).toWire())
            .toList();
    this.clusterIdFile = clusterIdFile;
    this.raft = raft;
    this.localMemberState = localMemberState;
    this.transport = transport;
    acquaintances = new AcquaintanceFile(settings.directory());
    references =
        new MemberReferences(
            raft, clusterIdFile, settings.tls(), acquaintances.stored().getReferencesMap());
    peerAuthorizer =
        new PeerAuthorizer(raft, localMemberState, transport, settings.tls(), this::ask);
    peerAuthorizer.recall(acquaintances.stored().getCertificatesMap());
    transport.serve(
        RaftRpcs.SHOW_REFERENCES,
        shown -> {
          references.judge(shown.getReferencesList(), peerAuthorizer);
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    transport.serve(
        RaftRpcs.ROLL_CALL,
        asked -> {
          localMemberState.earlyCommits.onRollCall(
              asked.getName(), asked.getStartId(), raft.term());
          return CompletableFuture.completedFuture(peerAuthorizer.addTo(answerTo(asked), asked));
        });
    request =
        RollCallRequest.newBuilder()
            .setName(raft.name())
            .setStartId(localMemberState.earlyCommits.startId())
            .build();
  }

  private RollCallAnswer answerTo(RollCallRequest asked) {
    references.judge(asked.getReferencesList(), peerAuthorizer);
    if (asked.hasLineage()) {
      promises.onStated(asked.getLineage());
    }
    if (asked.getLeftOut()) {
      leftOut.onCall(asked.getName());
    }
    var answer = own().toBuilder();
    references.giveTo(asked.getName()).ifPresent(answer::setReference);
    return answer.build();
  }

  RollCallAnswer own() {
    // First, so that the voters are never older than the log that they go with.
    LogPosition last = raft.lastPosition();
    List<MemberAddress> voters = raft.voters().stream().map(Member::toWire).toList();
    List<MemberAddress> outgoing = raft.outgoingVoters().stream().map(Member::toWire).toList();
    MemberReport answer =
        localMemberState
            .gate()
            .answer(raft.term(), raft.leads(), last, new Voters(names(voters), names(outgoing)));
    return RollCallAnswer.newBuilder()
        .setName(answer.member())
        .setClusterId(clusterIdFile.cluster().value())
        .setRelease(Release.NAME)
        .setPhase(GatePhase.valueOf(answer.phase().name()))
        .setTerm(answer.term())
        .setLeads(answer.leads())
        .setLastTerm(answer.log().term())
        .setLastIndex(answer.log().index())
        .setStoredIndex(raft.lastOnDisk().index())
        .addAllSkips(localMemberState.skips())
        .addAllVoters(voters)
        .addAllOutgoingVoters(outgoing)
        .addAllListeners(raft.listeners().stream().map(Member::toWire).toList())
        .addAllStartedWith(startedWith)
        .addAllStartedWith(
            answer.phase() == StartPhase.OPEN ? List.of() : peerAuthorizer.referred())
        .addAllRemoved(raft.removals().indexes().keySet())
        .putAllRemovedAt(raft.removals().indexes())
        .setLineage(promises.lineage())
        .addAllOthersLineages(promises.note().getOthersLineagesList())
        .setRecalled(promises.note().getVoters())
        .setOverridden(answer.overridden())
        .setFounds(founding.isOrdered())
        .setIntact(answer.intact())
        .setRecordsPromises(localMemberState.recordsPromises())
        .setFitToLead(localMemberState.isFitToLead())
        .setMissesLeader(!raft.leads() && localMemberState.wantsAnotherLeader(raft.term()))
        .setServing(localMemberState.isServing())
        .addAllTerms(raft.lastTerms(MAX_TERMS_NAMED))
        .build();
  }

  static MemberReport forGate(RollCallAnswer wire) {
    return new MemberReport(
        wire.getName(),
        StartPhase.valueOf(wire.getPhase().name()),
        wire.getTerm(),
        wire.getLeads(),
        new LogPosition(wire.getLastTerm(), wire.getLastIndex()),
        new Voters(names(wire.getVotersList()), names(wire.getOutgoingVotersList())),
        wire.getOverridden(),
        wire.getIntact());
  }

  static List<RollCallAnswer> withoutLoneBackups(List<RollCallAnswer> answers) {
    List<MemberReport> all = answers.stream().map(MemberStatusPoll::forGate).toList();
    return answers.stream().filter(each -> !StartGate.isLoneBackup(forGate(each), all)).toList();
  }

  /**
   * Empty if the member doesn't answer in time, another answers at its address, or it is of another
   * cluster.
   */
  CompletableFuture<Optional<RollCallAnswer>> ask(String member) {
    return ask(member, peerAuthorizer.addTo(request));
  }

  private CompletableFuture<Optional<RollCallAnswer>> ask(String member, RollCallRequest asked) {
    if (member.equals(raft.name())) {
      RollCallAnswer own = own();
      recentAnswers.onAnswer(own, raft.commitIndex(), System.nanoTime());
      return CompletableFuture.completedFuture(Optional.of(own));
    }
    var whole =
        asked.toBuilder()
            .addAllReferences(references.toShow(member))
            .setLineage(promises.lineage())
            .setLeftOut(leftOut.includeSelf());
    return call(member, whole.build())
        .handle(
            (answer, _) ->
                Optional.ofNullable(answer)
                    .filter(a -> a.getName().equals(member))
                    .filter(this::isOfThisCluster))
        .whenComplete((answer, _) -> answer.ifPresent(this::onAnswer));
  }

  private void onAnswer(RollCallAnswer answer) {
    recentAnswers.onAnswer(answer, raft.commitIndex(), System.nanoTime());
    peerAuthorizer.onAnswer(answer);
    references.onAnswer(answer);
    promises.onAnswer(answer);
  }

  private boolean isOfThisCluster(RollCallAnswer answer) {
    var theirs = new ClusterId(answer.getClusterId());
    if (!clusterIdFile.contradicts(theirs)) {
      ofOtherClusters.remove(answer.getName());
      return true;
    }
    if (ofOtherClusters.add(answer.getName())) {
      localMemberState
          .logger()
          .error(
              "{} counts as absent: its data folder is of cluster {}, and this controller's of {}."
                  + " Stop the one that has the wrong folder, and give it its own or an empty one",
              answer.getName(),
              theirs,
              clusterIdFile.cluster());
    }
    return false;
  }

  /** How a call ends: UNAVAILABLE if it fails at once, as when nothing listens. */
  CompletableFuture<Status.Code> probe(String member, Duration deadline) {
    return transport
        .call(member, RaftRpcs.ROLL_CALL, peerAuthorizer.addTo(request), deadline)
        .handle(
            (_, failure) ->
                failure == null ? Status.Code.OK : Status.fromThrowable(failure).getCode());
  }

  /** Whether it answers a call that fills more than one packet of any usual size. */
  CompletableFuture<Boolean> getsLargePackets(String member) {
    var padded = peerAuthorizer.addTo(request).toBuilder().setPadding(PADDING).build();
    return transport
        .call(member, RaftRpcs.ROLL_CALL, padded, PADDED_DEADLINE)
        .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<RollCallAnswer> call(String member, RollCallRequest asked) {
    long askedNanos = System.nanoTime();
    return transport
        .call(member, RaftRpcs.ROLL_CALL, asked, DEADLINE)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                roundTrips.onAnswer(member, Duration.ofNanos(System.nanoTime() - askedNanos));
              } else {
                onFailure(member, Status.fromThrowable(failure).getCode());
              }
            });
  }

  private void onFailure(String member, Status.Code code) {
    roundTrips.onSilence(member);
    peerAuthorizer.onSilence(member);
    if (code == Status.Code.PERMISSION_DENIED && !references.received().isEmpty()) {
      var shown = request.toBuilder().addAllReferences(references.received().values()).build();
      var _ = transport.call(member, RaftRpcs.SHOW_REFERENCES, shown, DEADLINE);
    }
  }

  /** Blocks, if there is news. For one thread. */
  void storeAcquaintances() {
    acquaintances.store(
        Acquaintances.newBuilder()
            .putAllReferences(references.received())
            .putAllCertificates(peerAuthorizer.lastShown())
            .build());
  }

  Duration longestRoundTripToAVoter() {
    return roundTrips.longestTo(MemberList.names(raft.voters()));
  }

  /** The answers by name. */
  CompletableFuture<Map<String, RollCallAnswer>> askAll(Collection<String> members) {
    return askAll(members, peerAuthorizer.addTo(request));
  }

  /** Each other voter sends its whole list, even one that seems older than this member's. */
  CompletableFuture<Map<String, RollCallAnswer>> askVotersForRevocations() {
    var voters = new HashSet<>(MemberList.names(raft.voters()));
    voters.addAll(MemberList.names(raft.outgoingVoters()));
    return askAll(voters, request.toBuilder().setRevocationsRevision(0).build());
  }

  private CompletableFuture<Map<String, RollCallAnswer>> askAll(
      Collection<String> members, RollCallRequest asked) {
    Map<String, RollCallAnswer> answers = new ConcurrentHashMap<>();
    var calls =
        members.stream()
            .map(
                name ->
                    ask(name, asked).thenAccept(got -> got.ifPresent(a -> answers.put(name, a))))
            .toArray(CompletableFuture[]::new);
    return CompletableFuture.allOf(calls).thenApply(_ -> answers);
  }

  CompletableFuture<List<MemberStatus>> statuses() {
    MemberList roster = raft.roster();
    return askAll(MemberList.names(roster.all()))
        .thenApply(
            answers ->
                roster.all().stream().map(member -> status(member, roster, answers)).toList());
  }

  private MemberStatus status(
      Member member, MemberList roster, Map<String, RollCallAnswer> answers) {
    var answer = Optional.ofNullable(answers.get(member.name()));
    return new MemberStatus(
        member,
        roster.voters().contains(member),
        answer.isPresent(),
        answer.map(RollCallAnswer::getServing).orElse(false),
        answer.map(RollCallAnswer::getLastIndex).orElse(-1L),
        answer.map(_ -> Duration.ZERO).or(() -> transport.sinceReply(member.name())),
        answer.map(RollCallAnswer::getRelease).orElse(""),
        answer.map(RollCallAnswer::getRecordsPromises).orElse(false));
  }

  private static Set<String> names(List<MemberAddress> members) {
    return members.stream().map(MemberAddress::getName).collect(toSet());
  }
}

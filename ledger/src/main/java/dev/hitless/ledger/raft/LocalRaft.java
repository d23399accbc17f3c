package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.Terms;
import dev.hitless.wire.replication.Parcel;
import dev.hitless.wire.replication.ParcelPlace;
import dev.hitless.wire.replication.TermRun;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;

/** This member's Ratis server, in the log's own terms. Any thread, once the server has started. */
final class LocalRaft {
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong callIds = new AtomicLong();
  private volatile LogPosition received = LogPosition.EMPTY;

  LocalRaft(RaftServer server) throws IOException {
    this.server = server;
    division = server.getDivision(RatisSettings.GROUP);
  }

  static LogPosition position(TermIndex entry) {
    return new LogPosition(entry.getTerm(), entry.getIndex());
  }

  RaftServer server() {
    return server;
  }

  RaftServer.Division division() {
    return division;
  }

  String name() {
    return server.getId().toString();
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  boolean leads() {
    return division.getInfo().isLeader();
  }

  Optional<String> leader() {
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  long commitIndex() {
    return division.getRaftLog().getLastCommittedIndex();
  }

  /** Ratis drops the log at once, but learns of the snapshot only when it has been loaded. */
  void onSnapshotReceived(TermIndex end) {
    received = position(end);
  }

  boolean isLoading() {
    return division.getStateMachine().getLifeCycleState() != LifeCycle.State.RUNNING;
  }

  LogPosition lastPosition() {
    LogPosition loaded = lastLoadedPosition();
    return loaded.index() < received.index() ? received : loaded;
  }

  /**
   * Whether it was filled from a backup, and has not run. A snapshot that is sent names members.
   */
  boolean holdsOnlyABackup() {
    return Terms.isFirstOfAnEra(lastPosition().term())
        && division.getRaftConf().getLogEntryIndex() < 0;
  }

  /** Whether it has run, and yet knows the members only from its settings. */
  boolean hasLostItsMembers() {
    return division.getRaftConf().getLogEntryIndex() < 0
        && !lastPosition().equals(LogPosition.EMPTY)
        && !holdsOnlyABackup();
  }

  /** Newest first, as far back as the log goes. */
  List<TermRun> lastTerms(int limit) {
    var runs = new ArrayList<TermRun>();
    RaftLog log = division.getRaftLog();
    TermIndex last = log.getLastEntryTermIndex();
    while (last != null && runs.size() < limit) {
      long first = last.getIndex();
      for (long step = Long.highestOneBit(first); step > 0; step /= 2) {
        TermIndex earlier = first < step ? null : log.getTermIndex(first - step);
        first -= earlier != null && earlier.getTerm() == last.getTerm() ? step : 0;
      }
      runs.add(TermRun.newBuilder().setTerm(last.getTerm()).setFirstIndex(first).build());
      last = first == 0 ? null : log.getTermIndex(first - 1);
    }
    return runs;
  }

  private LogPosition lastLoadedPosition() {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    if (snapshot != null && (last == null || last.getIndex() < snapshot.getIndex())) {
      return position(snapshot.getTermIndex());
    }
    return last == null ? LogPosition.EMPTY : position(last);
  }

  List<Member> voters() {
    return members(division.getRaftConf().getCurrentPeers(RaftPeerRole.FOLLOWER));
  }

  List<Member> outgoingVoters() {
    return members(division.getRaftConf().getPreviousPeers(RaftPeerRole.FOLLOWER));
  }

  List<Member> listeners() {
    return members(division.getRaftConf().getCurrentPeers(RaftPeerRole.LISTENER));
  }

  /** As a voter, an outgoing voter or a listener. */
  boolean hasMember(String name) {
    var id = RaftPeerId.valueOf(name);
    return division.getRaftConf().getPeer(id, RaftPeerRole.FOLLOWER, RaftPeerRole.LISTENER) != null;
  }

  /** Completes once the parcel is committed. Fails if this member is not, or stops, leading. */
  CompletableFuture<ParcelPlace> append(Parcel parcel) {
    var request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(RatisSettings.GROUP)
            .setCallId(callIds.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(parcel.toByteArray())))
            .build();
    // Asking the server instead of its division would cost two thread switches.
    return succeed(
            () -> ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request))
        .thenApply(reply -> placeOf(reply.getLogIndex()));
  }

  private ParcelPlace placeOf(long index) {
    TermIndex entry = division.getRaftLog().getTermIndex(index);
    return ParcelPlace.newBuilder()
        .setTerm(entry == null ? 0 : entry.getTerm())
        .setIndex(index)
        .build();
  }

  /** Whether that entry is on this member's disk, and with it all before. */
  boolean holds(ParcelPlace place) {
    RaftLog log = division.getRaftLog();
    return log.contains(TermIndex.valueOf(place.getTerm(), place.getIndex()))
        && log.getFlushIndex() >= place.getIndex();
  }

  /** Whether that entry is in the log, or a snapshot has taken the place of the log up to there. */
  boolean stores(LogPosition entry) {
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return division.getRaftLog().contains(TermIndex.valueOf(entry.term(), entry.index()))
        || (snapshot != null && snapshot.getIndex() >= entry.index());
  }

  /** The last entry that is synced, or a later one while the log is being cut or replaced. */
  LogPosition lastOnDisk() {
    RaftLog log = division.getRaftLog();
    long flushed = log.getFlushIndex();
    TermIndex entry = flushed > received.index() ? log.getTermIndex(flushed) : null;
    return entry == null ? lastPosition() : position(entry);
  }

  /** Appends are refused meanwhile, so the limit should be short. */
  CompletableFuture<RaftClientReply> transferTo(String successor, Duration limit) {
    var request =
        new TransferLeadershipRequest(
            client,
            server.getId(),
            RatisSettings.GROUP,
            callIds.incrementAndGet(),
            RaftPeerId.valueOf(successor),
            limit.toMillis());
    return succeed(() -> server.transferLeadershipAsync(request));
  }

  /** Starts an election at once, as if that leader had asked. Does nothing if another leads. */
  void standInPlaceOf(String leader) throws IOException {
    server.startLeaderElection(requestToStand(leader, name()));
  }

  /** It is heeded only by a successor that has all of this member's log. */
  StartLeaderElectionRequestProto requestToStand(String leader, String successor) {
    LogPosition last = lastPosition();
    var header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(RaftPeerId.valueOf(leader).toByteString())
            .setReplyId(RaftPeerId.valueOf(successor).toByteString())
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP));
    return StartLeaderElectionRequestProto.newBuilder()
        .setServerRequest(header)
        .setLeaderLastEntry(TermIndex.valueOf(last.term(), last.index()).toProto())
        .build();
  }

  /** Fails if the members are no longer those that the change was worked out from. */
  CompletableFuture<Void> changeMembers(MemberList from, MemberList to, RemovedMembers removals) {
    // No data stream is ever used, which leaves its address free.
    List<RaftPeer> voters =
        peers(to.voters(), RaftPeerRole.FOLLOWER).stream()
            .map(peer -> RaftPeer.newBuilder(peer).setDataStreamAddress(removals.toNote()).build())
            .toList();
    var arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(peers(from.voters(), RaftPeerRole.FOLLOWER))
            .setListenersInCurrentConf(peers(from.listeners(), RaftPeerRole.LISTENER))
            .setServersInNewConf(voters)
            .setListenersInNewConf(peers(to.listeners(), RaftPeerRole.LISTENER))
            .build();
    var request =
        new SetConfigurationRequest(
            client, server.getId(), RatisSettings.GROUP, callIds.incrementAndGet(), arguments);
    return succeed(() -> server.setConfigurationAsync(request)).thenAccept(_ -> {});
  }

  RemovedMembers removals() {
    return RemovedMembers.parse(
        division.getRaftConf().getCurrentPeers(RaftPeerRole.FOLLOWER).stream()
            .map(peer -> Objects.requireNonNullElse(peer.getDataStreamAddress(), ""))
            .findAny()
            .orElse(""));
  }

  MemberList roster() {
    return new MemberList(voters(), listeners());
  }

  private interface Request {
    CompletableFuture<RaftClientReply> submit() throws IOException;
  }

  private static CompletableFuture<RaftClientReply> succeed(Request request) {
    try {
      return request
          .submit()
          .thenApply(
              reply -> {
                if (!reply.isSuccess()) {
                  throw new CompletionException(reply.getException());
                }
                return reply;
              });
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static List<Member> members(Collection<RaftPeer> peers) {
    return peers.stream().map(Member::of).sorted(Comparator.comparing(Member::name)).toList();
  }

  private static List<RaftPeer> peers(List<Member> members, RaftPeerRole role) {
    return members.stream().map(member -> member.toPeer(role)).toList();
  }
}

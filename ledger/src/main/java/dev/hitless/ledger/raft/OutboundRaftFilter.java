package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.raft.transport.RpcMethod;
import dev.hitless.ledger.raft.transport.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;

/** Ratis's way out to the other members. It asks the start gate before this member stands. */
final class OutboundRaftFilter implements RaftServerRpc {
  private final LogSettings settings;
  private final Transport transport;
  private final LocalMemberState localMemberState;
  private final Supplier<VoteCollector> votes;

  OutboundRaftFilter(
      LogSettings settings,
      Transport transport,
      LocalMemberState localMemberState,
      Supplier<VoteCollector> votes) {
    this.votes = votes;
    this.settings = settings;
    this.transport = transport;
    this.localMemberState = localMemberState;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    StartGate gate = localMemberState.gate();
    if (!localMemberState.mayStand()
        || !VoteFilter.allowed(gate, request)
        || (request.getPreVote()
            && (localMemberState.toleratesLeadersSilence()
                || localMemberState.awaitsItsCandidate()))) {
      return VoteFilter.refusal(gate, request);
    }
    votes.get().prolongElection();
    // Until every voter has replied or timed out, Ratis holds up a rival's votes and appends too.
    Duration deadline =
        settings.tuning().electionTimeout().dividedBy(2).plus(localMemberState.roundTrips(1));
    var reply =
        request.getPreVote()
            ? call(request.getServerRequest(), RaftRpcs.VOTE, request, deadline)
            : votes.get().ask(request);
    // Ratis ignores the vote of an empty log, which would block a cold start. The gate is exact.
    // And it would stop a newcomer whose promotion was undone. Candidacy decides that.
    return reply.toBuilder().clearLastEntry().clearShouldShutdown().build();
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    Duration deadline = settings.tuning().longestElectionTimeout();
    return call(request.getServerRequest(), RaftRpcs.TAKE_OVER, request, deadline);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("the Replicator sends entries");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("the Replicator sends snapshots");
  }

  private <Q, R> R call(
      RaftRpcRequestProto header, RpcMethod<Q, R> rpcMethod, Q request, Duration deadline)
      throws IOException {
    return await(transport.call(header.getReplyId().toStringUtf8(), rpcMethod, request, deadline));
  }

  static <R> R await(CompletableFuture<R> reply) throws IOException {
    try {
      return reply.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    peers.stream()
        .map(Member::of)
        .forEach(member -> transport.learn(member.name(), member.address(), member.addedAt()));
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return settings.listen();
  }

  @Override
  public RpcType getRpcType() {
    return new RatisPlugin();
  }

  // The transport outlives Ratis at both ends, and mends its own connections.

  @Override
  public void start() {}

  @Override
  public void handleException(RaftPeerId member, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}
}

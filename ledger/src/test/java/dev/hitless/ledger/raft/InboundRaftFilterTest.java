package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.gate.StartGate;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InboundRaftFilterTest {
  static final long VOTED_TERM = 7;

  @Test
  void newLeadersCommitDoesNotCommitTheFirstEntryOfADeposedOne(@TempDir Path disks)
      throws Exception {
    try (var cluster = new Cluster(disks, "a", "b", "c")) {
      Node follower = cluster.start("a");
      LocalRaft raft = follower.log.raftAssembly.raft;
      InboundRaftFilter inboundRaftFilter = openDoorTo(follower);

      var first =
          LogEntryProto.newBuilder()
              .setTerm(1)
              .setMetadataEntry(MetadataProto.getDefaultInstance());
      inboundRaftFilter.append(from("b", 1).setLeaderCommit(-1).addEntries(first).build());
      assertThat(raft.lastPosition().term()).isEqualTo(1);
      inboundRaftFilter.append(from("c", 2).setLeaderCommit(0).build());

      assertThat(raft.commitIndex()).isEqualTo(-1);
    }
  }

  /** Has a member that is alone grant b a vote. */
  static void voteAlone(Node member) throws IOException {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(from("b", VOTED_TERM).getServerRequest())
            .setCandidateTerm(VOTED_TERM)
            .setCandidateLastEntry(TermIndex.valueOf(VOTED_TERM - 1, 100).toProto());
    assertThat(openDoorTo(member).vote(request.build()).getServerReply().getSuccess()).isTrue();
  }

  /** Alone, a member stays behind its own gate, and hears only what a test lets in. */
  private static InboundRaftFilter openDoorTo(Node member) {
    return openDoorTo(member, new LocalMemberState("a", LogTuning.DEFAULT.heartbeat(), () -> true));
  }

  static InboundRaftFilter openDoorTo(Node member, LocalMemberState open) {
    LocalRaft raft = member.log.raftAssembly.raft;
    eventually("Ratis runs", () -> raft.division().getInfo().isFollower());
    open.updateGate(StartGate::onCaughtUp);
    RaftAssembly raftAssembly = member.log.raftAssembly;
    return new InboundRaftFilter(
        raft,
        raftAssembly.folder,
        open,
        raftAssembly.electionGuard,
        raftAssembly.receiver,
        raftAssembly.replaced,
        raftAssembly.promises,
        raftAssembly.fatalErrorHandler);
  }

  static AppendEntriesRequestProto.Builder from(String leader, long term) {
    var request = AppendEntriesRequestProto.newBuilder().setLeaderTerm(term);
    request
        .getServerRequestBuilder()
        .setRequestorId(RaftPeerId.valueOf(leader).toByteString())
        .setReplyId(RaftPeerId.valueOf("a").toByteString())
        .getRaftGroupIdBuilder()
        .setId(RatisSettings.GROUP.toByteString());
    return request;
  }
}

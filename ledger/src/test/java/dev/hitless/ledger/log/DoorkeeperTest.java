package dev.hitless.ledger.log;

import static dev.hitless.ledger.log.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.gate.StartGate;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DoorkeeperTest {
  @Test
  void newLeadersCommitDoesNotCommitTheFirstEntryOfADeposedOne(@TempDir Path disks)
      throws Exception {
    try (var cluster = new Cluster(disks, "a", "b", "c")) {
      // Alone, it stays behind its own gate, and hears only what this test lets in.
      Node follower = cluster.start("a");
      LocalRaft raft = follower.log.parts.raft;
      eventually("Ratis runs", () -> raft.division().getInfo().isFollower());
      var open = new Standing("a", LogTuning.DEFAULT.heartbeat(), () -> true);
      open.updateGate(StartGate::onCaughtUp);
      var door = new Doorkeeper(raft, open, follower.log.parts.alarm);

      var first =
          LogEntryProto.newBuilder()
              .setTerm(1)
              .setMetadataEntry(MetadataProto.getDefaultInstance());
      door.append(from("b", 1).setLeaderCommit(-1).addEntries(first).build());
      assertThat(raft.lastPosition().term()).isEqualTo(1);
      door.append(from("c", 2).setLeaderCommit(0).build());

      assertThat(raft.commitIndex()).isEqualTo(-1);
    }
  }

  private static AppendEntriesRequestProto.Builder from(String leader, long term) {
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

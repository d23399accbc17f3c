package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static dev.hitless.ledger.raft.InboundRaftFilterTest.from;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlyCommitsTest {
  private static final long TERM = 3;

  private final EarlyCommits leader = new EarlyCommits();
  private final LocalMemberState follower =
      new LocalMemberState("a", LogTuning.DEFAULT.heartbeat(), () -> true);

  private interface Meanwhile {
    void happen(InboundRaftFilter inboundRaftFilter) throws IOException;
  }

  @Test
  void aFollowerCommitsWhatItAndTheLeaderHave(@TempDir Path disks) throws Exception {
    assertThat(takesOffer(disks, 0, _ -> {})).isTrue();
  }

  @Test
  void aDistantFollowerKnowsBeforeItsLeader(@TempDir Path disks) throws Exception {
    try (var cluster = new Cluster(disks, "a", "b", "c").startAll()) {
      Node head = cluster.leader();
      Node distant = cluster.others(head).getFirst();
      cluster.others(head).forEach(each -> cluster.relay(head.name, each.name).setDelayMs(20));

      eventually(
          "the follower is ahead",
          () -> {
            distant.read();
            return distant.log.status().commitIndex() > head.log.status().commitIndex();
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatIsSaidOfAnEarlierEntryDoesNotWaitForTheSyncOfTheNext(
      boolean isOffer, @TempDir Path disks) throws Exception {
    try (var cluster = new Cluster(disks, "a", "b", "c")) {
      Node node = cluster.start("a");
      InboundRaftFilter inboundRaftFilter = InboundRaftFilterTest.openDoorTo(node, follower);
      follower.earlyCommits.onRollCall("b", leader.startId(), 0);
      inboundRaftFilter.append(from("b", TERM).setLeaderCommit(-1).addEntries(entry(0)).build());
      var next =
          from("b", TERM)
              .setPreviousLog(TermIndex.valueOf(TERM, 0).toProto())
              .setLeaderCommit(isOffer ? -1 : 0)
              .addEntries(entry(1))
              .build();
      LocalRaft raft = node.log.raftAssembly.raft;
      var append =
          new FutureTask<>(
              () -> inboundRaftFilter.append(isOffer ? leader.offering(0, next) : next));

      // Ratis takes no entry without this lock.
      synchronized (raft.division()) {
        Thread.ofPlatform().start(append);
        eventually("the first is committed", () -> raft.commitIndex() == 0);
      }

      assertThat(append.get().getResult()).isEqualTo(AppendResult.SUCCESS);
    }
  }

  private static LogEntryProto.Builder entry(long index) {
    return LogEntryProto.newBuilder()
        .setTerm(TERM)
        .setIndex(index)
        .setMetadataEntry(MetadataProto.getDefaultInstance());
  }

  @Test
  void notAnEntryThatItLacks(@TempDir Path disks) throws Exception {
    assertThat(takesOffer(disks, 1, _ -> {})).isFalse();
  }

  @Test
  void notInALaterTerm(@TempDir Path disks) throws Exception {
    assertThat(
            takesOffer(
                disks,
                0,
                inboundRaftFilter -> inboundRaftFilter.append(from("c", TERM + 1).build())))
        .isFalse();
  }

  @Test
  void notOnceTheLeaderHasRestartedThoughItsOldRollCallComesLate(@TempDir Path disks)
      throws Exception {
    Meanwhile restart =
        _ -> {
          follower.earlyCommits.onRollCall("b", leader.startId() + 1, TERM);
          follower.earlyCommits.onRollCall("b", leader.startId(), TERM);
        };
    assertThat(takesOffer(disks, 0, restart)).isFalse();
  }

  private boolean takesOffer(Path disks, long index, Meanwhile meanwhile) throws Exception {
    try (var cluster = new Cluster(disks, "a", "b", "c")) {
      Node node = cluster.start("a");
      InboundRaftFilter inboundRaftFilter = InboundRaftFilterTest.openDoorTo(node, follower);
      follower.earlyCommits.onRollCall("b", leader.startId(), 0);
      AppendEntriesRequestProto heartbeat = from("b", TERM).setLeaderCommit(-1).build();
      inboundRaftFilter.append(heartbeat.toBuilder().addEntries(entry(0)).build());
      meanwhile.happen(inboundRaftFilter);

      inboundRaftFilter.append(leader.offering(index, heartbeat));

      return node.log.raftAssembly.raft.commitIndex() == 0;
    }
  }
}

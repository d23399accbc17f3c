package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static dev.hitless.ledger.raft.InboundRaftFilterTest.from;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.Promises;
import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.store.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One member, a, to which the test plays every leader, with messages in an order of its choice. */
class MemberListTest {
  /** Of the leader that sends the snapshot. */
  private static final long TERM = 5;

  @TempDir Path root;
  private Cluster cluster;
  private Node member;

  @BeforeEach
  void startAlone() throws LogFailure {
    cluster = new Cluster(root, "a", "b", "c");
    start();
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aLateChunkChangesNoMembers() throws Exception {
    List<InstallSnapshotRequestProto> chunks = snapshot(list(0, 0, "a", "b", "c"));
    TermIndex end = install(chunks);
    append(TERM, end, end.getIndex() + 1, list(TERM, end.getIndex() + 1, "a", "b", "d"));

    var _ = catchThrowable(() -> inboundRaftFilter().install(chunks.getFirst()));
    assertThat(voters()).as("from the same leader").containsExactly("a", "b", "d");

    inboundRaftFilter().append(from("d", TERM + 1).build());
    var _ = catchThrowable(() -> inboundRaftFilter().install(chunks.getFirst()));
    assertThat(voters()).as("from a deposed leader").containsExactly("a", "b", "d");
    restart();
    assertThat(voters()).containsExactly("a", "b", "d");
  }

  @Test
  void theMembersChangeWithTheWholeSnapshotAndOutlastTheNextAppend() throws Exception {
    append(1, null, 0, list(1, 0, "a", "b", "c"));
    List<InstallSnapshotRequestProto> chunks = snapshot(list(0, 1000, "a", "b", "d"));

    TermIndex end = install(chunks);
    append(TERM, end, 0, plain(TERM, end.getIndex() + 1));

    assertThat(voters()).containsExactly("a", "b", "d");
    restart();
    assertThat(voters()).containsExactly("a", "b", "d");
  }

  @Test
  void aSnapshotThatIsGivenUpLeavesNeitherMembersNorFiles() throws Exception {
    for (int attempt = 0; attempt < 3; attempt++) {
      inboundRaftFilter().install(snapshot(list(0, 1000, "a", "b", "d")).getFirst());
    }

    assertThat(Folders.list(cluster.disk("a").resolve("incoming"))).hasSize(1);
    assertThat(voters()).containsExactly("a", "b", "c");
  }

  @Test
  void entriesThatReplaceOthersKeepTheirMembers() throws Exception {
    append(1, null, 0, list(1, 0, "a", "b", "c"), plain(1, 1));

    append(2, TermIndex.valueOf(1, 0), 0, list(2, 1, "a", "b", "c", "d"), plain(2, 2));

    assertThat(voters()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void aLateCopyOfEntriesKeepsTheMembersOfLaterOnes() throws Exception {
    append(1, null, 0, list(1, 0, "a", "b", "c"), plain(1, 1), list(1, 2, "a", "b", "c", "d"));

    append(1, TermIndex.valueOf(1, 0), 0, plain(1, 1));

    assertThat(voters()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void aSnapshotReplacesADeposedLeadersEntriesThatReachPastIt() throws Exception {
    var stale = new LogEntryProto[100];
    for (int index = 0; index < stale.length; index++) {
      stale[index] = plain(1, index);
    }
    append(1, null, -1, stale);

    TermIndex end = install(snapshot(list(0, 0, "a", "b", "c")));

    assertThat(member.log.raftAssembly.raft.lastPosition()).isEqualTo(LocalRaft.position(end));
    assertThat(member.log.raftAssembly.raft.division().getRaftLog().getTermIndex(1)).isNull();
  }

  @Test
  void aSnapshotCountsInBallotsBeforeItIsLoaded() throws Exception {
    append(1, null, 0, list(1, 0, "a", "b", "c"), plain(1, 1));
    List<InstallSnapshotRequestProto> chunks = snapshot(list(0, 0, "a", "b", "c"));
    var ballot =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(from("c", 0).getServerRequest())
            .setCandidateTerm(TERM + 1)
            .setCandidateLastEntry(TermIndex.valueOf(1, 0).toProto())
            .build();
    // The thread that loads it needs this lock first.
    synchronized (member.log.raftAssembly.snapshotStore) {
      for (InstallSnapshotRequestProto chunk : chunks) {
        inboundRaftFilter().install(chunk);
      }

      assertThat(inboundRaftFilter().vote(ballot).getServerReply().getSuccess()).isFalse();
    }
  }

  @Test
  void aTruncationThatEndsBetweenTwoDeletionsIsNoDamage() throws Exception {
    // Each term has a segment of its own.
    append(4, null, 0, list(1, 0, "a", "b", "c"), plain(2, 1), plain(3, 2), plain(4, 3));
    Path folder = cluster.disk("a").resolve("log/" + RatisSettings.GROUP.getUuid() + "/current");
    Path second = folder.resolve("log_2-2");
    Path aside = Files.move(second, root.resolve("aside"));
    Files.createDirectories(second.resolve("can't be deleted"));
    // Ratis never answers this one.
    Thread.startVirtualThread(
        () -> {
          var _ = catchThrowable(() -> append(TERM, TermIndex.valueOf(1, 0), 0, plain(TERM, 1)));
        });
    member.awaitFailure();
    cluster.crash("a");
    Folders.delete(second);
    Files.move(aside, second);
    // The Ratis that failed keeps its lock on these files.
    cluster.copyDisk("a");
    cluster.rollBackDisk("a");
    assertThat(folder.resolve("log_inprogress_3")).as("the last goes first").doesNotExist();

    start();

    append(TERM, TermIndex.valueOf(1, 0), 0, plain(TERM, 1));
    restart();
    assertThat(member.log.raftAssembly.raft.lastPosition()).isEqualTo(new LogPosition(TERM, 1));
  }

  /** So a process that is killed at any moment of the cut leaves a proof that its disk keeps. */
  @Test
  void theNoteOfItsPromisesIsLoweredBeforeItsLogIsCut() throws Exception {
    append(1, null, 0, list(1, 0, "a", "b", "c"), plain(1, 1), plain(1, 2));
    PromiseMemory memory = cluster.memoryOf("a", "a");
    Callable<Optional<LogPosition>> noted =
        () -> memory.read(System.currentTimeMillis()).map(Promises::entry);
    assertThat(noted.call()).contains(new LogPosition(1, 2));
    var cut =
        new FutureTask<>(
            () -> catchThrowable(() -> append(2, TermIndex.valueOf(1, 0), 0, plain(2, 1))));

    // The cut needs this lock first.
    synchronized (member.log.raftAssembly.raft.division()) {
      Thread.startVirtualThread(cut);
      eventually("it is lowered", () -> noted.call().equals(Optional.of(new LogPosition(1, 0))));
    }

    assertThat(cut.get()).isNull();
    assertThat(noted.call()).contains(new LogPosition(2, 1));
  }

  private void start() throws LogFailure {
    member = cluster.start("a");
    member.log.raftAssembly.localMemberState.updateGate(StartGate::onCaughtUp);
  }

  private void restart() throws LogFailure {
    cluster.crash("a");
    start();
  }

  private InboundRaftFilter inboundRaftFilter() {
    return member.log.raftAssembly.inboundRaftFilter;
  }

  private List<String> voters() {
    return MemberList.names(member.log.status().voters());
  }

  private void append(
      long term, @Nullable TermIndex previous, long commit, LogEntryProto... entries)
      throws IOException {
    var request = from("b", term).setLeaderCommit(commit).addAllEntries(List.of(entries));
    if (previous != null) {
      request.setPreviousLog(previous.toProto());
    }
    assertThat(inboundRaftFilter().append(request.build()).getResult())
        .isEqualTo(AppendResult.SUCCESS);
  }

  private TermIndex install(List<InstallSnapshotRequestProto> chunks) throws IOException {
    for (InstallSnapshotRequestProto chunk : chunks) {
      inboundRaftFilter().install(chunk);
    }
    eventually("it is loaded", () -> member.notebook.restores() > 1);
    return TermIndex.valueOf(chunks.getFirst().getSnapshotChunk().getTermIndex());
  }

  private static LogEntryProto plain(long term, long index) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setMetadataEntry(MetadataProto.getDefaultInstance())
        .build();
  }

  private LogEntryProto list(long term, long index, String... voters) {
    var entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
    for (String voter : voters) {
      var peer = cluster.newcomer(voter).toPeer(RaftPeerRole.FOLLOWER);
      entry.getConfigurationEntryBuilder().addPeers(peer.getRaftPeerProto());
    }
    return entry.build();
  }

  /** What b would send, of an empty state. */
  private List<InstallSnapshotRequestProto> snapshot(LogEntryProto members) throws Exception {
    String transfer = UUID.randomUUID().toString();
    TermIndex end = TermIndex.valueOf(TERM, 50);
    Path checkpoint = root.resolve(transfer);
    try (var store = RocksStore.open(root.resolve(transfer + "-live"))) {
      new EntryDecoder(store).setPosition(LocalRaft.position(end));
      store.endBatch();
      store.checkpoint(checkpoint);
    }
    List<Path> files = Folders.list(checkpoint);
    List<InstallSnapshotRequestProto> chunks = new ArrayList<>();
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      var chunk =
          InstallSnapshotRequestProto.newBuilder()
              .setServerRequest(from("b", TERM).getServerRequest())
              .setLeaderTerm(TERM)
              .setLastRaftConfigurationLogEntryProto(members);
      chunk
          .getSnapshotChunkBuilder()
          .setRequestId(transfer)
          .setRequestIndex(chunks.size())
          .setTermIndex(end.toProto())
          .setDone(file.equals(files.getLast()))
          .addFileChunks(
              FileChunkProto.newBuilder()
                  .setFilename("sm/%019d-%d/%s".formatted(end.getIndex(), TERM, file.getFileName()))
                  .setData(ByteString.copyFrom(bytes))
                  .setFileDigest(
                      ByteString.copyFrom(MessageDigest.getInstance("MD5").digest(bytes)))
                  .setDone(true));
      chunks.add(chunk.build());
    }
    return chunks;
  }
}

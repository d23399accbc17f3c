package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.hitless.ledger.raft.transport.Transport;
import dev.hitless.wire.replication.Parcel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Members that are far apart. */
class SitesTest {
  @TempDir Path root;

  /** A pre-vote is otherwise given up after 125 ms. */
  @Test
  void votersElectAndReplaceALeaderOverARoundTripOf130Ms() throws Exception {
    List<String> names = List.of("a", "b", "c");
    try (var cluster = new Cluster(root, names.toArray(String[]::new))) {
      names.forEach(from -> names.forEach(to -> cluster.relay(from, to).setDelayMs(65)));
      Node leader = cluster.startAll().leader();
      Node other = cluster.others(leader).getFirst();
      leader.commit("before");
      eventually(
          "it has measured",
          () -> other.log.raftAssembly.localMemberState.roundTrips(1).toMillis() >= 130);

      cluster.isolate(leader.name);

      assertThat(other.read()).containsExactly("before");
    }
  }

  @Test
  void onlyDistanceCountsAndOnlyWhileTheMemberAnswers() {
    var trips = new RoundTrips();
    List<String> voters = List.of("near", "far");
    List.of(400, 1, 90).forEach(ms -> trips.onAnswer("near", Duration.ofMillis(ms)));
    List.of(20, 300).forEach(ms -> trips.onAnswer("far", Duration.ofMillis(ms)));
    trips.onAnswer("listener", Duration.ofMillis(200));
    trips.onSilence("far");
    assertThat(trips.longestTo(voters)).hasMillis(20);

    trips.onSilence("far");
    assertThat(trips.longestTo(voters)).hasMillis(1);
  }

  @Test
  void noCallWaitsBehindTheEntriesThatASlowLinkIsCarrying() throws Exception {
    try (var cluster = new Cluster(root, "a", "b").startAll()) {
      Transport transport = cluster.node("a").log.raftAssembly.transport;
      cluster.relay("a", "b").setBytesPerMs(2);
      var parcel = Parcel.newBuilder().addRecords(ByteString.copyFrom(new byte[1_000_000])).build();
      var large = transport.callInOrder("b", RaftRpcs.PROPOSE, parcel, Duration.ofHours(1));
      Cluster.staysTrue("it is on its way", () -> !large.isDone());

      var small =
          transport.call("b", RaftRpcs.INTRODUCE, Empty.getDefaultInstance(), Cluster.PATIENCE);

      assertThat(small).succeedsWithin(Cluster.PATIENCE);
      assertThat(large).isNotDone();
    }
  }

  @Test
  void followersUseTheConnectionThatTheirEntriesWouldTake() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      List<Node> followers = cluster.others(cluster.leader());
      Transport transport = followers.getFirst().log.raftAssembly.transport;

      eventually(
          "it is used", () -> transport.keepsOrder(followers.getLast().name, RaftRpcs.INTRODUCE));
    }
  }

  @Test
  void aMemberCatchesUpOverALinkThatTakesSecondsForOneBatch() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.crash("c");
      for (int record = 0; record < 10; record++) {
        cluster.node("a").log.append(Notebook.record("large", 1_000_000));
        cluster.node("a").read();
      }
      // For each 64 KiB at most.
      cluster.nodes().forEach(node -> cluster.relay(node.name, "c").setDelayMs(90));

      assertThat(cluster.start("c").read()).hasSize(10);
    }
  }
}

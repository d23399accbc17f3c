package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static dev.hitless.ledger.raft.Cluster.staysTrue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicatedLogTest {
  @TempDir Path root;

  @Test
  void everyMemberAppliesEveryMembersRecordsInOneOrder() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      for (int number = 0; number < 2000; number++) {
        for (Node node : cluster.nodes()) {
          node.append(node.name + number);
        }
      }
      cluster.nodes().forEach(node -> node.commit(node.name + "-last"));

      List<String> order = cluster.node("a").read();
      assertThat(cluster.node("b").read()).isEqualTo(order);
      assertThat(cluster.node("c").read()).isEqualTo(order);
      assertThat(order.stream().filter(label -> label.matches("b\\d+")))
          .containsExactlyElementsOf(IntStream.range(0, 2000).mapToObj(n -> "b" + n).toList());
      assertThat(order).hasSize(6003);
    }
  }

  @Test
  void theLargestRecordArrivesWhole() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node follower = cluster.others(cluster.leader()).getFirst();
      byte[] record =
          Notebook.record("large", EntryBatcher.LARGEST_RECORD_BYTES - "large\n".length());
      var expected = new CRC32();
      expected.update(record);

      follower.log.append(record);

      for (Node node : cluster.nodes()) {
        eventually("it is applied", () -> !node.notebook.labels().isEmpty());
        assertThat(node.notebook.checksum()).isEqualTo(expected.getValue());
      }
    }
  }

  @Test
  void aSilentLeaderHoldsNeitherAppendsNorReads() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node leader = cluster.leader();
      Node follower = cluster.others(leader).getFirst();

      cluster.isolate(leader.name);
      var read = follower.startRead();
      follower.commit("sent to the silent leader");
      read.join();
      eventually(
          "the new leader is announced",
          () -> follower.notebook.leader.filter(name -> !name.equals(leader.name)).isPresent());

      cluster.heal();
      assertThat(leader.read()).containsExactly("sent to the silent leader");
    }
  }

  @Test
  void aDeposedLeaderAnswersNoStaleRead() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node deposed = cluster.leader();
      deposed.read();
      cluster.isolate(deposed.name);
      try (var _ = new Zombie(deposed)) {
        cluster.others(deposed).getFirst().commit("news");

        var read = deposed.startRead();
        staysTrue("the read waits", () -> !read.isDone());
        cluster.heal();

        assertThat(read.join()).contains("news");
      }
    }
  }

  @Test
  void aDeposedLeadersReplicatorsNeverWaitForItsLock() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node deposed = cluster.leader();
      var division = deposed.log.raftAssembly.raft.division();
      cluster.isolate(deposed.name);
      synchronized (division) {
        cluster.others(deposed).getFirst().commit("news");
        cluster.heal();

        staysTrue("none waits for the lock", () -> blockedReplicators(deposed.name) == 0);
      }
    }
  }

  private static long blockedReplicators(String leader) {
    return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
        .filter(thread -> thread.getThreadName().matches(leader + "@.*Replicator.*"))
        .filter(thread -> String.valueOf(thread.getLockName()).contains("RaftServerImpl"))
        .count();
  }

  @Test
  void readsThatWaitTogetherShareEntries() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      Node node = cluster.node("a");
      long before = node.log.status().commitIndex();
      var answered = new AtomicInteger();

      synchronized (node.log.raftAssembly.entryBatcher) {
        IntStream.range(0, 2400).forEach(_ -> node.log.read(answered::incrementAndGet));
      }

      eventually("all are answered", () -> answered.get() == 2400);
      assertThat(node.log.status().commitIndex()).isBetween(before + 1, before + 20);
    }
  }

  @Test
  void aBusyDecidingThreadHoldsUpNoOtherMember() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node leader = cluster.leader();
      var release = new CountDownLatch(1);
      leader.decider.submit(
          () -> {
            release.await();
            return null;
          });

      cluster.others(leader).forEach(node -> node.commit("from " + node.name));

      assertThat(leader.notebook.labels()).isEmpty();
      release.countDown();
      assertThat(leader.read()).hasSize(2);
    }
  }

  @Test
  void anExceptionFromTheReplicaIsFatal() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      cluster.node("a").append("poison");

      assertThat(cluster.node("a").awaitFailure()).contains("applying entry", "broken invariant");
    }
  }

  @Test
  void ratisIsSetNeverToCloseItselfAfterALongPause() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      var properties = cluster.node("a").log.raftAssembly.raft.server().getProperties();

      assertThat(RaftServerConfigKeys.closeThreshold(properties).toLong(TimeUnit.DAYS))
          .isGreaterThan(365);
    }
  }

  /** No routine roll call reaches a listener, so its own refused calls must bring one about. */
  @Test
  void aListenerThatRestartsWithARenewedCertificateCatchesUp() throws Exception {
    Path certificates = root.resolve("certificates");
    Authority authority = Authority.in(certificates);
    List.of("a", "d").forEach(name -> authority.issueController(name, List.of()));
    try (var cluster = new Cluster(root, "a")) {
      cluster.credentials =
          name -> Optional.of(Credentials.load(certificates, Identity.controller(name)));
      cluster.startAll().start("d");
      cluster.node("a").log.add(cluster.newcomer("d"), false).join();
      cluster.stop("d");
      authority.issueController("d", List.of());
      // So that the roll call outlasts the call that caused it.
      cluster.relay("d", "d").setDelayMs(30);

      cluster.start("d").commit("renewed");
    }
  }

  @Test
  void anAgentsCertificateOpensNothing() throws Exception {
    Path certificates = root.resolve("certificates");
    Authority authority = Authority.in(certificates);
    List.of("a", "b", "c").forEach(name -> authority.issueController(name, List.of()));
    authority.issueAgents(List.of("leaf-1"));
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      cluster.credentials =
          name -> Optional.of(Credentials.load(certificates, Identity.controller(name)));
      cluster.startAll().stop("c");

      for (var impostor :
          List.of(Optional.of(Identity.agent("leaf-1")), Optional.<Identity>empty())) {
        cluster.credentials = _ -> impostor.map(id -> Credentials.load(certificates, id));
        Node posing = cluster.start("c");
        staysTrue("nobody answers it", () -> posing.phase() == StartPhase.SHUT);
        assertThat(cluster.node("a").log.members().join())
            .filteredOn(status -> status.member().name().equals("c"))
            .singleElement()
            .matches(status -> !status.reachable());
        cluster.stop("c");
      }
      cluster.node("a").commit("among controllers");
    }
  }
}

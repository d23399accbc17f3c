package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.DigestKey;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.Problems;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.ledger.Founding;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Member;
import dev.hitless.wire.ledger.OwnershipRecord;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.HandOverOrder;
import dev.hitless.wire.peer.Heartbeat;
import dev.hitless.wire.peer.PeerMessage;
import dev.hitless.wire.peer.PeerMessages;
import dev.hitless.wire.peer.PeerQueriesGrpc;
import dev.hitless.wire.peer.PeerStreamGrpc;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipApiTest {
  @TempDir Path folder;

  @Test
  void controllerIsAddedTakesShardsHandsThemOverAndIsRemoved() throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      api.send("DELETE", "/v1/cluster/controllers/c1", "").problem(409, "CONFLICT");
      ControllerAddresses c2 = cluster.startJoiner(folder, "c2");
      String addition =
          "{'name': 'c2', 'ledgerAddress': '%s', 'peerAddress': '%s', 'listener': true}";
      api.send("POST", "/v1/cluster/controllers", addition.formatted(c2.ledger(), c2.peer())).ok();
      await().atMost(TestCluster.PATIENCE).until(() -> shardsOfSecond(api.get("/v1/cluster")) > 0);

      String handover = "/v1/cluster/controllers/c2/handover";
      assertThat(shardsOfSecond(api.send("POST", handover, "{}"))).isZero();
      api.send("POST", handover, "{'resume': true}").ok();
      await().atMost(TestCluster.PATIENCE).until(() -> shardsOfSecond(api.get("/v1/cluster")) > 0);

      JsonNode after = api.send("DELETE", "/v1/cluster/controllers/c2", "").ok();
      assertThat(after.get("controllers").findValuesAsText("name")).containsExactly("c1");
      cluster.assertUnharmed();
    }
  }

  /** Disks from before the change then stay held, even if every switch has rebooted. */
  @Test
  void aChangeOfMembersLeavesAMarkWithEverySwitchAndASealedReceiptWithTheAgents() throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2", "c3"));
    var receipts = new CopyOnWriteArrayList<Receipt>();
    try (var cluster = new TestCluster(settings, _ -> {})) {
      Rest api = cluster.api(0);
      api.send("PUT", "/v1/fabric", "{'switches': [{'id': 'spare', 'capacity': 10}]}").ok();
      CoreQueries coreQueries = cluster.node(0).parts.coreQueries();
      try (var _ = new KeepingAgent(settings.getFirst(), cluster.node(0), "spare", receipts)) {
        long position = coreQueries.read(ledger -> ledger.marks().newest().getPosition());
        long revision = coreQueries.read(Ledger::surveyRevision);
        cluster.node(2).close();

        api.under("once").send("DELETE", "/v1/cluster/controllers/c3", "").ok();

        assertThat(coreQueries.read(Ledger::surveyRevision)).isGreaterThan(revision);
        assertThat(receipts.getLast().getMark().getSeal()).isNotZero();
        assertThat(receipts.getLast().getMark().getPosition()).isGreaterThan(position);
      }
    }
  }

  @Test
  void aRefusedRemovalLeavesAnEarlierHandoverInPlace() throws Exception {
    try (var cluster = new TestCluster(folder, "c1", "c2", "c3")) {
      Rest api = cluster.api(0);
      cluster.node(2).close();
      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(() -> api.send("POST", "/v1/cluster/controllers/c2/handover", "{}").ok());

      api.send("DELETE", "/v1/cluster/controllers/c2", "").problem(409, "CONFLICT");

      assertThat(cluster.node(1).parts.localQueries().isHandedOver()).isTrue();
    }
  }

  /** A stolen one is revoked first, and may well go on running. */
  @Test
  void aMemberThatCannotHandOverIsRemovedAllTheSame() throws Exception {
    try (var cluster = new TestCluster(folder, "c1", "c2", "c3")) {
      Rest api = cluster.api(0);
      SerialNumber third = SerialNumber.read(cluster.certificates().resolve("c3.pem"));
      api.send("POST", "/v1/revoked-certificates", "{'id': '%s'}".formatted(third)).ok();

      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () -> {
                api.sendOnce("DELETE", "/v1/cluster/controllers/c3", "");
                return cluster.node(0).parts.log().status().voters().size() == 2;
              });
    }
  }

  /** That voter could start, hear only the thief, and vouch for it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aControllersRevocationIsNotAnsweredWhileAnotherVoterLacksIt(boolean holderWasNeverHeard)
      throws Exception {
    try (var cluster = new TestCluster(folder, "c1", "c2", "c3", "c4", "c5")) {
      Rest api = cluster.api(0);
      SerialNumber fourth = SerialNumber.read(cluster.certificates().resolve("c4.pem"));
      String revocation = "{'id': '%s'}".formatted(fourth);
      cluster.node(4).close();
      if (holderWasNeverHeard) {
        cluster.node(3).close();
        cluster.restart(0);
      }

      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () -> {
                Rest.Reply reply = api.sendOnce("POST", "/v1/revoked-certificates", revocation);
                return reply.problem(503, "UNKNOWN").contains("c5 may not know");
              });

      cluster.restart(4);
      assertThat(cluster.node(4).parts.credentials().revocations().list().serials())
          .contains(fourth);
    }
  }

  @Test
  void theLastVoterButOneStaysUntilTheAgentsWouldObeyTheLast() throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2"));
    try (var cluster = new TestCluster(settings, _ -> {})) {
      Rest api = cluster.api(0);
      api.send("PUT", "/v1/fabric", "{'switches': [{'id': 'spare', 'capacity': 10}]}").ok();
      var receipts = new CopyOnWriteArrayList<Receipt>();
      try (var _ = new KeepingAgent(settings.getFirst(), cluster.node(0), "spare", receipts)) {

        Rest.Reply reply = api.send("DELETE", "/v1/cluster/controllers/c2", "");

        assertThat(reply.problem(409, "CONFLICT")).contains("spare", "--lone-controller");
      }
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> cluster.node(0).parts.agents().all().isEmpty());

      assertThat(api.send("DELETE", "/v1/cluster/controllers/c2", "").problem(409, "CONFLICT"))
          .contains("spare", "switch evict");

      api.send("POST", "/v1/switches/spare/evict", "{}").ok();
      api.send("DELETE", "/v1/cluster/controllers/c2", "").ok();
    }
  }

  @Test
  void aCallThatWasLeftUnfinishedIsNotTakenUpAfterALaterOne() throws Exception {
    try (var cluster = new TestCluster(folder, "c1", "c2", "c3")) {
      Rest early = cluster.api(0).under("early");
      String handover = "/v1/cluster/controllers/c3/handover";
      cluster.node(2).close();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> early.sendOnce("POST", handover, "{}").text().contains("can't be reached"));
      cluster.restart(2);
      cluster.api(1).under("later").send("POST", handover, "{'resume': true}").ok();

      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> early.sendOnce("POST", handover, "{}").json().has("unfinished"));

      assertThat(cluster.node(2).parts.localQueries().isHandedOver()).isFalse();
    }
  }

  @Test
  void aHandoverThatWasHeldUpBetweenControllersUndoesNoLaterResume() throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      add(api, cluster.startJoiner(folder, "c2")).ok();
      var peers = cluster.node(0).parts.peers();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> shardsOfSecond(api.get("/v1/cluster")) > 0 && peers.isMeshed());
      String handover = "/v1/cluster/controllers/c2/handover";
      api.under("early").send("POST", handover, "{}").ok();
      ByteString key =
          cluster.node(0).parts.coreQueries().read(ledger -> ledger.calls().latestWork());
      api.under("later").send("POST", handover, "{'resume': true}").ok();

      var ofTheFirstAttempt =
          HandOverOrder.newBuilder().setName("c2").setCallKey(key).setCallRevision(1).build();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> answerOfSecond(cluster, ofTheFirstAttempt), Optional::isPresent)
          .ifPresent(answer -> assertThat(answer).contains("has ended"));
    }
  }

  /** Empty if it didn't get through. */
  private static Optional<String> answerOfSecond(TestCluster cluster, HandOverOrder order) {
    try {
      return cluster
          .node(0)
          .parts
          .peers()
          .channelTo(new ControllerId("c2"))
          .map(channel -> "done" + PeerQueriesGrpc.newBlockingStub(channel).handOver(order));
    } catch (StatusRuntimeException e) {
      return Problems.in(e).map(Problem::getMessage).filter(why -> why.contains("has ended"));
    }
  }

  @Test
  void controllerIsAddedOnlyIfItAnswersAtEachOfItsAddresses() throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      ControllerAddresses c2 = cluster.startJoiner(folder, "c2");
      ControllerAddresses twin = cluster.startJoiner(folder, "c2");
      String ledger = c2.ledger();
      String peer = c2.peer();
      String agents = c2.agents().orElseThrow();
      String ownPeer = api.get("/v1/cluster").ok().at("/controllers/0/peerAddress").asText();

      assertThat(add(api, "c2", ledger, "127.0..1:7102", agents).problem(400, "INVALID"))
          .contains("127.0..1");
      assertThat(add(api, "c2", ledger, peer, "127.0..1:7101").problem(400, "INVALID"))
          .contains("127.0..1");
      assertThat(add(api, "c3", ledger, peer, agents).problem(409, "CONFLICT"))
          .contains("is c2, not c3");
      for (String wrong : List.of("127.0.0.1:1", ledger, agents, ownPeer, twin.peer())) {
        assertThat(add(api, "c2", ledger, wrong, agents).problem(409, "CONFLICT"))
            .contains("peer port doesn't answer at " + wrong);
      }
      assertThat(add(api, "c2", ledger, peer, peer).problem(409, "CONFLICT"))
          .contains("agent port");
      assertThat(api.get("/v1/cluster").ok().get("controllers")).hasSize(1);

      add(api, c2).ok();
      assertThat(add(api, twin).problem(409, "CONFLICT")).contains("member already", "remove it");
      add(api, c2).ok();
      await().atMost(TestCluster.PATIENCE).until(() -> shardsOfSecond(api.get("/v1/cluster")) > 0);
      cluster.assertUnharmed();
    }
  }

  @Test
  void controllerIsDialledAtAddressesOfIpv6() throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      ControllerAddresses c2 = cluster.startJoiner(folder, "c2");

      add(api, "c2", asIpv6(c2.ledger()), asIpv6(c2.peer()), asIpv6(c2.agents().orElseThrow()))
          .ok();

      await().atMost(TestCluster.PATIENCE).until(() -> shardsOfSecond(api.get("/v1/cluster")) > 0);
      await().atMost(TestCluster.PATIENCE).until(cluster.node(0).parts.peers()::isMeshed);
    }
  }

  /** The same address, mapped, so that the machine needs no IPv6. */
  private static String asIpv6(String address) {
    return "[::ffff:" + address.replace(":", "]:");
  }

  @Test
  void removedNameReturnsAtNewAddressesThoughTheOthersWereStartedWithTheOld() throws Exception {
    try (var cluster = new TestCluster(folder, "c1", "c2", "c3")) {
      cluster.node(2).close();
      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(
              () -> cluster.api(0).send("DELETE", "/v1/cluster/controllers/c3", "").ok());

      add(cluster.api(0), cluster.startJoiner(folder, "c3")).ok();
      // Its start gate opens only if the new c3 answers, and its old flags name the old one.
      cluster.restart(1);

      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> cluster.node(1).parts.peers().channelTo(new ControllerId("c3")).isPresent());
      cluster.assertUnharmed();
    }
  }

  @Test
  void removedControllerThatWakesIsNotTakenForTheOneThatNowHasItsName() throws Exception {
    try (var cluster = new TestCluster(folder, "c1");
        var timer = Executors.newSingleThreadScheduledExecutor()) {
      Rest api = cluster.api(0);
      ControllerAddresses c2 = cluster.startJoiner(folder, "c2");
      var unwilling =
          PeerMessages.newBuilder()
              .addMessages(PeerMessage.newBuilder().setHeartbeat(Heartbeat.getDefaultInstance()));
      StreamObserver<PeerMessages> fromTheOld =
          PeerStreamGrpc.newStub(
                  cluster.dial(cluster.listening(0).peers(), Identity.controller("c2")))
              .send(
                  new StreamObserver<>() {
                    @Override
                    public void onNext(PeerMessages signOfLife) {}

                    @Override
                    public void onError(Throwable failure) {}

                    @Override
                    public void onCompleted() {}
                  });
      timer.scheduleWithFixedDelay(
          () -> fromTheOld.onNext(unwilling.build()), 0, 2, TimeUnit.MILLISECONDS);

      add(api, c2).ok();

      await()
          .atMost(TestCluster.PATIENCE)
          .during(Duration.ofSeconds(1))
          .until(() -> shardsOfSecond(api.get("/v1/cluster")) > 0);
    }
  }

  private static Rest.Reply add(Rest api, ControllerAddresses at) {
    return add(api, at.name(), at.ledger(), at.peer(), at.agents().orElseThrow());
  }

  private static Rest.Reply add(Rest api, String name, String ledger, String peer, String agents) {
    String body =
        "{'name': '%s', 'ledgerAddress': '%s', 'peerAddress': '%s', 'agentAddress': '%s'}";
    return api.send("POST", "/v1/cluster/controllers", body.formatted(name, ledger, peer, agents));
  }

  @Test
  void aControllerThatWasRemovedIsNotHeardThoughItKeepsItsCertificate() throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      add(api, cluster.startJoiner(folder, "c2")).ok();
      await().atMost(TestCluster.PATIENCE).until(() -> shardsOfSecond(api.get("/v1/cluster")) > 0);
      api.send("POST", "/v1/cluster/controllers/c2/handover", "{}").ok();
      long addedAt =
          cluster.node(0).parts.log().status().voters().stream()
              .filter(member -> member.name().equals("c2"))
              .findFirst()
              .orElseThrow()
              .addedAt();
      assertThat(isSecondHeard(cluster, addedAt, "while-a-member")).isTrue();

      api.send("DELETE", "/v1/cluster/controllers/c2", "").ok();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> cluster.node(0).parts.peers().others().isEmpty());

      assertThat(isSecondHeard(cluster, addedAt, "once-removed"))
          .as("the removed one was heard")
          .isFalse();
    }
  }

  /** Passes on a commit as c2 would. If c1 takes it, a commit sent afterwards makes version 2. */
  private static boolean isSecondHeard(TestCluster cluster, long addedAt, String tenant)
      throws Exception {
    var call =
        Call.newBuilder()
            .setTenant(tenant)
            .setRequestId("by-c2")
            .setTimeoutMs((int) TestCluster.PATIENCE.toMillis());
    var stream =
        PeerStreamGrpc.newBlockingV2Stub(
                cluster.dial(cluster.listening(0).peers(), Identity.controller("c2")))
            .send();
    stream.write(
        PeerMessages.newBuilder()
            .setAddedAt(addedAt)
            .addMessages(PeerMessage.newBuilder().setCall(call))
            .build());
    stream.halfClose();
    try {
      while (stream.hasNext()) {
        stream.read();
      }
    } catch (StatusException _) {
      // It hangs up once it has read everything.
    }
    return cluster.api(0).commit(tenant, "{}").ok().get("version").asInt() == 2;
  }

  private static int shardsOfSecond(Rest.Reply status) {
    return status.ok().at("/controllers/1/shardCount").asInt(-1);
  }

  @Test
  void oneUpgradeRunsAtATimeAndTheNextLearnsWhatItLeft() throws Exception {
    try (var cluster = new TestCluster(folder, "c1", "c2")) {
      String path = "/v1/cluster/upgrade-lease";
      String second = "{'runId': 2, 'forMs': 1, 'keepDue': true}";
      cluster.api(0).send("POST", path, "{'runId': 1, 'forMs': 3600000, 'dueStartIds': [7]}").ok();

      assertThat(cluster.api(1).send("POST", path, second).problem(409, "CONFLICT"))
          .contains("another upgrade is under way");
      cluster.api(1).send("POST", path, "{'forMs': 1}").problem(400, "INVALID");

      cluster.api(1).send("POST", path, "{'runId': 1, 'keepDue': true}").ok();
      assertThat(cluster.api(0).send("POST", path, second).ok().at("/dueStartIds/0").asInt())
          .isEqualTo(7);
      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(() -> cluster.api(1).send("POST", path, "{'runId': 3}").ok());
    }
  }

  @Test
  void formatLevelRisesOnlyWhenAskedAndEveryNodeUnderstandsIt() throws Exception {
    try (var cluster = new TestCluster(folder, MembershipApiTest::foundAtLevelOne, "c1")) {
      Rest api = cluster.api(0);
      assertThat(api.get("/v1/cluster").ok().get("level").asInt()).isOne();
      assertThat(api.send("POST", "/v1/cluster/raise-level", "{}").problem(409, "CONFLICT"))
          .contains("the agent of dead");
      api.send("POST", "/v1/switches/dead/evict", "{}").ok();

      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(() -> api.send("POST", "/v1/cluster/raise-level", "{}").ok());
      assertThat(api.get("/v1/cluster").ok().get("level").asInt()).isEqualTo(FormatLevel.SUPPORTED);
      cluster.assertUnharmed();
    }
  }

  @Test
  void formatLevelDoesNotRiseWhileAControllerIsAbsent() throws Exception {
    try (var cluster =
        new TestCluster(folder, MembershipApiTest::foundAtLevelOne, "c1", "c2", "c3")) {
      Rest api = cluster.api(0);
      api.send("POST", "/v1/switches/dead/evict", "{}").ok();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () ->
                  api.get("/v1/cluster").ok().at("/controllers/2/level").asInt()
                      == FormatLevel.SUPPORTED);
      cluster.node(2).close();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> !api.get("/v1/cluster").ok().at("/controllers/2/reachable").asBoolean());

      assertThat(api.send("POST", "/v1/cluster/raise-level", "{}").problem(409, "CONFLICT"))
          .contains("c3");
    }
  }

  /** Writes the first map as the oldest release would have. */
  private static void foundAtLevelOne(ControllerServer node) {
    var map =
        OwnershipRecord.newBuilder()
            .setEpoch(1)
            .setFounding(
                Founding.newBuilder()
                    .setClusterId(1)
                    .setDigestKey(DigestKeys.write(new DigestKey(1, 2))))
            .addMembers(Member.newBuilder().setName("c1").setLevel(1))
            .addOwners("c1");
    node.parts.log().append(LedgerRecord.newBuilder().setOwnership(map).build().toByteArray());
  }
}

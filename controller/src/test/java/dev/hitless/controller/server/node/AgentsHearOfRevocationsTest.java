package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.hitless.controller.server.service.RestoreHandler;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Endorsement;
import dev.hitless.trust.Identity;
import dev.hitless.trust.PackedSerials;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Countersignature;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import dev.hitless.wire.agent.Revoked;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.StreamObserver;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AgentsHearOfRevocationsTest {
  private static final String REVOKED = "/v1/revoked-certificates";

  @TempDir Path folder;
  private final List<ManagedChannel> channels = new ArrayList<>();
  private ControllerSettings settings;

  @BeforeEach
  void makeCertificates() throws Exception {
    settings = InProcessCluster.in(folder, List.of("c1")).getFirst();
  }

  @AfterEach
  void hangUp() {
    channels.forEach(ManagedChannel::shutdownNow);
  }

  @Test
  void anAgentGetsTheWholeListAndThenWhatChanges() throws Exception {
    try (var cluster = new TestCluster(List.of(settings), _ -> {})) {
      Rest admin = cluster.api(0);
      admin.send("POST", REVOKED, "{'id': 'f1'}").ok();
      var agent = new Listener("leaf-1");
      Revoked first = agent.next();
      assertThat(describe(first)).isEqualTo("all [f1]");

      admin.send("POST", REVOKED, "{'id': 'f2'}").ok();
      assertThat(describe(agent.next())).isEqualTo("also [f2]");

      admin.send("DELETE", REVOKED + "/f1", "").ok();
      Revoked last = agent.next();
      assertThat(describe(last)).isEqualTo("all [f2]");
      assertThat(last.getRevision()).isGreaterThan(first.getRevision());
    }
  }

  @Test
  void anotherControllerCountersignsOnlyACertificateThatIsNotRevoked() throws Exception {
    List<ControllerSettings> three =
        InProcessCluster.in(folder.resolve("three"), List.of("a", "b", "c"));
    settings = three.getFirst();
    try (var cluster = new TestCluster(three, _ -> {})) {
      cluster.api(0).send("POST", REVOKED, "{'id': 'f1'}").ok();
      var agent = new Listener("spare");

      Countersignature given = agent.challengeInTurn("f1", "f2");

      assertThat(signerOf(given, "f2")).get().isIn("b", "c");
    }
  }

  @Test
  void aRevocationOutwaitsTheLeaseOfAnAgentThatMissesIt() throws Exception {
    List<ControllerSettings> three =
        InProcessCluster.in(folder.resolve("three"), List.of("a", "b", "c"));
    try (var cluster = new TestCluster(three, _ -> {})) {
      Authority.in(three.getFirst().certificates()).issueAgents(List.of("dead"));
      new KeepingAgent(three.getFirst(), cluster.node(0), "dead", new ArrayList<>()).close();
      long askedNanos = System.nanoTime();

      cluster.api(0).send("POST", REVOKED, "{'id': 'f1'}").ok();

      assertThat(Duration.ofNanos(System.nanoTime() - askedNanos)).isGreaterThan(Endorsement.LEASE);
    }
  }

  @Test
  @Timeout(300)
  void aControllerThatLacksARevocationVouchesForNobodyUntilItHasToldOfIt() throws Exception {
    List<ControllerSettings> three =
        InProcessCluster.in(folder.resolve("three"), List.of("a", "b", "c"));
    try (var cluster = new TestCluster(three, _ -> {})) {
      int lagging = cluster.node(2).parts.log().status().leader().equals(Optional.of("c")) ? 1 : 2;
      settings = three.get(lagging);
      var caughtUp = new CompletableFuture<Void>();
      try {
        holdDecidingThread(cluster.node(lagging), caughtUp);
        await()
            .atMost(TestCluster.PATIENCE)
            .untilAsserted(() -> cluster.api(0).send("POST", REVOKED, "{'id': 'f1'}").ok());

        await()
            .atMost(TestCluster.PATIENCE)
            .ignoreExceptions()
            .until(() -> new Listener("spare").nextSign().getCutOff());
      } finally {
        caughtUp.complete(null);
      }
      await()
          .atMost(TestCluster.PATIENCE)
          .ignoreExceptions()
          .until(() -> !new Listener("spare").nextSign().getCutOff());
      String firstList =
          await()
              .atMost(TestCluster.PATIENCE)
              .ignoreExceptions()
              .until(() -> describe(new Listener("spare").next()), _ -> true);
      assertThat(firstList).isEqualTo("all [f1]");
    }
  }

  @Test
  @Timeout(300)
  void anAgentIsAlsoToldTheMarkOfACommitThatAnEdgeHasMissed() throws Exception {
    try (var cluster = new TestCluster(List.of(settings), _ -> {})) {
      Rest admin = cluster.api(0);
      Authority.in(settings.certificates()).issueAgents(List.of("dead"));
      ManagedChannel edge = cluster.dial(settings.listening().agents(), Identity.agent("dead"));
      TestCluster.keepPlaying("dead", edge);
      String attach = "'put': {'attachments': [{'switch': 'dead', 'port': 1, 'vlan': 10}]}";
      admin.commit("shop", "{'requestId': 'a', 'timeoutMs': 60000, " + attach + "}").ok();
      admin
          .send("POST", "/v1/fabric/edits", "{'putSwitches': [{'id': 'spare', 'capacity': 9}]}")
          .ok();
      edge.shutdownNow();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> !admin.get("/v1/switches/dead").ok().path("reachable").asBoolean());
      long before = cluster.node(0).parts.coreQueries().read(Ledger::markForSwitches).getPosition();

      String drop =
          "'put': {'rules': [{'switch': 'leaf-1', 'priority': 1, 'action': {'drop': true}}]}";
      admin
          .commit(
              "shop", "{'requestId': 'b', 'timeoutMs': 60000, 'wait': 'COMMITTED', " + drop + "}")
          .ok();

      await()
          .atMost(TestCluster.PATIENCE)
          .ignoreExceptions()
          .until(() -> new Listener("spare").greetAndAwaitMark().getPosition() > before);
    }
  }

  /** A node that has not been told to join is as one that warms up. */
  @Test
  void aControllerThatWarmsUpCountersignsAndTakesNoOtherPart() throws Exception {
    List<ControllerSettings> two = InProcessCluster.in(folder.resolve("two"), List.of("a", "b"));
    settings = two.getFirst();
    Authority.in(settings.certificates()).issueAgents(List.of("spare"));
    try (var serving = new ControllerServer(settings, _ -> {});
        var _ = new ControllerServer(two.getLast(), _ -> {})) {
      TestCluster.found(serving);
      serving.joinWhenCaughtUp();

      Countersignature given =
          await()
              .atMost(TestCluster.PATIENCE)
              .ignoreExceptions()
              .until(() -> new Listener("spare").challengeInTurn("f2"), Message::isInitialized);

      assertThat(signerOf(given, "f2")).contains("b");
      assertThat(serving.parts.peers().channelTo(new ControllerId("b"))).isEmpty();
    }
  }

  @Test
  void aControllerThatVotesCountersignsWhileItLoadsTheLedger() throws Exception {
    List<ControllerSettings> three =
        InProcessCluster.in(folder.resolve("three"), List.of("a", "b", "c"));
    settings = three.getFirst();
    try (var cluster = new TestCluster(three, _ -> {})) {
      cluster.node(1).close();
      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(() -> cluster.api(0).send("POST", REVOKED, "{'id': 'f1'}").ok());
      // With c away its gate stays shut, so it can't catch up before its thread is held.
      cluster.node(2).close();
      var loaded = new CompletableFuture<Void>();
      try (var loading = new ControllerServer(three.get(1), _ -> {})) {
        try {
          holdDecidingThread(loading, loaded);
          cluster.restart(2);
          holdDecidingThread(cluster.node(2), loaded);

          await()
              .atMost(TestCluster.PATIENCE)
              .ignoreExceptions()
              .until(() -> isSignedBy("b", new Listener("spare").challengeInTurn("f2")));
          await()
              .atMost(TestCluster.PATIENCE)
              .until(
                  () ->
                      Objects.requireNonNull(refusalToSign(loading, "f1"), "it has signed")
                          .toString()
                          .contains("revoked"));

          cluster.node(0).close();
          cluster.node(2).close();
          assertThat(refusalToSign(loading, "f2")).hasMessageContaining("loading");
        } finally {
          loaded.complete(null);
        }
      }
    }
  }

  private static void holdDecidingThread(ControllerServer node, CompletableFuture<Void> until) {
    var held = new CompletableFuture<Boolean>();
    Thread.startVirtualThread(
        () -> {
          var _ =
              catchThrowable(
                  () ->
                      node.parts
                          .coreQueries()
                          .peek(_ -> held.complete(true) && until.join() == null));
        });
    held.join();
  }

  private boolean isSignedBy(String name, Countersignature given) {
    return signerOf(given, "f2").equals(Optional.of(name));
  }

  /** Null if it signs. */
  private static Throwable refusalToSign(ControllerServer node, String serial) {
    var outcome = new CompletableFuture<Countersignature>();
    node.parts
        .localQueries()
        .countersign(
            Challenge.newBuilder().setCertificate(serial).build(),
            new StreamObserver<>() {
              @Override
              public void onNext(Countersignature given) {
                outcome.complete(given);
              }

              @Override
              public void onError(Throwable refusal) {
                outcome.completeExceptionally(refusal);
              }

              @Override
              public void onCompleted() {}
            });
    return catchThrowable(outcome::join);
  }

  private Optional<String> signerOf(Countersignature given, String serial) {
    Credentials own = Credentials.load(settings.certificates(), Identity.agent("spare"));
    return new Endorsement(
            given.getCertificates().toByteArray(), given.getSignature().toByteArray())
        .signer(
            SerialNumber.parse(serial), given.getNonce(), own.trusting(Identity.Kind.CONTROLLER))
        .map(Endorsement.Signer::name);
  }

  @Test
  void aRestoredLedgerReinstatesNothingUntilItIsConfirmed() throws Exception {
    Rest admin = restoreABackupThatRevokes("f1");
    try (var _ = start()) {
      var agent = new Listener("leaf-1");
      assertThat(describe(agent.next())).isEqualTo("also [f1]");

      admin.send("POST", "/v1/restore", "{'confirm': true, 'withoutUnreachable': true}").ok();
      assertThat(describe(agent.next())).isEqualTo("all [f1]");
    }
  }

  @Test
  void aRestoredLedgerRevokesAgainWhatMostAgentsRemember() throws Exception {
    Rest admin = restoreABackupThatRevokes("f1");
    var spare = SerialNumber.read(settings.certificates().resolve("spare.pem"));
    try (var _ = start()) {
      var thief = new Listener("spare");
      thief.remember(SerialNumber.parse("bad"));
      new Listener("leaf-1").remember(spare, SerialNumber.parse("bad"));
      new Listener("leaf-2").remember(spare);

      assertThatThrownBy(thief::readToTheEnd).isInstanceOf(StatusException.class);
      assertThat(admin.get(REVOKED).ok().findValuesAsText("serial"))
          .containsExactlyInAnyOrder(SerialNumber.parse("f1").toString(), spare.toString());
    }
  }

  /** Agents name it all the same, since a held ledger sends them no whole list. */
  @Test
  void whatIsReinstatedDuringAHoldStaysSo() throws Exception {
    Rest admin = restoreABackupThatRevokes("f1");
    var reinstated = SerialNumber.parse("f1");
    var lost = SerialNumber.parse("f2");
    try (var _ = start()) {
      admin.send("DELETE", REVOKED + "/f1", "").ok();
      new Listener("leaf-1").remember(reinstated, lost);
      new Listener("leaf-2").remember(reinstated, lost);
      await().atMost(TestCluster.PATIENCE).until(() -> revokedAt(admin).contains(lost.toString()));
      // A plan waits until all that the agents have named is in the ledger.
      admin.send("POST", "/v1/restore", "{}").ok();

      assertThat(revokedAt(admin)).containsExactly(lost.toString());
    }
  }

  @Test
  void aControllerThatStartsLaterInTheHoldTellsAgentsWhatWasReinstated() throws Exception {
    Rest admin = restoreABackupThatRevokes("f1");
    long namedAt;
    try (var _ = start()) {
      namedAt = new Listener("leaf-1").next().getRevision();
      admin.send("DELETE", REVOKED + "/f1", "").ok();
    }
    try (var node = start()) {
      assertThat(new Listener("leaf-1").next().getReinstatedList())
          .singleElement()
          .satisfies(
              each -> {
                assertThat(new BigInteger(1, each.getSerial().toByteArray())).isEqualTo(0xf1);
                assertThat(each.getRevision()).isGreaterThan(namedAt);
              });

      try (var _ = new KeepingAgent(settings, node, "leaf-1", new CopyOnWriteArrayList<>())) {
        admin.send("POST", REVOKED, "{'id': 'f1'}").ok();
      }
      assertThat(new Listener("leaf-2").next().getReinstatedList()).isEmpty();
    }
  }

  /** The backup and all that is heard are as they would be if it had never been revoked. */
  @Test
  void aCertificateThatWasRevokedSinceTheBackupIsNotHeardBeforeTheOtherAgents() throws Exception {
    restoreABackupThatRevokes("f1", this::revokeTheFirstLeaf);
    try (var _ = start()) {
      Throwable refusal = catchThrowable(() -> new Listener("leaf-1").next());

      KnownBug.shows("K11", "its refusal", () -> assertThat(refusal).as("its refusal").isNotNull());
    }
  }

  @Test
  void aRevocationThatOneAgentHasTheReceiptOfOutlivesTheRestore() throws Exception {
    Rest admin = restoreABackupThatRevokes("f1");
    Path data = settings.dataDirectory();
    var receipts = new CopyOnWriteArrayList<Receipt>();
    try (var node = start();
        var _ = new KeepingAgent(settings, node, "leaf-2", receipts)) {
      revokeTheFirstLeaf(admin);
    }
    Files.move(data, folder.resolve("lost too"));
    RestoreHandler.seed(folder.resolve("backup"), settings.ledgerDirectory());

    try (var node = start();
        var _ = new KeepingAgent(settings, node, "leaf-2", receipts)) {
      admin.send("POST", "/v1/restore", "{'confirm': true, 'withoutUnreachable': true}").ok();

      assertThat(revokedAt(admin)).contains(firstLeaf().toString());
    }
  }

  private void revokeTheFirstLeaf(Rest admin) {
    admin.send("POST", REVOKED, "{'id': '" + firstLeaf() + "'}").ok();
  }

  private SerialNumber firstLeaf() {
    return SerialNumber.read(settings.certificates().resolve("leaf-1.pem"));
  }

  private static List<String> revokedAt(Rest admin) {
    return admin.get(REVOKED).ok().findValuesAsText("serial");
  }

  private Rest restoreABackupThatRevokes(String serial) throws Exception {
    return restoreABackupThatRevokes(serial, _ -> {});
  }

  private Rest restoreABackupThatRevokes(String serial, Consumer<Rest> lost) throws Exception {
    Rest admin;
    Path backup;
    try (var cluster = new TestCluster(List.of(settings), _ -> {})) {
      admin = cluster.api(0);
      admin.send("POST", REVOKED, "{'id': '" + serial + "'}").ok();
      String made = admin.send("POST", "/v1/backups", "{}").ok().get("directory").asText();
      backup = Files.move(Path.of(made), folder.resolve("backup"));
      lost.accept(admin);
    }
    Files.move(settings.dataDirectory(), folder.resolve("lost"));
    RestoreHandler.seed(backup, settings.ledgerDirectory());
    return admin;
  }

  private ControllerServer start() throws Exception {
    var node = new ControllerServer(settings, _ -> {});
    TestCluster.found(node);
    node.joinWhenCaughtUp();
    await().atMost(TestCluster.PATIENCE).until(node::isReady);
    return node;
  }

  private static String describe(Revoked list) {
    return (list.getWhole() ? "all " : "also ")
        + list.getSerialsList().stream()
            .map(each -> new BigInteger(1, each.toByteArray()).toString(16))
            .toList();
  }

  /** An agent's stream that answers no order. */
  private final class Listener {
    private final String id;
    private final BlockingClientCall<Reports, Orders> call;

    Listener(String id) throws Exception {
      this.id = id;
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(settings.listening().agents())
              .sslContext(
                  Credentials.load(settings.certificates(), Identity.agent(id))
                      .forDialingControllers())
              .build();
      channels.add(channel);
      call = AgentStreamGrpc.newBlockingV2Stub(channel).connect();
      Thread.ofVirtual().start(this::showLife);
    }

    private void showLife() {
      try {
        while (write(Reports.newBuilder())) {
          Thread.sleep(200);
        }
      } catch (InterruptedException | StatusException _) {
        // The test is over.
      }
    }

    private synchronized boolean write(Reports.Builder reports)
        throws InterruptedException, StatusException {
      return call.write(reports.build());
    }

    Mark greetAndAwaitMark() throws Exception {
      greet();
      Orders orders;
      do {
        orders = call.read();
      } while (!orders.hasWitness());
      return orders.getWitness();
    }

    private void greet() throws Exception {
      long number = SwitchIdentity.instanceFrom(id.hashCode());
      var hello =
          Hello.newBuilder()
              .setSwitch(id)
              .setLevel(FormatLevel.SUPPORTED)
              .setClaim(Claim.newBuilder().setDatapathId(number).setInstance(number));
      write(Reports.newBuilder().addReports(Report.newBuilder().setHello(hello)));
    }

    void remember(SerialNumber... serials) throws Exception {
      greet();
      assertThat(next().getAsks()).isTrue();
      write(
          Reports.newBuilder()
              .setRemembered(ByteString.copyFrom(PackedSerials.pack(List.of(serials)))));
    }

    /** Gives the first answer. Each sign of life is the cue for the next challenge. */
    Countersignature challengeInTurn(String... serials) throws Exception {
      for (int turn = 0; ; turn++) {
        String serial = serials[Math.min(turn / 2, serials.length - 1)];
        write(
            Reports.newBuilder()
                .setChallenge(Challenge.newBuilder().setNonce(turn).setCertificate(serial)));
        Orders orders = call.read();
        if (orders.hasCountersignature()) {
          return orders.getCountersignature();
        }
      }
    }

    /** A stream's first message says nothing. */
    Orders nextSign() throws Exception {
      call.read();
      Orders orders;
      do {
        orders = call.read();
      } while (orders.hasRevoked() || orders.getControllersCount() + orders.getVoters() > 0);
      return orders;
    }

    void readToTheEnd() throws Exception {
      while (true) {
        next();
      }
    }

    Revoked next() throws Exception {
      Orders orders = call.read();
      return orders.hasRevoked() ? orders.getRevoked() : next();
    }
  }
}

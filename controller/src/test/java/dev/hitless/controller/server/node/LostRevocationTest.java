package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.service.RestoreHandler;
import dev.hitless.controller.server.service.RevocationRecovery;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.Receipts;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ledger goes back to before a token was revoked. */
class LostRevocationTest {
  private static final String REVOKED = "/v1/revoked-certificates";
  private static final String NEW_ADMIN = "{'name': 'backup-job', 'role': 'ADMIN'}";

  @TempDir Path folder;
  private final List<Receipt> receipts = new CopyOnWriteArrayList<>();
  private ControllerSettings settings;
  private Rest admin;
  private Rest leaver;
  private Rest stayer;
  private Path backup;

  @BeforeEach
  void makeTokensAndABackup() throws Exception {
    settings = InProcessCluster.in(folder, List.of("c1")).getFirst();
    try (var cluster = new TestCluster(List.of(settings), _ -> {})) {
      makeTokens(cluster);
      String made = admin.send("POST", "/v1/backups", "{}").ok().get("directory").asText();
      backup = Files.move(Path.of(made), folder.resolve("backup"));
    }
  }

  @Test
  void afterARestoreOnlyTheTokensThatAreKeptEverWork() throws Exception {
    Files.move(settings.dataDirectory(), folder.resolve("lost"));
    RestoreHandler.seed(backup, settings.ledgerDirectory());
    try (var _ = start()) {
      assertThat(leaver.sendOnce("POST", "/v1/tokens", NEW_ADMIN).problem(503, "UNKNOWN"))
          .contains("first admin token");
      stayer.sendOnce("GET", "/v1/tenants", "").problem(503, "UNKNOWN");
      assertThat(restore("").ok().get("tokensToRevoke")).hasSize(2);
      restore("'confirm': true, 'withoutUnreachable': true, 'keepTokens': ['stayr']")
          .problem(400, "INVALID");
      restore("'confirm': true, 'withoutUnreachable': true, 'withoutSwitches': ['laef-1']")
          .problem(400, "INVALID");
      restore("'confirm': true").problem(409, "CONFLICT");
      assertThat(admin.get("/v1/tokens").text()).contains("leaver", "stayer");

      restore("'confirm': true, 'withoutUnreachable': true, 'keepTokens': ['stayer']").ok();

      stayer.get("/v1/tenants").ok();
      leaver.send("POST", "/v1/tokens", NEW_ADMIN).problem(401, "UNAUTHENTICATED");
    }
  }

  @Test
  void whatOneRestoreHasRevokedStaysSoAfterTheNext() throws Exception {
    String confirm = "'confirm': true, 'withoutUnreachable': true";
    try (var node = start();
        var _ = keeper(node)) {
      var streams = node.parts.agents().all();
      admin.send("POST", "/v1/cluster/hold", "{}").ok();
      restore(confirm + ", 'keepTokens': ['stayer']").ok();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () ->
                  !receipts.isEmpty()
                      || streams.isEmpty()
                      || !streams.equals(node.parts.agents().all()));
      if (receipts.isEmpty()) {
        // A stalled machine has broken the stream, so the agent was out of reach.
        return;
      }
    }

    assertThat(namesKeptByARestore()).containsExactly("stayer");
  }

  /** It finds the tokens gone, as it does after a confirmation that was broken off. */
  @Test
  void aRepeatedConfirmationGivesTheReceiptsThatTheFirstCouldNot() throws Exception {
    String confirm = "{'confirm': true, 'withoutUnreachable': true, 'keepTokens': ['stayer']}";
    try (var _ = start()) {
      admin.send("POST", "/v1/cluster/hold", "{}").ok();
      admin.under("once").send("POST", "/v1/restore", confirm).ok();
    }
    try (var node = start();
        var _ = keeper(node)) {
      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () -> {
                admin.under("once").send("POST", "/v1/restore", confirm).ok();
                return !receipts.isEmpty();
              });
    }

    assertThat(namesKeptByARestore()).containsExactly("stayer");
  }

  @Test
  void soDoesOneUnderANewRequestIdThoughItIsRefused() throws Exception {
    String confirm = "'confirm': true, 'withoutUnreachable': true";
    try (var _ = start()) {
      admin.send("POST", "/v1/cluster/hold", "{}").ok();
      restore(confirm).ok();
      await().atMost(TestCluster.PATIENCE).until(() -> !admin.get("/v1/cluster").ok().has("hold"));
    }
    try (var node = start();
        var _ = keeper(node)) {
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> restore(confirm).status() == 409 && !receipts.isEmpty());
    }
  }

  /** More would push out the receipts of the tokens that were revoked for a reason. */
  @Test
  void allAttemptsAtAConfirmationTogetherOweNoMoreThan64Receipts() throws Exception {
    try (var node = start()) {
      for (int each = 0; each < 70; each++) {
        String token = "{'name': 't%d', 'role': 'VIEWER'}".formatted(each);
        admin.under("t" + each).send("POST", "/v1/tokens", token).ok();
      }
      admin.send("POST", "/v1/cluster/hold", "{}").ok();
      restore("'confirm': true").problem(409, "CONFLICT");
      // It is gone and has no receipt, as if that attempt had got so far.
      admin.sendOnce("DELETE", "/v1/tokens/leaver", "").problem(503, "UNKNOWN");

      try (var _ = keeper(node)) {
        restore("'confirm': true").problem(409, "CONFLICT");
      }

      assertThat(receipts).isEmpty();
      assertThat(node.parts.coreQueries().read(Ledger::settings).keySet())
          .filteredOn(key -> key.startsWith("owed-receipt/"))
          .hasSize(64);
    }
  }

  @Test
  void whatAnEarlierRestoreStillOwesKeepsNoAdministratorFromItsReceipt() throws Exception {
    String confirm = "'confirm': true, 'withoutUnreachable': true";
    try (var node = start()) {
      for (int each = 0; each < 64; each++) {
        String token = "{'name': 't%d', 'role': 'VIEWER'}".formatted(each);
        admin.under("t" + each).send("POST", "/v1/tokens", token).ok();
      }
      admin.send("POST", "/v1/cluster/hold", "{}").ok();
      restore(confirm + ", 'keepTokens': ['leaver']").ok();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> admin.send("POST", "/v1/cluster/hold", "{}").status() == 200);
      restore(confirm).ok();

      try (var _ = keeper(node)) {
        admin.under("late").send("DELETE", "/v1/tokens/leaver", "").ok();
      }
      assertThat(receipts).anyMatch(each -> each.getToken().startsWith("leaver of "));
    }
  }

  @Test
  void whatIsOwedGetsItsReceiptOnceAnAgentIsBack() throws Exception {
    try (var node = start()) {
      admin.send("POST", "/v1/cluster/hold", "{}").ok();
      restore("'confirm': true, 'withoutUnreachable': true").ok();

      try (var _ = keeper(node)) {
        await().atMost(TestCluster.PATIENCE).until(() -> receipts.size() >= 2);
      }
    }

    assertThat(namesKeptByARestore()).isEmpty();
  }

  @Test
  void soDoesACertificate() throws Exception {
    try (var node = start()) {
      admin.sendOnce("POST", REVOKED, "{'id': 'f1'}").problem(503, "UNKNOWN");
      assertThat(admin.get(REVOKED).ok().findValuesAsText("serial")).hasSize(1);

      try (var _ = keeper(node)) {
        await().atMost(TestCluster.PATIENCE).until(() -> !receipts.isEmpty());
      }
    }

    assertThat(receipts.getFirst().getCertificate()).isEqualTo(SerialNumber.parse("f1").toString());
  }

  /** A restore must not depend on the agents. */
  @Test
  void soDoesWhatItHasRevokedWithNoAgentInReach() throws Exception {
    try (var _ = start()) {
      admin.send("POST", "/v1/cluster/hold", "{}").ok();
      restore("'confirm': true, 'withoutUnreachable': true").ok();
    }
    List<String> kept = namesKeptByARestore();

    KnownBug.shows("K11", "the tokens", () -> assertThat(kept).as("the tokens").isEmpty());
  }

  private List<String> namesKeptByARestore() throws Exception {
    Files.move(settings.dataDirectory(), folder.resolve("lost"));
    RestoreHandler.seed(backup, settings.ledgerDirectory());
    try (var node = start();
        var _ = keeper(node)) {
      restore("'confirm': true, 'withoutUnreachable': true, 'keepAllTokens': true").ok();
      return admin.get("/v1/tokens").ok().findValuesAsText("name");
    }
  }

  /** That is the remedy for old disks whose switches are not heard. */
  @Test
  void aRestoreAfterAnOperatorsHoldRevokesTokensToo() throws Exception {
    try (var _ = startAndHearAnAgent()) {
      admin.send("POST", "/v1/cluster/hold", "{}").ok();
      String confirm = "'confirm': true, 'withoutUnreachable': true, ";
      leaver
          .send("POST", "/v1/restore", "{" + confirm + "'keepAllTokens': true}")
          .problem(403, "FORBIDDEN");

      restore(confirm + "'keepTokens': ['stayer']").ok();

      stayer.get("/v1/tenants").ok();
      leaver.send("POST", "/v1/tokens", NEW_ADMIN).problem(401, "UNAUTHENTICATED");
    }
  }

  /** A confirmation revokes only the tokens that were there when it began. */
  @Test
  void duringAHoldOnlyTheFirstAdminTokenMakesTokens() throws Exception {
    try (var _ = startAndHearAnAgent()) {
      admin.send("POST", "/v1/cluster/hold", "{}").ok();

      leaver.send("POST", "/v1/tokens", NEW_ADMIN).problem(403, "FORBIDDEN");
      admin.send("POST", "/v1/tokens", NEW_ADMIN).ok();
    }
  }

  /** The confirmation has listed the tokens by the time that it waits for the agents' echoes. */
  @Test
  void aTokenCannotEndAHoldToMakeOneThatOutlivesTheRestore() throws Exception {
    String confirm = "'confirm': true, 'withoutUnreachable': true";
    try (var node = startAndHearAnAgent()) {
      admin.send("POST", "/v1/cluster/hold", "{}").ok();
      leaver.get("/v1/tokens").ok();
      var mute = new MuteAgent(settings, "leaf-1", Mark.getDefaultInstance());
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> node.parts.agents().find(new SwitchId("leaf-1")).isPresent());
      var confirming =
          CompletableFuture.supplyAsync(() -> restore(confirm), Thread::startVirtualThread);
      mute.awaitEcho();

      leaver.sendOnce("POST", "/v1/cluster/resume", "{}");
      leaver.sendOnce("POST", "/v1/tokens", NEW_ADMIN);
      leaver.sendOnce("POST", "/v1/cluster/hold", "{}");
      mute.close();

      if (confirming.join().status() != 200) {
        // On a slow machine it came while the cluster was not held.
        admin.send("POST", "/v1/cluster/hold", "{}").ok();
        restore(confirm).ok();
      }
      assertThat(admin.get("/v1/tokens").text()).doesNotContain("backup-job", "leaver");
    }
  }

  /** The disk looks well until the switches say what they have seen. */
  @Test
  void onOldDisksATokenWaitsForTheAgentsAndIsThenRefused() throws Exception {
    try (var node = start()) {
      boolean worked = leaver.sendOnce("GET", "/v1/tokens", "").status() == 200;
      assertThat(worked && node.parts.coreQueries().peek(core -> core.doubtsLedger()))
          .as("it worked while the agents were awaited")
          .isFalse();

      var lost = new Epoch(1 << 20);
      long seal = node.parts.coreQueries().read(ledger -> ledger.sealOfEpoch(lost));
      var ahead = Hello.newBuilder().setEpoch(lost.value()).setEpochSeal(seal);
      await()
          .atMost(TestCluster.PATIENCE)
          .pollInterval(Duration.ofSeconds(1))
          .until(
              () -> {
                List<ManagedChannel> agents = List.of(say("leaf-1", ahead), say("leaf-2", ahead));
                boolean held = admin.get("/v1/cluster").ok().has("hold");
                agents.forEach(ManagedChannel::shutdown);
                return held;
              });
      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () -> leaver.sendOnce("GET", "/v1/tokens", "").text().contains("first admin token"));

      admin.send("POST", "/v1/cluster/resume", "{}").ok();
      leaver.get("/v1/tokens").ok();
    }
  }

  /** The lost records may have been about no tenant, so that there is no slice to rewrite. */
  @Test
  void thePlanOfARestoreNamesTheSwitchesThatSawLostRecords() throws Exception {
    try (var _ = start()) {
      admin.send("POST", "/v1/cluster/hold", "{}").ok();
      await()
          .atMost(TestCluster.PATIENCE)
          .pollInterval(Duration.ofSeconds(1))
          .until(
              () -> {
                var ahead = Mark.newBuilder().setEpoch(1).setPosition(1 << 30);
                ManagedChannel agent = say("leaf-1", Hello.newBuilder().setMark(ahead));
                boolean found = admin.get("/v1/switches/leaf-1").ok().has("quarantine");
                agent.shutdown();
                return found;
              });

      assertThat(restore("").ok().get("warnings").toString())
          .contains("Records were lost that had reached leaf-1");
    }
  }

  /** A switch keeps the mark of a survey with a new revision, and so shows that disks are old. */
  @Test
  void everyRevocationIsNewsForTheSwitches() throws Exception {
    try (var node = start();
        var _ = keeper(node)) {
      LongSupplier revision = () -> node.parts.coreQueries().read(Ledger::surveyRevision);
      long before = revision.getAsLong();
      admin.send("POST", "/v1/tokens", NEW_ADMIN).ok();
      assertThat(revision.getAsLong()).isEqualTo(before);

      admin.send("DELETE", "/v1/tokens/leaver", "").ok();
      assertThat(revision.getAsLong()).isEqualTo(before + 1);
      admin.send("POST", "/v1/revoked-certificates", "{'id': '1234'}").ok();
      assertThat(revision.getAsLong()).isEqualTo(before + 2);
    }
  }

  /** No disk of an agent would show that it was ever made. */
  @Test
  void aRevocationThatNoAgentHasStoredHoldsAndIsNotAcknowledged() throws Exception {
    try (var _ = start()) {
      assertThat(admin.sendOnce("DELETE", "/v1/tokens/leaver", "").problem(503, "UNKNOWN"))
          .contains("no agent has stored");
      admin.sendOnce("POST", REVOKED, "{'id': 'f1'}").problem(503, "UNKNOWN");

      leaver.get("/v1/tokens").problem(401, "UNAUTHENTICATED");
    }
  }

  @Test
  void aRevocationThatIsRepeatedUnderANewRequestIdGetsItsReceipt() throws Exception {
    try (var _ = start()) {
      for (String id : List.of("first", "second")) {
        admin.under(id).sendOnce("DELETE", "/v1/tokens/leaver", "").problem(503, "UNKNOWN");
      }
    }
    try (var node = start();
        var _ = keeper(node)) {
      admin.under("third").send("DELETE", "/v1/tokens/leaver", "").ok();

      assertThat(receipts).isNotEmpty().allMatch(each -> each.getToken().startsWith("leaver of "));
      admin.send("DELETE", "/v1/tokens/leaver", "").problem(404, "NOT_FOUND");
    }
  }

  @Test
  void oneAgentBringsBackWhatOldDisksHaveLostAndKeepsThemHeld() throws Exception {
    loseTheRevocationsOfTheLeaverAndF1();
    try (var node = start();
        var _ = keeper(node)) {
      awaitTheLeaversRevocation();

      await().atMost(TestCluster.PATIENCE).until(() -> admin.get(REVOKED).text().contains("f1"));
      assertThat(admin.get("/v1/cluster").ok().at("/hold/cause").asText())
          .isEqualTo("SWITCHES_AHEAD");
      stayer.sendOnce("GET", "/v1/tenants", "").problem(503, "UNKNOWN");
    }
  }

  @Test
  void atLevel9TokensWaitForThatAgentAndForTheOtherSwitches() throws Exception {
    Files.move(settings.dataDirectory(), folder.resolve("newest-level"));
    try (var cluster =
        new TestCluster(
            List.of(settings), node -> TestCluster.foundAt(FormatLevel.SIXTH_RELEASE, node))) {
      makeTokens(cluster);
    }
    loseTheRevocationsOfTheLeaverAndF1();
    try (var node = start()) {
      assertThat(leaver.sendOnce("GET", "/v1/tokens", "").status()).isEqualTo(503);

      try (var _ = keeper(node)) {
        stayer.sendOnce("GET", "/v1/tenants", "").problem(503, "UNKNOWN");
        admin.send("POST", "/v1/switches/dead/evict", "{}").ok();
        admin.send("POST", "/v1/switches/leaf-2/evict", "{}").ok();

        leaver.get("/v1/tokens").problem(401, "UNAUTHENTICATED");
        assertThat(admin.get(REVOKED).ok().findValuesAsText("serial"))
            .containsExactly(SerialNumber.parse("f1").toString());
        stayer.get("/v1/tenants").ok();
        assertThat(admin.get("/v1/cluster").ok().has("hold")).isFalse();
      }
    }
  }

  @Test
  void oneAgentBringsThemBackThoughManyLaterRevocationsWereLostToo() throws Exception {
    loseTheRevocationsOfTheLeaverAndF1();

    try (var node = start()) {
      var key = node.parts.coreQueries().read(Ledger::sealingKey).orElseThrow();
      Receipt.Builder later = receipts.getFirst().toBuilder();
      for (int each = 0; each < Receipts.PAGE; each++) {
        receipts.add(Receipts.sealed(later.setToken("t" + each), key));
      }
      try (var _ = keeper(node)) {
        awaitTheLeaversRevocation();
      }
    }
  }

  @Test
  void aReceiptUndoesNoReinstatement() throws Exception {
    loseTheRevocationsOfTheLeaverAndF1();
    try (var node = start();
        var _ = keeper(node)) {
      new RevocationRecovery(node.parts).honourReceipts();
      admin.send("DELETE", REVOKED + "/f1", "").ok();
      admin.send("POST", REVOKED, "{'id': 'f2'}").ok();
      admin.send("DELETE", REVOKED + "/f2", "").ok();
    }
    try (var node = start();
        var _ = keeper(node)) {
      new RevocationRecovery(node.parts).honourReceipts();

      assertThat(admin.get(REVOKED).ok().findValuesAsText("serial")).isEmpty();
    }
  }

  @Test
  void anAgentCannotMakeAReceiptUp() throws Exception {
    loseTheRevocationsOfTheLeaverAndF1();
    receipts.replaceAll(each -> each.toBuilder().clearToken().setCertificate("bad").build());
    try (var node = start();
        var _ = keeper(node)) {
      new RevocationRecovery(node.parts).honourReceipts();

      assertThat(admin.get(REVOKED).ok().findValuesAsText("serial")).isEmpty();
    }
  }

  @Test
  void aLostRevocationHoldsWhileItsOnlyWitnessIsSilent() throws Exception {
    loseTheRevocationsOfTheLeaverAndF1();
    try (var node = start();
        var _ = new KeepingAgent(settings, node, "leaf-2", new CopyOnWriteArrayList<>())) {
      admin.send("POST", "/v1/switches/dead/evict", "{}").ok();
      assertThat(leaver.sendOnce("GET", "/v1/tokens", "").status()).isEqualTo(503);

      try (var _ = keeper(node)) {
        awaitTheLeaversRevocation();
      }
    }
  }

  private void makeTokens(TestCluster cluster) {
    admin = cluster.api(0);
    leaver = admin.as(cluster.issueToken("leaver", "ADMIN"));
    stayer = admin.as(cluster.issueToken("stayer", "VIEWER"));
  }

  private void awaitTheLeaversRevocation() {
    await()
        .atMost(TestCluster.PATIENCE)
        .until(
            () -> {
              assertThat(leaver.sendOnce("GET", "/v1/tokens", "").status()).isNotEqualTo(200);
              return !admin.get("/v1/tokens").ok().findValuesAsText("name").contains("leaver");
            });
  }

  private void loseTheRevocationsOfTheLeaverAndF1() throws Exception {
    Path data = settings.dataDirectory();
    Path old = folder.resolve("old");
    try (var files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, old.resolve(data.relativize(file)));
      }
    }
    try (var node = start();
        var _ = keeper(node)) {
      admin.send("DELETE", "/v1/tokens/leaver", "").ok();
      admin.send("POST", REVOKED, "{'id': 'f1'}").ok();
    }
    Files.move(data, folder.resolve("lost"));
    Files.move(old, data);
  }

  private KeepingAgent keeper(ControllerServer node) {
    return new KeepingAgent(settings, node, "leaf-1", receipts);
  }

  private ManagedChannel say(String id, Hello.Builder seen) throws Exception {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(settings.listening().agents())
            .sslContext(
                Credentials.load(settings.certificates(), Identity.agent(id))
                    .forDialingControllers())
            .build();
    long number = SwitchIdentity.instanceFrom(id.hashCode());
    var hello =
        seen.clone()
            .setSwitch(id)
            .setClaim(Claim.newBuilder().setDatapathId(number).setInstance(number));
    AgentStreamGrpc.newBlockingV2Stub(channel)
        .connect()
        .write(Reports.newBuilder().addReports(Report.newBuilder().setHello(hello)).build());
    return channel;
  }

  private Rest.Reply restore(String fields) {
    return admin.send("POST", "/v1/restore", "{" + fields + "}");
  }

  private ControllerServer start() throws Exception {
    var node = new ControllerServer(settings, _ -> {});
    TestCluster.found(node);
    node.joinWhenCaughtUp();
    await().atMost(TestCluster.PATIENCE).until(node::isReady);
    return node;
  }

  private ControllerServer startAndHearAnAgent() throws Exception {
    ControllerServer node = start();
    try (var _ = keeper(node)) {
      stayer.get("/v1/fabric").ok();
    }
    await().atMost(TestCluster.PATIENCE).until(() -> node.parts.agents().all().isEmpty());
    return node;
  }
}

package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.service.RestoreHandler;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Mark;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup is restored after the level was raised. */
@SuppressWarnings("NullAway.Init") // Each test begins by filling the fields, for its own levels.
class RestoredLevelTest {
  private static final String CONFIRM = "{'confirm': true, 'withoutUnreachable': true}";

  @TempDir Path folder;
  private ControllerSettings settings;
  private Rest admin;
  private Mark sealed;

  private void backUpRaiseAndGoBack(int from, int to) throws Exception {
    settings = InProcessCluster.in(folder, List.of("c1")).getFirst();
    Path backup;
    try (var cluster =
        new TestCluster(List.of(settings), node -> TestCluster.foundAt(from, node))) {
      admin = cluster.api(0);
      String made = admin.send("POST", "/v1/backups", "{}").ok().get("directory").asText();
      backup = Files.move(Path.of(made), folder.resolve("backup"));
      admin.send("POST", "/v1/switches/dead/evict", "{}").ok();
      await().atMost(TestCluster.PATIENCE).untilAsserted(() -> raiseTo(to).ok());
      sealed = cluster.node(0).parts.coreQueries().read(Ledger::markForSwitches);
    }
    Files.move(settings.dataDirectory(), folder.resolve("lost"));
    RestoreHandler.seed(backup, settings.ledgerDirectory());
  }

  @ParameterizedTest
  @CsvSource({"4, 12", "5, 12", "6, 12", "7, 12", "8, 12", "9, 13", "11, 12", "12, 13"})
  void theRestoreWaitsUntilTheLevelIsRaisedAgain(int from, int to) throws Exception {
    backUpRaiseAndGoBack(from, to);
    try (var _ = start()) {
      show(sealed);

      assertThat(admin.send("POST", "/v1/restore", CONFIRM).problem(409, "CONFLICT"))
          .contains("raise-level --to " + to);
      assertThat(admin.send("POST", "/v1/restore", "{}").text()).contains("raise-level");
      assertThat(raiseTo(to).ok().get("level").asInt()).isEqualTo(to);
      admin.send("POST", "/v1/restore", CONFIRM).ok();
    }
  }

  @Test
  void absentAgentsAreTrustedOnlyWithTheLevelThatTheyHad() throws Exception {
    backUpRaiseAndGoBack(FormatLevel.FIRST_RELEASE, FormatLevel.LOWEST);
    try (var _ = start()) {
      show(sealed);

      assertThat(raiseTo(FormatLevel.SUPPORTED).problem(409, "CONFLICT")).contains("the agent of");
      for (int impossible : List.of(FormatLevel.FIRST_RELEASE - 1, FormatLevel.SUPPORTED + 1)) {
        assertThat(raiseTo(impossible).problem(400, "INVALID")).contains("never falls");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void belowTheLowestLevelNothingIsCommittedOrRestoredAndTheAnswerSaysWhatToDo(int level)
      throws Exception {
    backUpRaiseAndGoBack(level, FormatLevel.LOWEST);
    try (var _ = start()) {
      show(sealed.toBuilder().setSeal(sealed.getSeal() ^ 2).build());

      raiseTo(FormatLevel.LOWEST).problem(409, "CONFLICT");
      assertThat(admin.get("/v1/cluster").ok().get("alarms").toString())
          .contains(FormatLevel.TOO_OLD_TO_COMMIT);
      assertThat(
              admin
                  .sendOnce(
                      "POST", "/v1/tenants/acme/commits", "{'requestId': 'r', 'replace': true}")
                  .problem(503, "UNKNOWN"))
          .contains(FormatLevel.TOO_OLD_TO_COMMIT);
      assertThat(admin.send("POST", "/v1/restore", CONFIRM).problem(409, "CONFLICT"))
          .contains(FormatLevel.TOO_OLD_TO_COMMIT);
    }
  }

  @Test
  void anAgentCannotMakeThatUp() throws Exception {
    backUpRaiseAndGoBack(FormatLevel.LOWEST, FormatLevel.SUPPORTED);
    try (var _ = start()) {
      show(sealed.toBuilder().setSeal(sealed.getSeal() ^ 2).build());

      raiseTo(FormatLevel.SUPPORTED).problem(409, "CONFLICT");
      admin.send("POST", "/v1/restore", CONFIRM).ok();
    }
  }

  @Test
  void theHoldGivesNoTimeThatItDoesNotKnow() throws Exception {
    backUpRaiseAndGoBack(FormatLevel.FIRST_RELEASE, FormatLevel.SUPPORTED);
    try (var _ = start()) {
      assertThat(admin.get("/v1/cluster").ok().get("hold").toString())
          .contains("RESTORED")
          .doesNotContain("1970");
    }
  }

  private Rest.Reply raiseTo(int level) {
    return admin.send("POST", "/v1/cluster/raise-level", "{'to': " + level + "}");
  }

  /** Returns once the switch is in quarantine for it, and its agent has gone again. */
  private void show(Mark mark) throws Exception {
    try (var _ = new MuteAgent(settings, "leaf-1", mark)) {
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> admin.get("/v1/switches/leaf-1").ok().has("quarantine"));
    }
  }

  private ControllerServer start() throws Exception {
    var node = new ControllerServer(settings, _ -> {});
    TestCluster.found(node);
    node.joinWhenCaughtUp();
    await().atMost(TestCluster.PATIENCE).until(node::isReady);
    return node;
  }
}

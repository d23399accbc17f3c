package dev.hitless.controller.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.controller.server.stream.ControllerAddresses;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Attempts at one administrator's call reach several controllers, together or long apart. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class RepeatedCallTest {
  private static final String EDITS = "/v1/fabric/edits";

  private Path folder;
  private TestCluster cluster;
  private Rest admin;

  @BeforeAll
  void start(@TempDir Path scratch) throws Exception {
    folder = scratch;
    cluster = new TestCluster(folder, "c1", "c2", "c3");
    admin = cluster.api(0);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aLateFabricEditUndoesNoLaterOne() {
    JsonNode first = everywhere("set-1", "POST", EDITS, capacity(3100));
    fresh("POST", EDITS, capacity(3101)).ok();

    assertThat(everywhere("set-1", "POST", EDITS, capacity(3100))).isEqualTo(first);
    JsonNode fabric = admin.get("/v1/fabric").ok();
    assertThat(fabric.findValuesAsText("capacity")).contains("3101");
    assertThat(fabric.get("revision").asInt()).isEqualTo(first.get("revision").asInt() + 1);
  }

  @Test
  void aCallThatChangedNothingChangesNothingLater() {
    everywhere("undrain", "POST", EDITS, "{'undrainSwitches': ['leaf-2']}");
    fresh("POST", EDITS, "{'drainSwitches': ['leaf-2']}").ok();

    everywhere("undrain", "POST", EDITS, "{'undrainSwitches': ['leaf-2']}");
    assertThat(admin.get("/v1/switches/leaf-2").ok().get("draining").asBoolean()).isTrue();
  }

  @Test
  void aCommitWithItsIdInTheHeaderIsMadeOnce() {
    String commits = "/v1/tenants/headed/commits";
    for (int at = 0; at < 3; at++) {
      JsonNode made =
          cluster.api(at).under("deploy").send("POST", commits, "{'timeoutMs': 60000}").ok();
      assertThat(made.get("version").asInt()).isOne();
    }
    admin.get(commits + "/deploy").ok();
    admin.under("deploy").send("POST", commits, "{'requestId': 'other'}").problem(400, "INVALID");
  }

  @Test
  void aRefusedCallStaysRefused() {
    admin.under("resume-0").send("POST", "/v1/cluster/resume", "{}").problem(409, "CONFLICT");
    fresh("POST", "/v1/cluster/hold", "{}").ok();

    Rest.Reply late = cluster.api(1).under("resume-0").send("POST", "/v1/cluster/resume", "{}");
    late.problem(409, "CONFLICT");
    assertThat(late.json().get("requestId").asText()).isEqualTo("resume-0");
    assertThat(admin.get("/v1/cluster").ok().has("hold")).isTrue();
    everywhere("resume-1", "POST", "/v1/cluster/resume", "{}");
  }

  @Test
  void aRepeatedTokenHasTheSameSecretWhichIsStoredNowhere() {
    String request = "{'name': 'wall', 'role': 'VIEWER'}";
    String secret = everywhere("make", "POST", "/v1/tokens", request).get("secret").asText();
    admin.as(secret).get("/v1/fabric").ok();
    assertThat(under(folder.toFile()).filter(File::isFile))
        .noneMatch(file -> holds(file.toPath(), secret));
    Rest other = admin.as(cluster.issueToken("other", "ADMIN"));
    other.under("make").send("POST", "/v1/tokens", request).problem(409, "CONFLICT");

    everywhere("end", "DELETE", "/v1/tokens/wall", "");
    everywhere("make", "POST", "/v1/tokens", request);
    admin.as(secret).get("/v1/fabric").problem(401, "UNAUTHENTICATED");

    String successor = everywhere("make-2", "POST", "/v1/tokens", request).get("secret").asText();
    everywhere("end", "DELETE", "/v1/tokens/wall", "");
    admin.as(successor).get("/v1/fabric").ok();
  }

  @Test
  void aLateReinstatementLeavesALaterRevocation() {
    fresh("POST", "/v1/revoked-certificates", "{'id': 'abc'}").ok();
    everywhere("reinstate", "DELETE", "/v1/revoked-certificates/abc", "");
    fresh("POST", "/v1/revoked-certificates", "{'id': 'abc'}").ok();

    everywhere("reinstate", "DELETE", "/v1/revoked-certificates/abc", "");
    assertThat(admin.get("/v1/revoked-certificates").ok().get("certificates")).hasSize(1);
  }

  @Test
  void aLateCancellationSparesCommitsThatCameAfterIt() {
    Rest ana = cluster.api(1).as(cluster.issueToken("ana", "OPERATOR", "anas"));
    var early = waiting(ana, "early");
    Rest all;
    JsonNode first;
    do {
      // On a busy machine the owner may not list its commits in time, and the answer says so.
      all = ana.under("all-" + System.nanoTime());
      first = all.send("POST", "/v1/queue/cancel", "{'tenant': 'anas'}").ok();
    } while (!first.path("unreachableControllers").isEmpty()
        || first.findValuesAsText("result").contains("UNKNOWN"));
    early.join().problem(422, "CANCELLED");
    var later = waiting(ana, "later");

    assertThat(all.send("POST", "/v1/queue/cancel", "{'tenant': 'anas'}").ok()).isEqualTo(first);
    assertThat(later).isNotDone();
  }

  @Test
  void aLateAdditionOrRemovalOfAControllerIsNotMadeAgain() throws Exception {
    ControllerAddresses c4 = cluster.startJoiner(folder, "c4");
    String add =
        "{'name': 'c4', 'listener': true, 'ledgerAddress': '%s', 'peerAddress': '%s'}"
            .formatted(c4.ledger(), c4.peer());
    admin.under("add").send("POST", "/v1/cluster/controllers", add).ok();
    admin.under("remove").send("DELETE", "/v1/cluster/controllers/c4", "").ok();

    cluster.api(1).under("remove").send("DELETE", "/v1/cluster/controllers/c4", "").ok();
    JsonNode status = cluster.api(2).under("add").send("POST", "/v1/cluster/controllers", add).ok();
    assertThat(status.get("controllers").findValuesAsText("name")).doesNotContain("c4");
  }

  @Test
  void oneBackupStays() {
    Path made =
        Path.of(everywhere("backup", "POST", "/v1/backups", "{}").get("directory").asText());

    assertThat(made).isNotEmptyDirectory();
    assertThat(
            under(folder.toFile())
                .filter(file -> String.valueOf(file.getParent()).endsWith("/backups")))
        .containsExactly(made.toFile());
  }

  @Test
  void aCallerOfAnotherControllersBackupIsToldToAskAgain() {
    String path = "/v1/backups/any?controller=c2";

    assertThat(admin.sendOnce("GET", path, "").problem(503, "UNKNOWN")).contains("proxy");
    assertThat(admin.sendOnce("DELETE", path, "").problem(503, "UNKNOWN")).contains("proxy");
    assertThat(cluster.api(1).sendOnce("GET", path, "").status()).isBetween(400, 499);
  }

  @Test
  void anIdBelongsToOneCall() {
    admin.under("taken").send("POST", EDITS, "{}").ok();
    admin.under("taken").send("POST", "/v1/cluster/hold", "{}").problem(409, "REQUEST_ID_REUSED");
  }

  /** Sends it to all three at once, which must give one answer. */
  private JsonNode everywhere(String id, String method, String path, String body) {
    List<JsonNode> answers =
        IntStream.range(0, 3)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    3, at -> cluster.api(at).under(id).send(method, path, body).ok()))
            .toList();
    assertThat(answers).containsOnly(answers.getFirst());
    return answers.getFirst();
  }

  private Rest.Reply fresh(String method, String path, String body) {
    return admin.under("id-" + System.nanoTime()).send(method, path, body);
  }

  private CompletableFuture<Rest.Reply> waiting(Rest api, String id) {
    String change =
        """
        {'requestId': '%s', 'timeoutMs': 3600000,
         'put': {'rules': [{'switch': 'dead', 'priority': 1, 'action': {'drop': true}}]}}"""
            .formatted(id);
    var answer =
        CompletableFuture.supplyAsync(() -> api.commit("anas", change), Thread::startVirtualThread);
    await()
        .atMost(TestCluster.PATIENCE)
        .until(() -> api.get("/v1/queue").ok().findValuesAsText("requestId").contains(id));
    return answer;
  }

  private static String capacity(int rules) {
    return "{'putSwitches': [{'id': 'leaf-1', 'capacity': %d}]}".formatted(rules);
  }

  /** Unlike a walk, it doesn't mind files that go meanwhile. */
  private static Stream<File> under(File directory) {
    return Stream.ofNullable(directory.listFiles())
        .flatMap(Stream::of)
        .flatMap(file -> Stream.concat(Stream.of(file), under(file)));
  }

  private static boolean holds(Path file, String text) {
    try {
      return Files.readString(file, ISO_8859_1).contains(text);
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}

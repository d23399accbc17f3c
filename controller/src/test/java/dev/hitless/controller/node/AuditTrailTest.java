package dev.hitless.controller.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.access.AuditLog;
import dev.hitless.controller.rehearsal.PrivateCluster;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.wire.api.AuditEntry;
import dev.hitless.wire.peer.AuditCopy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AuditTrailTest {
  private TestCluster cluster;
  private Path files;
  private Rest admin;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    List<NodeSettings> settings = PrivateCluster.in(folder, List.of("c1"));
    files = settings.getFirst().dataDirectory().resolve("audit");
    cluster = new TestCluster(settings, _ -> {});
    admin = cluster.api(0);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void whatAnOperatorCanFloodSharesNoFileWithWhatItMightHide() throws IOException {
    Rest operator = admin.as(cluster.issueToken("ana", "OPERATOR", "shop"));
    operator.commit("shop", "{'requestId': 'made'}").ok();
    operator
        .commit("shop", "{'requestId': 'unreadable" + "x".repeat(900) + "'}")
        .problem(400, "INVALID");
    operator.commit("shop", "{'requestId': 'refused', 'baseVersion': 99}").problem(409, "CONFLICT");
    assertThat(admin.get("/v1/audit").text())
        .contains("CreateToken", "made", "unreadable", "refused");

    assertThat(Files.readString(files.resolve("changes.jsonl")))
        .contains("made")
        .doesNotContain("CreateToken", "unreadable", "refused");
  }

  @Test
  void aCancellationThatCancelsNothingSharesNoFileWithTheCommits() throws IOException {
    Rest operator = admin.as(cluster.issueToken("bo", "OPERATOR", "idle-*"));
    operator.commit("idle-1", "{'requestId': 'too-late'}").ok();
    operator.send("POST", "/v1/queue/cancel", "{'tenant': 'idle-nobody'}").ok();
    operator.send("POST", "/v1/tenants/idle-1/commits/too-late/cancel", "{}").ok();
    assertThat(admin.get("/v1/audit").text()).contains("idle-nobody", "ALREADY_COMMITTED");

    assertThat(Files.readString(files.resolve("changes.jsonl")))
        .doesNotContain("idle-nobody", "ALREADY_COMMITTED");
  }

  @Test
  void anAdministratorsEntryIsWrittenBeforeItsAnswer() throws IOException {
    for (int i = 0; i < 5; i++) {
      cluster.issueToken("prompt-" + i, "VIEWER");
      var written = new StringBuilder();
      try (var all = Files.list(files)) {
        for (Path file : all.toList()) {
          written.append(Files.readString(file));
        }
      }
      assertThat(written).contains("prompt-" + i);
    }
  }

  @Test
  void aCommitsEntryIsWrittenBeforeItsAnswer() throws Exception {
    for (int i = 0; i < 20; i++) {
      String id = "answered-%02d".formatted(i);
      admin.commit("prompt", "{'requestId': '%s'}".formatted(id)).ok();
      assertThat(Files.readString(files.resolve("changes.jsonl"))).contains(id);
    }

    assertThat(admin.get("/v1/audit").text()).contains("answered-19");
  }

  /** The log writes under its own lock, so holding that is a disk that hangs. */
  @Test
  void whatIsAnsweredWhileTheDiskHangsIsOnAnotherControllers(@TempDir Path folder)
      throws Exception {
    List<NodeSettings> settings = PrivateCluster.in(folder, List.of("c1", "c2"));
    Path theirs = settings.getLast().dataDirectory().resolve("audit");
    try (var two = new TestCluster(settings, _ -> {})) {
      synchronized (two.node(0).audit) {
        two.api(0).commit("shop", "{'requestId': 'hung'}").ok();
        assertThat(Files.readString(theirs.resolve("changes.jsonl"))).contains("hung");
      }

      List<String> entries =
          two.api(0)
              .get("/v1/audit")
              .ok()
              .get("entries")
              .valueStream()
              .map(String::valueOf)
              .toList();
      assertThat(entries).doesNotHaveDuplicates().anyMatch(entry -> entry.contains("hung"));
    }
  }

  @Test
  void aCommitThatNoDiskHasAnEntryOfIsNotAnswered(@TempDir Path folder) throws Exception {
    List<NodeSettings> settings = PrivateCluster.in(folder, List.of("c1"));
    Path file = settings.getFirst().dataDirectory().resolve("audit/changes.jsonl");
    try (var lone = new TestCluster(settings, _ -> {})) {
      Files.createDirectory(file);
      String commit = "{'requestId': 'unwritten'}";
      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () -> lone.api(0).sendOnce("POST", "/v1/tenants/shop/commits", commit),
              reply -> reply.problem(503, "UNKNOWN").contains("audit entry"));

      Files.delete(file);
      assertThat(lone.api(0).commit("shop", commit).ok().get("version").asInt()).isOne();
      assertThat(Files.readString(file)).contains("unwritten");
    }
  }

  /** Only a disk that is too late for the commit's deadline would take the entry. */
  @Test
  void aCommitWaitsForNoDiskLongAfterItsDeadline(@TempDir Path folder) throws Exception {
    try (var log = new AuditLog(folder, "c1")) {
      log.copyTo(_ -> keepsItAfterFourSeconds());
      synchronized (log) {
        assertThat(log.made(AuditEntry.newBuilder().setSubject("hung"), Duration.ZERO)).isFalse();
      }
    }
  }

  /** In steps, so that a pause of the whole process counts as one. */
  private static boolean keepsItAfterFourSeconds() {
    for (int step = 0; step < 40; step++) {
      new CompletableFuture<>().completeOnTimeout(step, 100, TimeUnit.MILLISECONDS).join();
    }
    return true;
  }

  @Test
  void anAdministratorsEntryGoesElsewhereWhileTheDiskHangs(@TempDir Path folder) throws Exception {
    try (var log = new AuditLog(folder, "c1")) {
      var copied = new CompletableFuture<AuditCopy>();
      log.copyTo(copied::complete);
      synchronized (log) {
        log.administered(AuditEntry.newBuilder().setSubject("hung"));
      }

      assertThat(copied).succeedsWithin(TestCluster.PATIENCE).matches(AuditCopy::getAdministration);
    }
  }

  @Test
  void aRefusalsEntryIsSafeBeforeItsAnswer(@TempDir Path folder) throws Exception {
    try (var log = new AuditLog(folder, "c1")) {
      boolean written;
      synchronized (log) {
        log.attempted(AuditEntry.newBuilder().setSubject("hung"));
        written = Files.exists(folder.resolve("attempts.jsonl"));
      }

      assertThat(log.latest(1)).extracting(AuditEntry::getSubject).containsExactly("hung");
      KnownBug.shows(
          "K28", "on the disk", () -> assertThat(written).as("it was on the disk").isTrue());
    }
  }

  @Test
  void aDryRunIsRecorded() {
    admin.commit("curious", "{'validateOnly': true}").ok();
    assertThat(admin.get("/v1/audit").text()).contains("curious", "dry run");
  }

  @Test
  void aLongEditIsRecordedWithASummaryAndAHash() {
    String switches =
        IntStream.range(0, 200)
            .mapToObj("{'id': 'new-%d', 'capacity': 10}"::formatted)
            .collect(joining(","));
    admin.send("POST", "/v1/fabric/edits", "{'putSwitches': [" + switches + "]}").ok();
    assertThat(admin.get("/v1/audit").text()).contains("SHA-256", "200 putSwitches", "new-0");
  }
}

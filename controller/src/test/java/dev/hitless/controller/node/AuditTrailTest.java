package dev.hitless.controller.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.access.AuditLog;
import dev.hitless.controller.rehearsal.PrivateCluster;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.wire.api.AuditEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

  /** An answer that took long may have given up on the disk, as may those just after it. */
  @Test
  void aCommitsEntryIsWrittenBeforeItsAnswer() throws Exception {
    Thread.sleep(AuditLog.SLOW_DISK_MS);
    for (int i = 0; i < 20; i++) {
      String id = "answered-%02d".formatted(i);
      long beganNanos = System.nanoTime();
      admin.commit("prompt", "{'requestId': '%s'}".formatted(id)).ok();
      if (Duration.ofNanos(System.nanoTime() - beganNanos).toMillis()
          < AuditLog.COMMIT_SYNC_TIMEOUT_MS) {
        assertThat(Files.readString(files.resolve("changes.jsonl"))).contains(id);
      } else {
        Thread.sleep(AuditLog.SLOW_DISK_MS);
      }
    }

    assertThat(admin.get("/v1/audit").text()).contains("answered-19");
  }

  /** The log writes under its own lock, so holding that is a disk that hangs. */
  @Test
  void aCommitIsAnsweredThoughTheDiskHangsAndItsEntryIsSafe(@TempDir Path folder) throws Exception {
    try (var log = new AuditLog(folder, "c1")) {
      boolean written;
      synchronized (log) {
        log.made(AuditEntry.newBuilder().setSubject("hung"));
        written = Files.exists(folder.resolve("changes.jsonl"));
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

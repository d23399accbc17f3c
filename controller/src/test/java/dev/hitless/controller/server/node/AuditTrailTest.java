package dev.hitless.controller.server.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.ledger.raft.MemberStatus;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.OutcomeTrail;
import dev.hitless.wire.api.AuditEntry;
import dev.hitless.wire.ledger.TrailEntry;
import dev.hitless.wire.peer.AuditCopy.Trail;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AuditTrailTest {
  private TestCluster cluster;
  private Path files;
  private Rest admin;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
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
  void everyControllerCopiesACommitsEntryToItsFileOnce(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2"));
    try (var two = new TestCluster(settings, _ -> {})) {
      two.api(0).commit("shop", "{'requestId': 'copied'}").ok();
      for (ControllerSettings each : settings) {
        await().atMost(TestCluster.PATIENCE).until(() -> !linesOf(each, "changes", "OK").isEmpty());
      }
    }
    try (var again = new TestCluster(settings, _ -> {})) {
      assertThat(again.api(1).get("/v1/audit").text()).contains("shop copied");
    }

    assertThat(linesOf(settings.getLast(), "changes", "OK"))
        .doesNotHaveDuplicates()
        .allSatisfy(
            line ->
                assertThat(line)
                    .contains("shop copied", "\"c1\"", "127.0.0.1", "admin", "version 1"));
  }

  @Test
  void anAdministratorsEntryOutlastsTheLossOfEachDiskInTurn(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2"));
    try (var two = new TestCluster(settings, _ -> {})) {
      two.api(0).under("once").send("POST", "/v1/tokens", token("lasting")).ok();

      for (ControllerSettings each : settings) {
        int index = settings.indexOf(each);
        two.node(index).close();
        Files.move(each.dataDirectory().resolve("audit"), folder.resolve("lost-" + index));
        two.restart(index);
        await()
            .atMost(TestCluster.PATIENCE)
            .untilAsserted(
                () ->
                    assertThat(linesOf(each, "administration-copied", "OK"))
                        .anyMatch(line -> line.contains("lasting")));
      }

      assertThat(two.api(0).get("/v1/audit").text()).contains("lasting");
    }
  }

  @Test
  void soDoBothEntriesOfACancellation(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2"));
    try (var two = new TestCluster(settings, _ -> {})) {
      two.api(0).send("POST", "/v1/tenants/shop/commits/unwanted/cancel", "{}").ok();

      for (ControllerSettings each : settings) {
        int index = settings.indexOf(each);
        two.node(index).close();
        Files.move(each.dataDirectory().resolve("audit"), folder.resolve("lost-" + index));
        two.restart(index);
        await()
            .atMost(TestCluster.PATIENCE)
            .until(
                () ->
                    !linesOf(each, "cancellations-copied", "OK").isEmpty()
                        && !linesOf(each, "cancellations-begun-copied", "BEGUN").isEmpty());
      }

      assertThat(two.api(0).get("/v1/audit").text()).contains("CancelCommit", "unwanted");
    }
  }

  @Test
  void aDenialThatTheDiskRefusesIsKeptByAnotherAndWrittenHereLater(@TempDir Path folder)
      throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2"));
    Path file = settings.getFirst().dataDirectory().resolve("audit/denials.jsonl");
    Files.createDirectories(file);
    try (var two = new TestCluster(settings, _ -> {})) {
      Rest stranger = two.api(0).as("");
      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(
              () -> {
                stranger.get("/v1/tenants/coveted").problem(401, "UNAUTHENTICATED");
                assertThat(linesOf(settings.getLast(), "denials", "UNAUTHENTICATED"))
                    .anyMatch(line -> line.contains("coveted"));
                assertThat(two.node(0).audit.lostCount()).isPositive();
              });

      Files.delete(file);
      stranger.get("/v1/tenants/later").problem(401, "UNAUTHENTICATED");

      assertThat(two.api(0).get("/v1/audit").text()).contains("coveted", "later");
      assertThat(linesOf(settings.getFirst(), "denials", "UNAUTHENTICATED"))
          .anyMatch(line -> line.contains("coveted"));
    }
  }

  @Test
  void aDenialThatTheOnlyDiskRefusesIsInTheTrailLater(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
    Path file = settings.getFirst().dataDirectory().resolve("audit/denials.jsonl");
    Files.createDirectories(file);
    try (var lone = new TestCluster(settings, _ -> {})) {
      lone.api(0).as("").get("/v1/tenants/coveted").problem(401, "UNAUTHENTICATED");
      await().atMost(TestCluster.PATIENCE).until(() -> lone.node(0).audit.lostCount() > 0);
      Files.delete(file);

      String trail = lone.api(0).get("/v1/audit").ok().toString();

      assertThat(trail).contains("coveted");
    }
  }

  @Test
  void lostEntriesAreCopiedThoughAControllerIsDead(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2", "c3"));
    try (var three = new TestCluster(settings, _ -> {})) {
      three.api(1).under("once").send("POST", "/v1/tokens", token("lasting")).ok();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () ->
                  three.node(0).parts.log().members().join().stream()
                      .allMatch(MemberStatus::restartsUnaided));
      three.node(2).close();
      three.node(0).close();
      Files.move(settings.getFirst().dataDirectory().resolve("audit"), folder.resolve("lost"));

      three.restart(0);

      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () ->
                  linesOf(settings.getFirst(), "administration-copied", "OK")
                      .toString()
                      .contains("lasting"));
    }
  }

  private static List<String> linesOf(ControllerSettings controller, String trail, String outcome)
      throws IOException {
    Path file = controller.dataDirectory().resolve("audit/" + trail + ".jsonl");
    return Files.isRegularFile(file)
        ? Files.readAllLines(file).stream()
            .filter(line -> line.contains('"' + outcome + '"'))
            .toList()
        : List.of();
  }

  /** Files that take nothing stand for a crash before their sync. */
  @Test
  void noOutcomeIsLostWithTheFilesAndNoneWaitsForThem(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
    List<Path> blocked =
        Stream.of("begun", "changes", "attempts")
            .map(name -> settings.getFirst().dataDirectory().resolve("audit/" + name + ".jsonl"))
            .toList();
    String risky =
        """
        {'requestId': 'risky', 'confirmWithinMs': 1000, 'timeoutMs': 60000,
         'put': {'rules': [{'switch': 'leaf-1', 'priority': 1, 'action': {'drop': true}}]}}""";
    try (var lone = new TestCluster(settings, _ -> {})) {
      for (Path file : blocked) {
        Files.createDirectory(file);
      }
      lone.api(0).commit("shop", risky).ok();
      lone.api(0)
          .commit("shop", "{'requestId': 'declined', 'baseVersion': 99, 'timeoutMs': 60000}")
          .problem(409, "CONFLICT");
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> lone.api(0).get("/v1/tenants/shop").json().path("version").asInt() == 2);
    }
    for (Path file : blocked) {
      Files.delete(file);
    }

    try (var _ = new TestCluster(settings, _ -> {})) {
      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(
              () -> {
                assertThat(linesOf(settings.getFirst(), "changes", "OK"))
                    .anyMatch(line -> line.contains("shop risky"))
                    .anyMatch(line -> line.contains("shop unconfirmed-1-"));
                assertThat(linesOf(settings.getFirst(), "attempts", "CONFLICT"))
                    .anyMatch(line -> line.contains("shop declined"));
              });
    }
  }

  @Test
  void aRepeatsEntryIsWrittenBeforeItsAnswer() throws Exception {
    for (int i = 0; i < 20; i++) {
      String id = "answered-%02d".formatted(i);
      admin.commit("prompt", "{'requestId': '%s'}".formatted(id)).ok();
      admin.commit("prompt", "{'requestId': '%s'}".formatted(id)).ok();
      assertThat(Files.readString(files.resolve("changes.jsonl"))).contains(id);
    }

    assertThat(outcomesOfCommit("prompt answered-19"))
        .filteredOn("OK"::equals)
        .hasSizeGreaterThan(1);
  }

  @Test
  void aCommitThatWaitsInAQueueIsOnAnotherControllersDiskToo(@TempDir Path folder)
      throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2"));
    String commit =
        """
        {'requestId': 'waiting', 'timeoutMs': 600000,
         'put': {'rules': [{'switch': 'dead', 'priority': 1, 'action': {'drop': true}}]}}""";
    try (var two = new TestCluster(settings, _ -> {})) {
      var reply =
          CompletableFuture.supplyAsync(
              () -> two.api(0).commit("stuck", commit), Thread::startVirtualThread);

      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () -> linesOf(settings.getLast(), "begun", "BEGUN").toString().contains("waiting"));

      two.api(0).send("POST", "/v1/tenants/stuck/commits/waiting/cancel", "{}").ok();
      reply.join().problem(422, "CANCELLED");
    }
  }

  /** The log writes under its own lock, so holding that is a disk that hangs. */
  @Test
  void whatIsAnsweredWhileTheDiskHangsIsOnAnotherControllers(@TempDir Path folder)
      throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2"));
    Path theirs = settings.getLast().dataDirectory().resolve("audit");
    try (var two = new TestCluster(settings, _ -> {})) {
      synchronized (two.node(0).audit) {
        two.api(0).commit("shop", "{'requestId': 'hung'}").ok();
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
  void aRepeatThatNoDiskHasAnEntryOfIsNotAnswered(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
    Path file = settings.getFirst().dataDirectory().resolve("audit/changes.jsonl");
    try (var lone = new TestCluster(settings, _ -> {})) {
      Files.createDirectory(file);
      String commit = "{'requestId': 'unwritten'}";
      lone.api(0).commit("shop", "{'requestId': 'unwritten', 'timeoutMs': 60000}").ok();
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

  @Test
  void anAdministratorsEntryGoesElsewhereWhileTheDiskHangs(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2"));
    Path theirs = settings.getLast().dataDirectory().resolve("audit/administration.jsonl");
    try (var two = new TestCluster(settings, _ -> {})) {
      synchronized (two.node(0).audit) {
        two.api(0).under("once").send("POST", "/v1/tokens", token("hung")).ok();

        assertThat(Files.readAllLines(theirs))
            .anyMatch(line -> line.contains("hung") && line.contains("\"OK\""));
      }
    }
  }

  @Test
  void aRepeatedRefusalsEntryIsSafeBeforeItsAnswer(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
    Path file = settings.getFirst().dataDirectory().resolve("audit/attempts.jsonl");
    try (var lone = new TestCluster(settings, _ -> {})) {
      Files.createDirectory(file);
      String commit = "{'requestId': 'declined', 'baseVersion': 99}";
      lone.api(0).commit("shop", commit).problem(409, "CONFLICT");
      Rest.Reply withheld =
          await()
              .atMost(TestCluster.PATIENCE)
              .until(
                  () -> lone.api(0).sendOnce("POST", "/v1/tenants/shop/commits", commit),
                  reply -> reply.problem(503, "UNKNOWN").contains("audit entry."));
      assertThat(withheld.json().path("requestId").asText()).isEqualTo("declined");

      Files.delete(file);
      lone.api(0).commit("shop", commit).problem(409, "CONFLICT");
      assertThat(Files.readString(file)).contains("declined");
    }
  }

  @Test
  void aCallIsInTheTrailBeforeItHasAnOutcomeAndOnlyOnceAfterwards() throws IOException {
    String commit =
        """
        {'requestId': 'unanswered', 'timeoutMs': 600000,
         'put': {'rules': [{'switch': 'dead', 'priority': 1, 'action': {'drop': true}}]}}""";
    var reply =
        CompletableFuture.supplyAsync(
            () -> admin.commit("stuck", commit), Thread::startVirtualThread);
    await()
        .atMost(TestCluster.PATIENCE)
        .until(() -> admin.get("/v1/queue").text().contains("unanswered"));

    assertThat(outcomesOfCommit("stuck unanswered")).contains("BEGUN");
    assertThat(Files.readString(files.resolve("begun.jsonl"))).contains("unanswered");

    admin.send("POST", "/v1/tenants/stuck/commits/unanswered/cancel", "{}").ok();
    reply.join().problem(422, "CANCELLED");
    assertThat(outcomesOfCommit("stuck unanswered")).contains("CANCELLED").doesNotContain("BEGUN");
  }

  /** One that took longer may have begun without its line, so it is not among the ten. */
  @Test
  @Timeout(600)
  void aCommitIsWrittenDownBeforeItIsBegun() throws IOException {
    for (int i = 0, checked = 0; checked < 10; i++) {
      String id = "begun-%04d".formatted(i);
      long began = System.nanoTime();

      admin.commit("prompt", "{'requestId': '%s', 'timeoutMs': 60000}".formatted(id)).ok();

      if (System.nanoTime() - began < AuditLog.MAX_BEGUN_WAIT.toNanos()) {
        assertThat(files.resolve("begun.jsonl")).content().contains(id);
        checked++;
      }
    }
  }

  @Test
  void itWaitsItsWholeSecondForADiskThatHangs(@TempDir Path folder) throws Exception {
    try (var lone = new TestCluster(folder, "c1")) {
      lone.api(0).commit("shop", "{'requestId': 'warming', 'timeoutMs': 60000}").ok();
      synchronized (lone.node(0).audit) {
        long began = System.nanoTime();

        lone.api(0).commit("shop", "{'requestId': 'patient', 'timeoutMs': 60000}").ok();

        assertThat(System.nanoTime() - began).isGreaterThan(AuditLog.MAX_BEGUN_WAIT.toNanos());
      }
    }
  }

  /** The log writes under its own lock, so holding that is a disk that hangs. */
  @Test
  void aCommitThatIsBegunIsOnADiskThoughAllHang(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
    String commit =
        """
        {'requestId': 'traceless', 'timeoutMs': 600000,
         'put': {'rules': [{'switch': 'dead', 'priority': 1, 'action': {'drop': true}}]}}""";
    try (var lone = new TestCluster(settings, _ -> {})) {
      Rest api = lone.api(0);
      CompletableFuture<Rest.Reply> reply;
      List<TrailEntry> written;
      synchronized (lone.node(0).audit) {
        reply =
            CompletableFuture.supplyAsync(
                () -> api.commit("stuck", commit), Thread::startVirtualThread);
        await()
            .atMost(TestCluster.PATIENCE)
            .until(() -> api.get("/v1/queue").text().contains("traceless"));
        OutcomeTrail trail = lone.node(0).parts.coreQueries().read(Ledger::refusedCommits);
        written = trail.between(0, trail.count());
      }
      assertThat(api.get("/v1/audit").ok().findValuesAsText("subject"))
          .containsOnlyOnce("stuck traceless");
      api.send("POST", "/v1/tenants/stuck/commits/traceless/cancel", "{}").ok();
      reply.join().problem(422, "CANCELLED");

      assertThat(written).extracting(TrailEntry::getRequestId).contains("traceless");
      assertThat(linesOf(settings.getFirst(), "attempts", "BEGUN").toString())
          .contains("stuck traceless");
    }
  }

  private List<String> outcomesOfCommit(String subject) {
    return admin
        .get("/v1/audit")
        .ok()
        .get("entries")
        .valueStream()
        .filter(entry -> entry.path("call").asText().equals("Commit"))
        .filter(entry -> entry.path("subject").asText().equals(subject))
        .map(entry -> entry.path("outcome").asText())
        .toList();
  }

  @Test
  void nothingIsChangedWhileNoDiskSaysWhoAsked(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
    Path audit = settings.getFirst().dataDirectory().resolve("audit");
    try (var lone = new TestCluster(settings, _ -> {})) {
      Rest api = lone.api(0);
      synchronized (lone.node(0).audit) {
        Files.delete(audit.resolve("administration.jsonl"));
        Files.createDirectory(audit.resolve("administration.jsonl"));
        Files.createDirectory(audit.resolve("begun.jsonl"));
      }

      api.sendOnce("POST", "/v1/tokens", token("unseen")).problem(503, "UNKNOWN");
      api.sendOnce("POST", "/v1/tenants/shop/commits/unseen/cancel", "{}").problem(503, "UNKNOWN");

      assertThat(api.get("/v1/tokens").ok().toString()).doesNotContain("unseen");
      api.get("/v1/tenants/shop/commits/unseen").problem(404, "NOT_FOUND");
    }
  }

  private static String token(String name) {
    return "{'name': '%s', 'role': 'VIEWER'}".formatted(name);
  }

  @Test
  void aDenialWaitsForItsEntry() throws IOException {
    Path file = files.resolve("denials.jsonl");
    for (int i = 0; i < 20; i++) {
      String tenant = "denied-%02d".formatted(i);
      long began = System.nanoTime();

      admin.as("").get("/v1/tenants/" + tenant).problem(401, "UNAUTHENTICATED");

      if (System.nanoTime() - began < AuditLog.MAX_DENIAL_WAIT.toNanos()) {
        assertThat(file).content().contains(tenant);
      }
    }
  }

  /** A pipe that nobody reads is a file that takes no more. */
  @Test
  @Timeout(120)
  void denialsThatTheDiskCannotKeepUpWithHoldUpNoOtherEntry(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve("denials.jsonl");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var log = new AuditLog(folder, "c1");

    boolean deniedSafely = log.denied(AuditEntry.newBuilder()).join();
    boolean synced = log.sync(Trail.CHANGES, AuditEntry.newBuilder(), TestCluster.PATIENCE);

    try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      log.close();
    }
    assertThat(synced).isTrue();
    assertThat(deniedSafely).as("the denial is answered without its entry").isFalse();
  }

  @Test
  void aDryRunIsRecorded() {
    admin.commit("curious", "{'validateOnly': true}").ok();
    assertThat(admin.get("/v1/audit").text()).contains("curious", "dry run");
  }

  /** That file has the only entry of a call whose controller died. */
  @Test
  void aDryRunSharesNoFileWithTheCommitsThatAreBegun() throws IOException {
    admin.commit("only-asking", "{'validateOnly': true}").ok();
    admin.commit("in-earnest", "{}").ok();
    assertThat(admin.get("/v1/audit").text()).contains("only-asking", "in-earnest");

    assertThat(Files.readString(files.resolve("begun.jsonl")))
        .contains("in-earnest")
        .doesNotContain("only-asking");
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

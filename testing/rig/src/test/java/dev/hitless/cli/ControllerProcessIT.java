package dev.hitless.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.process.Pid;
import dev.hitless.trust.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Real controllers, agents and switches, driven with curl. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ControllerProcessIT {
  private static final String INCOMPLETE = "stopping without a full handover";
  private static final Duration PATIENCE = Duration.ofMinutes(4);
  private static final List<String> CONTROLLERS = List.of("c1", "c2", "c3");
  private static final int SWITCHES = 10;

  private Path scratch;
  private TestLab lab;
  private LabDir dir;

  @BeforeAll
  void up(@TempDir Path folder) throws IOException {
    scratch = folder;
    lab = new TestLab(scratch, "lab");
    dir = new LabDir(scratch.resolve("lab"));
    Files.writeString(
        Files.createDirectory(scratch.resolve("w")).resolve("fabric.json"),
        IntStream.range(0, SWITCHES)
            .mapToObj("{\"id\": \"s%d\", \"capacity\": 30000}"::formatted)
            .collect(joining(",", "{\"links\": [], \"switches\": [", "]}")));
    lab.lab(
            "up --dir DIR --workload w --switches-per-process 10 --controller-jvm=-Xmx2g --agent-jvm=-Xmx1g --switch-jvm=-Xmx1g"
                + " --controller-jvm=-Xlog:class+load:file=classes-%p.log")
        .succeeded();
  }

  @AfterAll
  void down() {
    lab.close();
  }

  @Test
  void changeOf200000RulesCommitsWholeAndReadsBack() throws IOException {
    assertThat(commit(0, "huge", "all", 0, 200_000).get("state").asText())
        .isIn("IN_FORCE", "COLLECTED");
    assertThat(call(1, "/v1/switches", "").findValues("used"))
        .hasSize(SWITCHES)
        .allMatch(used -> used.asInt() >= 200_000 / SWITCHES);
    int rules = 0;
    for (String token = ""; token != null; ) {
      JsonNode page = call(2, "/v1/tenants/huge?pageSize=100000&pageToken=" + token, "");
      rules += page.get("rules").size();
      token = page.path("nextPageToken").textValue();
    }
    assertThat(rules).isEqualTo(200_000);
    call(
        0,
        "/v1/tenants/huge/commits",
        "{\"requestId\": \"none\", \"replace\": true, \"wait\": \"COLLECTED\", \"timeoutMs\": 200000}");
  }

  @Test
  void sigtermHandsOverBeforeItStops() throws IOException {
    assertThat(terminateLeader("meanwhile"))
        .startsWith("this controller owns 0 of")
        .doesNotContain(INCOMPLETE);
  }

  /** Commits without it and with it back. Gives the end of its log, from its last shards on. */
  private String terminateLeader(String tenant) throws IOException {
    String leader = call(0, "/v1/cluster", "").get("leader").asText();
    int index = CONTROLLERS.indexOf(leader);
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                call(0, "/v1/cluster", "").at("/controllers/" + index + "/shardCount").asInt() > 0);
    ProcessHandle process = ProcessHandle.of(pid(index)).orElseThrow();
    process.destroy();
    await().atMost(PATIENCE).until(() -> !Pid.of(process.pid()).isAlive());

    String log = log(leader);
    String ending = log.substring(log.lastIndexOf("this controller owns"));
    assertThat(ending).contains("stopped");
    commit((index + 1) % 3, tenant, "r", 0, 3);
    lab.lab("restart --dir DIR " + leader).succeeded();
    commit(index, tenant, "again", 3, 6);
    return ending;
  }

  /** The first would otherwise wait for that, whatever its time-out. */
  @Test
  void theCodeThatReadsACommitIsLoadedBeforeOneComes() {
    lab.lab("restart --dir DIR c3").succeeded();

    assertThat(dir.root().resolve("classes-" + pid(2) + ".log"))
        .content()
        .matches(
            classes -> classes.contains("controller.server.api.JsonReader "),
            "has the JSON reader");
  }

  @Test
  void renewedCertificateIsServedWithoutARestart() {
    ProcessBuilder byNewName =
        curl("--connect-to", "::127.0.0.1:", url(0).replace("127.0.0.1", "new.example") + "/livez");
    assertThat(Finished.run(byNewName, scratch).code()).isNotZero();
    Authority.in(dir.certificates()).issueController("c1", List.of("new.example"));
    await().atMost(PATIENCE).until(() -> Finished.run(byNewName, scratch).code() == 0);
  }

  @Test
  void restoreShowsWhatItWouldChangeAndChangesNothingUntilConfirmed() throws IOException {
    commit(0, "kept", "1", 0, 10);
    commit(0, "edited", "1", 0, 10);
    Path backup = scratch.resolve("backup");
    Files.move(Path.of(call(1, "/v1/backups", "{}").get("directory").asText()), backup);
    commit(0, "edited", "2", 10, 11);
    commit(0, "later", "1", 0, 2);
    int usedBefore = call(0, "/v1/switches/s0", "").get("used").asInt();

    restoreFrom(backup);
    JsonNode plan =
        await()
            .atMost(PATIENCE)
            .until(
                () -> call(2, "/v1/restore", "{}"),
                each -> each.get("unreachableSwitches").isEmpty());
    assertThat(plan.get("rewrites").toString())
        .isEqualTo(
            "[{\"switch\":\"s0\",\"changedTenants\":[\"edited\"],\"unknownSlices\":1},"
                + "{\"switch\":\"s1\",\"changedTenants\":[],\"unknownSlices\":1}]");
    assertThat(call(0, "/v1/cluster", "").at("/hold/cause").asText()).isEqualTo("RESTORED");
    assertThat(call(0, "/v1/switches/s0", "").get("used").asInt()).isEqualTo(usedBefore);

    long confirmedMicros = 1000 * System.currentTimeMillis();
    JsonNode done = call(2, "/v1/restore", "{\"confirm\": true}");
    assertThat(done.get("ledgerEpoch").asInt())
        .isGreaterThan(done.get("highestSwitchEpoch").asInt());
    await()
        .atMost(PATIENCE)
        .until(
            () -> call(0, "/v1/switches/s0", ""),
            each ->
                each.get("reachable").asBoolean() && each.get("used").asInt() == usedBefore - 2);
    assertThat(commit(1, "edited", "again", 20, 21).get("version").asInt())
        .isGreaterThan(1_000_000);
    // The backup agrees with this switch, so none of its rules is touched.
    assertThat(rulesRemovedFrom("s5", confirmedMicros)).isZero();
  }

  private long rulesRemovedFrom(String switchId, long sinceMicros) throws IOException {
    List<String> lines = new ArrayList<>();
    try (var logs = Files.list(dir.witnesses())) {
      for (Path log : logs.toList()) {
        lines.addAll(Files.readAllLines(log));
      }
    }
    return lines.stream()
        .filter(line -> line.contains(" " + switchId + " accepted "))
        .map(line -> line.split(" ", -1))
        .filter(words -> Long.parseLong(words[0]) >= sinceMicros)
        .mapToLong(words -> Long.parseLong(words[6]))
        .sum();
  }

  private void restoreFrom(Path backup) throws IOException {
    var commands = new ArrayList<List<String>>();
    for (int index = 0; index < CONTROLLERS.size(); index++) {
      String words = Files.readString(Path.of("/proc/" + pid(index) + "/cmdline"));
      commands.add(List.of((words + "--restore-from=" + backup).split("\0")));
      Pid process = Pid.of(pid(index));
      process.kill();
      await().atMost(PATIENCE).until(() -> !process.isAlive());
    }
    for (int index = 0; index < CONTROLLERS.size(); index++) {
      Files.move(dir.controllerDisk(CONTROLLERS.get(index)), scratch.resolve("lost-" + index));
      Finished.run(new ProcessBuilder(commands.get(index)).directory(dir.root().toFile()), scratch)
          .succeeded();
    }
    CONTROLLERS.forEach(name -> lab.lab("restart --dir DIR " + name).succeeded());
  }

  /** Rule n goes to switch n modulo their number. Returns once the old versions are collected. */
  private JsonNode commit(int controller, String tenant, String requestId, int first, int until)
      throws IOException {
    String rule =
        """
        {"switch": "s%d", "priority": 100, "action": {"drop": true},
         "match": {"ipSrc": "192.168.0.0/16", "ipDst": "10.%d.%d.%d", "ipProto": 6, "dstPort": 443}}\
        """;
    String head =
        "{\"requestId\": \"%s\", \"timeoutMs\": 200000, \"wait\": \"COLLECTED\", \"put\": {\"rules\": [";
    return call(
        controller,
        "/v1/tenants/" + tenant + "/commits",
        IntStream.range(first, until)
            .mapToObj(n -> rule.formatted(n % SWITCHES, n >> 16, n >> 8 & 255, n & 255))
            .collect(joining(",", head.formatted(requestId), "]}}")));
  }

  /** A POST if there is a body. As the API asks, it is sent again while the outcome is unknown. */
  private JsonNode call(int controller, String path, String body) throws IOException {
    Path answer = scratch.resolve("answer.json");
    ProcessBuilder curl =
        curl("--fail", "--retry", "200", "--retry-delay", "1", "-o", answer.toString());
    curl.command()
        .addAll(
            List.of("-H", "Authorization: Bearer " + lab.file().token(), url(controller) + path));
    if (!body.isEmpty()) {
      Path request = Files.writeString(scratch.resolve("request.json"), body);
      curl.command().addAll(List.of("--data-binary", "@" + request));
    }
    Finished.run(curl, scratch).succeeded();
    return new ObjectMapper().readTree(answer.toFile());
  }

  private ProcessBuilder curl(String... words) {
    var command =
        new ArrayList<>(List.of("curl", "-sS", "--noproxy", "*", "--cacert", lab.file().ca()));
    command.addAll(List.of(words));
    return new ProcessBuilder(command);
  }

  private String log(String controller) throws IOException {
    return Files.readString(dir.root().resolve("logs/" + controller + ".log"));
  }

  private String url(int controller) {
    return lab.file().controllers().get(controller).url();
  }

  private long pid(int controller) {
    return Objects.requireNonNull(lab.file().controllers().get(controller).pid());
  }
}

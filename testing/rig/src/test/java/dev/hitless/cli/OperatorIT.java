package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.protocol.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands against one real lab. Each test has tenants and VLANs of its own. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OperatorIT {
  private static final Duration LONG = Duration.ofMinutes(2);
  private static final int NOT_SENT = 1;
  private static final int REFUSED = 3;
  private static final int UNKNOWN = 4;
  private static final int DROPPED = 5;
  private static final String MARK = "# hitless: copy [ .\\w]*\n";
  private static final String PATIENTLY = " --timeout 2m";

  @TempDir private static Path scratch;
  private static ExampleLab lab;

  @BeforeAll
  static void up() {
    lab = new ExampleLab(scratch);
  }

  @AfterAll
  static void down() {
    lab.close();
  }

  /** But for the steps that start, kill and stop processes, since the lab is shared. */
  @Test
  void tourGoesAsItsPageSays() throws IOException {
    List<String> blocks =
        Guide.at(ExampleLab.EXAMPLES.resolveSibling("docs/getting-started.md")).blocks();

    String printed =
        blocks.stream()
            .flatMap(String::lines)
            .filter(line -> line.matches("(cp|sed|\\./hitless(?! lab)) .*"))
            .map(line -> follow(line.replace("/tmp/", scratch + "/")))
            .collect(Collectors.joining());

    String table =
        blocks.stream().filter(block -> block.startsWith("SWITCH")).findAny().orElseThrow();
    assertThat(printed)
        .contains("version 1 is in force", table, "Dropped by a rule on leaf-4", "no plain HTTP");
    assertThat(route("shop --from web-1 --to db --port 5432")).endsWith("leaf-3");
  }

  @Test
  void examplesDoWhatTheySayOnRealSwitches() {
    for (String file : List.of("bank.yaml", "rules.json")) {
      assertThat(lab.run("apply -f " + ExampleLab.EXAMPLES.resolve(file) + PATIENTLY).succeeded())
          .contains("version 1 is in force");
    }

    assertThat(route("bank --from teller --to accounts --port 8443"))
        .matches("leaf-1 spine-1 fw-. spine-1 leaf-3");
    assertThat(route("raw --from leaf-1:3:30 --to 10.0.2.9")).isEqualTo("leaf-1 spine-1 leaf-2");

    assertThat(lab.run("trace bank --from teller --to internet --port 25").exitedWith(DROPPED))
        .contains("Dropped by a rule on leaf-1");
    for (String part : List.of("first", "later")) {
      assertThat(route("bank --from teller --to accounts --port 8443 --fragment " + part))
          .matches("leaf-1 spine-1 fw-. spine-1 leaf-3");
    }
    for (String command : List.of("trace", "probe")) {
      String mail = command + " bank --from teller --to internet --port 25 --fragment ";
      assertThat(lab.run(mail + "first").exitedWith(DROPPED)).contains("Dropped by a rule");
      assertThat(lab.run(mail + "short").exitedWith(DROPPED)).contains("must hold its ports");
      String reply = command + " bank --from accounts --to teller --src-port 8443 --port 22";
      assertThat(lab.run(reply).exitedWith(DROPPED)).contains("Dropped by a rule");
      assertThat(lab.run(reply + " --syn").exitedWith(DROPPED)).contains("Dropped by a rule");
    }

    assertThat(lab.run("get").succeeded()).containsPattern("bank +1 ");
    assertThat(lab.run("get raw").succeeded()).contains("setDscp=12 output=49");
    assertThat(lab.run("switch show leaf-1").succeeded())
        .contains("bank", "spine-1:1", "not-draining");
    assertThat(lab.run("trace bank --from teller --to accounts --port 8443").succeeded())
        .contains("By the policy it would be delivered at leaf-3")
        .doesNotContain("Delivered");
    assertThat(lab.run("status").succeeded())
        .contains("Fullest table", "agents on " + Release.NAME);
    assertThat(lab.run("fabric remove leaf-3").exitedWith(REFUSED)).contains("bank");

    LabFile file = lab.file();
    String page = file.controllers().getFirst().url() + "/#tenant=bank&token=" + file.token();
    assertThat(Chromium.render(page, "web-page", scratch))
        .contains("title=\"fw-1: ", "bank, from version 0 to 1", "+ leaf-4 attachment port=2");
  }

  @Test
  void planIsAppliedOnlyWhileFreshAndCanBeRolledBack() throws IOException {
    String first = shop("plans", 11);
    lab.run("apply -f " + lab.write("first.yaml", first) + PATIENTLY).succeeded();
    Path edited = lab.write("edited.yaml", first.replace("[80, 443]", "443"));
    Path plan = scratch.resolve("edit.plan");
    assertThat(lab.run("plan -f " + edited + " --save " + plan).succeeded())
        .contains("against version 1", "  - rule", "0 to add, 0 to change, 6 to remove", "PEAK");

    String apply = "apply -f " + plan + PATIENTLY;
    lab.run(apply + " --request-id once -m", "no plain HTTP").succeeded();
    assertThat(lab.json(apply + " --request-id once").get("version").asInt()).isEqualTo(2);
    assertThat(lab.run(apply).exitedWith(REFUSED)).contains("CONFLICT");
    assertThat(lab.run("status plans once").succeeded()).contains("version 2");

    assertThat(lab.run("diff plans").succeeded()).contains("6 to remove", "dstPort=80");
    assertThat(lab.run("rollback plans" + PATIENTLY).succeeded()).contains("version 3");
    assertThat(lab.run("diff plans 1").succeeded()).contains("No differences");
    assertThat(lab.run("get plans --source").succeeded()).matches(Pattern.quote(first) + MARK);
    assertThat(lab.run("history plans").succeeded()).contains("no plain HTTP", "roll back to");
    assertThat(lab.run("watch plans --count 1").succeeded()).contains("plans version");
  }

  @Test
  void rollbackUndoesTheLastRealChangeOnceHoweverOftenItsRequestIsRepeated() throws IOException {
    String first = shop("undone", 24);
    String applyFirst = "apply -f " + lab.write("undone-1.yaml", first) + PATIENTLY;
    String applySecond =
        "apply -f " + lab.write("undone-2.yaml", first.replace("[80, 443]", "443")) + PATIENTLY;
    lab.run(applyFirst + " --request-id ticket").succeeded();
    assertThat(lab.run(applySecond + " --request-id ticket").exitedWith(REFUSED))
        .contains("REQUEST_ID_REUSED", "made version 1");
    lab.run(applySecond + " --confirm-within 1h").succeeded();
    lab.run("confirm undone" + PATIENTLY).succeeded();

    String rollback = "rollback undone" + PATIENTLY + " --request-id ";
    assertThat(lab.run(rollback + "undo").succeeded()).contains("version 4");
    assertThat(lab.run(rollback + "undo").succeeded()).contains("version 4");
    assertThat(lab.run(rollback + "ticket").exitedWith(REFUSED)).contains("REQUEST_ID_REUSED");
    assertThat(lab.run("diff undone 1").succeeded()).contains("No differences");
  }

  @Test
  void repeatedApplyJoinsTheFirstThoughTheFabricHasChanged() throws IOException {
    String apply =
        "apply --request-id once -f "
            + lab.write("drained.yaml", shop("drained", 25).concat("paths: {explicit: true}\n"))
            + PATIENTLY;
    lab.run(apply).succeeded();
    String spine =
        route("drained --from web-1 --to db --port 5432").replaceAll(".*(spine-\\d).*", "$1");
    lab.run("fabric drain " + spine).succeeded();
    try {
      assertThat(lab.run(apply).succeeded()).contains("version 1");
    } finally {
      lab.run("fabric undrain " + spine).succeeded();
    }
  }

  @Test
  void unconfirmedChangeRollsBackThoughItsControllerIsKilled() throws IOException {
    String safe = shop("careful", 12);
    Path kept = lab.write("safe.yaml", safe);
    lab.run("apply -f " + kept + " --confirm-within 1h" + PATIENTLY).succeeded();
    assertThat(lab.run("status careful").succeeded()).contains("unless confirmed");
    String confirm = "confirm careful --request-id keep" + PATIENTLY;
    assertThat(lab.run(confirm).succeeded()).contains("version 2");
    assertThat(lab.run(confirm).succeeded()).as("the same request again").contains("version 2");
    lab.run("confirm careful --request-id unused").exitedWith(REFUSED);
    lab.run("confirm careful").exitedWith(REFUSED);

    Path risky = lab.write("risky.yaml", safe.replace("5432", "5433"));
    JsonNode owners = lab.json("cluster status").get("shardOwners");
    int shard = lab.json("status careful").get("tenantNumber").asInt() % owners.size();
    lab.run("apply -f " + risky + " --confirm-within 5s" + PATIENTLY).succeeded();
    lab.kill(owners.get(shard).asText());

    await().atMost(LONG).until(() -> lab.json("status careful").get("inForceVersion").asInt() == 4);
    assertThat(lab.run("diff careful 1").succeeded()).contains("No differences");
    assertThat(route("careful --from web-1 --to db --port 5432")).endsWith("leaf-3");
    lab.restart(owners.get(shard).asText());
  }

  @Test
  void repeatedCommitPromisesNoRollbackOnceItsWindowHasEnded() throws IOException {
    Path file = lab.write("repeated.yaml", shop("repeated", 33));
    String apply = "apply -f " + file + " --confirm-within 1h --request-id once" + PATIENTLY;
    lab.run(apply).succeeded();
    lab.run("confirm repeated" + PATIENTLY).succeeded();

    assertThat(lab.run(apply).exitedWith(0)).doesNotContain("rolls back at");
  }

  @Test
  void waitingCommitIsListedAndCancelled() throws IOException {
    String network = shop("stuck", 29);
    String first = "apply --timed --request-id one -f " + lab.write("stuck.yaml", network);
    assertThat(lab.run(first + PATIENTLY).succeeded()).contains("version 1 is in force");
    Path next = lab.write("stuck.yaml", withAnotherRouter(network));
    lab.signalAgent("STOP", "leaf-4");
    try {
      var waiting =
          CompletableFuture.supplyAsync(
              () -> lab.run("apply --timed --request-id two -f " + next + PATIENTLY));
      await()
          .atMost(LONG)
          .until(() -> lab.run("queue stuck").out().matches("(?s).*two .*leaf-4.*"));
      assertThat(lab.run("cancel stuck --all").succeeded()).contains("Cancelled 1 commit.");
      assertThat(waiting.join().exitedWith(REFUSED))
          .contains("cancelled by admin", "carried out by");
    } finally {
      lab.signalAgent("CONT", "leaf-4");
    }
    assertThat(lab.run("cancel stuck two").succeeded()).contains("Version 1 stays in force");
    assertThat(lab.run("cancel stuck one").exitedWith(REFUSED)).contains("too late");
    await()
        .atMost(LONG)
        .until(() -> !lab.run("switch list --unreachable").out().contains("leaf-4"));
  }

  @Test
  void silentEdgeIsNamedAndCanBeEvicted() throws IOException {
    String network = shop("lagging", 13);
    lab.run("apply -f " + lab.write("before.yaml", network) + PATIENTLY).succeeded();
    // Only web-1's switch changes; the office's must merely flip.
    String elsewhere =
        network.replace("rules:", "rules:\n  - deny: {from: web-1, to: db, protocol: icmp}");
    String there = network.replace("[80, 443]", "8080");
    String delivering = withAnotherRouter(there);
    lab.signalAgent("STOP", "leaf-4");
    try {
      lab.run("apply --wait committed -f " + lab.write("elsewhere.yaml", elsewhere) + PATIENTLY)
          .succeeded();
      await()
          .atMost(LONG)
          .until(
              () -> lab.run("status lagging").out().contains("3 of 4 edges; waiting for leaf-4"));
      await()
          .atMost(LONG)
          .until(() -> lab.run("switch list --unreachable").out().contains("leaf-4"));
      assertThat(lab.run("apply -f " + lab.write("there.yaml", there) + PATIENTLY).succeeded())
          .contains("version 3 is committed", "waiting for leaf-4", "Only the packets that enter");
      assertThat(
              lab.run("apply --timeout 3s -f " + lab.write("delivering.yaml", delivering))
                  .exitedWith(REFUSED))
          .contains("leaf-4");
      lab.run("switch evict leaf-4").succeeded();
      assertThat(lab.run("switch show leaf-4").succeeded()).contains("evicted");
    } finally {
      lab.signalAgent("CONT", "leaf-4");
    }
    await().atMost(LONG).until(() -> !lab.json("switch show leaf-4").get("evicted").asBoolean());
  }

  @Test
  void applyingAgainMovesATenantOffADrainedSwitch() throws IOException {
    String apply =
        "apply -f "
            + lab.write(
                "moving.yaml",
                shop("moving", 14)
                    .replace("replies: true", "replies: stateless")
                    .concat("paths: {explicit: true}\n"))
            + PATIENTLY;
    lab.run(apply).succeeded();
    String packet = "moving --from web-1 --to db";
    String spine = route(packet).split(" ")[1];
    lab.run("fabric drain " + spine).succeeded();
    try {
      lab.run(apply).succeeded();
      assertThat(route(packet)).doesNotContain(spine);
    } finally {
      lab.run("fabric undrain " + spine).succeeded();
    }

    String add = "fabric add spare-1 spare-2 spare-1:1=spare-2:1 --capacity 10 --request-id ";
    String added = lab.run(add + "spares").succeeded();
    lab.run("fabric capacity spare-1 20").succeeded();
    assertThat(lab.run(add + "spares").succeeded()).isEqualTo(added);
    assertThat(lab.run(add + "more").exitedWith(3)).contains("in the fabric already");
    assertThat(lab.run("fabric get").succeeded()).containsPattern("spare-1 +20");
    assertThat(
            lab.json("fabric apply --yes -f " + ExampleLab.EXAMPLES.resolve("fabric.json"))
                .get("switchCount")
                .asInt())
        .isEqualTo(8);
  }

  @Test
  void tokenIsGoodForItsTenantsUntilRevoked() throws IOException {
    String secret =
        lab.run("token create ana --role operator --tenant ana-* --port *:*").succeeded();
    String asAna = PATIENTLY + " --token-file " + lab.write("ana.token", secret);
    String own = "apply -f " + lab.write("own.yaml", shop("ana-1", 15)) + asAna;
    lab.run(own).succeeded();
    lab.run("apply -f " + lab.write("other.yaml", shop("other", 16)) + asAna).exitedWith(REFUSED);
    assertThat(lab.run("token list").succeeded()).contains("ana-*").doesNotContain(secret.strip());
    lab.run("token revoke ana").succeeded();
    await().atMost(LONG).until(() -> lab.run(own).code() == REFUSED);
    assertThat(lab.run("audit --limit 1000").succeeded()).containsPattern("ana .* FORBIDDEN");
  }

  @Test
  void controllerHandsOverAndTheLedgerIsBackedUp() {
    lab.run("cluster handover c1").succeeded();
    await().atMost(LONG).until(() -> shardsOf("c1") == 0);
    assertThat(lab.run("cluster wait --timeout 1ms").exitedWith(UNKNOWN))
        .containsPattern("waiting for .*c1");
    lab.run("cluster handover c1 --resume").succeeded();
    assertThat(lab.run("cluster wait").succeeded())
        .containsPattern("c1 +\\w+ +ready +[1-9]\\d* +" + Release.NAME);
    lab.run("cluster remove c9").exitedWith(REFUSED);
    assertThat(Path.of(lab.json("backup").get("directory").asText())).isNotEmptyDirectory();
  }

  @Test
  void whatHoldsATokenABackupOrTheAuditTrailIsPrivate(@TempDir Path safe) throws IOException {
    lab.run("apply -f " + lab.write("quiet.json", "{\"tenant\": \"quiet\"}") + PATIENTLY)
        .succeeded();
    String fetchedFrom = lab.json("backup --to " + safe).get("controller").asText();
    Path backup = Path.of(lab.json("backup").get("directory").asText());
    lab.run("audit").succeeded();
    Path data = backup.resolve("../..").normalize();
    Path labFile = Path.of(lab.file().ca()).resolveSibling("lab.json");
    try (var backups = Files.walk(data.resolve("backups"));
        var fetched = Files.walk(data.resolveSibling(fetchedFrom).resolve("backups"));
        var trail = Files.walk(data.resolve("audit"))) {
      assertThat(
              Stream.of(backups, fetched, trail, Stream.of(labFile, data.resolve("ledger")))
                  .flatMap(paths -> paths))
          .anyMatch(path -> path.endsWith("changes.jsonl"))
          .allSatisfy(
              path ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                      .as("%s", path)
                      .endsWith("------"));
    }
  }

  @Test
  void tenantsTextCannotDriveTheTerminal() throws IOException {
    String change = "{\"tenant\": \"loud\", \"source\": \"a:\\n\\tb\\u001b[2J\\u009b\\rc\"}";
    lab.run("apply -f " + lab.write("loud.json", change) + PATIENTLY).succeeded();
    assertThat(lab.run("get loud --source").succeeded())
        .isEqualTo("a:\n\tb\\u001b[2J\\u009b\\u000dc\n");
    assertThat(lab.run("get loud -o json").succeeded()).doesNotContain("\u009b");
    assertThat(lab.json("get loud").get("source").asText()).isEqualTo("a:\n\tb\u001b[2J\u009b\rc");
  }

  @Test
  void aSourceThatIsReadBackIsAppliedAsItWasOrRefused() throws IOException {
    String braces =
        "{tenant: again, endpoints: {a: {switch: leaf-1, port: 1, vlan: 77, address: 10.0.0.1}}}";
    lab.run("apply -f " + lab.write("no-ending", braces) + PATIENTLY).succeeded();
    Path plan = scratch.resolve("again.plan");
    lab.run("plan -f " + lab.write("again.yaml", "# odd\r" + braces) + " --save " + plan)
        .succeeded();
    lab.run("apply -f " + plan + PATIENTLY).succeeded();

    Path printed = lab.write("printed.yaml", lab.run("get again --source").succeeded());
    assertThat(lab.run("apply -f " + printed).exitedWith(NOT_SENT)).contains("odd line break");
  }

  @Test
  void aBackupThatOneControllerCannotMakeIsFetchedFromAnother(@TempDir Path safe)
      throws IOException {
    String first = lab.json("backup --to " + safe).get("controller").asText();
    var made = lab.json("backup");
    Path backups =
        Path.of(made.get("directory").asText())
            .resolve("../../../" + first + "/backups")
            .normalize();
    Path aside = Files.move(backups, backups.resolveSibling("aside"));
    Files.createFile(backups);
    try {
      var fetched = lab.json("backup --to " + safe);

      assertThat(fetched.get("controller").asText()).isNotEqualTo(first);
      lab.run("backup --verify " + fetched.get("file").asText()).succeeded();
    } finally {
      Files.delete(backups);
      Files.move(aside, backups);
    }
  }

  private static int shardsOf(String controller) {
    return (int)
        lab.json("cluster status")
            .get("shardOwners")
            .valueStream()
            .filter(owner -> owner.asText().equals(controller))
            .count();
  }

  /** The switches that a real frame crosses, which must be just what trace foretells. */
  private static String route(String packet) {
    JsonNode probed = lab.json("probe " + packet);
    assertThat(probed).isEqualTo(lab.json("trace " + packet));
    // A switch has a hop for each of its stages.
    return String.join(" ", probed.findValuesAsText("switch")).replaceAll("(\\S+)( \\1\\b)+", "$1");
  }

  private static String shop(String tenant, int vlan) throws IOException {
    return ExampleLab.example("shop.yaml")
        .replace("tenant: shop", "tenant: " + tenant)
        .replace("vlan: 10", "vlan: " + vlan);
  }

  /** Other switches' packets meet this change at leaf-4. */
  private static String withAnotherRouter(String shop) {
    return shop.replace("02:00:00:00:09:01", "02:00:00:00:09:02");
  }

  private static String follow(String line) {
    if (!line.startsWith("./hitless")) {
      var shell =
          new ProcessBuilder("sh", "-c", line)
              .directory(ExampleLab.EXAMPLES.resolve("..").toFile());
      return Finished.run(shell, scratch).succeeded();
    }
    List<String> words = Guide.commandsIn(line).getFirst();
    boolean commits = List.of("apply", "confirm", "rollback").contains(words.getFirst());
    return lab.run(
            words.getFirst() + (commits ? PATIENTLY : ""),
            words.stream().skip(1).toArray(String[]::new))
        .exitedWith(line.contains("--from office --to db") ? DROPPED : 0);
  }
}

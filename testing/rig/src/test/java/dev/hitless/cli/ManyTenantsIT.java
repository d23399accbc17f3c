package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.lab.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Folders of files, deletions, plans of the fabric and backups, on one real lab. Each test has
 * tenants of its own.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyTenantsIT {
  private static final int NOT_SENT = 1;
  private static final int REFUSED = 3;
  private static final int DROPPED = 5;
  private static final int PARTLY_DONE = 6;
  private static final int DIFFERS = 8;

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

  /** Six lines. */
  private static String network(String tenant, int vlan) {
    return """
        tenant: %s
        endpoints:
          a: {switch: leaf-1, port: 1, vlan: %d, address: 10.0.0.1, mac: "02:00:00:00:00:01"}
          b: {switch: leaf-2, port: 1, vlan: %<d, address: 10.0.0.2, mac: "02:00:00:00:00:02"}
        rules:
          - allow: {from: a, to: b, protocol: tcp, ports: 80}
        """
        .formatted(tenant, vlan);
  }

  private static Finished apply(Path path, String... flags) {
    return lab.run("apply --timeout 2m -f " + path, flags);
  }

  private static Finished browse(String tenant) {
    return lab.run("probe " + tenant + " --from a --to b --port 80");
  }

  private static JsonNode json(Finished run) throws IOException {
    return JsonFiles.MAPPER.readTree(run.out());
  }

  @Test
  void aFolderChangesOnlyTheTenantsThatDiffer(@TempDir Path folder) throws IOException {
    Files.createDirectories(folder.resolve("deep/.git"));
    Files.writeString(folder.resolve("deep/.git/not.yaml"), "[");
    Files.writeString(folder.resolve("README.md"), "[");
    for (int i = 0; i < 20; i++) {
      Files.writeString(
          folder.resolve(i < 10 ? i + ".yaml" : "deep/" + i + ".YML"), network("f" + i, 100 + i));
    }
    String plan = "plan --exit-code -f " + folder;

    assertThat(lab.run(plan).exitedWith(DIFFERS)).contains("f19 is new", "20 to change");
    assertThat(apply(folder).succeeded()).contains("20 tenants: 20 committed.");
    assertThat(lab.run(plan).succeeded()).isEqualTo("20 tenants: 20 unchanged.\n");
    browse("f3").succeeded();

    Files.writeString(folder.resolve("3.yaml"), network("f3", 103).replace("80", "443"));
    Files.writeString(folder.resolve("4.yaml"), network("f4", 104) + "# Ticket 17\n");
    assertThat(lab.run(plan).exitedWith(DIFFERS)).contains("f3 differs", "f4 differs");
    assertThat(apply(folder).succeeded()).contains("18 unchanged, 2 committed");
    browse("f3").exitedWith(DROPPED);
    assertThat(lab.run("get f4 --source").succeeded()).contains("Ticket 17");
    assertThat(json(apply(folder.resolve("5.yaml"), "-o=json")).get("unchanged").asBoolean())
        .isTrue();
    assertThat(lab.json("status f5").get("version").asInt()).isEqualTo(1);
    assertThat(apply(folder.resolve("5.yaml"), "--request-id=again").succeeded())
        .contains("version 2");
  }

  @Test
  void oneInvalidDocumentIsNamedByItsLineAndStopsAll() throws IOException {
    String both = network("d1", 201) + "---\n" + network("d2", 202);
    Path typo = lab.write("typo.yaml", both.replace("vlan: 202", "vlan: x"));
    Path stray =
        lab.write(
            "stray.yaml", both.replace("leaf-2, port: 1, vlan: 202", "leaf-9, port: 1, vlan: 202"));

    assertThat(apply(typo).exitedWith(NOT_SENT)).contains("typo.yaml:10:");
    assertThat(apply(stray).exitedWith(REFUSED)).contains("stray.yaml:11:", "Nothing has changed");
    assertThat(apply(lab.write("twice.yaml", both.replace("d2", "d1"))).exitedWith(NOT_SENT))
        .contains("twice.yaml:7 are both for");
    lab.run("status d1").exitedWith(REFUSED);

    Finished applied =
        apply(
            lab.write(
                "both.yaml", "\uFEFF# Ours\r\n---\r\n" + both.replace("\n", "\r\n") + "---\r\n"),
            "-o=json");
    assertThat(json(applied).findValuesAsText("result")).containsExactly("COMMITTED", "COMMITTED");
    browse("d2").succeeded();
  }

  @Test
  void aRefusalOfOneTenantLeavesTheOthersApplied() throws IOException {
    apply(lab.write("first.yaml", network("first", 211))).succeeded();
    Path both = lab.write("rivals.yaml", network("rival", 211) + "---\n" + network("other", 212));

    assertThat(apply(both).exitedWith(PARTLY_DONE)).contains("1 committed, 1 refused", "CONFLICT");
    browse("other").succeeded();

    apply(lab.write("over.yaml", network("rival", 211) + "---\n" + network("first", 213)))
        .succeeded();
    browse("rival").succeeded();
  }

  @Test
  void theFileInForceIsCommittedAgainIfAnotherWaits(@TempDir Path folder) throws IOException {
    Path good = Files.writeString(folder.resolve("good.yaml"), network("revert", 241));
    Path bad = lab.write("bad.yaml", network("revert", 241).replace("leaf-2", "leaf-3"));
    apply(good).succeeded();
    lab.signalAgent("STOP", "leaf-3");
    var waiting = CompletableFuture.supplyAsync(() -> apply(bad, "--request-id=bad"));
    List<CompletableFuture<Finished>> reverts;
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> lab.run("queue revert").out().contains("bad"));
      reverts =
          Stream.of(good, folder)
              .map(
                  each ->
                      CompletableFuture.supplyAsync(
                          () -> apply(each), task -> Thread.ofVirtual().start(task)))
              .toList();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  reverts.stream().filter(CompletableFuture::isDone).count()
                          + lab.json("queue revert").get("commits").size()
                      == 3);
    } finally {
      lab.signalAgent("CONT", "leaf-3");
    }

    waiting.join().succeeded();
    assertThat(reverts)
        .allSatisfy(each -> assertThat(each.join().succeeded()).doesNotContain("unchanged"));
  }

  @Test
  void aSourceWithAnotherTenantsDocumentIsNotPrinted() throws IOException {
    var change =
        Map.of("tenant", "sly", "source", network("sly", 221) + "---\n" + network("victim", 222));
    apply(
            lab.write(
                "sly.json",
                JsonFiles.MAPPER
                    .writeValueAsString(change)
                    .replace("endpoints", "\\u0065ndpoints")))
        .succeeded();

    assertThat(lab.run("get sly --source").exitedWith(REFUSED)).doesNotContain("victim");
  }

  @Test
  void aDeletedTenantIsGoneUntilItIsRolledBackOrAppliedAgain() throws IOException {
    Path file = lab.write("gone.yaml", network("gone", 231));
    apply(file).succeeded();
    lab.run("delete gome").exitedWith(REFUSED);

    lab.run("delete gone --timeout 2m --confirm-within 1s").succeeded();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> lab.json("status gone").get("inForceVersion").asInt() == 3);
    assertThat(lab.run("get").succeeded()).contains("gone");
    browse("gone").succeeded();

    lab.run("delete gone --timeout 2m --confirm-within 10m").succeeded();
    lab.run("confirm gone --timeout 2m --wait collected").succeeded();
    assertThat(lab.run("get").succeeded()).doesNotContain("gone");
    assertThat(lab.json("get gone").get("deleted").asBoolean()).isTrue();
    assertThat(lab.run("switch show leaf-1").succeeded()).doesNotContain("gone");

    lab.run("rollback gone --timeout 2m").succeeded();
    browse("gone").succeeded();
    lab.run("delete gone --timeout 2m").succeeded();
    assertThat(apply(file).succeeded()).contains("version 8");
    assertThat(lab.run("get").succeeded()).contains("gone");
    browse("gone").succeeded();
  }

  @Test
  void aDeletedTenantThatWasEmptyIsRolledBackToo() throws IOException {
    apply(lab.write("nil.json", "{\"tenant\": \"nil\"}")).succeeded();
    lab.run("delete nil --timeout 2m").succeeded();
    lab.run("delete nil --timeout 2m").succeeded();

    String first = lab.run("rollback nil --timeout 2m --request-id revive").succeeded();
    assertThat(lab.run("rollback nil --timeout 2m --request-id revive").succeeded())
        .isEqualTo(first);

    assertThat(lab.json("get nil").path("deleted").asBoolean()).isFalse();
    lab.run("delete nil --timeout 2m").succeeded();
  }

  @Test
  void anOutdatedFabricFileRemovesNothingUnasked() {
    String file = " -f " + ExampleLab.EXAMPLES.resolve("fabric.json");
    lab.run("fabric drain fw-2").succeeded();
    assertThat(lab.run("fabric apply" + file).exitedWith(REFUSED))
        .contains("~ switch fw-2", "--yes");
    lab.run("fabric undrain fw-2").succeeded();
    lab.run("fabric add rack-9 --capacity 100").succeeded();

    assertThat(lab.run("fabric apply" + file).exitedWith(REFUSED)).contains("- switch rack-9");
    assertThat(lab.json("fabric plan" + file).get(0).asText()).isEqualTo("- switch rack-9");
    lab.run("fabric apply --yes" + file).succeeded();
    assertThat(lab.run("fabric plan" + file).succeeded()).contains("No differences");
  }

  @Test
  void fetchedBackupsLeaveTheControllerAndDamageToThemShows(@TempDir Path folder)
      throws IOException {
    Path other = Files.writeString(folder.resolve("notes.zip"), "not a backup");
    var files = new ArrayList<Path>();
    for (int i = 0; i < 3; i++) {
      files.add(Path.of(lab.json("backup --keep 2 --to " + folder).get("file").asText()));
    }

    try (Stream<Path> kept = Files.list(folder)) {
      assertThat(kept).containsExactlyInAnyOrder(other, files.get(1), files.get(2));
    }
    var left =
        new ProcessBuilder(
            "find", scratch.toString(), "-ignore_readdir_race", "-path", "*/backups/*");
    assertThat(Finished.run(left, scratch).out().lines())
        .isNotEmpty()
        .allMatch(each -> each.endsWith("/last-fetched"));
    lab.run("backup --verify " + files.get(2)).succeeded();
    assertThat(lab.run("backup --to " + other).exitedWith(NOT_SENT)).contains("exists");

    byte[] whole = Files.readAllBytes(files.get(2));
    byte[] flipped = whole.clone();
    Arrays.fill(flipped, whole.length / 2, whole.length / 2 + 200, (byte) 1);
    for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length - 30), new byte[0])) {
      assertThat(lab.run("backup --verify " + Files.write(other, damaged)).exitedWith(NOT_SENT))
          .contains("is damaged");
    }
  }

  @Test
  void everyErrorIsJsonIfThatIsAskedFor() throws IOException {
    Map<String, String> reasons =
        Map.of(
            "get nobody",
            "NOT_FOUND",
            "apply -f nowhere.yaml",
            "INVALID",
            "apply --nonsense",
            "INVALID",
            "fabric remove leaf-77",
            "INVALID",
            "switch show leaf-77",
            "NOT_FOUND");

    for (var each : reasons.entrySet()) {
      assertThat(json(lab.run(each.getKey() + " -o json")).path("reason").asText())
          .as(each.getKey())
          .isEqualTo(each.getValue());
    }
  }

  @Test
  void aFolderThatIsRepeatedUnderItsIdUndoesNoLaterCommit(@TempDir Path folder) throws IOException {
    apply(Files.writeString(folder.resolve("job.yaml"), network("job", 251))).succeeded();
    apply(folder, "--request-id=deploy-17").succeeded();
    apply(lab.write("fix.yaml", network("job", 251).replace("80", "443"))).succeeded();

    apply(folder, "--request-id=deploy-17").succeeded();

    browse("job").exitedWith(DROPPED);
  }

  @Test
  void aFolderThatIsRepeatedUnderAMadeUpIdUndoesNoLaterCommit(@TempDir Path folder)
      throws IOException {
    apply(Files.writeString(folder.resolve("idle.yaml"), network("idle", 281))).succeeded();
    Files.writeString(folder.resolve("fresh.yaml"), network("fresh", 282));
    apply(folder).succeeded();
    String madeUp = lab.json("history fresh").at("/versions/0/requestId").asText();
    // The id of such a run whose commit never arrived.
    String unsent = new UUID(0, 0) + madeUp.substring(36);
    apply(lab.write("fix.yaml", network("idle", 281).replace("80", "443"))).succeeded();

    assertThat(apply(folder, "--request-id=" + madeUp).exitedWith(PARTLY_DONE))
        .contains("fresh: version 1", "may have been unchanged");

    browse("idle").exitedWith(DROPPED);
    apply(folder, "--request-id=" + unsent).exitedWith(REFUSED);
    apply(folder.resolve("idle.yaml")).succeeded();
    Files.writeString(folder.resolve("fresh.yaml"), network("fresh", 283));
    assertThat(apply(folder, "--request-id=" + unsent).succeeded()).contains("fresh: version 2");
  }

  @Test
  void aChangeInAFolderKeepsItsOwnIdUnderTheAdvisedOne(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("own.json"), "{\"tenant\": \"own\", \"requestId\": \"ticket\"}");
    apply(folder).succeeded();
    apply(lab.write("own.yaml", network("own", 252))).succeeded();

    assertThat(apply(folder, "--request-id=advised").succeeded()).contains("own: version 1");
  }

  @Test
  void aRepeatedFolderGetsItsOutcomeThoughItIsInvalidByNow(@TempDir Path folder)
      throws IOException {
    Files.writeString(folder.resolve("was.yaml"), network("was", 253) + "paths: {through: fw-1}");
    apply(folder, "--request-id=first").succeeded();
    apply(lab.write("was.yaml", network("was", 253))).succeeded();
    lab.run("fabric drain fw-1").succeeded();
    try {
      assertThat(apply(folder, "--request-id=first").succeeded()).contains("was: version 1");
    } finally {
      lab.run("fabric undrain fw-1").succeeded();
    }
  }

  @Test
  void aFileThatWasMadeInvalidStopsItsFolderUnderAUsedId(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("spoilt.yaml"), network("spoilt", 291));
    apply(folder, "--request-id=used").succeeded();
    Files.writeString(
        folder.resolve("spoilt.yaml"), network("spoilt", 291).replace("leaf-2", "leaf-99"));
    Files.writeString(folder.resolve("joiner.yaml"), network("joiner", 292));

    assertThat(apply(folder, "--request-id=used").exitedWith(REFUSED)).contains("leaf-99");
    lab.run("get joiner").exitedWith(REFUSED);
  }

  @Test
  void eachTenantOfAFolderMayMakeWayForTheNext(@TempDir Path folder) throws IOException {
    for (int shift = 0; shift <= 1; shift++) {
      for (int i = 0; i < 5; i++) {
        Files.writeString(folder.resolve(i + ".yaml"), network("chain" + i, 260 + i + shift));
      }
      assertThat(apply(folder).succeeded()).contains("5 committed");
    }
  }

  @Test
  void aCopyDoesNotUndoAFileThatWasReadAsJson() throws IOException {
    apply(lab.write("copied.yaml", network("copied", 271))).succeeded();
    Path mine =
        lab.write(
            "mine.yaml", lab.run("get copied --source").out().replace("ports: 80", "ports: 81"));
    apply(mine).succeeded();
    String theirs = lab.json("get copied").get("source").asText();
    apply(lab.write("theirs.yaml", theirs.replace("ports: 81", "ports: 82"))).succeeded();

    assertThat(apply(mine).exitedWith(REFUSED)).contains("another file since");
  }

  @Test
  void onlyACurrentCopyBringsADeletedTenantBack() throws IOException {
    apply(lab.write("ended.yaml", network("ended", 272))).succeeded();
    Path outdated = lab.write("outdated.yaml", lab.run("get ended --source").out());
    apply(lab.write("ended.yaml", network("ended", 272).replace("80", "443"))).succeeded();
    Path current = lab.write("current.yaml", lab.run("get ended --source").out());
    lab.run("delete ended --timeout 2m").succeeded();

    assertThat(apply(outdated).exitedWith(REFUSED)).contains("another file since");
    apply(current).succeeded();
  }

  @Test
  void aRollbackIsRepeatedThoughADrainHasBegunOrEnded() throws IOException {
    String file = network("again", 273) + "paths: {explicit: true}";
    apply(lab.write("again.yaml", file)).succeeded();
    apply(lab.write("again.yaml", file.replace("80", "443"))).succeeded();
    String spine = lab.run("get again").succeeded().contains("spine-1") ? "spine-1" : "spine-2";
    String rollback = "rollback again --timeout 2m --to %d --request-id to-%<d";
    lab.run(rollback.formatted(1)).succeeded();
    lab.run("fabric drain " + spine).succeeded();
    try {
      assertThat(lab.run(rollback.formatted(1)).succeeded()).contains("version 3");
      lab.run(rollback.formatted(2)).succeeded();
    } finally {
      lab.run("fabric undrain " + spine).succeeded();
    }
    assertThat(lab.run(rollback.formatted(2)).succeeded()).contains("version 4");
    lab.run("rollback again --to 1 --request-id to-2").exitedWith(REFUSED);
  }

  @Test
  void aRollbackToAVersionWithABlockIsNoRepeatOfOneWithout() throws IOException {
    apply(lab.write("twice.yaml", network("twice", 274) + "paths: {explicit: true}")).succeeded();
    addDrop("twice", 3000);
    String spine = lab.run("get twice").succeeded().contains("spine-1") ? "spine-1" : "spine-2";
    lab.run("fabric drain " + spine).succeeded();
    try {
      lab.run("rollback twice --timeout 2m --to 1 --request-id job").succeeded();
      lab.run("rollback twice --timeout 2m --to 2 --request-id job").exitedWith(REFUSED);
    } finally {
      lab.run("fabric undrain " + spine).succeeded();
    }
  }

  private static void addDrop(String tenant, int priority) throws IOException {
    String change =
        """
        {"tenant": "%s", "put": {"rules": [
          {"switch": "leaf-1", "priority": %d, "match": {"ipProto": 17}, "action": {"drop": true}}]}}
        """;
    apply(lab.write("drop.json", change.formatted(tenant, priority))).succeeded();
  }

  @Test
  void anInvalidFileStopsItsFolderThoughItWouldAlsoUndoAChange(@TempDir Path folder)
      throws IOException {
    String file = network("edited", 275);
    apply(lab.write("edited.yaml", file)).succeeded();
    addDrop("edited", 1900);
    Files.writeString(folder.resolve("edited.yaml"), file.replace("leaf-2", "leaf-99"));
    Files.writeString(folder.resolve("beside.yaml"), network("beside", 276));

    assertThat(apply(folder).code()).isEqualTo(REFUSED);

    Files.delete(folder.resolve("edited.yaml"));
    Files.writeString(
        folder.resolve("edited.json"),
        """
        {"tenant": "edited", "baseVersion": 1, "put": {"rules": [
          {"switch": "leaf-99", "priority": 1, "match": {}, "action": {"drop": true}}]}}
        """);
    assertThat(apply(folder).code()).isEqualTo(REFUSED);
    lab.run("get beside").exitedWith(REFUSED);
  }

  @Test
  void aCopyCanBeEditedAgainAfterItsConfirmation() throws IOException {
    apply(lab.write("kept.yaml", network("confirmed", 277))).succeeded();
    String copy = lab.run("get confirmed --source").out();
    apply(lab.write("kept.yaml", copy.replace("ports: 80", "ports: 81")), "--confirm-within=10m")
        .succeeded();
    lab.run("confirm confirmed --timeout 2m").succeeded();

    apply(lab.write("kept.yaml", copy.replace("ports: 80", "ports: 82"))).succeeded();
  }

  @Test
  void aTenantWhoseReturnIsRolledBackIsDeletedAgain() throws IOException {
    Path file = lab.write("ghost.yaml", network("ghost", 278));
    apply(file).succeeded();
    lab.run("delete ghost --timeout 2m --confirm-within 10m").succeeded();
    lab.run("confirm ghost --timeout 2m").succeeded();

    apply(file, "--confirm-within=1s").succeeded();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> lab.json("get ghost").get("version").asInt() == 5);
    assertThat(lab.run("get").succeeded()).doesNotContain("ghost");

    apply(file).succeeded();
    lab.run("rollback ghost --timeout 2m").succeeded();
    assertThat(lab.run("get").succeeded()).doesNotContain("ghost");
  }

  @Test
  void anInvalidFileStopsItsFolderThoughItAlsoLacksRoom(@TempDir Path folder) throws IOException {
    int capacity = lab.json("switch show leaf-1").get("capacity").asInt();
    String rule = "{'switch': 'leaf-1', 'priority': 1, 'match': {%s}, 'action': {'drop': true}}";
    var rules =
        new StringBuilder(
            rule.formatted("'ipSrc': '10.0.0.1'").replace("'drop': true", "'output': 49"));
    for (int n = 0; n < capacity; n++) {
      rules
          .append(',')
          .append(
              rule.formatted("'ipDst': '11.%d.%d.%d'".formatted(n >> 16, (n >> 8) & 255, n & 255)));
    }
    Files.writeString(
        folder.resolve("crowded.json"),
        "{'tenant': 'crowded', 'put': {'rules': [%s]}}".formatted(rules).replace('\'', '"'));
    Files.writeString(folder.resolve("bystander.yaml"), network("bystander", 279));

    assertThat(apply(folder).code()).isEqualTo(REFUSED);

    lab.run("get bystander").exitedWith(REFUSED);
  }
}

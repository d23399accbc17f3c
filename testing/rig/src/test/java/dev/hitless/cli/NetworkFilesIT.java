package dev.hitless.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Network files beside drains and blocks, on one real lab. Each test has tenants of its own. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NetworkFilesIT {
  private static final Duration LONG = Duration.ofMinutes(2);
  private static final int REFUSED = 3;
  private static final int DROPPED = 5;
  private static final int DIFFERS = 8;
  private static final String BLOCK =
      """
      {"tenant": "%s", "%s": {"rules": [{"switch": "%s", "priority": 60000,
        "match": {"ipProto": 6, "dstPort": 80}, "action": {"drop": true}}]}}
      """;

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

  private static Finished apply(String text, String... flags) throws IOException {
    Path file = Files.writeString(Files.createTempFile(scratch, "file", ""), text);
    return lab.run("apply --timeout 2m -f " + file, flags);
  }

  private static String shop(String tenant, int vlan) throws IOException {
    return ExampleLab.example("shop.yaml")
        .replace("tenant: shop", "tenant: " + tenant)
        .replace("vlan: 10", "vlan: " + vlan);
  }

  private static Finished browse(String tenant) {
    return lab.run("probe " + tenant + " --from office --to web-1 --port 80");
  }

  @Test
  void aCopyUndoesNoFileThatFollowedIt() throws IOException {
    String file = shop("copied", 41);
    apply(file).succeeded();
    String copy = lab.run("get copied --source").succeeded();
    apply(copy, "--request-id=drain").succeeded();
    apply(file.replace("[80, 443]", "443")).succeeded();

    assertThat(apply(copy).exitedWith(REFUSED)).contains("another file since", "--overwrite");
    assertThat(apply(copy, "--request-id=drain").succeeded()).contains("version 2");
    browse("copied").exitedWith(DROPPED);

    apply(lab.run("get copied --source --version 1").succeeded()).succeeded();
    browse("copied").succeeded();
  }

  @Test
  void aPlanListsOverAThousandRulesOnlyOnRequest() throws IOException {
    var file =
        new StringBuilder("tenant: crowd\nrules: [allow: {from: all, to: all}]\nendpoints:\n");
    for (int host = 1; host <= 150; host++) {
      file.append(
          "  m%d: {switch: leaf-%d, port: 3, vlan: %d, address: 10.0.%d.1, groups: [all]}\n"
              .formatted(host, 1 + host % 4, 1_000 + host, host));
    }
    String plan = "plan -f " + lab.write("crowd.yaml", file.toString());

    assertThat(lab.run(plan, "--exit-code").exitedWith(DIFFERS)).contains("would make a change");
    assertThat(lab.run(plan).succeeded()).contains("add --all").doesNotContain("10.0.150.1");
    assertThat(lab.run(plan, "--all").succeeded()).contains("10.0.150.1");
    assertThat(lab.json(plan).at("/plan/difference/put/attachments")).hasSize(150);
  }

  @Test
  void aBlockAndItsFileBothStay() throws IOException {
    String file = shop("blocked", 42);
    apply(file).succeeded();
    apply(BLOCK.formatted("blocked", "put", "leaf-4")).succeeded();
    browse("blocked").exitedWith(DROPPED);

    apply(lab.run("get blocked --source").succeeded()).succeeded();
    assertThat(apply(file).err()).contains("keeps what blocks");
    browse("blocked").exitedWith(DROPPED);

    apply(BLOCK.formatted("blocked", "delete", "leaf-4")).succeeded();
    apply(file).succeeded();
    browse("blocked").succeeded();
  }

  @Test
  void aFileThatWasRolledBackIsNotTheTenantsFile() throws IOException {
    String file = shop("regret", 49);
    String moved = file.replace("leaf-1, port: 1", "leaf-1, port: 2");
    apply(file).succeeded();
    apply(BLOCK.formatted("regret", "put", "leaf-4")).succeeded();

    apply(moved).succeeded();
    lab.run("rollback regret --timeout 2m").succeeded();
    assertThat(lab.run("get regret --source").succeeded()).startsWith(file);

    apply(moved, "--confirm-within=1s").succeeded();
    await().atMost(LONG).until(() -> lab.json("status regret").get("version").asInt() == 6);
    assertThat(lab.run("get regret --source").succeeded()).startsWith(file);

    apply(file).succeeded();
    browse("regret").exitedWith(DROPPED);
  }

  @Test
  void aChangeIsNotTakenForAFileBecauseItHasASource() throws IOException {
    String file = shop("ticket", 50);
    apply(file).succeeded();
    apply(
            BLOCK
                .formatted("ticket", "source\": \"ticket 4711\", \"put", "leaf-4")
                .replace("60000", "1500"))
        .succeeded();

    assertThat(apply(file).exitedWith(REFUSED)).contains("came from no network file");
    assertThat(lab.run("get ticket --source").succeeded()).startsWith(file);
  }

  @Test
  void aBlockThatLandsWhileAFileWaitsIsNotLifted() throws IOException {
    String file = shop("raced", 43);
    apply(file).succeeded();
    Path moved = lab.write("raced.yaml", file.replace("leaf-3, port: 1", "fw-2, port: 1"));
    CompletableFuture<Finished> waiting;
    lab.signalAgent("STOP", "fw-2");
    try {
      await().atMost(LONG).until(() -> lab.run("switch list --unreachable").out().contains("fw-2"));
      waiting =
          CompletableFuture.supplyAsync(
              () -> lab.run("apply --timeout 2m --request-id move -f " + moved));
      await().atMost(LONG).until(() -> lab.run("queue raced").out().contains("move"));
      apply(BLOCK.formatted("raced", "put", "leaf-4").replace("80", "443")).succeeded();
    } finally {
      lab.signalAgent("CONT", "fw-2");
    }

    assertThat(waiting.join().succeeded()).contains("version 3");
    assertThat(waiting.join().err()).contains("keeps what blocks");
    lab.run("probe raced --from office --to web-1 --port 443").exitedWith(DROPPED);
  }

  @Test
  void aDrainingLeafTakesDeniesAndLosesItsHostsOneByOne() throws IOException {
    String file = shop("leaving", 44);
    String both = file.replace("leaf-2, port: 1", "leaf-1, port: 2");
    apply(both).succeeded();
    lab.run("fabric drain leaf-1").succeeded();
    try {
      apply(both.replace("[80, 443]", "443")).succeeded();
      browse("leaving").exitedWith(DROPPED);
      apply(file).succeeded();
      browse("leaving").succeeded();
      apply(BLOCK.formatted("leaving", "put", "leaf-1")).succeeded();
      browse("leaving").exitedWith(DROPPED);
    } finally {
      lab.run("fabric undrain leaf-1").succeeded();
    }
  }

  @Test
  void aRollbackGoesAroundASpineThatHasBeenDrainedSince() throws IOException {
    String file =
        shop("back", 47)
            .replace("replies: true", "replies: stateless")
            .concat("paths: {explicit: true}\n");
    apply(file).succeeded();
    String packet = "trace back --from office --to web-1 --port 80";
    String spine = lab.json(packet).get("hops").get(1).get("switch").asText();
    lab.run("fabric drain " + spine).succeeded();
    try {
      apply(file.replace("[80, 443]", "443")).succeeded();
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(lab.run("rollback back --timeout 2m --request-id undo").succeeded())
            .contains("version 3");
      }
      assertThat(browse("back").succeeded()).doesNotContain(spine);
    } finally {
      lab.run("fabric undrain " + spine).succeeded();
    }
  }

  @Test
  void aRollbackUndoesOnlyTheLastFileThoughItsPathsMustStay() throws IOException {
    String file = shop("avoiding", 81).concat("paths: {explicit: true}\n");
    String closed = file.replace("[80, 443]", "443");
    apply(file).succeeded();
    apply(closed).succeeded();
    String packet = "trace avoiding --from office --to web-1 --port 443";
    String spine =
        lab.json(packet).findValuesAsText("switch").stream()
            .filter(id -> id.startsWith("spine"))
            .findFirst()
            .orElseThrow();
    lab.run("fabric drain " + spine).succeeded();
    try {
      apply(closed.replace("explicit: true", "avoid: [" + spine + "]")).succeeded();

      lab.run("rollback avoiding --timeout 2m").succeeded();

      browse("avoiding").exitedWith(DROPPED);
      assertThat(lab.run("get avoiding --source").succeeded()).startsWith(closed);
    } finally {
      lab.run("fabric undrain " + spine).succeeded();
    }
  }

  @Test
  void aNewFileConfirmsButNotOneThatMayBeARepeat() throws IOException {
    String file = shop("window", 82);
    apply(file, "--confirm-within=10m").succeeded();
    Path next = lab.write("window.yaml", file.replace("[80, 443]", "443"));

    assertThat(lab.run("apply --timeout 1s --request-id old -f " + next).code()).isNotZero();
    assertThat(lab.json("status window").has("confirmBy")).isTrue();

    String id = lab.json("apply --timeout 2m -f " + next).get("requestId").asText();
    assertThat(lab.json("status window").has("confirmBy")).isFalse();
    assertThat(lab.run("apply --timeout 2m -f " + next, "--request-id", id).succeeded())
        .contains("version 2");
  }

  @Test
  void aRollbackAfterADrainUndoesTheChangeBeforeIt() throws IOException {
    String file = shop("moved", 61).concat("paths: {explicit: true}\n");
    apply(file).succeeded();
    apply(BLOCK.formatted("moved", "put", "leaf-1").replace("80", "23")).succeeded();
    String packet = "trace moved --from office --to web-1 --port 80";
    for (boolean isMovedByHand : List.of(false, true)) {
      String spine =
          lab.json(packet).findValuesAsText("switch").stream()
              .filter(id -> id.startsWith("spine"))
              .findFirst()
              .orElseThrow();
      String mistake = file.replace("[80, 443]", "443");
      apply(mistake).succeeded();
      try {
        if (isMovedByHand) {
          lab.run("fabric drain " + spine).succeeded();
          apply(mistake).succeeded();
        } else {
          // Other tests' tenants may be left there.
          lab.run("fabric drain --wait --timeout 2m " + spine);
        }
        assertThat(lab.run("get moved").succeeded()).doesNotContain(spine);

        lab.run("rollback moved --timeout 2m").succeeded();

        assertThat(browse("moved").succeeded()).doesNotContain(spine);
        assertThat(lab.run("get moved").succeeded()).contains("60000");
      } finally {
        lab.run("fabric undrain " + spine).succeeded();
      }
    }
  }

  @Test
  void groupsDecideAboutRealFramesAndTraceNamesTheLine() throws IOException {
    String file = ExampleLab.example("tiers.yaml");
    Path plan = scratch.resolve("tiers.plan");
    assertThat(lab.run("plan --save " + plan + " -f " + lab.write("tiers.yaml", file)).succeeded())
        .contains("Flow entries: ");
    lab.run("apply --timeout 2m -f " + plan).succeeded();
    String ssh = " tiers --from internet --to db-1 --port 22 --src 198.51.100.";

    assertThat(lab.json("probe" + ssh + 9)).isEqualTo(lab.json("trace" + ssh + 9));
    assertThat(lab.run("trace" + ssh + 9).succeeded())
        .contains("Line 17 of its network file allows it");
    lab.run("probe" + ssh + 250).exitedWith(DROPPED);
    lab.run("probe tiers --from web-2 --to app-1 --port 32767").succeeded();

    apply(file.replace("quarantine: []", "quarantine: [web-2]")).succeeded();
    lab.run("probe tiers --from web-2 --to app-1 --port 32767").exitedWith(DROPPED);
  }

  @Test
  void aSwitchShowsAllItsTenants() throws IOException {
    for (int i = 0; i < 12; i++) {
      apply(BLOCK.formatted("many-" + i, "put", "fw-1")).succeeded();
    }

    assertThat(
            lab.run("switch show fw-1")
                .succeeded()
                .lines()
                .filter(line -> line.startsWith("many-")))
        .hasSize(12);
  }

  @Test
  void traceFollowsWhatOpensAConnection() throws IOException {
    apply(
            shop("traced", 45)
                .replace("replies: true", "replies: stateless")
                .replace("protocol: tcp, ports: 5432, ", "protocol: tcp, "))
        .succeeded();
    String back = "trace traced --from db --to web-1 --port 22";

    lab.run(back).exitedWith(DROPPED);
    assertThat(lab.run(back + " --no-syn").err()).contains("only as a reply");
  }

  @Test
  void repliesIncludeFragmentationNeeded() throws IOException {
    apply(
            shop("mtu", 48)
                .replace("replies: true", "replies: stateless")
                .replace("protocol: icmp", "protocol: 47"))
        .succeeded();

    for (String command : List.of("trace", "probe")) {
      String icmp = command + " mtu --from office --to web-1";
      lab.run(icmp + " --icmp-type 3 --icmp-code 4").succeeded();
      lab.run(icmp).exitedWith(DROPPED);
    }
  }

  @Test
  void traceKnowsOfALinkThatIsCut() throws IOException {
    apply(
            shop("cut", 46)
                .replace("replies: true", "replies: stateless")
                .concat("paths: {explicit: true}\n"))
        .succeeded();
    String trace = "trace cut --from web-1 --to db --port 5432";
    String port = lab.json(trace).get("hops").get(0).get("action").asText().replaceAll("\\D", "");

    HeldFault cut = lab.hold("'do':'cutLink','switch':'leaf-1','port':" + port);
    try {
      await().atMost(LONG).until(() -> lab.run(trace).code() == DROPPED);
      assertThat(lab.run(trace).out()).contains("its link on port " + port);
    } finally {
      cut.end();
    }
    await().atMost(LONG).until(() -> lab.run(trace).code() == 0);
  }

  @Test
  void aChangeIsReadAsWindowsSavesIt() throws IOException {
    String change = BLOCK.formatted("saved", "put", "fw-1");

    apply("\uFEFF" + change).succeeded();
    lab.run("plan -f " + Files.writeString(scratch.resolve("wide.json"), change, UTF_16))
        .succeeded();
  }
}

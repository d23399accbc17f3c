package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Switches go dark, pause or are taken out, judged by real frames. The office is on leaf-4. */
class IsolationIT {
  /** Its own rules lead to leaf-4, whatever becomes of the underlay's routes. */
  private static final String PINNED =
      """
      tenant: pinned
      paths: {explicit: true}
      endpoints:
        a: {switch: leaf-1, port: 1, vlan: 77, address: 10.0.0.1, mac: "02:00:00:00:77:01"}
        b: {switch: leaf-4, port: 1, vlan: 77, address: 10.0.0.2, mac: "02:00:00:00:77:02"}
      rules: [allow: {from: a, to: b}]
      """;

  private static final String INTO_LEAF_4 = "probe pinned --from a --to b --port 80";

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int DROPPED = 5;
  private static final int PARTLY_DONE = 6;

  @TempDir private Path scratch;

  @ParameterizedTest
  @ValueSource(strings = {"builtin", "ovs"})
  void commitsGoOnWithoutADarkLeafAndSpineWhichReturnWithThem(String dataplane) throws IOException {
    try (var lab = start(dataplane)) {
      HeldFault dark = hold(lab, "rebootSwitches", "leaf-4", "spine-2");
      // The line of unreachable switches names both before either is isolated.
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(lab.run("status").out()).containsPattern("Isolated.*leaf-4, spine-2"));
      awaitShown(lab, "switch show leaf-4", "since it went dark");

      assertThat(apply(lab, withPort(8080).replace("leaf-4, port: 1", "leaf-4, port: 2")))
          .contains("leaf-4");
      assertThat(lab.json("status shop").path("inForceVersion").asInt()).isEqualTo(1);
      lab.run("probe shop --from web-1 --to db --port 5432").succeeded();
      lab.run("guard add worm --protocol tcp --ports 443 --timeout 1s").exitedWith(PARTLY_DONE);
      assertThat(lab.run("guard status worm").succeeded()).contains("leaf-4", "spine-2");

      dark.end();
      awaitDelivery(lab, 8080);
      browse(lab, 80).exitedWith(DROPPED);
      browse(lab, 443).exitedWith(DROPPED);
      await().atMost(PATIENCE).until(() -> !lab.run("status").out().contains("Isolated"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"builtin", "ovs"})
  void aPauseIsolatesNothingAndALongerOneEndsWithTheTablesPutRight(String dataplane)
      throws IOException {
    try (var lab = start(dataplane)) {
      String pause = "{\"do\":\"pauseSwitches\",\"switches\":[\"leaf-4\"],\"forMs\":9000}";
      var paused = CompletableFuture.runAsync(() -> lab.fault(pause), Thread::startVirtualThread);
      await()
          .during(Duration.ofSeconds(15))
          .atMost(PATIENCE)
          .failFast(() -> lab.run("status").out().contains("Isolated"))
          .until(paused::isDone);
      browse(lab, 80).succeeded();

      HeldFault longer = hold(lab, "pauseSwitches", "leaf-4");
      awaitShown(lab, "status", "Isolated");
      apply(lab, withPort(8080));
      longer.end();

      awaitDelivery(lab, 8080);
      browse(lab, 80).exitedWith(DROPPED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"builtin", "ovs"})
  void oneCommandTakesASwitchOutForItsReboot(String dataplane) throws IOException {
    try (var lab = start(dataplane)) {
      assertThat(lab.run("switch isolate leaf-4").succeeded()).contains("can be rebooted");
      browse(lab, 80).exitedWith(DROPPED);
      lab.run("switch return leaf-4").succeeded();
      awaitDelivery(lab, 80);

      lab.run("switch isolate leaf-4").succeeded();
      HeldFault off = hold(lab, "rebootSwitches", "leaf-4");
      awaitShown(lab, "switch list --unreachable", "leaf-4");
      apply(lab, withPort(8080).replace("10.0.9.0/24", "10.0.8.0/24"));

      off.end();
      awaitDelivery(lab, 8080);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"builtin", "ovs"})
  void aDenyHoldsAgainstAMachineBehindAMuteEdgeIfItsCallerAsks(String dataplane)
      throws IOException {
    try (var lab = start(dataplane)) {
      lab.run("apply --timeout 2m -f " + lab.write("pinned.yaml", PINNED)).succeeded();
      HeldFault mute = hold(lab, "killAgents", "leaf-4");
      awaitShown(lab, "switch list --unreachable", "leaf-4");
      assertThat(apply(lab, withPort(8080))).contains("leaf-4");
      browse(lab, 80).succeeded();
      lab.run(INTO_LEAF_4).succeeded();

      assertThat(lab.run("apply --isolate-silent -f " + scratch.resolve("shop.yaml")).succeeded())
          .contains("no packet leaves there: leaf-4");
      browse(lab, 80).exitedWith(DROPPED);
      lab.run(INTO_LEAF_4).exitedWith(DROPPED);

      mute.end();
      awaitDelivery(lab, 8080);
      browse(lab, 80).exitedWith(DROPPED);
    }
  }

  private ExampleLab start(String dataplane) throws IOException {
    var lab = new ExampleLab(scratch, " --dataplane " + dataplane);
    apply(lab, ExampleLab.example("shop.yaml"));
    browse(lab, 80).succeeded();
    return lab;
  }

  private static String withPort(int port) throws IOException {
    return ExampleLab.example("shop.yaml").replace("[80, 443]", "[443, " + port + "]");
  }

  private static String apply(ExampleLab lab, String file) throws IOException {
    return lab.run("apply --timeout 2m -f " + lab.write("shop.yaml", file)).succeeded();
  }

  private static Finished browse(ExampleLab lab, int port) {
    return lab.run("probe shop --from office --to web-1 --port " + port);
  }

  private static void awaitDelivery(ExampleLab lab, int port) {
    await().atMost(PATIENCE).untilAsserted(() -> browse(lab, port).succeeded());
  }

  private static void awaitShown(ExampleLab lab, String command, String... texts) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(lab.run(command).out()).contains(texts));
  }

  private static HeldFault hold(ExampleLab lab, String verb, String... switches)
      throws IOException {
    return lab.hold("'do':'%s','switches':['%s']".formatted(verb, String.join("','", switches)));
  }
}

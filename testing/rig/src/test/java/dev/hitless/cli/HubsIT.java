package dev.hitless.cli;

import static dev.hitless.cli.SteppedLab.becoming;
import static dev.hitless.cli.SteppedLab.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.layout.Halls;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.workload.Workload;
import dev.hitless.trust.Endorsement;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.api.GetSwitchRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.SwitchStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two halls of one switch, each with two hubs: hub-1 and hub-2 in the east. */
class HubsIT {
  private static final List<String> BOTH = List.of("a", "b");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  private SteppedLab stepped;
  private Lab lab;
  private Supervisor supervisor;
  private HitlessClient client;
  private int priority;

  @BeforeEach
  void start() {
    var switches =
        List.of(
            Map.of("id", "a", "capacity", 100, "hall", "east"),
            Map.of("id", "b", "capacity", 100, "hall", "west"));
    JsonFiles.write(scratch.resolve("fabric.json"), Map.of("switches", switches));
    var halls = Halls.of(Workload.in(scratch), OptionalInt.of(2), OptionalInt.empty());
    stepped = new SteppedLab(scratch, Dataplane.BUILTIN, TestLab.JARS, halls);
    lab = stepped.start(Routes.DIRECT);
    supervisor = lab.site().supervisor();
    client = stepped.clientOf(stepped.site.layout().controllers());
    stepped.run("cluster wait").succeeded();
    commit(BOTH);
  }

  @AfterEach
  void stop() {
    stepped.close();
  }

  @Test
  void commitsGoOnWithoutOneHubAndWithoutBothOnlyThatHallWaits() {
    for (String hub : List.of("hub-1", "hub-2")) {
      supervisor.get(hub).pause();
      commit(BOTH);
      commit(BOTH);
      supervisor.get(hub).resume();
      awaitStatus(out -> !out.contains("ALARM") && out.contains(hub));
      commit(BOTH);
      assertThat(stepped.prioritiesOn("a")).contains(priority);
    }

    supervisor.kill("hub-1");
    awaitStatus(out -> out.contains("hall east has no hub but hub-2"));
    // Past the lease, only the controllers' signatures keep the other hub obeyed.
    long untilNanos = System.nanoTime() + Endorsement.LEASE.multipliedBy(2).toNanos();
    while (System.nanoTime() - untilNanos < 0) {
      commit(BOTH);
    }

    supervisor.kill("hub-2");
    int kept = priority;
    until("a is unreachable", () -> !statusOf("a").getReachable());
    awaitStatus(out -> out.contains("no hub or agent of hall east is heard"));
    requireInForce(client.commit(becoming("western", 1, List.of("b")).build()).join());
    CompletableFuture<Outcome> waiting = client.commit(becoming("t", ++priority, BOTH).build());
    assertThat(statusOf("a").getEvicted()).isFalse();
    assertThat(stepped.prioritiesOn("a")).contains(kept).doesNotContain(priority);

    lab.hubs().start("hub-1", stepped.site.jvm());
    requireInForce(waiting.join());
    until(
        "only the last version is left", () -> stepped.prioritiesOn("a").equals(List.of(priority)));
  }

  @Test
  void aHubSpeaksOnlyForItsHallAndOnlyUntilItIsRevoked() {
    assertThat(stepped.run("fabric hall west a").succeeded()).isNotEmpty();
    until(
        "it is turned away",
        () -> stepped.run("switch turned-away").out().contains("hitless fabric hall east a"));
    assertThat(statusOf("a").getReachable()).isFalse();
    supervisor.restart("hub-1");
    supervisor.restart("hub-2");
    awaitStatus(out -> out.contains("an agent is refused: a is in hall west"));
    assertThat(statusOf("a").getReachable()).isFalse();
    stepped.run("fabric hall east a").succeeded();
    commit(BOTH);

    String stolen = statusOf("a").getHub();
    String serial =
        SerialNumber.read(lab.site().dir().certificates().resolve(stolen + ".pem")).toString();
    Finished revoking = stepped.run("certificate revoke " + serial);
    revoking.succeeded();
    assertThat(revoking.err()).doesNotContain("warning");

    commit(BOTH);
    awaitStatus(out -> !out.contains(serial));
    until("the agent has the revocation on its disk", () -> hasOnDisk("a", serial));
    until(
        "it comes through the other hub",
        () -> !List.of("", stolen).contains(statusOf("a").getHub()));

    stepped.run("certificate revoke " + statusOf("b").getCertificate()).succeeded();
    until("a revoked agent is not heard through a hub", () -> !statusOf("b").getReachable());
  }

  @Test
  void aHallMovesToTheControllersAndBackAndAnUpgradeCoversTheHubs() throws Exception {
    lab.agents().move("east", false);
    commit(BOTH);
    until(
        "it dials the controllers",
        () -> statusOf("a").getReachable() && statusOf("a").getHub().isEmpty());
    lab.agents().move("east", true);
    commit(BOTH);
    until("it dials the hubs", () -> !statusOf("a").getHub().isEmpty());

    var upgrade = new OperatorsUpgrade(lab, scratch);
    Finished done = upgrade.to(stepped.site.jvm(), "true", () -> commit(BOTH), "--all");

    assertThat(done.exitedWith(0)).contains("3 controllers, 4 hubs and 2 agents");
    assertThat(upgrade.restarted).endsWith("hub-1", "hub-2", "hub-3", "hub-4", "a", "b");

    supervisor.kill("hub-1");
    until(
        "no controller has it",
        () -> stepped.site.layout().controllers().stream().allMatch(this::lacksAHub));
    assertThat(upgrade.to(stepped.site.jvm(), "true", () -> {}, "--all").exitedWith(3))
        .contains("hub-2 is the only hub of its hall");
  }

  private boolean lacksAHub(Layout.ControllerSite controller) {
    return stepped.metric(controller, "hall_hubs{hall=\"east\"}") == 1;
  }

  private boolean hasOnDisk(String id, String serial) throws IOException {
    try (Stream<Path> files = Files.walk(lab.site().dir().agentDisks().resolve(id))) {
      return files.anyMatch(file -> file.getFileName().toString().startsWith(serial));
    }
  }

  private void commit(List<String> switches) {
    requireInForce(client.commit(becoming("t", ++priority, switches).build()).join());
  }

  private static void requireInForce(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Committed.class,
            done -> assertThat(done.status().getPendingSwitchesList()).isEmpty());
  }

  private SwitchStatus statusOf(String id) {
    return client
        .call(
            OperatorGrpc.getGetSwitchMethod(),
            GetSwitchRequest.newBuilder().setId(id).build(),
            SteppedLab.PATIENCE)
        .join();
  }

  private void awaitStatus(Predicate<String> test) {
    until("the status is as expected", () -> test.test(stepped.run("cluster status").out()));
  }
}

package dev.hitless.cli;

import static dev.hitless.cli.SteppedLab.PATIENCE;
import static dev.hitless.cli.SteppedLab.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.cli.session.Exit;
import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Layout.ControllerSite;
import dev.hitless.lab.process.Ports;
import dev.hitless.lab.process.Role;
import dev.hitless.trust.Authority;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.ControllerStatus;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code hitless cluster} on running controllers, while a client commits without a break. */
class MembersIT {
  private static final List<String> SWITCHES = List.of("west", "east");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  private final AtomicInteger version = new AtomicInteger();
  private SteppedLab lab;
  private List<ControllerSite> controllers;
  private HitlessClient client;
  private CompletableFuture<Void> commits;
  private volatile boolean done;

  @BeforeEach
  void startCommitting() throws IOException {
    lab = new SteppedLab(scratch, SWITCHES);
    lab.start(Routes.DIRECT);
    List<Integer> ports = Ports.claim(lab.site.dir().root(), 4);
    controllers = new ArrayList<>(lab.site.layout().controllers());
    controllers.add(
        new ControllerSite(
            "c4", Layout.LOOPBACK, ports.get(0), ports.get(1), ports.get(2), ports.get(3)));
    client = lab.clientOf(controllers);
    commits = CompletableFuture.runAsync(this::commitUntilDone, Thread::startVirtualThread);
  }

  @AfterEach
  void stop() {
    done = true;
    lab.close();
  }

  @Test
  void controllersAreReplacedAndNoCommitFails() {
    lab.site.supervisor().kill("c3");
    assertThat(lab.run("cluster remove c2").exitedWith(Exit.REFUSED.code())).contains("majority");
    assertThat(voters()).containsExactly("c1", "c2", "c3");
    awaitMoreCommits();

    ControllerSite newcomer = controllers.getLast();
    startJoining(newcomer);
    step(
        "add c4 --ledger-address %s --peer-address %s --agent-address %s"
            .formatted(at(newcomer.ledgerPort()), at(newcomer.peerPort()), newcomer.agents()));
    until("agents dial c4", () -> lab.metric(newcomer, "switches_reachable") == SWITCHES.size());
    step("remove c3");
    assertThat(voters()).containsExactly("c1", "c2", "c4");

    step("handover c1");
    step("handover c2");
    until(
        "c4 has every shard", () -> status().getShardOwnersList().stream().allMatch("c4"::equals));
    awaitMoreCommits();

    step("remove c1");
    until("c1 stops by itself", () -> !lab.site.supervisor().get("c1").isAlive());
    assertThat(voters()).containsExactly("c2", "c4");
    step("handover c2 --resume");
    until("c2 has shards again", () -> status().getShardOwnersList().contains("c2"));

    done = true;
    commits.join();
    for (String id : SWITCHES) {
      until(id + " is tidy", () -> lab.prioritiesOn(id).equals(List.of(version.get())));
    }
  }

  @Test
  void aSpareTakesThePlaceOfADeadVoterWhichDoesNoHarmWhenItComesBack() {
    ControllerSite spare = controllers.getLast();
    startJoining(spare);
    String add =
        "add c4 --spare --ledger-address %s --peer-address %s --agent-address %s"
            .formatted(at(spare.ledgerPort()), at(spare.peerPort()), spare.agents());
    step(add);
    until("c4 is a spare", () -> lab.run("cluster status").out().contains(" spare "));
    assertThat(lab.run("cluster " + add.replace("c4", "c1")).exitedWith(Exit.REFUSED.code()))
        .contains("is a voter");

    List<String> oldCommand = lab.site.supervisor().commandOf("c3");
    lab.site.supervisor().kill("c3");
    awaitMoreCommits();
    assertThat(voters()).containsExactly("c1", "c2", "c3");

    until(
        "the wait is short",
        () ->
            lab.run("cluster " + add + " --replace-after-ms 5000").code() == 0
                || voters().contains("c4"));
    until(
        "c4 has replaced c3",
        () -> status().getControllersList().getLast().getReplaced().equals("c3"));
    assertThat(voters()).containsExactly("c1", "c2", "c4");
    until(
        "the audit trail has it",
        () -> lab.run("audit --limit 1000").out().contains("in place of c3"));
    until("a spare is missed", () -> lab.metric(spare, "spare_missing") == 1);

    // The spare's vote is needed now, and that of the old disk must not count.
    lab.site.supervisor().kill("c1");
    lab.site.supervisor().start("c3", oldCommand);
    until(
        "c3 has asked to be let in",
        () -> Files.readString(lab.site.supervisor().log("c3")).contains("at the start gate"));
    awaitMoreCommits();
    assertThat(voters()).containsExactly("c1", "c2", "c4");
    assertThat(status().getShardOwnersList()).doesNotContain("c3");

    done = true;
    commits.join();
    for (String id : SWITCHES) {
      until(id + " is tidy", () -> lab.prioritiesOn(id).equals(List.of(version.get())));
    }
  }

  /** Otherwise systemd starts it again. */
  @Test
  void aRemovedVoterExitsWithSuccess() throws IOException {
    List<String> command = lab.site.supervisor().commandOf("c3");
    lab.site.supervisor().kill("c3");
    Process leaving =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(scratch.resolve("c3.log").toFile())
            .start();
    try {
      until("c3 is back", () -> status().getControllersList().getLast().getCaughtUp());

      step("remove c3");

      until("c3 stops by itself", () -> !leaving.isAlive());
      assertThat(leaving.exitValue()).isZero();
    } finally {
      leaving.destroyForcibly();
    }
  }

  /** A step has a deadline, which a starved machine may miss. It is then safe to ask again. */
  private void step(String words) {
    until(words, () -> lab.run("cluster " + words).code() == 0);
    awaitMoreCommits();
  }

  private void commitUntilDone() {
    while (!done) {
      int next = version.get() + 1;
      assertThat(
              client.commit(SteppedLab.becoming("acme", next, SWITCHES).build(), PATIENCE).join())
          .isInstanceOfSatisfying(
              Outcome.Committed.class,
              one -> assertThat(one.status().getVersion()).isEqualTo(next));
      version.set(next);
    }
  }

  private void awaitMoreCommits() {
    int enough = version.get() + 5;
    until("commits go on", () -> version.get() >= enough || commits.isDone());
    assertThat(commits).isNotDone();
  }

  private void startJoining(ControllerSite own) {
    Path certificates = lab.site.dir().certificates();
    Authority.in(certificates).issueController(own.name(), List.of(own.host()));
    var arguments = new ArrayList<>(List.of("controller", "--join", "--name=" + own.name()));
    arguments.add(SteppedLab.NO_WARM_UP);
    arguments.add("--data-dir=" + lab.site.dir().controllerDisk(own.name()));
    arguments.add("--certificates=" + certificates);
    arguments.add("--api-listen=" + at(own.apiPort()));
    arguments.add("--agent-listen=" + own.agents());
    arguments.add("--peer-listen=" + at(own.peerPort()));
    arguments.add("--ledger-listen=" + at(own.ledgerPort()));
    for (ControllerSite one : controllers) {
      arguments.add(
          "--member=%s=%s,%s,%s"
              .formatted(one.name(), at(one.ledgerPort()), at(one.peerPort()), one.agents()));
    }
    var command = lab.site.jvm().command(Role.CONTROLLER, lab.site.load(SWITCHES), arguments);
    lab.site.supervisor().start(own.name(), command);
  }

  private static String at(int port) {
    return Layout.LOOPBACK + ":" + port;
  }

  private List<String> voters() {
    return status().getControllersList().stream()
        .filter(ControllerStatus::getVoter)
        .map(ControllerStatus::getName)
        .toList();
  }

  private ClusterStatus status() {
    var request = GetClusterRequest.getDefaultInstance();
    return client.call(OperatorGrpc.getGetClusterMethod(), request, PATIENCE).join();
  }
}

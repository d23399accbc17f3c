package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.process.Jvm;
import dev.hitless.protocol.Release;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.OperatorGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The operator's command leaves a file, on which the test restarts that node as systemd would. */
class ClusterUpgradeIT {
  private static final List<String> SWITCHES = List.of("left", "right");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  private final List<String> restarted = new ArrayList<>();
  private int commits;
  private boolean restartsAll;

  @ParameterizedTest
  @EnumSource(names = {"SECOND", "THIRD", "FOURTH", "FIFTH"})
  void itWalksAClusterOfAnEarlierReleaseToThisOneAndGoesOnAfterAStop(EarlierRelease release)
      throws Exception {
    try (var stepped = new SteppedLab(scratch, SWITCHES, release.jars(scratch))) {
      Lab lab = stepped.start(Routes.DIRECT);
      stepped.run("cluster wait").succeeded();
      SteppedLab.until(
          "the agents serve",
          () -> !stepped.run("switch list").succeeded().contains("unreachable"));

      Finished stopped = upgrade(stepped, lab, "test \"$1\" != right && ");
      assertThat(stopped.code()).as(stopped.err()).isEqualTo(6);
      assertThat(stopped.err()).contains("Controllers, 3 of 3", "for right exited with 1");

      stepped.run("cluster wait").succeeded();
      Finished resumed = upgrade(stepped, lab, "");
      resumed.succeeded();
      assertThat(resumed.err()).contains("All run release " + Release.NAME, "raise-level");
      assertThat(restarted).containsExactlyInAnyOrder("c1", "c2", "c3", "left", "right");
    }
  }

  @Test
  void withOneMachineOfThreeLostItRestartsTheOtherTwoAndNoCommitFails() throws Exception {
    try (var stepped = new SteppedLab(scratch, SWITCHES)) {
      Lab lab = stepped.start(Routes.DIRECT);
      stepped.run("cluster wait").succeeded();
      SteppedLab.until(
          "the agents serve",
          () -> !stepped.run("switch list").succeeded().contains("unreachable"));
      lab.site().supervisor().kill("c3");
      restartsAll = true;

      Finished done = upgrade(stepped, lab, "test \"$1\" != c3 && ");

      assertThat(done.exitedWith(0)).contains("goes on without it", "or unreachable: c3.");
      assertThat(restarted).containsExactlyInAnyOrder("c1", "c2", "left", "right");
    }
  }

  private Finished upgrade(SteppedLab stepped, Lab lab, String condition)
      throws IOException, InterruptedException {
    Path asked = Files.createDirectories(scratch.resolve("asked"));
    String command = condition + "touch '" + asked + "'/\"$1\"";
    Jvm current = SteppedLab.jvmOf(TestLab.JARS);
    var client = stepped.clientOf(stepped.site.layout().controllers());
    var upgrade =
        CompletableFuture.supplyAsync(
            () ->
                Finished.inProcess(
                    "cluster",
                    "upgrade",
                    "--timeout=5m",
                    "--all=" + restartsAll,
                    "--restart-controller=" + command,
                    "--restart-agent=" + command,
                    "--lab=" + stepped.site.dir().root()));
    while (!upgrade.isDone()) {
      for (String name : List.of("c1", "c2", "c3", "left", "right")) {
        if (Files.deleteIfExists(asked.resolve(name))) {
          restart(lab, name, current);
        }
      }
      var change = SteppedLab.becoming("t", ++commits, SWITCHES).build();
      CommitStatus status =
          client.call(OperatorGrpc.getCommitMethod(), change, SteppedLab.PATIENCE).join();
      assertThat(status.getVersion()).isEqualTo(commits);
      Thread.sleep(100);
    }
    return upgrade.join();
  }

  private void restart(Lab lab, String name, Jvm jvm) {
    restarted.add(name);
    if (SWITCHES.contains(name)) {
      lab.agents().upgrade(List.of(name), jvm);
    } else {
      lab.site().supervisor().terminate(name).awaitDeath();
      lab.controllers().start(name, jvm);
    }
  }
}

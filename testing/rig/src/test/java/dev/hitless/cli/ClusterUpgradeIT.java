package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.protocol.Release;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.OperatorGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code hitless cluster upgrade} on real processes. */
class ClusterUpgradeIT {
  private static final List<String> SWITCHES = List.of("left", "right");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  private int commits;

  @ParameterizedTest
  @EnumSource(names = {"SECOND", "EIGHTH"})
  void itRefusesAClusterBelowTheLowestLevelAndRestartsNothing(EarlierRelease release)
      throws Exception {
    try (var stepped = new SteppedLab(scratch, SWITCHES, release.jars(scratch))) {
      var upgrade = new OperatorsUpgrade(stepped.startWithoutFabric(Routes.DIRECT), scratch);

      Finished refused = upgrade.to(SteppedLab.jvmOf(TestLab.JARS), "true", () -> {});

      assertThat(refused.exitedWith(3))
          .contains("the cluster is at " + release.level, "Upgrade to 0.9.0");
      assertThat(upgrade.restarted).isEmpty();
    }
  }

  @Test
  void itWalksAClusterOfTheLastReleaseToThisOneAndGoesOnAfterAStop() throws Exception {
    try (var stepped = new SteppedLab(scratch, SWITCHES, EarlierRelease.NINTH.jars(scratch))) {
      Lab lab = stepped.start(Routes.DIRECT);
      var upgrade = new OperatorsUpgrade(lab, scratch);
      stepped.run("cluster wait").succeeded();
      SteppedLab.until(
          "the agents serve",
          () -> !stepped.run("switch list").succeeded().contains("unreachable"));

      Finished stopped = underCommits(stepped, upgrade, "test \"$1\" != right");
      assertThat(stopped.code()).as(stopped.err()).isEqualTo(6);
      assertThat(stopped.err()).contains("Controllers, 3 of 3", "for right exited with 1");

      stepped.run("cluster wait").succeeded();
      Finished resumed = underCommits(stepped, upgrade, "true");
      resumed.succeeded();
      assertThat(resumed.err()).contains("All run release " + Release.NAME, "raise-level");
      assertThat(upgrade.restarted).containsExactlyInAnyOrder("c1", "c2", "c3", "left", "right");
    }
  }

  @Test
  void withOneMachineOfThreeLostItRestartsTheOtherTwoAndNoCommitFails() throws Exception {
    try (var stepped = new SteppedLab(scratch, SWITCHES)) {
      Lab lab = stepped.start(Routes.DIRECT);
      var upgrade = new OperatorsUpgrade(lab, scratch);
      stepped.run("cluster wait").succeeded();
      SteppedLab.until(
          "the agents serve",
          () -> !stepped.run("switch list").succeeded().contains("unreachable"));
      lab.site().supervisor().kill("c3");

      Finished done = underCommits(stepped, upgrade, "test \"$1\" != c3", "--all");

      assertThat(done.exitedWith(0)).contains("goes on without it", "or unreachable: c3.");
      assertThat(upgrade.restarted).containsExactlyInAnyOrder("c1", "c2", "left", "right");
    }
  }

  private Finished underCommits(
      SteppedLab stepped, OperatorsUpgrade upgrade, String condition, String... options)
      throws IOException, InterruptedException {
    var client = stepped.clientOf(stepped.site.layout().controllers());
    Runnable commit =
        () -> {
          var change = SteppedLab.becoming("t", ++commits, SWITCHES).build();
          CommitStatus status =
              client.call(OperatorGrpc.getCommitMethod(), change, SteppedLab.PATIENCE).join();
          assertThat(status.getVersion()).isEqualTo(commits);
        };
    return upgrade.to(SteppedLab.jvmOf(TestLab.JARS), condition, commit, options);
  }
}

package dev.hitless.cli;

import static dev.hitless.cli.SpineLab.PATIENCE;
import static dev.hitless.cli.SpineLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.server.disk.FenceFile;
import dev.hitless.lab.deploy.Controllers;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.process.Folders;
import dev.hitless.policy.Epoch;
import dev.hitless.wire.api.ActionSpec;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.RuleSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Switches that have seen what the ledger has not, and the runbook's ways on, with real disks. */
class QuarantineIT {
  private static final int REFUSED = 3;
  private static final List<String> THREE = List.of("leaf-1", "leaf-2", "spine-1");

  private SpineLab lab;
  private Path scratch;
  private LabDir dir;
  private Controllers controllers;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    scratch = folder;
    lab = new SpineLab(folder);
    dir = lab.parts().site().dir();
    controllers = lab.parts().controllers();
  }

  @AfterEach
  void stop() {
    lab.close();
  }

  @Test
  void aStrayEpochStopsOneSwitchUntilItIsReleasedWhileOthersCommit() throws IOException {
    var done = new AtomicBoolean();
    var load =
        CompletableFuture.runAsync(
            () -> {
              for (int turn = 0; !done.get(); turn++) {
                lab.committed(dropOn("busy", THREE, 1 + turn % 2));
              }
            });
    for (long stray : List.of(1_000_000L, Long.MIN_VALUE)) {
      lab.silence("spine-2");
      new FenceFile(dir.agentDisks().resolve("spine-2")).storeEpoch(new Epoch(stray), 0);
      lab.revive("spine-2");
      awaitStatus("spine-2 is quarantined");

      assertThat(lab.run("switch list --quarantined").succeeded())
          .contains("reachable,quarantined", Long.toUnsignedString(stray));
      assertThat(
              lab.refused(dropOn("acme", List.of("spine-2"), 1).setTimeoutMs(1_000)).getMessage())
          .contains("spine-2 is quarantined", "hitless switch release spine-2");
      lab.run("switch release spine-2").succeeded();
      lab.committed(dropOn("t" + Long.toHexString(stray), List.of("spine-2"), 1));
    }
    done.set(true);
    load.join();
    assertThat(lab.run("cluster status").succeeded()).doesNotContain("ALARM");
  }

  @Test
  void oldDisksHoldTheClusterUntilTheRightOnesAreFoundOrTheLossIsAccepted() {
    lab.committed(dropOn("old", THREE, 1));
    controllers.keepOldDisks();
    int later = lab.committed(dropOn("later", THREE, 1)).getTenantNumber();

    restartAll(
        name -> {
          Folders.copy(dir.controllerDisk(name), scratch.resolve(name));
          controllers.restoreOldDisk(name);
        });
    awaitStatus("the cluster is held");
    assertThat(lab.run("switch release --all").exitedWith(REFUSED)).contains("--overwrite");
    THREE.forEach(id -> assertThat(lab.rules(id, later)).hasSize(1));

    restartAll(
        name -> {
          controllers.emptyDisk(name);
          Folders.copy(scratch.resolve(name), dir.controllerDisk(name));
        });
    assertThat(lab.committed(dropOn("later", THREE, 2)).getVersion()).isEqualTo(2);
    lab.run("switch release --all").succeeded();

    restartAll(controllers::restoreOldDisk);
    awaitStatus("the cluster is held");
    eventually().untilAsserted(() -> lab.run("restore --confirm").succeeded());
    assertThat(lab.committed(dropOn("last", THREE, 1)).getTenantNumber()).isNotEqualTo(later);
    eventually().until(() -> THREE.stream().allMatch(id -> lab.rules(id, later).isEmpty()));
    assertThat(lab.run("cluster status").succeeded()).doesNotContain("ALARM");
  }

  private void restartAll(Consumer<String> changeDisk) {
    lab.parts().site().supervisor().kill(controllers.names().toArray(String[]::new));
    controllers.names().forEach(changeDisk);
    controllers.names().forEach(lab.parts().site().supervisor()::restart);
    controllers.names().forEach(controllers::awaitReady);
  }

  private void awaitStatus(String text) {
    eventually()
        .untilAsserted(() -> assertThat(lab.run("cluster status").succeeded()).contains(text));
  }

  private static CommitRequest.Builder dropOn(String tenant, List<String> switches, int priority) {
    var policy = Items.newBuilder();
    for (String id : switches) {
      policy.addRules(
          RuleSpec.newBuilder()
              .setSwitch(id)
              .setPriority(priority)
              .setAction(ActionSpec.newBuilder().setDrop(true)));
    }
    return CommitRequest.newBuilder()
        .setTenant(tenant)
        .setReplace(true)
        .setPut(policy)
        .setWait(CommitState.IN_FORCE)
        .setTimeoutMs((int) PATIENCE.toMillis());
  }
}

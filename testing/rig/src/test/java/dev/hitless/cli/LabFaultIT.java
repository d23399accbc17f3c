package dev.hitless.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.GetSwitchRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code lab fault}: each fault has its effect, and is undone when its command ends. */
class LabFaultIT {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  @Test
  void faultsTakeEffectOverlapAndAreUndone() throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      lab.lab("generate steady --scale 0.0002 --seed 1 --seconds 1 --out w").succeeded();
      lab.lab("up --dir DIR --workload w --switches-per-process 5 --relays").succeeded();
      try (HitlessClient client = lab.file().client()) {
        partSwitches(lab, client);
        partControllers(lab, client);
        slowTheDisks(lab, client);
      }
      restartProcesses(lab);
      cutALinkOfSwitchesThatAnotherProgramRestarted(lab);
    }
  }

  private void partSwitches(TestLab lab, HitlessClient client) throws IOException {
    var hang = new HeldFault(lab, "'do':'hangSwitches','switches':['leaf-1','leaf-3']");
    var cut = new HeldFault(lab, "'do':'cutBetween','target':'all','switches':['leaf-2']");
    until(
        () ->
            !reaches(client, "leaf-1") && !reaches(client, "leaf-2") && !reaches(client, "leaf-3"));
    assertThat(reaches(client, "leaf-4")).isTrue();

    lab.lab(fault("{'do':'pauseSwitches','switches':['leaf-1'],'forMs':1}")).succeeded();
    cut.abandon();
    until(() -> reaches(client, "leaf-2"));
    assertThat(reaches(client, "leaf-1")).as("the hang still holds it").isFalse();

    hang.end();
    until(() -> reaches(client, "leaf-1") && reaches(client, "leaf-3"));
  }

  private void partControllers(TestLab lab, HitlessClient client) throws IOException {
    String first = leader(client);
    var cut = new HeldFault(lab, "'do':'cutBetween','target':'all','other':'leader'");
    until(() -> !List.of(first, "").contains(leader(client)));
    cut.end();
  }

  private void slowTheDisks(TestLab lab, HitlessClient client) throws IOException {
    var slow = new HeldFault(lab, "'do':'slowDisk','target':'all','delayMs':3600000");
    var commit = CommitRequest.newBuilder().setTenant("acme").build();
    until(() -> client.commit(commit, Duration.ofSeconds(2)).join() instanceof Outcome.Unknown);
    assertThat(client.commit(commit, Duration.ofSeconds(2)).join())
        .isNotInstanceOf(Outcome.Committed.class);
    slow.end();
    until(() -> client.commit(commit).join() instanceof Outcome.Committed);
  }

  private void restartProcesses(TestLab lab) throws IOException {
    LabFile before = lab.file();
    List<Process> faults =
        List.of(
            begin(lab, "{'do':'powerLoss','target':'follower','forMs':1}"),
            begin(lab, "{'do':'upgradeAgents','batch':10}"));
    faults.forEach(fault -> assertThat(fault.onExit().join().exitValue()).isZero());

    LabFile after = lab.file();
    assertThat(after.controllers())
        .isNotEqualTo(before.controllers())
        .allMatch(one -> Pid.of(requireNonNull(one.pid())).isAlive());
    assertThat(after.switches())
        .doesNotContainAnyElementsOf(before.switches())
        .allMatch(one -> Pid.of(requireNonNull(one.agentPid())).isAlive());
    assertThat(Files.readAllLines(scratch.resolve("lab/logs/faults.jsonl"))).hasSize(7);
  }

  private void cutALinkOfSwitchesThatAnotherProgramRestarted(TestLab lab) {
    var supervisor = new Supervisor(scratch.resolve("lab"), Supervisor.Lifetime.DETACHED);
    for (String name : List.of("switches-1", "switches-2")) {
      supervisor.kill(name);
      supervisor.restart(name);
    }

    lab.lab(fault("{'do':'cutLink','switch':'leaf-1','port':49,'forMs':1}")).succeeded();
  }

  private static String fault(String json) {
    return "fault --dir DIR " + json.replace('\'', '"');
  }

  private static Process begin(TestLab lab, String json) throws IOException {
    return lab.command(fault(json))
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }

  private static void until(Callable<Boolean> condition) {
    await().atMost(PATIENCE).until(condition);
  }

  private static boolean reaches(HitlessClient client, String id) {
    var request = GetSwitchRequest.newBuilder().setId(id).build();
    return client.call(OperatorGrpc.getGetSwitchMethod(), request, PATIENCE).join().getReachable();
  }

  private static String leader(HitlessClient client) {
    var request = GetClusterRequest.getDefaultInstance();
    return client.call(OperatorGrpc.getGetClusterMethod(), request, PATIENCE).join().getLeader();
  }
}

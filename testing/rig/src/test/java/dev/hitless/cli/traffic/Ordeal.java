package dev.hitless.cli.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.client.HitlessClient;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Role;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.util.List;
import java.util.Map;

/** What befalls the control plane. Paths must go on flipping before, during and after each step. */
record Ordeal(Lab lab, HitlessClient client, Flipper flipper) {
  private static final int FLIPS_PER_STEP = 20;

  void run() {
    flipper.awaitMore(FLIPS_PER_STEP);
    killLeader();
    // Each in turn, so that the leader and the tenants' owners are among them.
    lab.controllers().names().forEach(this::wakeZombie);
    upgradeAgents();
    assertThat(lab.site().supervisor().crashes()).isEmpty();
  }

  private void killLeader() {
    Waiting.require(Traffic.PATIENCE, () -> !status().getLeader().isEmpty(), () -> "nobody leads");
    String leader = status().getLeader();
    lab.site().supervisor().kill(leader);
    flipper.awaitMore(FLIPS_PER_STEP);
    lab.controllers().start(leader, lab.site().jvm());
    lab.controllers().awaitReady(leader);
  }

  /**
   * It is frozen while it owns shards, and wakes once it has lost them and is many flips behind.
   */
  private void wakeZombie(String name) {
    awaitOwning(name, true);
    Pid pid = lab.site().supervisor().get(name);
    pid.pause();
    awaitOwning(name, false);
    flipper.awaitMore(FLIPS_PER_STEP);
    pid.resume();
    flipper.awaitMore(FLIPS_PER_STEP);
    lab.controllers().awaitReady(name);
  }

  private void upgradeAgents() {
    Map<String, Pid> before = lab.site().supervisor().running();
    List<Pid> old =
        before.keySet().stream()
            .filter(name -> Role.of(name) == Role.AGENT)
            .map(before::get)
            .toList();
    assertThat(old).hasSameSizeAs(lab.site().layout().switchIds());
    lab.agents().upgrade(lab.site().layout().switchIds(), lab.site().jvm());
    old.forEach(Pid::awaitDeath);
    flipper.awaitMore(FLIPS_PER_STEP);
  }

  private void awaitOwning(String name, boolean owning) {
    Waiting.require(
        Traffic.PATIENCE,
        () -> status().getShardOwnersList().contains(name) == owning,
        () -> "the shards haven't moved " + (owning ? "to " : "from ") + name);
  }

  private ClusterStatus status() {
    return Waiting.result(
        "ask how the cluster is",
        client.call(
            OperatorGrpc.getGetClusterMethod(),
            GetClusterRequest.getDefaultInstance(),
            Traffic.PATIENCE));
  }
}

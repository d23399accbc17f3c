package dev.hitless.cli.admin;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.client.CallFailure;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.SwitchStatus;
import dev.hitless.wire.api.UpgradeLease;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** Connects a {@link RollingUpgrade} to a real cluster, shell and terminal. */
record UpgradeSession(
    ClusterSession session, PrintWriter progress, Duration commandTimeout, int runId)
    implements RollingUpgrade.Outside {
  private static final int LEASE_ATTEMPTS = 2;

  /** The controllers are asked about last, since a restart must act on fresh news of them. */
  ClusterSnapshot snapshot(boolean withSwitches) {
    List<SwitchStatus> switches = withSwitches ? session.switches().getSwitchesList() : List.of();
    return new ClusterSnapshot(session.clusterByEach(), switches);
  }

  @Override
  public Optional<ClusterSnapshot> look(boolean withSwitches) {
    try {
      return Optional.of(snapshot(withSwitches));
    } catch (CompletionException _) {
      return Optional.empty();
    }
  }

  /** An older controller knows no lease. Each step still waits until the cluster is well. */
  @Override
  public List<Integer> lease(UpgradeLease.Builder wanted) {
    UpgradeLease own = wanted.setRunId(runId).build();
    for (int attempt = 0; attempt < LEASE_ATTEMPTS; attempt++) {
      try {
        return session.call(OperatorGrpc.getLeaseUpgradeMethod(), own).getDueStartIdsList();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof CallFailure failure)
            || failure.problem().getReason() != Problem.Reason.UNKNOWN) {
          throw e;
        }
      }
    }
    return List.of();
  }

  @Override
  public List<String> run(String command, List<String> names) {
    return RestartCommands.run(command, names, commandTimeout);
  }

  @Override
  public void say(String line) {
    progress.println(Phrases.escaped(line));
  }

  @Override
  public long nowMs() {
    return Duration.ofNanos(System.nanoTime()).toMillis();
  }

  @Override
  public void sleep(long ms) throws InterruptedException {
    Thread.sleep(ms);
  }
}

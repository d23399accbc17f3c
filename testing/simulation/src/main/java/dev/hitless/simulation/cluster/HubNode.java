package dev.hitless.simulation.cluster;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A hub's machine. Its process keeps nothing from one start to the next. */
public final class HubNode {
  private final Cluster cluster;
  private final Host host;
  private @Nullable HubProcess process;

  HubNode(Cluster cluster, String name) {
    this.cluster = cluster;
    host = new Host(cluster.engine(), name);
  }

  public Host host() {
    return host;
  }

  Optional<HubProcess> process() {
    return Optional.ofNullable(process);
  }

  public void start() {
    if (process == null) {
      process = new HubProcess(cluster, host);
    }
  }

  public void crash() {
    process().ifPresent(HubProcess::die);
    process = null;
  }

  @Override
  public String toString() {
    return host.toString();
  }
}

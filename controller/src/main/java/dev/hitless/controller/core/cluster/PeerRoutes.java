package dev.hitless.controller.core.cluster;

import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.Fitness;
import dev.hitless.ledger.state.ControllerId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Which way one controller's messages take to each of the others, going by whom the heartbeats say
 * that each hears. A wrong guess costs a hop or a resend, and never an answer.
 */
public record PeerRoutes(ControllerId self, ClusterHealth verdict) {
  private static final long GONE_AFTER_MS = 1_000;

  /** That controller itself, or a third that reaches it. Empty if no way is known. */
  public Optional<ControllerId> nextHop(ControllerId to) {
    if (hears(self, to) && hears(to, self)) {
      return Optional.of(to);
    }
    return others().stream()
        .filter(third -> !third.equals(to) && hears(self, third) && hears(third, self))
        .filter(third -> verdict.of(third).toLead() != Fitness.DOWN)
        // If its own heartbeats don't come, the best sign is that they come to the third.
        .filter(third -> hears(self, to) ? hears(to, third) : hears(third, to))
        .findFirst();
  }

  /** For each controller that is reached only through a third, that third. */
  public Map<ControllerId, ControllerId> relays() {
    var relays = new TreeMap<ControllerId, ControllerId>();
    for (ControllerId to : others()) {
      nextHop(to).filter(hop -> !hop.equals(to)).ifPresent(third -> relays.put(to, third));
    }
    return relays;
  }

  /** The controllers that an agent's stream could be passed on to from here. */
  public List<ControllerId> reachable() {
    return others().stream().filter(to -> nextHop(to).isPresent()).toList();
  }

  /** The running controllers that have no direct path to that one, or from it. */
  public List<ControllerId> cutFrom(ControllerId id) {
    return verdict.members().keySet().stream()
        .filter(other -> !other.equals(id) && isRunning(id) && isRunning(other))
        .filter(other -> misses(id, other) || misses(other, id))
        .toList();
  }

  /** Whether it has long been silent, to this controller and to all that this one hears. */
  public boolean isGone(ControllerId id) {
    long silentMs = verdict.of(id).silentMs();
    // One that has never been heard may only be unknown, since this controller has just started.
    return silentMs >= GONE_AFTER_MS && verdict.of(id).said().getRunning() && !isRunning(id);
  }

  private boolean misses(ControllerId listener, ControllerId speaker) {
    return isCurrent(listener) && !hears(listener, speaker);
  }

  /** Whether this controller hears it, or one that this controller hears does. */
  public boolean isRunning(ControllerId id) {
    return verdict.members().keySet().stream()
        .anyMatch(listener -> isCurrent(listener) && (listener.equals(id) || hears(listener, id)));
  }

  /** Whether its last heartbeat is recent enough to be believed. */
  private boolean isCurrent(ControllerId id) {
    return id.equals(self) || hears(self, id);
  }

  private boolean hears(ControllerId listener, ControllerId speaker) {
    return verdict.of(listener).said().getHearsList().contains(speaker.value());
  }

  private List<ControllerId> others() {
    return verdict.members().keySet().stream().filter(id -> !id.equals(self)).toList();
  }
}

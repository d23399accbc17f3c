package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.Pin;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.AffectedEdges;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Rule 12: a version is in force at an edge that still stamps an older one, if none of that edge's
 * traffic can meet what has changed since. It follows from the ledger alone, so every owner agrees.
 */
final class UnaffectedEdges {
  /** From one live version to the next. No audience means that every edge may notice. */
  private record Step(Version to, Optional<Set<SwitchId>> audience) {
    boolean passes(SwitchId edge) {
      return audience.isPresent() && !audience.get().contains(edge);
    }
  }

  private final LedgerReplica replica;
  private final CoreSettings coreSettings;
  private Map<Version, Step> stepsFrom = Map.of();
  private Map<SwitchId, Pin> pins = Map.of();

  UnaffectedEdges(LedgerReplica replica, CoreSettings coreSettings) {
    this.replica = replica;
    this.coreSettings = coreSettings;
  }

  void follow(Tenant tenant) {
    pins = tenant.pins();
    var steps = new HashMap<Version, Step>();
    List<Policy> live = tenant.live();
    for (int i = 1; i < live.size(); i++) {
      Policy before = live.get(i - 1);
      Policy after = live.get(i);
      Step known = stepsFrom.get(before.version());
      steps.put(
          before.version(),
          known != null && known.to().equals(after.version()) ? known : search(before, after));
    }
    stepsFrom = steps;
  }

  private Step search(Policy before, Policy after) {
    return new Step(
        after.version(),
        before.edgeCount() > coreSettings.fewEdges()
            ? AffectedEdges.of(before, after, replica.ledger().fabric())
            : Optional.empty());
  }

  /**
   * The newest version that is in force at an edge which stamps nothing older than that. An edge
   * that was silent at a commit gets no further: the operator should hear that it is behind.
   */
  Version inForceAt(SwitchId edge, Version stamp) {
    Pin pin = pins.get(edge);
    Version reached = stamp;
    Step next = stepsFrom.get(reached);
    while (next != null && next.passes(edge) && (pin == null || passesPin(pin, reached, next))) {
      reached = next.to();
      next = stepsFrom.get(reached);
    }
    return reached;
  }

  /**
   * An evicted edge may be stamping a version in between, which is no longer here to be searched.
   * The gap that a shared wave leaves looks the same, so that stops a pinned edge too.
   */
  private static boolean passesPin(Pin pin, Version from, Step step) {
    return pin.covers(step.to()) && step.to().equals(from.plus(1));
  }
}

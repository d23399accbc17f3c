package dev.hitless.cli.adopt;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.policy.Action;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.api.LinkStatus;
import dev.hitless.wire.api.ListLinksRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.SwitchStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The switches and links that carry the packets of hitless, as their agents have proven. */
final class WorkingFabric {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(500);

  private final long readNanos = System.nanoTime();
  private final ClusterSession session;
  private final Fabric fabric;
  private final Set<Port> ends = new HashSet<>();
  private final Set<String> reachable = new HashSet<>();

  /** For each switch, the first of those that it can reach. */
  private final Map<SwitchId, SwitchId> parts = new HashMap<>();

  WorkingFabric(ClusterSession session, Fabric fabric) {
    this.session = session;
    this.fabric = fabric;
    session.switches().getSwitchesList().stream()
        .filter(SwitchStatus::getReachable)
        .forEach(each -> reachable.add(each.getId()));
    for (LinkStatus link :
        session
            .call(OperatorGrpc.getListLinksMethod(), ListLinksRequest.getDefaultInstance())
            .getLinksList()) {
      if (link.getState() == LinkStatus.State.UP) {
        ends.addAll(List.of(FabricSpecs.port(link.getA()), FabricSpecs.port(link.getB())));
      }
    }
    fabric.switches().forEach(first -> spreadFrom(first.id()));
  }

  /** Why that policy would lose packets on its way, if it would. A link may be just coming up. */
  Optional<String> faultFor(Policy policy) {
    Optional<String> fault = presentFaultFor(policy);
    while (fault.isPresent() && System.nanoTime() - readNanos < PATIENCE.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(POLL);
      fault = new WorkingFabric(session, fabric).presentFaultFor(policy);
    }
    return fault;
  }

  private Optional<String> presentFaultFor(Policy policy) {
    for (SwitchId at : policy.switches()) {
      if (!reachable.contains(at.value())) {
        return Optional.of("the agent of " + at + " is not reachable");
      }
      for (Rule rule : policy.sliceOn(at).rules()) {
        if (rule.action() instanceof Action.Towards to
            && !Objects.equals(parts.get(at), parts.get(to.target()))) {
          return Optional.of("no links that are up lead from %s to %s".formatted(at, to.target()));
        } else if (rule.action() instanceof Action.Output to
            && !to.delivers()
            && !ends.contains(new Port(at, to.port()))) {
          return Optional.of("the link at %s:%d is not up".formatted(at, to.port()));
        }
      }
    }
    return Optional.empty();
  }

  private void spreadFrom(SwitchId first) {
    for (var next = new ArrayDeque<>(List.of(first)); !next.isEmpty(); ) {
      SwitchId at = next.remove();
      if (parts.putIfAbsent(at, first) == null) {
        fabric.require(at).links().values().stream()
            .map(Fabric.LinkEnd::peer)
            .filter(ends::contains)
            .forEach(peer -> next.add(peer.switchId()));
      }
    }
  }
}

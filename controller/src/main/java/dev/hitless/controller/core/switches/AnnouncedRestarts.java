package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.CommitsHeld;
import dev.hitless.wire.agent.Order;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The switches whose Open vSwitch is being restarted while the kernel forwards by its cached flows.
 * No cached flow covers a new stamp, so a tenant whose packets cross one must not commit meanwhile,
 * even if the commit leaves that switch alone. What an agent has said outlasts its stream, which
 * ends with the daemon.
 */
public final class AnnouncedRestarts {
  /** By then the neighbours' BFD has given up too. */
  private static final long MAX_MS = 120_000;

  private record Announced(Cabling.Restart kind, long id, long untilMs) {}

  private record Told(StreamId stream, Epoch epoch) {}

  private final Outbox out;
  private final SortedMap<SwitchId, Announced> restarts = new TreeMap<>();
  private final Map<SwitchId, Told> told = new HashMap<>();

  AnnouncedRestarts(Outbox out) {
    this.out = out;
  }

  /** Returns whether a commit may have been waiting for this. */
  boolean onReport(SwitchId id, Cabling cabling) {
    if (cabling.getRestart() == Cabling.Restart.NO_RESTART) {
      told.remove(id);
      return restarts.remove(id) != null;
    }
    Announced known = restarts.get(id);
    if (known == null || known.id() != cabling.getRestartId()) {
      told.remove(id);
      restarts.put(
          id, new Announced(cabling.getRestart(), cabling.getRestartId(), out.nowMs() + MAX_MS));
    }
    return false;
  }

  /**
   * Tells each agent when its restart may begin. It is said again in each epoch, since a shard may
   * bring a flip with it.
   *
   * @param mayFlipAcross whether a tenant that depends on that switch is about to get a new stamp
   */
  void confirm(
      LedgerReplica replica,
      Function<SwitchId, Optional<StreamId>> streams,
      Predicate<SwitchId> mayFlipAcross) {
    Ownership ownership = replica.ledger().ownership();
    if (restarts.isEmpty() || !Feature.CONFIRMED_RESTARTS.isOnAt(ownership.level())) {
      return;
    }
    restarts.forEach(
        (id, announced) -> {
          Told now = streams.apply(id).map(on -> new Told(on, ownership.epoch())).orElse(null);
          if (now != null && !now.equals(told.get(id)) && includes(id) && !mayFlipAcross.test(id)) {
            told.put(id, now);
            var held =
                CommitsHeld.newBuilder()
                    .setRestartId(announced.id())
                    .setEpoch(now.epoch().value())
                    .setController(replica.self().value())
                    .addAllOwners(
                        ownership.owners().stream().map(ControllerId::value).distinct().toList());
            out.emit(
                new Effect.TellAgent(
                    now.stream(), Order.newBuilder().setCommitsHeld(held).build()));
          }
        });
  }

  boolean includes(SwitchId id) {
    return restarts.get(id) instanceof Announced announced && out.nowMs() < announced.untilMs();
  }

  /** Those at which that policy's packets would be dropped if it got a new stamp now. */
  public List<SwitchId> inTheWayOf(Policy policy) {
    if (restarts.isEmpty()) {
      return List.of();
    }
    return restarts.entrySet().stream()
        .filter(each -> includes(each.getKey()))
        .filter(
            each ->
                !policy.sliceOn(each.getKey()).isEmpty()
                    || (each.getValue().kind() == Cabling.Restart.ON_ROUTES
                        && policy.usesUnderlay()))
        .map(Map.Entry::getKey)
        .toList();
  }
}

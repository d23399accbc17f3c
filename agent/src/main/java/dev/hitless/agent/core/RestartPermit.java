package dev.hitless.agent.core;

import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.CommitsHeld;
import dev.hitless.wire.agent.Order;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Lets an announced restart of Open vSwitch begin once all owners of shards hold commits back. */
final class RestartPermit {
  private final Outbox outbox;

  /** Those who have said so in the newest epoch that any has named. */
  private final Set<String> holding = new HashSet<>();

  private CommitsHeld newest = CommitsHeld.getDefaultInstance();

  /** 0 if no announced restart waits. */
  private long awaited;

  RestartPermit(Outbox outbox) {
    this.outbox = outbox;
  }

  void onAnnounced(long restartId) {
    awaited = restartId;
    newest = CommitsHeld.getDefaultInstance();
    holding.clear();
  }

  /** Returns the other orders. */
  List<Order> hear(List<Order> orders) {
    if (orders.stream().noneMatch(Order::hasCommitsHeld)) {
      return orders;
    }
    orders.stream().filter(Order::hasCommitsHeld).map(Order::getCommitsHeld).forEach(this::hear);
    return orders.stream().filter(order -> !order.hasCommitsHeld()).toList();
  }

  private void hear(CommitsHeld held) {
    if (held.getRestartId() != awaited || held.getEpoch() < newest.getEpoch()) {
      return;
    }
    if (held.getEpoch() > newest.getEpoch()) {
      holding.clear();
    }
    newest = held;
    holding.add(held.getController());
    if (holding.containsAll(held.getOwnersList())) {
      permit();
    }
  }

  /** Controllers of earlier levels hold commits back too, but don't say so. */
  void onCheck(Optional<SwitchSettings> settings) {
    if (settings.filter(known -> !Feature.CONFIRMED_RESTARTS.isOnAt(known.level())).isPresent()) {
      permit();
    }
  }

  private void permit() {
    if (awaited != 0) {
      outbox.emit(new Effect.PermitRestart(awaited));
      awaited = 0;
    }
  }
}

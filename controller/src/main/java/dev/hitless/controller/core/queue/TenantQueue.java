package dev.hitless.controller.core.queue;

import dev.hitless.policy.TenantId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The tenants that wait for one window, served by token and then by tenant. */
final class TenantQueue {
  /** Whose turn it is, and who pays. */
  record Turn(String token, FairQueue.Place place) {}

  private static final class TokenLine {
    final DeficitRoundRobin<TenantId> tenants = new DeficitRoundRobin<>();
    final Map<TenantId, FairQueue.Place> places = new HashMap<>();
    long cost;
  }

  final InFlightLimit inFlightLimit;
  private final Map<String, TokenLine> byToken = new HashMap<>();
  private DeficitRoundRobin<String> tokens = new DeficitRoundRobin<>();
  private long cost;

  TenantQueue(InFlightLimit.Kind kind, int window) {
    this.inFlightLimit = new InFlightLimit(kind, window);
  }

  boolean isEmpty() {
    return tokens.isEmpty();
  }

  /** Returns how long it can expect to wait. */
  long add(String token, FairQueue.Place place) {
    TokenLine line = byToken.computeIfAbsent(token, _ -> new TokenLine());
    line.places.put(place.tenant, place);
    line.tenants.add(place.tenant);
    tokens.add(token);
    line.cost += place.cost;
    cost += place.cost;
    long ownAhead = line.cost * line.tenants.turnsBefore(place.tenant) / line.tenants.size();
    return inFlightLimit.timeToPassMs(Math.min(cost, ownAhead * tokens.size()));
  }

  void holdBack(String token, TenantId tenant) {
    Objects.requireNonNull(byToken.get(token)).tenants.holdBack(tenant);
  }

  void remove(String token, FairQueue.Place place) {
    TokenLine line = Objects.requireNonNull(byToken.get(token));
    line.places.remove(place.tenant);
    line.tenants.remove(place.tenant);
    line.cost -= place.cost;
    cost -= place.cost;
    if (line.tenants.isEmpty()) {
      tokens.remove(token);
    }
  }

  Turn next() {
    String token = tokens.next();
    TokenLine line = Objects.requireNonNull(byToken.get(token));
    return new Turn(token, Objects.requireNonNull(line.places.get(line.tenants.next())));
  }

  void charge(String token, TenantId tenant, long amount) {
    TokenLine line = byToken.get(token);
    if (line != null) {
      tokens.charge(token, amount);
      line.tenants.charge(tenant, amount);
    }
  }

  /** Once there is room to spare, what anybody was served before has harmed nobody. */
  void forgetDebts() {
    if (!byToken.isEmpty()) {
      byToken.clear();
      tokens = new DeficitRoundRobin<>();
    }
  }
}

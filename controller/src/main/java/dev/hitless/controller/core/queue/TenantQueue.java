package dev.hitless.controller.core.queue;

import dev.hitless.policy.TenantId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The tenants that wait for one window, served by token and then by tenant. */
final class TenantQueue {
  /**
   * A tenant in debt is passed over for this long at most. A round of thousands takes seconds, and
   * the many small commits that share a busy tenant's wave would otherwise wait for dozens.
   */
  private static final long MAX_DEBT_MS = 1_000;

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
  private final boolean forgivesDebts;
  private long cost;

  TenantQueue(InFlightLimit.Kind kind, int window) {
    this.inFlightLimit = new InFlightLimit(kind, window);
    forgivesDebts = kind == InFlightLimit.Kind.NARROW;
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

  Turn next(long nowMs) {
    String token = tokens.next(_ -> false);
    TokenLine line = Objects.requireNonNull(byToken.get(token));
    Function<TenantId, FairQueue.Place> placeOf = id -> Objects.requireNonNull(line.places.get(id));
    TenantId tenant =
        line.tenants.next(
            id -> forgivesDebts && nowMs - placeOf.apply(id).waitingSinceMs >= MAX_DEBT_MS);
    return new Turn(token, placeOf.apply(tenant));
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

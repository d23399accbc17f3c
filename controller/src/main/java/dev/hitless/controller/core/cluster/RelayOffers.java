package dev.hitless.controller.core.cluster;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the controllers to which agents are offered a relay. One that has just started is left
 * out while a crowd of agents is still reaching it by themselves. That takes longer the larger the
 * fabric, and each relay would cost it a second hello and survey. Not thread-safe.
 */
public final class RelayOffers {
  /** So few relays do no harm. */
  private static final int FEW_SWITCHES = 100;

  /** If no more agents have come for this long, the rest are cut off. */
  private static final long QUIET_MS = 5_000;

  private record Arrivals(int switches, long lastMs) {}

  private final Map<ControllerId, Arrivals> starting = new HashMap<>();

  public List<ControllerId> choose(PeerRoutes routes, long nowMs) {
    starting.keySet().retainAll(routes.verdict().members().keySet());
    routes.verdict().members().forEach((id, member) -> follow(id, member.said(), nowMs));
    int enough = routes.verdict().of(routes.self()).said().getSwitches() - FEW_SWITCHES;
    return routes.reachable().stream()
        .filter(id -> !(starting.get(id) instanceof Arrivals soFar && soFar.switches < enough))
        .toList();
  }

  private void follow(ControllerId id, Heartbeat said, long nowMs) {
    Arrivals soFar = starting.get(id);
    if (!said.getJoined() || (soFar != null && said.getSwitches() > soFar.switches)) {
      starting.put(id, new Arrivals(said.getSwitches(), nowMs));
    } else if (soFar != null && nowMs - soFar.lastMs > QUIET_MS) {
      starting.remove(id);
    }
  }
}

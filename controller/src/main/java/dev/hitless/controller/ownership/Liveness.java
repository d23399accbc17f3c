package dev.hitless.controller.ownership;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** What the controllers' heartbeats say. A wrong guess here costs a handover, never an answer. */
final class Liveness {
  /** A controller must look fit for this long before shards are moved to it for balance alone. */
  private static final long STEADY_MS = 1_000;

  /** A silence of up to this many limits that ends by itself was slowness, not a failure. */
  private static final int MOST_PATIENCE = 8;

  /** How long a controller that was slow is given more time. */
  private static final long MEMORY_MS = 20_000;

  /** Shares of the switches that the best connected controller reaches. */
  private static final double FIT_SHARE = 0.95;

  private static final double FAILING_SHARE = 0.5;

  private static final class Peer {
    long slowMs;
    long slowUntilMs;
    long heardMs;
    long fitSinceMs;
    Heartbeat said = Heartbeat.getDefaultInstance();
    boolean heardAtAll;
  }

  private final long silenceMs;
  private final SortedMap<ControllerId, Peer> peers = new TreeMap<>();
  private long lastLookMs;
  private long ownLagMs;

  Liveness(long silenceMs) {
    this.silenceMs = silenceMs;
  }

  void heard(ControllerId from, Heartbeat heartbeat, long nowMs) {
    Peer peer = peer(from, nowMs);
    if (!isFit(from, nowMs)) {
      peer.fitSinceMs = nowMs;
    }
    long gapMs = nowMs - peer.heardMs;
    // Moving shards off a starved controller and back again only adds to what starves it.
    if (peer.said.getWilling()
        && heartbeat.getWilling()
        && gapMs > patienceMs(peer, nowMs)
        && gapMs <= MOST_PATIENCE * silenceMs) {
      peer.slowMs = Math.min(2 * gapMs, MOST_PATIENCE * silenceMs);
      peer.slowUntilMs = nowMs + MEMORY_MS;
    }
    peer.heardMs = nowMs;
    peer.said = heartbeat;
    peer.heardAtAll = true;
  }

  /** Time for which this controller itself stood still, or lags, is nobody else's silence. */
  void look(long nowMs, long lagMs) {
    ownLagMs = lagMs;
    long gapMs = nowMs - lastLookMs;
    lastLookMs = nowMs;
    if (gapMs > silenceMs / 4) {
      peers.values().forEach(peer -> peer.heardMs = Math.min(nowMs, peer.heardMs + gapMs));
    }
  }

  /** Whether it could take shards now. */
  boolean isFit(ControllerId id, long nowMs) {
    return isAble(id, nowMs) && !isPassedOverForItsClock(id, nowMs);
  }

  /** An owner with a wrong clock is better than none. */
  private boolean isPassedOverForItsClock(ControllerId id, long nowMs) {
    return peer(id, nowMs).said.getClockWrong()
        && peers.entrySet().stream()
            .anyMatch(
                each -> !each.getValue().said.getClockWrong() && isAble(each.getKey(), nowMs));
  }

  /** Whether it is willing, and reaches about as many switches as any. */
  private boolean isAble(ControllerId id, long nowMs) {
    return isWilling(id, nowMs)
        && peer(id, nowMs).said.getSwitches() >= FIT_SHARE * mostSwitches(nowMs);
  }

  boolean isSteady(ControllerId id, long nowMs) {
    return hasBeenFitFor(STEADY_MS, id, nowMs);
  }

  boolean hasBeenFitFor(long forMs, ControllerId id, long nowMs) {
    return isFit(id, nowMs) && nowMs - peer(id, nowMs).fitSinceMs >= forMs;
  }

  /** Why its shards would be better off elsewhere, if they would. */
  Optional<String> failing(ControllerId id, long nowMs) {
    Peer peer = peer(id, nowMs);
    if (nowMs - peer.heardMs > patienceMs(peer, nowMs)) {
      return Optional.of("has been silent for " + (nowMs - peer.heardMs) + " ms");
    } else if (peer.heardAtAll && !peer.said.getWilling()) {
      return Optional.of("has gone, is leaving, or is out of touch with the ledger");
    } else if (peer.heardAtAll && peer.said.getSwitches() < FAILING_SHARE * mostSwitches(nowMs)) {
      return Optional.of("reaches only " + peer.said.getSwitches() + " switches");
    } else if (isPassedOverForItsClock(id, nowMs)) {
      return Optional.of("has a wrong clock");
    }
    return Optional.empty();
  }

  private long patienceMs(Peer peer, long nowMs) {
    return ownLagMs + (nowMs < peer.slowUntilMs ? peer.slowMs : silenceMs);
  }

  private boolean isWilling(ControllerId id, long nowMs) {
    Peer peer = peer(id, nowMs);
    return peer.said.getWilling() && nowMs - peer.heardMs <= ownLagMs + silenceMs;
  }

  private int mostSwitches(long nowMs) {
    return peers.entrySet().stream()
        .filter(each -> isWilling(each.getKey(), nowMs))
        .mapToInt(each -> each.getValue().said.getSwitches())
        .max()
        .orElse(0);
  }

  private Peer peer(ControllerId id, long nowMs) {
    return peers.computeIfAbsent(
        id,
        _ -> {
          var peer = new Peer();
          peer.heardMs = nowMs;
          return peer;
        });
  }
}

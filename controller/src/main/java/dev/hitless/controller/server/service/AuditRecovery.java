package dev.hitless.controller.server.service;

import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.access.LastingTrail;
import dev.hitless.controller.server.stream.PeerStreams;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.api.AuditTrail;
import dev.hitless.wire.api.GetAuditRequest;
import dev.hitless.wire.peer.AuditCopy.Trail;
import dev.hitless.wire.peer.CancellationsQuery;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Copies the entries of administrators' calls and cancellations that this controller has missed or
 * lost, so that they outlast the replacement of one disk after another.
 */
public record AuditRecovery(AuditLog audit, PeerStreams peers) implements Runnable {
  /** Both entries of as many calls as the API shows. */
  private static final int ENTRIES = 20_000;

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration TICK = Duration.ofMillis(250);
  private static final int TICKS_PER_ROUND = 2_400;

  /** At once, after a change of members, and every ten minutes, until its thread is interrupted. */
  @Override
  public void run() {
    try {
      int ticksToRetry = 1;
      while (true) {
        Set<ControllerId> others = peers.others();
        boolean copied = others.isEmpty() || copyFrom(others);
        ticksToRetry = copied ? 1 : Math.min(2 * ticksToRetry, TICKS_PER_ROUND);
        for (int left = copied ? TICKS_PER_ROUND : ticksToRetry;
            left > 0 && others.equals(peers.others());
            left--) {
          Thread.sleep(TICK);
        }
      }
    } catch (InterruptedException _) {
      // The controller is stopping.
    }
  }

  /** False unless all have answered. */
  private boolean copyFrom(Set<ControllerId> others) {
    boolean copied = true;
    for (var each : audit.lasting().entrySet()) {
      copied &= copyFrom(others, each.getKey(), each.getValue());
    }
    return copied;
  }

  private boolean copyFrom(Set<ControllerId> others, Trail trail, LastingTrail own) {
    var request = GetAuditRequest.newBuilder().setLimit(ENTRIES).build();
    var query = CancellationsQuery.newBuilder().setTrail(trail).setLimit(ENTRIES).build();
    List<AuditTrail> answers =
        new PeerQueryClient(peers)
                .askAll(
                    PATIENCE,
                    peer ->
                        trail == Trail.ADMINISTRATION
                            ? peer.getAdministration(request)
                            : peer.getCancellations(query))
                .values()
                .stream()
                .flatMap(Optional::stream)
                .toList();
    try {
      return own.recover(
              answers.stream().flatMap(each -> each.getEntriesList().stream()).toList(), ENTRIES)
          && answers.size() == others.size();
    } catch (UncheckedIOException _) {
      // Commits go on without the audit files.
      return false;
    }
  }
}

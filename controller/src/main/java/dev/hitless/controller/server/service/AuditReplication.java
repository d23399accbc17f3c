package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.stream.PeerStreams;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.AuditCopy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Has the other controllers keep an audit entry. */
public final class AuditReplication {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A flood of calls makes a disk look slow too, and must not be passed on. */
  private static final int MAX_UNDER_WAY_PER_CONTROLLER = 256;

  private final PeerStreams peers;
  private final Map<ControllerId, Semaphore> underWay = new ConcurrentHashMap<>();

  public AuditReplication(PeerStreams peers) {
    this.peers = peers;
  }

  /** To all at once, since a commit may have no time to wait for one that is silent. */
  public List<CompletableFuture<Boolean>> send(AuditCopy copy) {
    return peers.others().stream()
        .map(
            id ->
                CompletableFuture.supplyAsync(() -> isKeptBy(id, copy), Thread::startVirtualThread))
        .toList();
  }

  private boolean isKeptBy(ControllerId id, AuditCopy copy) {
    Semaphore room = underWay.computeIfAbsent(id, _ -> new Semaphore(MAX_UNDER_WAY_PER_CONTROLLER));
    if (!room.tryAcquire()) {
      return false;
    }
    try {
      new PeerQueryClient(peers).ask(id, PATIENCE, peer -> peer.keepAudit(copy));
      return true;
    } catch (ProblemException _) {
      return false;
    } finally {
      room.release();
    }
  }
}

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

  /** Anybody can cause denials, so they have less room, and none of the other entries'. */
  private static final int MAX_DENIALS_PER_CONTROLLER = 16;

  private record Lane(ControllerId to, boolean denials) {
    Semaphore newRoom() {
      return new Semaphore(denials ? MAX_DENIALS_PER_CONTROLLER : MAX_UNDER_WAY_PER_CONTROLLER);
    }
  }

  private final PeerStreams peers;
  private final Map<Lane, Semaphore> underWay = new ConcurrentHashMap<>();

  public AuditReplication(PeerStreams peers) {
    this.peers = peers;
  }

  /** To all at once, since a commit may have no time to wait for one that is silent. */
  public List<CompletableFuture<Boolean>> send(AuditCopy copy) {
    return peers.others().stream().map(id -> sendTo(id, copy)).toList();
  }

  private CompletableFuture<Boolean> sendTo(ControllerId id, AuditCopy copy) {
    var lane = new Lane(id, copy.getTrail() == AuditCopy.Trail.DENIALS);
    Semaphore room = underWay.computeIfAbsent(lane, Lane::newRoom);
    return room.tryAcquire()
        ? CompletableFuture.supplyAsync(() -> isKeptBy(id, copy, room), Thread::startVirtualThread)
        : CompletableFuture.completedFuture(false);
  }

  private boolean isKeptBy(ControllerId id, AuditCopy copy, Semaphore room) {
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

package dev.hitless.controller.service;

import dev.hitless.controller.api.ProblemException;
import dev.hitless.controller.link.PeerPort;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.AuditCopy;
import java.time.Duration;
import java.util.function.Predicate;

/** Has one other controller keep an audit entry that this one's disk is slow to take. */
public record AuditCopies(PeerPort peers) implements Predicate<AuditCopy> {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  @Override
  public boolean test(AuditCopy copy) {
    return peers.others().stream().anyMatch(id -> isKeptBy(id, copy));
  }

  private boolean isKeptBy(ControllerId id, AuditCopy copy) {
    try {
      new Colleagues(peers).ask(id, PATIENCE, peer -> peer.keepAudit(copy));
      return true;
    } catch (ProblemException _) {
      return false;
    }
  }
}

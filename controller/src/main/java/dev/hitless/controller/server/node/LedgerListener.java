package dev.hitless.controller.server.node;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.switches.QuarantineMessages;
import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.access.RevokedCertificates;
import dev.hitless.controller.server.access.Tokens;
import dev.hitless.controller.server.loop.CoreLoop;
import dev.hitless.controller.server.service.Readiness;
import dev.hitless.controller.server.stream.ConnectedAgents;
import dev.hitless.ledger.raft.ReplicatedState;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.LedgerRecords;
import dev.hitless.ledger.state.Quarantines;
import dev.hitless.ledger.state.ReadAhead;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.ClusterId;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.trust.RevocationList;
import dev.hitless.trust.Revocations;
import dev.hitless.wire.ledger.ForcedStart;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Reinstatement;
import dev.hitless.wire.ledger.UnprovenStart;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Hands what the log delivers to the core, and keeps up what other threads need of the ledger. */
final class LedgerListener implements ReplicatedState {
  /** Counting the sums of so many takes longer than a flush. */
  private static final int MANY_SWITCHES = 64;

  private final CoreLoop coreLoop;
  private final Tokens tokens;
  private final Revocations revocations;
  private final ConnectedAgents agents;
  private final Readiness readiness;
  private final AuditLog audit;
  private final Logger logger;
  private final CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
  private volatile ClusterId cluster = ClusterId.NONE;
  private boolean isCaughtUp;
  private long adminRevision;
  private long startRevision;
  private volatile int level;
  private volatile @Nullable ReadAhead readAhead;

  LedgerListener(
      CoreLoop coreLoop,
      Tokens tokens,
      Revocations revocations,
      ConnectedAgents agents,
      Readiness readiness,
      AuditLog audit,
      Logger logger) {
    this.audit = audit;
    this.agents = agents;
    this.revocations = revocations;
    this.coreLoop = coreLoop;
    this.tokens = tokens;
    this.readiness = readiness;
    this.logger = logger;
  }

  CompletableFuture<?> whenCaughtUp() {
    return caughtUp;
  }

  @Override
  public void restore(Store store) {
    coreLoop.deliver(new Event.Restored(store));
    readAhead = coreLoop.core().ledger().readAhead();
    coreLoop.readCallsAhead(readAhead);
    cluster = coreLoop.core().ledger().clusterId();
    readiness.setLevel(coreLoop.core().ledger().ownership().level());
    followSettings();
  }

  @Override
  public void readAhead(ByteString record) {
    try {
      if (readAhead instanceof ReadAhead present) {
        present.forRecord(LedgerRecords.read(record).getTenant());
      }
    } catch (RuntimeException e) {
      // The store has been replaced, or else the deciding thread will meet the same fault.
      logger.debug("could not read a record's tenant ahead", e);
    }
  }

  @Override
  public void apply(byte[] record) {
    coreLoop
        .core()
        .on(
            new Event.Recorded(UnsafeByteOperations.unsafeWrap(record)),
            coreLoop.nowMs(),
            this::followRecord);
  }

  private void followRecord() {
    cluster = coreLoop.core().ledger().clusterId();
    readiness.setLevel(coreLoop.core().ledger().ownership().level());
    if (coreLoop.core().ledger().adminRevision() != adminRevision
        || coreLoop.core().ledger().quarantines().unprovenStartRevision() != startRevision
        || coreLoop.core().ledger().ownership().level() != level) {
      followSettings();
    }
    readiness.setAbandonedRollbacks(coreLoop.core().ledger().abandonedRollbacks().all());
    coreLoop.flushIfLate(coreLoop.core().ledger().uncountedSwitches() >= MANY_SWITCHES);
  }

  @Override
  public void startedByForce(long wallMs) {
    var record = LedgerRecord.newBuilder().setForcedStart(ForcedStart.getDefaultInstance());
    apply(record.setTimeMs(wallMs).build().toByteArray());
    if (isCaughtUp) {
      oweHoldIfNotAutomatic();
    }
  }

  @Override
  public void startedUnproven(long wallMs) {
    var record = LedgerRecord.newBuilder().setUnprovenStart(UnprovenStart.getDefaultInstance());
    apply(record.setTimeMs(wallMs).build().toByteArray());
  }

  /**
   * From the second release's level each replica holds itself. A proposal could then come after the
   * operator has confirmed the restore, and hold the cluster again.
   */
  void oweHoldIfNotAutomatic() {
    if (!coreLoop.core().ledger().holdsByItself()) {
      coreLoop.deliver(new Event.StartedByForce());
    }
  }

  @Override
  public void caughtUp() {
    isCaughtUp = true;
    followSettings();
    caughtUp.complete(true);
  }

  /**
   * An old disk may hold tokens that have since been revoked, so none counts until caught up. It
   * may also lack revoked certificates, so its list counts only if no newer one is known.
   */
  private void followSettings() {
    Ledger ledger = coreLoop.core().ledger();
    adminRevision = ledger.adminRevision();
    startRevision = ledger.quarantines().unprovenStartRevision();
    level = ledger.ownership().level();
    agents.follow(ledger.fabric());
    var revoked =
        new RevocationList(adminRevision, RevokedCertificates.serialsIn(ledger.settings()));
    revocations.consider(revoked);
    agents.receipts().checkWith(ledger.sealingKey());
    Quarantines quarantines = ledger.quarantines();
    readiness.setUnprovenHold(quarantines.hold().filter(_ -> quarantines.isUnproven()));
    if (isCaughtUp) {
      revocations.follow(revoked);

      agents.shareRevocations(
          !quarantines.isHeld() || (quarantines.isRestoring() && !quarantines.isUnproven()),
          ledger.reinstatements().stream()
              .collect(
                  toMap(
                      each -> RevokedCertificates.serialOf(each.getKey()),
                      Reinstatement::getRevision)));
      agents.followGuards(ledger.guards());
      tokens.follow(ledger.settings());
      audit.follow(ledger);
      readiness.setAbandonedRollbacks(ledger.abandonedRollbacks().all());
      announce(QuarantineMessages.alarms(quarantines));
    }
  }

  private void announce(List<String> restrictions) {
    restrictions.stream()
        .filter(each -> !readiness.restrictions().contains(each))
        .forEach(each -> logger.error("{}", each));
    readiness.setRestrictions(restrictions);
  }

  /** It goes on, since a fault in the code would be on every replica, and would stop them all. */
  @Override
  public void examine(Store copy) {
    new Ledger(copy)
        .findWrongSum()
        .map(
            "this controller's count of the %s is wrong. Restart it, so that it counts again, and report this bug"
                ::formatted)
        .ifPresent(
            message -> {
              coreLoop.execute(() -> coreLoop.core().ledger().distrustSums());
              logger.error("{}", message);
              readiness.raise(new Effect.Alarm(message, Optional.empty()));
            });
  }

  @Override
  public ClusterId cluster() {
    return cluster;
  }

  @Override
  public boolean mayRecordPromises() {
    return level >= FormatLevel.SIXTH_RELEASE;
  }

  @Override
  public boolean mayChainParcels() {
    return Feature.CHAINED_PARCELS.isOnAt(level);
  }

  @Override
  public boolean canLead() {
    return readiness.canLead();
  }

  @Override
  public void leaderChanged(Optional<String> leader) {
    logger.info("the ledger's leader is {}", leader.orElse("not known"));
    readiness.setLeader(leader.map(ControllerId::new));
    coreLoop.deliver(new Event.LeaderChanged(leader.map(ControllerId::new)));
  }
}

package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Quarantines;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Vouch;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Ends the hold that follows a start in which most voters had no proof that their disks are
 * current. If the disks were old, any one switch may be the only one to show it. So a controller
 * vouches for the ledger only once it has itself compared every switch with it since that start, or
 * {@link SilentFew} says that the rest must be given up.
 */
public final class UnprovenStartCheck {
  /** If no switch has been heard for this long, the rest are unlikely to come in a moment. */
  private static final long QUIET_MS = 5_000;

  private static final long BETWEEN_LOOKS_MS = 1_000;

  /** A dark switch has been isolated by then, which lets more commits go on than an eviction. */
  private static final long GIVING_UP_MS = 20_000;

  private final LedgerReplica replica;
  private final Map<SwitchId, AgentSession> lines;
  private final Outbox out;
  private final Set<SwitchId> heard = new HashSet<>();
  private final SortedSet<SwitchId> awaited = new TreeSet<>();
  private long startRevision;

  /** An agent that was heard has kept a {@link RecentMark}, and so speaks for every switch. */
  private boolean hasWitness;

  private boolean hasNews;
  private long lastNewsMs;
  private long nextLookMs;
  private LedgerReplica.@Nullable Proposal proposal;

  UnprovenStartCheck(LedgerReplica replica, Outbox out, Map<SwitchId, AgentSession> lines) {
    this.lines = lines;
    this.replica = replica;
    this.out = out;
  }

  /**
   * The links of a distrusted switch are closed until it has been compared. An evicted one has been
   * given up by an operator. When either returns, some others get a mark that older disks lack.
   */
  static boolean mustBeHeard(SwitchId id, Ledger ledger) {
    return !ledger.distrusts(id) && !ledger.evicted().contains(id);
  }

  /**
   * Called after each record. Returns whether it was an unproven start, in which case the hellos so
   * far count for nothing: a lost history may have written to those switches since.
   */
  public boolean noticeStart() {
    long revision = quarantines().unprovenStartRevision();
    if (revision == startRevision) {
      return false;
    }
    startRevision = revision;
    heard.clear();
    hasWitness = false;
    hasNews = true;
    return quarantines().isUnproven();
  }

  /** The fabric or the evictions may have changed. */
  void follow() {
    awaited.clear();
    if (quarantines().isUnproven()) {
      Ledger ledger = replica.ledger();
      ledger.fabric().switches().stream()
          .map(Fabric.Switch::id)
          .filter(id -> mustBeHeard(id, ledger) && !heard.contains(id))
          .forEach(awaited::add);
    }
  }

  /** A switch of this cluster has been compared with the ledger, and any finding reported. */
  void onHeard(SwitchId id, Hello hello) {
    if (quarantines().isUnproven() && heard.add(id)) {
      Mark kept = hello.getWitnessed().getLatest();
      hasWitness |= kept.getPosition() != 0 && replica.ledger().marks().includes(kept);
      hasNews |= awaited.remove(id);
    }
  }

  /** The switches that keep the hold on. */
  public List<SwitchId> awaited() {
    return List.copyOf(awaited);
  }

  /** Whether the hold is likely to end in a moment, so that a call had better wait for that. */
  public boolean mayEndSoon() {
    return quarantines().awaitsSwitches() && (awaited.isEmpty() || !isQuietFor(QUIET_MS));
  }

  /** Whether no awaited switch has been heard for that long. */
  boolean isQuietFor(long ms) {
    return !hasNews && out.nowMs() - lastNewsMs >= ms + replica.lagMs();
  }

  /** A snapshot may hide that the record on its way has applied. */
  void onRestored() {
    if (proposal != null) {
      proposal.abandon();
      proposal = null;
    }
  }

  /** A finding that the ledger has yet to record may refute the start, so that goes first. */
  void flush(boolean hasUnrecordedFindings) {
    if (hasNews && replica.isInTouch()) {
      hasNews = false;
      lastNewsMs = out.nowMs();
    }
    if (quarantines().awaitsSwitches()
        && (awaited.isEmpty() || mustGiveUp())
        && !hasUnrecordedFindings
        && proposal == null
        && replica.hasJoined()) {
      proposal = replica.propose(vouch(), _ -> proposal = null);
    }
    nextLookMs = out.nowMs() < nextLookMs ? nextLookMs : out.nowMs() + BETWEEN_LOOKS_MS;
  }

  private boolean mustGiveUp() {
    return replica.ledger().has(Feature.UNHEARD_SWITCHES)
        && out.nowMs() >= nextLookMs
        && isQuietFor(GIVING_UP_MS)
        && new SilentFew(awaited, lines, replica.ledger()).costMoreToAwait();
  }

  private Vouch findings() {
    Vouch.Builder vouch = Vouch.newBuilder();
    if (replica.ledger().has(Feature.UNHEARD_SWITCHES)) {
      replica.ledger().fabric().switches().stream()
          .map(Fabric.Switch::id)
          .filter(id -> !heard.contains(id))
          .forEach(id -> vouch.addUnheard(id.value()));
      vouch.setLacksWitness(!hasWitness && vouch.getUnheardCount() > 0);
    }
    return vouch.build();
  }

  private LedgerRecord.Builder vouch() {
    LedgerRecord.Builder record = LedgerRecord.newBuilder();
    if (quarantines().hasNotedStart()) {
      record.getNotedStartVouchBuilder().setRevision(startRevision);
    } else {
      record
          .getAdminBuilder()
          .setReadRevision(replica.ledger().adminRevision())
          .setVouch(findings());
    }
    return record;
  }

  private Quarantines quarantines() {
    return replica.ledger().quarantines();
  }
}

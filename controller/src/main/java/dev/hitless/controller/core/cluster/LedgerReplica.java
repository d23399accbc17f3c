package dev.hitless.controller.core.cluster;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.compile.ParsedFiles;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.ledger.state.Applied;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.LedgerRecords;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Policy;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.TrailEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This controller's view of the ledger: what it has applied, and what it has asked of the log. */
public final class LedgerReplica {
  private static final long SCAN_EVERY_MS = 50;
  private static final int MAX_RESENT_IN_DOUBT = 4;
  private static final long READ_AGAIN_MS = 1_000;
  private static final long PROBE_EVERY_MS = 500;
  private static final long OUT_OF_TOUCH_MS = 2_500;
  private static final long REOPENING_MS = 1_000;

  /** An agent asks once a second for as long as nobody has vouched. */
  private static final long UNVOUCHED_MS = 1_500 + REOPENING_MS;

  private static final long MAX_LAG_MS = 5_000;

  /** A read goes through the log, behind the entries that are being stored. */
  private static final int SYNCS_PER_READ = 3;

  /** A record on its way, proposed again and again until it shows up in the log. */
  public final class Proposal {
    private final LedgerRecord record;
    private final long deadlineMs;
    private final Consumer<Applied> then;
    private Optional<Policy> drafted = Optional.empty();
    private long sentMs;
    private int attempts;

    private Proposal(LedgerRecord record, long deadlineMs, Consumer<Applied> then) {
      this.deadlineMs = deadlineMs;
      this.record = record;
      this.then = then;
    }

    /** Spares this replica working out again what the record's wave makes of the policy. */
    public void willLeadTo(Policy result) {
      drafted = Optional.of(result);
    }

    /** Stops proposing it. It may still land (rule 4). */
    public void abandon() {
      proposals.remove(record.getSequence());
    }

    private void send() {
      sentMs = out.nowMs();
      attempts++;
      out.emit(
          new Effect.Append(
              sentMs < deadlineMs ? record : LedgerRecords.withdrawn(record), deadlineMs));
    }

    /** While earlier records are still landing the log is only busy, and a copy would add to it. */
    private boolean isOverdue() {
      long waitMs = ResendDelay.waitMs(attempts, record.getSerializedSize());
      long sinceMs = wasPassed() ? sentMs : Math.max(sentMs, lastLandedMs);
      return out.nowMs() - sinceMs > waitMs + lagMs();
    }

    private boolean wasPassed() {
      return lastLanded > record.getSequence();
    }
  }

  private final ControllerId self;
  private final long incarnation;
  private final Retention retention;
  private final Outbox out;
  private final AdminTurns adminTurns = new AdminTurns();
  private final Map<Long, Proposal> proposals = new LinkedHashMap<>();
  private final ClusterClock clocks;
  private final FlipTimes flips = new FlipTimes();
  private final OldVersionBudget oldVersions = new OldVersionBudget();
  private final ParsedFiles parsedFiles = new ParsedFiles();
  private @Nullable Ledger ledger;
  private ClusterHealth verdict = ClusterHealth.NONE;
  private long lateUntilMs;
  private long diskWaitMs;
  private long lastSequence;
  private long lastLanded;
  private long lastLandedMs;
  private long nextRetryScanMs;
  private List<Runnable> nextReaders = new ArrayList<>();
  private @Nullable List<Runnable> readers;
  private long readId;
  private long readBegunMs;
  private long readSentMs;
  private long lastOutOfTouchMs;
  private long unvouchedUntilMs = Long.MIN_VALUE;
  private OptionalLong freshAsOfMs = OptionalLong.empty();

  public LedgerReplica(ControllerId self, long incarnation, Retention retention, Outbox out) {
    this.retention = retention;
    this.self = self;
    this.incarnation = incarnation;
    this.out = out;
    clocks = new ClusterClock(self, incarnation, out);
  }

  public ClusterClock clocks() {
    return clocks;
  }

  public FlipTimes flips() {
    return flips;
  }

  public OldVersionBudget oldVersions() {
    return oldVersions;
  }

  public ControllerId self() {
    return self;
  }

  public long incarnation() {
    return incarnation;
  }

  public boolean isRestored() {
    return ledger != null;
  }

  public Ledger ledger() {
    return Objects.requireNonNull(ledger, "the ledger is not restored yet");
  }

  public boolean hasJoined() {
    return ledger != null && ledger.ownership().includes(self, incarnation);
  }

  /** Whether the map that this replica has reached gives it the shard. A later map may not. */
  public boolean owns(int shard) {
    return ledger().ownership().gives(shard, self, incarnation);
  }

  public boolean owns(TenantId tenant) {
    return hasJoined() && owns(ledger().ownership().shardOf(tenant));
  }

  public List<Integer> ownedShards() {
    return IntStream.range(0, ledger().ownership().shardCount())
        .filter(this::owns)
        .boxed()
        .toList();
  }

  /** Whether a read has succeeded lately. Both it and the one after it wait out the lag. */
  public boolean isInTouch() {
    return freshAsOfMs.isPresent()
        && out.nowMs() - freshAsOfMs.getAsLong() < OUT_OF_TOUCH_MS + 2 * (lagMs() + diskWaitMs);
  }

  /** Out of touch now, or so lately that the agents are still being heard again. */
  public boolean wasJustOutOfTouch() {
    return !isInTouch() || out.nowMs() - lastOutOfTouchMs < REOPENING_MS + lagMs();
  }

  public void onUnvouched() {
    unvouchedUntilMs = out.nowMs() + UNVOUCHED_MS + lagMs();
  }

  /** Agents then hold its orders back, and seem silent. */
  public boolean wasJustUnvouched() {
    return out.nowMs() < unvouchedUntilMs;
  }

  public void onJudged(ClusterHealth latest) {
    verdict = latest;
    diskWaitMs = SYNCS_PER_READ * Math.min(latest.majoritySyncMs(), MAX_LAG_MS);
  }

  /** How the controllers stand, with the last heartbeat of each. */
  public ClusterHealth verdict() {
    return verdict;
  }

  public void onLagged(long waitedMs) {
    lateUntilMs = Math.max(lateUntilMs, out.nowMs() + Math.min(waitedMs, MAX_LAG_MS));
  }

  /** Whether an event has just had to wait for the deciding thread. */
  public boolean isBehind() {
    return out.nowMs() < lateUntilMs;
  }

  /**
   * What a time-out should allow for: an answer may have been here this long already, or be waiting
   * at another controller. Nobody's health is judged by it.
   */
  public long lagMs() {
    return Math.max(lateUntilMs - out.nowMs(), Math.min(verdict.usualDelayMs(), MAX_LAG_MS));
  }

  public void restore(Store store) {
    // Let go first: two ledgers of full size don't fit in the heap.
    ledger = null;
    ledger = new Ledger(store);
    flips.reset(out.nowMs());
  }

  public Proposal propose(LedgerRecord.Builder record, Consumer<Applied> then) {
    return propose(record, Long.MAX_VALUE, then);
  }

  /** From the deadline on, {@link LedgerRecords#withdrawn} is sent in its place. */
  public Proposal propose(LedgerRecord.Builder record, long deadlineMs, Consumer<Applied> then) {
    record
        .setAuthor(self.value())
        .setIncarnation(incarnation)
        .setSequence(++lastSequence)
        .setTimeMs(clocks.wallMs())
        .setAgreedTimeMs(clocks.toAgreedMs(out.nowMs()))
        .setLevel(LedgerRecords.levelFor(record, ledger().ownership().level()));
    if (!retention.equals(Archive.USUAL_RETENTION)) {
      record.setRetention(retention);
    }
    var proposal =
        new Proposal(LedgerRecords.withoutUnknownFields(record.build()), deadlineMs, then);
    proposals.put(lastSequence, proposal);
    proposal.send();
    return proposal;
  }

  /** Whether an administrative record of that kind should wait for one that keeps losing. */
  public boolean mustYield(AdminRecord.KindCase kind) {
    return adminTurns.mustYield(self.value(), kind, out.nowMs());
  }

  /** Out of touch, such records would only pile up, and the commit gets nowhere either. */
  public void enterBegunCommit(TrailEntry begun) {
    if (isInTouch() && ledger().has(Feature.BEGUN_COMMIT_RECORDS)) {
      propose(LedgerRecord.newBuilder().setBegun(begun), _ -> {});
    }
  }

  /** As {@link Ledger#beginApplying}. */
  public Applied beginApplying(ByteString bytes) {
    LedgerRecord record = LedgerRecords.read(bytes);
    boolean isOwn =
        record.getIncarnation() == incarnation && record.getAuthor().equals(self.value());
    Proposal awaited = isOwn ? proposals.get(record.getSequence()) : null;
    Applied applied =
        applyAndTimeFlips(record, awaited == null ? Optional.empty() : awaited.drafted);
    if (record.hasAdmin()) {
      adminTurns.onApplied(record, applied instanceof Applied.Stale, out.nowMs());
    }
    if (isOwn) {
      // Every controller times each tick, and only two are needed.
      if (applied instanceof Applied.Stale && !record.hasTick()) {
        out.count(CoreCounters.Name.RECORDS_STALE);
      }
      Proposal proposal = proposals.remove(record.getSequence());
      if (proposal != null) {
        lastLanded = Math.max(lastLanded, record.getSequence());
        lastLandedMs = out.nowMs();
        proposal.then.accept(applied);
      }
    }
    return applied;
  }

  private Applied applyAndTimeFlips(LedgerRecord record, Optional<Policy> drafted) {
    if (record.hasRestore()) {
      flips.reset(out.nowMs());
    }
    if (record.getTenant().getProgress().getInForce() == 0) {
      return ledger().beginApplying(record, drafted);
    }
    var id = new TenantId(record.getTenant().getTenant());
    Version before = ledger().tenantOrUnborn(id).inForce();
    Applied applied = ledger().beginApplying(record, drafted);
    flips.add(id, before, ledger().tenantOrUnborn(id).inForce(), out.nowMs());
    return applied;
  }

  /** The id of the read that is under way, or 0. */
  public long pendingRead() {
    return readers == null ? 0 : readId;
  }

  /** How long the read that is under way has taken, or 0. */
  public long readingMs() {
    return readers == null ? 0 : out.nowMs() - readBegunMs;
  }

  /** Runs it once this replica has everything that was committed before now. */
  public void afterRead(Runnable reader) {
    nextReaders.add(reader);
  }

  public void onRead(long id) {
    List<Runnable> finished = readers;
    if (id == readId && finished != null) {
      readers = null;
      lastOutOfTouchMs = isInTouch() ? lastOutOfTouchMs : out.nowMs();
      freshAsOfMs = OptionalLong.of(readSentMs);
      finished.forEach(Runnable::run);
    }
  }

  public void flush() {
    long nowMs = out.nowMs();
    if (readers == null
        && (!nextReaders.isEmpty() || nowMs - readBegunMs >= PROBE_EVERY_MS || readId == 0)) {
      readers = nextReaders;
      nextReaders = new ArrayList<>();
      readId++;
      readBegunMs = nowMs;
      sendRead();
    } else if (readers != null && nowMs - readSentMs > READ_AGAIN_MS + lagMs()) {
      sendRead();
    }
    if (nowMs >= nextRetryScanMs) {
      nextRetryScanMs = nowMs + SCAN_EVERY_MS;
      proposeAgain();
    }
  }

  /**
   * While no record lands, as during an election, the log most likely still has them all. So only
   * the newest are sent again. If those then land first, the others are lost, and follow at once.
   */
  private void proposeAgain() {
    List<Proposal> overdue = proposals.values().stream().filter(Proposal::isOverdue).toList();
    for (int index = 0; index < overdue.size(); index++) {
      if (overdue.get(index).wasPassed() || index >= overdue.size() - MAX_RESENT_IN_DOUBT) {
        out.count(CoreCounters.Name.RECORDS_PROPOSED_AGAIN);
        overdue.get(index).send();
      }
    }
  }

  private void sendRead() {
    readSentMs = out.nowMs();
    out.emit(new Effect.ReadLedger(readId));
  }

  public ParsedFiles parsedFiles() {
    return parsedFiles;
  }
}

package dev.hitless.controller.core.rollout;

import dev.hitless.ledger.state.Pin;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.wire.agent.Declined;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** One switch in one rollout: what it should hold, and what it is known to hold. */
final class SliceProgress {
  private static final long FIRST_RETRY_MS = 4;
  private static final int MAX_DOUBLINGS = 7;
  private static final int MAX_ROUTINE_ENTRIES = 2_000;

  /**
   * What a write proves once it is confirmed.
   *
   * @param stamp the switch stamps nothing older
   * @param oldest it holds nothing for an older version
   * @param attempt the wave that it has prepared, or 0
   */
  record Proof(Version stamp, Version oldest, long attempt) {
    static Proof of(Tenant tenant) {
      return new Proof(
          tenant.version(),
          tenant.live().getFirst().version(),
          tenant.open().map(Wave::attempt).orElse(0L));
    }
  }

  final SwitchId id;
  final DigestKey key;
  private LiveSlice desired = LiveSlice.ABSENT;
  private long desiredDigest;
  private boolean edge;
  private long freedEntries;
  private boolean freesAttachments;

  /** Whether the next write leaves a port and VLAN, and doesn't only add or change attachments. */
  private boolean freesPlace;

  /** False once it has confirmed a write, until one is sent that frees a port and VLAN. */
  private boolean mayHoldFreedPlace = true;

  private Proof proven;

  /** Until it confirms a write, an earlier rollout may have sent it any stamp up to this one. */
  private Version inheritedStamp;

  /** The stamps of the writes that may have got there since it last confirmed one. */
  private final Set<Version> doubtfulStamps = new HashSet<>();

  private boolean askedForStamp;
  private Version stampOnItsWay = Version.NONE;
  private OptionalLong confirmedDigest = OptionalLong.empty();
  private boolean writing;

  /**
   * As {@link Tenant#hasFormerHolders}, now and when the last write was sent. No digest shows it.
   */
  private boolean hasFormerHolders;

  private boolean wasSentFormerHolders;
  private boolean suspect;
  private boolean needsWhole;

  /** Of the last write. A repair may ask for the whole slice while a difference is on its way. */
  private boolean wasSentWhole;

  private boolean mismatched;
  private boolean needsClearing;
  private int failures;
  private long retryAtMs;
  private Optional<Declined> lastDecline = Optional.empty();

  SliceProgress(SwitchId id, DigestKey key, Tenant tenant) {
    this.id = id;
    this.key = key;
    inheritedStamp = tenant.version();
    Pin pin = tenant.pins().get(id);
    this.proven =
        new Proof(
            pin == null ? tenant.flipped() : tenant.inForce().max(pin.from()),
            tenant.collected(),
            0);
  }

  /** Takes up a new state of the tenant. */
  void follow(Tenant tenant, Proof current) {
    doubtfulStamps.removeIf(
        stamp -> tenant.live().stream().noneMatch(policy -> policy.version().equals(stamp)));
    hasFormerHolders = tenant.hasFormerHolders();
    LiveSlice before = desired;
    desired = tenant.sliceOn(id);
    long digest = desired.equals(before) ? desiredDigest : desired.digest(tenant.number(), key);
    if (digest != desiredDigest) {
      desiredDigest = digest;
      retryAtMs = 0;
      before.rows().forEach(row -> noteIfGone(row.slice()));
    }
    edge = tenant.pins().containsKey(id);
    for (LiveSlice.Row row : desired.rows()) {
      edge |= row.slice().attachmentCount() > 0 && !tenant.version().isBefore(row.version());
    }
    prove(current);
  }

  @SuppressWarnings("ReferenceEquality") // Taking an equal slice for gone only hurries the write.
  private void noteIfGone(Slice old) {
    for (LiveSlice.Row row : desired.rows()) {
      if (row.slice() == old) {
        return;
      }
    }
    freedEntries += old.size();
    Slice newest = desired.isAbsent() ? Slice.EMPTY : desired.rows().getLast().slice();
    if (old.attachmentCount() > 0 && !old.hasAttachmentsOf(newest)) {
      freesAttachments = true;
      freesPlace |=
          old.attachments().stream()
              .anyMatch(each -> !newest.hasAttachment(each.port(), each.vlan()));
    }
  }

  /** The next write removes at most so many. */
  long freedEntries() {
    return freedEntries;
  }

  /** Whether the next write is small, repairs nothing, and frees no port and VLAN. */
  boolean isRoutine() {
    return !suspect
        && !needsWhole
        && failures == 0
        && !freesAttachments
        && freedEntries < MAX_ROUTINE_ENTRIES;
  }

  /** The tenant has a new state, in which this switch should hold what it should before. */
  void prove(Proof current) {
    if (isSatisfied()) {
      proven = current;
    }
  }

  /** Whether it is confirmed to hold exactly what the ledger says. */
  boolean isSatisfied() {
    return !writing
        && !suspect
        && (hasFormerHolders || !wasSentFormerHolders)
        && confirmedDigest.isPresent()
        && confirmedDigest.getAsLong() == desiredDigest;
  }

  /** Whether it may be stamping some live version. */
  boolean isEdge() {
    return edge;
  }

  /** Whether a write with that stamp may have reached it. One that it declined changed nothing. */
  boolean mayHaveGot(Version stamp) {
    return !inheritedStamp.max(proven.stamp()).isBefore(stamp)
        || doubtfulStamps.contains(stamp)
        || (writing && stampOnItsWay.equals(stamp));
  }

  /** Whether it takes no write, so that only asking shows what an earlier rollout has sent it. */
  boolean shouldBeAskedForStamp() {
    return lastDecline.isPresent() && !askedForStamp && proven.stamp().isBefore(inheritedStamp);
  }

  void onAskedForStamp() {
    askedForStamp = true;
  }

  /**
   * An earlier rollout's write can't arrive after this: it is fenced, or was ahead in the stream.
   */
  void onStampListed(Version stamp) {
    inheritedStamp = inheritedStamp.min(stamp);
  }

  void onStampUnheard() {
    askedForStamp = false;
  }

  boolean isWriting() {
    return writing;
  }

  boolean isSuspect() {
    return suspect;
  }

  boolean needsWhole() {
    return needsWhole;
  }

  /** Whether its slice must be removed before it is written again. */
  boolean needsClearing() {
    return needsClearing;
  }

  LiveSlice desired() {
    return desired;
  }

  long desiredDigest() {
    return desiredDigest;
  }

  Proof proven() {
    return proven;
  }

  long retryAtMs() {
    return retryAtMs;
  }

  Optional<Declined> lastDecline() {
    return lastDecline;
  }

  void suspect(boolean missing) {
    suspect = true;
    needsWhole |= missing;
  }

  /** From here until the answer, the switch may hold the old slice or the new. */
  void onSent(Proof sent) {
    stampOnItsWay = sent.stamp();
    wasSentWhole = needsWhole;
    wasSentFormerHolders = hasFormerHolders && edge;
    writing = true;
    freedEntries = 0;
    mayHoldFreedPlace |= freesPlace;
    freesPlace = false;
    freesAttachments = false;
    suspect = false;
    confirmedDigest = OptionalLong.empty();
  }

  void onWritten(long digest, Proof sent, Proof current) {
    writing = false;
    needsWhole = false;
    mismatched = false;
    mayHoldFreedPlace = false;
    failures = 0;
    lastDecline = Optional.empty();
    confirmedDigest = OptionalLong.of(digest);
    proven = isSatisfied() ? current : sent;
    inheritedStamp = Version.NONE;
    doubtfulStamps.clear();
  }

  void onCleared() {
    writing = false;
    needsClearing = false;
    mismatched = false;
    needsWhole = true;
    failures = 0;
  }

  /**
   * Every committed attachment was once confirmed there. So a switch that has another tenant on one
   * has gone back to an older state, in which two tenants may each wait for the other's place.
   * Likewise they may each wait for the other's room. But a switch may also be full for another
   * reason, so only a slice that is known to be wrong is removed for that.
   *
   * @param mayHaveMissedCommits then the other tenant's removal may only be late, and the slice
   *     stays unless it may be in that tenant's way
   */
  void onDeclined(Declined declined, Proof sent, boolean mayHaveMissedCommits, long nowMs) {
    writing = false;
    boolean mayBeInTheWay = !mayHaveMissedCommits || mayHoldFreedPlace || mismatched;
    needsClearing =
        ((declined.getCause() == Declined.Cause.ATTACHMENT_IN_USE && mayBeInTheWay)
                || (declined.getCause() == Declined.Cause.FULL && mismatched))
            && sent.attempt() == 0
            && failures >= MAX_DOUBLINGS;
    if (declined.getCause() == Declined.Cause.MISMATCH && !wasSentWhole) {
      needsWhole = true;
      mismatched = true;
    } else {
      lastDecline = Optional.of(declined);
      retryAtMs = nowMs + (FIRST_RETRY_MS << Math.min(failures++, MAX_DOUBLINGS));
    }
  }

  void onUnknown() {
    doubtfulStamps.add(stampOnItsWay);
    writing = false;
  }
}

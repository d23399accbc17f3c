package dev.hitless.controller.core.cluster;

import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.ClockReading;
import dev.hitless.wire.peer.Stopwatch;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares the controllers' wall clocks. Each is known as a range of offsets from this controller's
 * stopwatch, so a slow message makes a clock less certain, and never wrong.
 *
 * <p>The <i>agreed time</i> is the range that a majority says it is not before, and a majority not
 * after. Each of those has a right clock in it, unless two are wrong.
 */
public final class ClusterClock {
  /** Generous, since nothing that is decided rests on one wall clock. */
  public static final long MAX_SKEW_MS = 10_000;

  private static final long MAX_AGREED_WIDTH_MS = 1_000;

  /** A reading gives way to a less certain one after this long, since clocks drift. */
  private static final long REFRESH_MS = 10_000;

  /** The clock of a controller that has died counts for this long, which covers the failover. */
  private static final long MAX_READING_AGE_MS = 60_000;

  /** Clocks that are only drifting move less between two comparisons. */
  private static final long MIN_STEP_MS = 100;

  private record Range(long minMs, long maxMs) {
    long widthMs() {
      return maxMs - minMs;
    }

    /** How far ahead of that offset it is for certain; negative if it is behind. */
    long leadOver(long offsetMs) {
      return Math.clamp(offsetMs, minMs, maxMs) - offsetMs;
    }
  }

  private static final class Peer {
    final PeerClockOffset peerClockOffset = new PeerClockOffset();
    Stopwatch echo = Stopwatch.getDefaultInstance();
    @Nullable Range offset;
    long measuredMs;
    boolean reported;
  }

  private final ControllerId self;
  private final long incarnation;
  private final Outbox out;
  private final SortedMap<ControllerId, Peer> peers = new TreeMap<>();
  private long startedMs = Long.MAX_VALUE;
  private long ownOffsetMs;
  private Optional<Range> agreed = Optional.empty();
  private Optional<Range> lastAgreed = Optional.empty();
  private OptionalLong steppedMs = OptionalLong.empty();
  private boolean wrong;
  private long skewMs;

  ClusterClock(ControllerId self, long incarnation, Outbox out) {
    this.self = self;
    this.incarnation = incarnation;
    this.out = out;
  }

  public void onWallClock(long wallMs) {
    ownOffsetMs = wallMs - out.nowMs();
    startedMs = Math.min(startedMs, out.nowMs());
  }

  public ClockReading readingFor(ControllerId peer) {
    ClockReading.Builder reading = ClockReading.newBuilder();
    steppedMs.ifPresent(then -> reading.setSinceStepMs(out.nowMs() - then));
    return reading
        .setWallMs(out.nowMs() + ownOffsetMs)
        .setSent(Stopwatch.newBuilder().setIncarnation(incarnation).setMs(out.nowMs()))
        .setEcho(peers.computeIfAbsent(peer, _ -> new Peer()).echo)
        .build();
  }

  public void onReading(ControllerId from, ClockReading reading) {
    Peer peer = peers.computeIfAbsent(from, _ -> new Peer());
    peer.echo = reading.getSent();
    peer.peerClockOffset.onReading(reading, incarnation, out.nowMs());
    if (reading.getEcho().getIncarnation() != incarnation) {
      return;
    } else if (reading.hasSinceStepMs()) {
      // It counts from the earliest that the reading was made, or two would pass it on for ever.
      noteStepAt(reading.getEcho().getMs() - reading.getSinceStepMs());
    }
    var next =
        new Range(
            reading.getWallMs() - out.nowMs(), reading.getWallMs() - reading.getEcho().getMs());
    Range last = peer.offset;
    if (last == null
        || next.widthMs() <= last.widthMs()
        || next.minMs() > last.maxMs()
        || next.maxMs() < last.minMs()
        || out.nowMs() - peer.measuredMs > REFRESH_MS) {
      peer.offset = next;
      peer.measuredMs = out.nowMs();
    }
  }

  /** Works out the agreed time, and judges the clocks, by the readings so far. */
  public void compare(Collection<ControllerId> members) {
    peers.keySet().retainAll(members);
    var known = new TreeMap<ControllerId, Range>();
    known.put(self, new Range(ownOffsetMs, ownOffsetMs));
    peers.forEach(
        (id, peer) -> {
          if (peer.offset != null && out.nowMs() - peer.measuredMs <= MAX_READING_AGE_MS) {
            known.put(id, peer.offset);
          }
        });
    // Its own clock counts even while it is no member, as in the middle of its promotion.
    int majority = (members.size() + (members.contains(self) ? 0 : 1)) / 2 + 1;
    Optional<Range> common =
        majority > 1 ? rangeOfMajority(known.values(), majority) : Optional.empty();
    agreed = common.filter(range -> range.widthMs() <= MAX_AGREED_WIDTH_MS);
    if (agreed.orElse(null) instanceof Range now) {
      if (lastAgreed.filter(last -> now.minMs() - last.maxMs() > MIN_STEP_MS).isPresent()) {
        noteStepAt(out.nowMs());
      }
      lastAgreed = agreed;
    }
    long behindMs = common.map(range -> range.leadOver(ownOffsetMs)).orElse(0L);
    if (Math.abs(behindMs) > MAX_SKEW_MS && !wrong) {
      wrong = true;
      alarm(self, -behindMs, "the majority's, so it gives up its shards until that is mended");
    } else if (known.values().stream().filter(this::isNear).count() >= majority) {
      wrong = false;
    }
    skewMs = 0;
    known.forEach(this::report);
  }

  /** Takes a time on this controller's stopwatch. */
  public void noteStepAt(long ms) {
    steppedMs = OptionalLong.of(Math.max(ms, steppedMs.orElse(ms)));
  }

  /**
   * When the agreed time last stepped ahead, on this controller's stopwatch. An agreed time that
   * was noted before then seems nearer than it is. Those that start later hear of it from the
   * others.
   */
  public OptionalLong lastStepMs() {
    return steppedMs;
  }

  private static Optional<Range> rangeOfMajority(Collection<Range> known, int majority) {
    if (known.size() < majority) {
      return Optional.empty();
    }
    List<Long> mins = known.stream().map(Range::minMs).sorted().toList().reversed();
    List<Long> maxes = known.stream().map(Range::maxMs).sorted().toList();
    return Optional.of(new Range(mins.get(majority - 1), maxes.get(majority - 1)));
  }

  private boolean isNear(Range offset) {
    return offset.minMs() >= ownOffsetMs - MAX_SKEW_MS
        && offset.maxMs() <= ownOffsetMs + MAX_SKEW_MS;
  }

  private void report(ControllerId id, Range offset) {
    long leadMs = offset.leadOver(ownOffsetMs);
    skewMs = Math.max(skewMs, Math.abs(leadMs));
    Peer peer = peers.get(id);
    if (peer != null && isNear(offset)) {
      peer.reported = false;
    } else if (peer != null && Math.abs(leadMs) > MAX_SKEW_MS && !peer.reported && !wrong) {
      peer.reported = true;
      alarm(id, leadMs, "that of " + self);
    }
  }

  private void alarm(ControllerId id, long leadMs, String other) {
    out.emit(
        new Effect.Alarm(
            "the clock of %s is %d s %s %s. No answer depends on it. Check time synchronization on the controllers' hosts; no restart is needed"
                .formatted(
                    id, Math.abs(leadMs) / 1_000, leadMs > 0 ? "ahead of" : "behind", other)));
  }

  /**
   * Whether a majority has found this controller's clock wrong, and none has found it right since.
   */
  public boolean isWrong() {
    return wrong;
  }

  /** How far the furthest clock is from this controller's, at least. */
  public long skewMs() {
    return skewMs;
  }

  /** The best guess of the time, for people to read. Decide nothing by it. */
  public long wallMs() {
    return out.nowMs() + ownOffsetMs + majorityLeadMs().orElse(0);
  }

  /** How far the agreed time, if there is one, is ahead of this controller's clock for certain. */
  public OptionalLong majorityLeadMs() {
    return agreed.isPresent()
        ? OptionalLong.of(agreed.get().leadOver(ownOffsetMs))
        : OptionalLong.empty();
  }

  /**
   * A commit from a controller that has just started may have been on its way for any time, until
   * the two have compared stopwatches. It is passed over till then, and its sender repeats it. But
   * none is older than this controller.
   */
  public boolean canDate(ReplyAddress from, Call call) {
    return call.getKind() != Call.Kind.COMMIT
        || call.getDeadlineMs() == 0
        || out.nowMs() - PeerClockOffset.SLOWEST_ECHO_MS <= startedMs
        || latestOwnMs(from, call.getDeadlineMs()).isPresent();
  }

  /** That call with only the time that is left of it, after its way here and its wait so far. */
  public Call withTimeLeft(ReplyAddress from, Call call) {
    OptionalLong deadlineMs = latestOwnMs(from, call.getDeadlineMs());
    if (call.getDeadlineMs() == 0 || deadlineMs.isEmpty()) {
      return call;
    }
    int leftMs = Math.clamp(deadlineMs.getAsLong() - out.nowMs(), 0, call.getTimeoutMs());
    return call.toBuilder()
        .setTimeoutMs(leftMs)
        .setTimeoutUsedMs(call.getTimeoutUsedMs() + call.getTimeoutMs() - leftMs)
        .build();
  }

  private OptionalLong latestOwnMs(ReplyAddress from, long itsMs) {
    Peer peer = peers.get(from.controller());
    if (peer != null) {
      return peer.peerClockOffset.latestOwnMs(from.incarnation(), itsMs, out.nowMs());
    }
    return from.incarnation() == incarnation ? OptionalLong.of(itsMs) : OptionalLong.empty();
  }

  /** A time on this controller's stopwatch as agreed time, rounded up; 0 if no majority agrees. */
  public long toAgreedMs(long stopwatchMs) {
    return agreed.map(range -> stopwatchMs + range.maxMs()).orElse(0L);
  }

  /** The other way, and rounded up too. Empty if either end had no agreed time. */
  public Optional<Long> toStopwatchMs(long agreedMs) {
    return agreed.filter(_ -> agreedMs != 0).map(range -> agreedMs - range.minMs());
  }
}

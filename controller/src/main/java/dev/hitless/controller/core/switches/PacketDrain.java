package dev.hitless.controller.core.switches;

import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Follows the packets that were in the fabric at some time to the end of their paths. Once every
 * link that they use has drained since then, each of them has got one link further, however long it
 * was held up. So that is done once for each link of the longest path, and once to spare.
 */
public final class PacketDrain {
  /** Switches and links may hold a packet for 10 s in all. The rest is slack. */
  public static final long WITHOUT_EVIDENCE_MS = 12_000;

  /** Many times a round trip over a busy link. */
  public static final long LATE_MS = 250;

  private static final long REVIEW_EVERY_MS = 100;

  final Predicate<SwitchId> excused;

  /** What the present hop waits for. */
  final List<Watermark> awaited = new ArrayList<>();

  private final List<List<Watermark>> hops;
  private final Runnable onNews;
  private int hopsLeft;
  private long sinceMs;

  /** No question was due before this. A drain may begin many seconds after its packets left. */
  private long postponedMs;

  private long reviewMs;
  private boolean late;
  private long lateMs = Long.MIN_VALUE / 2;

  PacketDrain(
      List<List<Watermark>> hops,
      long sinceMs,
      long nowMs,
      Predicate<SwitchId> excused,
      Runnable onNews) {
    postponedMs = nowMs;
    this.hops = hops;
    this.hopsLeft = hops.size();
    this.sinceMs = sinceMs;
    this.excused = excused;
    this.onNews = onNews;
    awaited.addAll(hops.getFirst());
  }

  /** Only a question that was asked later than this counts for the present hop. */
  long sinceMs() {
    return sinceMs;
  }

  /** The next hop's questions go a beat later, by when the packets have surely been sent on. */
  void advance(long nowMs) {
    awaited.removeIf(mark -> mark.hasPassed(sinceMs));
    lateMs = late ? nowMs : lateMs;
    long waitedMs = nowMs - Math.max(sinceMs, postponedMs);
    late = waitedMs >= LATE_MS && awaited.stream().anyMatch(mark -> waitedMs >= mark.lateAfterMs());
    if (awaited.isEmpty()) {
      sinceMs = nowMs;
      reviewMs = nowMs;
      if (--hopsLeft > 0) {
        awaited.addAll(hops.get(hops.size() - hopsLeft));
      } else {
        onNews.run();
      }
    }
  }

  /**
   * Whether to look again at the links that have been asked, in case they no longer matter. At
   * every beat, that would cost most when answers are late because the machine is busy.
   */
  boolean beginsReview(long nowMs) {
    boolean isDue = nowMs >= reviewMs;
    reviewMs = isDue ? nowMs + REVIEW_EVERY_MS : reviewMs;
    return isDue;
  }

  /** Some of its questions must wait for a later beat, which says nothing of its packets. */
  void postpone(long nowMs) {
    postponedMs = late ? postponedMs : nowMs;
  }

  /** Whether the packets have all arrived, or nobody cares any more. */
  public boolean isOver() {
    return hopsLeft <= 0;
  }

  /** Whether some link or switch is keeping it waiting. */
  public boolean isLate() {
    return late;
  }

  /** Whether it may be waiting for one of those switches, or for a link between two of them. */
  public boolean awaitsAmong(Predicate<SwitchId> switches) {
    return awaited.stream()
        .anyMatch(
            mark ->
                switch (mark) {
                  case Watermark.OfSwitch on -> switches.test(on.id);
                  case Watermark.OfLink link ->
                      switches.test(link.near.switchId()) && switches.test(link.far.switchId());
                  case Watermark.OfLinks _, Watermark.OfUnderlay _ -> true;
                });
  }

  /** When that was last so. */
  public long lateMs() {
    return lateMs;
  }

  public void cancel() {
    hopsLeft = 0;
  }
}

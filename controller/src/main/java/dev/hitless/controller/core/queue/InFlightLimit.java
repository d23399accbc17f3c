package dev.hitless.controller.core.queue;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * How much work may be under way at once, and so how long the work that waits will take. At most
 * one window is done in the time of a wave. So it widens while waves are slow for another reason
 * than the window itself, such as a long round trip or busy machines. See
 * journal/decisions/letting-a-backlog-out.md.
 */
final class InFlightLimit {
  /** Several windows of small waves, so that those which one pause has delayed are a minority. */
  private static final int SAMPLES = 256;

  private static final int SAMPLES_PER_MEDIAN = 32;

  /** On a starved machine even a window that is far from full is too much. */
  private static final long MAX_WAVE_AGE_MS = 2_000;

  private static final int MIN_WAVES = 4;

  /** With waves this quick, the narrowest window lets out more than an owner can do. */
  private static final long QUICK_WAVE_MS = 25;

  /** A wave that takes longer has probably waited behind others, at the ledger or at a switch. */
  private static final long MAX_WIDENING_WAVE_MS = 500;

  /** A wave that takes this many times the usual has been slowed by the others in its window. */
  private static final int SLOWED_FACTOR = 2;

  /** The usual time of a wave follows about so many of the latest. */
  private static final int USUAL_WAVES = 32;

  /**
   * A backlog finds one narrowest window for each so much of a wave's usual time. That is more than
   * keeps the owner at work, since waves that go together share log entries and messages.
   */
  private static final long USUAL_MS_PER_WINDOW = 5;

  /** But no more than would take this long one after the other, in case they share nothing. */
  private static final long MAX_WINDOWS_MS = 4_000;

  /**
   * A strain that outlasts so many usual waves is no backlog but overload. The window then narrows,
   * so that those who send little are served quickly.
   */
  private static final int BACKLOG_WAVES = 15;

  private static final long MAX_BACKLOG_MS = 3_000;

  /** After this long without strain, the next strain is a new backlog. */
  private static final long CALM_MS = 1_000;

  /** Which waves a window is for. */
  enum Kind {
    NARROW(16),
    /** A few of them fill every machine, so their window starts narrow whatever they take. */
    WIDE(8);

    private final int maxWidening;

    Kind(int maxWidening) {
      this.maxWidening = maxWidening;
    }
  }

  /** {@code isAmongFew} if it would have begun in the narrowest window too. */
  private record Begun(long ms, boolean isAmongFew) {}

  private final SequencedMap<FairQueue.Place, Begun> begun = new LinkedHashMap<>();
  private final Kind kind;
  private final int minSize;
  private final long[] latestMs = new long[SAMPLES];
  private long size;
  private long samples;
  private long medianMs;
  private long lastWaveMs;
  private long used;

  /** Of the waves that few others went beside. */
  private double usualMs;

  private long calmAtMs;
  private long strainedUntilMs;

  InFlightLimit(Kind kind, int minSize) {
    this.kind = kind;
    this.minSize = minSize;
    size = minSize;
  }

  boolean hasRoom(long nowMs) {
    return room(nowMs) > 0;
  }

  /** The cost that may still be let out. */
  long room(long nowMs) {
    return begun.size() < MIN_WAVES || oldestMs(nowMs) < MAX_WAVE_AGE_MS
        ? Math.max(0, size - used)
        : 0;
  }

  /** Whether more is under way than the narrowest window holds. */
  boolean isStretched() {
    return used > minSize;
  }

  private long oldestMs(long nowMs) {
    return begun.isEmpty() ? 0 : nowMs - begun.firstEntry().getValue().ms();
  }

  long size() {
    return size;
  }

  boolean isUnused() {
    return used == 0;
  }

  void add(long cost) {
    used += cost;
  }

  /** A wave that has been under way for seconds counts before it has ended. */
  long lastWaveMs(long nowMs) {
    long oldestMs = oldestMs(nowMs);
    return oldestMs < MAX_WAVE_AGE_MS ? lastWaveMs : Math.max(lastWaveMs, oldestMs);
  }

  boolean isSlow(long nowMs) {
    return lastWaveMs(nowMs) >= MAX_WAVE_AGE_MS;
  }

  void onWaveBegun(FairQueue.Place place, long nowMs) {
    begun.put(place, new Begun(nowMs, isAmongFew(place)));
  }

  /** How long it takes says nothing of the other waves. */
  void onWaveStuck(FairQueue.Place place) {
    begun.remove(place);
  }

  /**
   * @param isCrowded whether others wait for room
   * @param keepsUp whether the deciding thread does
   */
  void onWaveEnded(FairQueue.Place place, long nowMs, boolean isCrowded, boolean keepsUp) {
    Begun wave = begun.remove(place);
    if (wave == null) {
      return;
    }
    long tookMs = nowMs - wave.ms();
    sample(tookMs);
    if (wave.isAmongFew() && isAmongFew(place)) {
      usualMs += (Math.min(tookMs, MAX_WAVE_AGE_MS) - usualMs) / USUAL_WAVES;
    }
    // The lines of new calls may hold an overload's commits, so that nobody waits here.
    boolean isStrained = isCrowded || used >= size || (isStretched() && !isAsUsual(tookMs));
    calmAtMs = nowMs >= strainedUntilMs ? nowMs : calmAtMs;
    strainedUntilMs = isStrained ? Long.MAX_VALUE : Math.min(strainedUntilMs, nowMs + CALM_MS);
    long step = Math.min(place.cost, size) / 2;
    if (isCrowded && isWorthWidening(tookMs, keepsUp)) {
      resize(size + step);
    } else if (kind == Kind.WIDE) {
      resize(size - step);
    } else if (nowMs >= strainedUntilMs) {
      resize(minSize * (long) Math.min(usualMs / USUAL_MS_PER_WINDOW, MAX_WINDOWS_MS / usualMs));
    } else if (isStrained
        && nowMs - calmAtMs >= Math.min(BACKLOG_WAVES * usualMs, MAX_BACKLOG_MS)) {
      resize(size - step);
    }
  }

  private void resize(long wanted) {
    size = Math.clamp(wanted, minSize, (long) kind.maxWidening * minSize);
  }

  private boolean isAmongFew(FairQueue.Place place) {
    return used - place.cost < minSize;
  }

  /**
   * On busy machines the deciding thread is nearly always behind, and every wave is slow. Only a
   * comparison with the usual wave then shows whether the window is the cause.
   */
  private boolean isWorthWidening(long tookMs, boolean keepsUp) {
    return size * QUICK_WAVE_MS < minSize * tookMs
        && ((kind == Kind.NARROW && isAsUsual(tookMs))
            || (keepsUp && tookMs < MAX_WIDENING_WAVE_MS));
  }

  private boolean isAsUsual(long tookMs) {
    return tookMs < Math.min(SLOWED_FACTOR * usualMs, MAX_WAVE_AGE_MS);
  }

  private void sample(long tookMs) {
    lastWaveMs = tookMs;
    latestMs[(int) (samples++ % SAMPLES)] = tookMs;
    if (samples % SAMPLES_PER_MEDIAN == 0) {
      long[] sorted = latestMs.clone();
      Arrays.sort(sorted);
      medianMs = sorted[SAMPLES / 2];
    }
  }

  /** By Little's law. It errs low: one quick wave shows that a slow spell is over. */
  long timeToPassMs(long cost) {
    return cost * Math.min(medianMs, lastWaveMs) / size;
  }
}

package dev.hitless.controller.core.queue;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * How much work may be under way at once, and so how long the work that waits will take. At most
 * one window is done in the time of a wave. So it widens while waves are slow for another reason
 * than this owner's work, such as a long round trip.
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

  private static final int MAX_WIDENING = 8;

  private final SequencedMap<FairQueue.Place, Long> begunMs = new LinkedHashMap<>();
  private final int minSize;
  private final long[] latestMs = new long[SAMPLES];
  private long size;
  private long samples;
  private long medianMs;
  private long lastWaveMs;
  long used;
  boolean isNarrow;

  InFlightLimit(int minSize) {
    this.minSize = minSize;
    size = minSize;
  }

  boolean hasRoom(long nowMs) {
    return used < Math.max(size, isNarrow ? (long) Knobs.now[1] * minSize : 0)
        && (begunMs.size() < MIN_WAVES
            || nowMs - begunMs.firstEntry().getValue() < MAX_WAVE_AGE_MS);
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
    long oldestMs = begunMs.isEmpty() ? 0 : nowMs - begunMs.firstEntry().getValue();
    return oldestMs < MAX_WAVE_AGE_MS ? lastWaveMs : Math.max(lastWaveMs, oldestMs);
  }

  boolean isSlow(long nowMs) {
    return lastWaveMs(nowMs) >= MAX_WAVE_AGE_MS;
  }

  void onWaveBegun(FairQueue.Place place, long nowMs) {
    begunMs.put(place, nowMs);
  }

  /** How long it takes says nothing of the other waves. */
  void onWaveStuck(FairQueue.Place place) {
    begunMs.remove(place);
  }

  /** {@code couldDoMore} if others wait for room, and the deciding thread keeps up. */
  void onWaveEnded(FairQueue.Place place, long nowMs, boolean couldDoMore) {
    Long sinceMs = begunMs.remove(place);
    if (sinceMs != null) {
      long tookMs = nowMs - sinceMs;
      sample(tookMs);
      boolean widens =
          couldDoMore && tookMs < MAX_WIDENING_WAVE_MS && size * QUICK_WAVE_MS < minSize * tookMs;
      long step = Math.min(place.cost, size) / 2;
      size = Math.clamp(size + (widens ? step : -step), minSize, (long) MAX_WIDENING * minSize);
    }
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

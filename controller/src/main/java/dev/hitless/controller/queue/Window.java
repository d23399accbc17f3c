package dev.hitless.controller.queue;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** How much work may be under way at once, and so how long the work that waits will take. */
final class Window {
  /** Several windows of small waves, so that those which one pause has delayed are a minority. */
  private static final int SAMPLES = 256;

  private static final int SAMPLES_PER_MEDIAN = 32;

  /** On a starved machine even a window that is far from full is too much. */
  private static final long MAX_WAVE_AGE_MS = 2_000;

  private static final int MIN_WAVES = 4;

  private final SequencedMap<FairQueue.Place, Long> begunMs = new LinkedHashMap<>();
  private final int size;
  private final long[] latestMs = new long[SAMPLES];
  private long samples;
  private long medianMs;
  private long lastWaveMs;
  private long used;

  Window(int size) {
    this.size = size;
  }

  boolean hasRoom(long nowMs) {
    return used < size
        && (begunMs.size() < MIN_WAVES
            || nowMs - begunMs.firstEntry().getValue() < MAX_WAVE_AGE_MS);
  }

  boolean isUnused() {
    return used == 0;
  }

  void add(long cost) {
    used += cost;
  }

  long lastWaveMs() {
    return lastWaveMs;
  }

  void onWaveBegun(FairQueue.Place place, long nowMs) {
    begunMs.put(place, nowMs);
  }

  /** How long it takes says nothing of the other waves. */
  void onWaveStuck(FairQueue.Place place) {
    begunMs.remove(place);
  }

  void onWaveEnded(FairQueue.Place place, long nowMs) {
    Long sinceMs = begunMs.remove(place);
    if (sinceMs != null) {
      sample(nowMs - sinceMs);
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

package dev.hitless.controller.queue;

import java.util.Arrays;

/** How much work may be under way at once, and so how long the work that waits will take. */
final class Window {
  /** Several windows of small waves, so that those which one pause has delayed are a minority. */
  private static final int SAMPLES = 256;

  private static final int SAMPLES_PER_MEDIAN = 32;

  private final int size;
  private final long[] latestMs = new long[SAMPLES];
  private long samples;
  private long medianMs;
  private long lastWaveMs;
  private long used;

  Window(int size) {
    this.size = size;
  }

  boolean hasRoom() {
    return used < size;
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

  void onWaveEnded(long tookMs) {
    lastWaveMs = tookMs;
    latestMs[(int) (samples++ % SAMPLES)] = tookMs;
    if (samples % SAMPLES_PER_MEDIAN == 0) {
      long[] sorted = latestMs.clone();
      Arrays.sort(sorted);
      medianMs = sorted[SAMPLES / 2];
    }
  }

  /** By Little's law. It is 0 until enough waves have been timed. */
  long timeToPassMs(long cost) {
    return cost * medianMs / size;
  }
}

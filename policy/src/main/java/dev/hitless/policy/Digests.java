package dev.hitless.policy;

/** The hash behind all digests. Releases compare its results, so it must never change. */
final class Digests {
  private Digests() {}

  /** Folds a value into a hash with the SplitMix64 finalizer. */
  static long mix(long hash, long value) {
    long z = (hash ^ value) + 0x9e3779b97f4a7c15L;
    z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}

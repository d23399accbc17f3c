package dev.hitless.policy;

/**
 * What an edge writes on a packet: a version, and the series that it belongs to. A version usually
 * begins a series of its own. It continues the one before while a switch may still hold an aborted
 * wave, because that switch shows the whole of that series its committed slice.
 *
 * @param series the first version of the series
 */
public record Stamp(Version version, Version series) {
  /**
   * A packet has room for this many of the series' bits. The others are taken from the version, so
   * no series reaches across a multiple of 16,384.
   */
  public static final int SERIES_BITS = 14;

  public static final Stamp NONE = firstOf(Version.NONE);

  /** The stamp of a version that begins a series. */
  public static Stamp firstOf(Version series) {
    return new Stamp(series, series);
  }

  public static boolean canShareSeries(Version one, Version other) {
    return one.value() >>> SERIES_BITS == other.value() >>> SERIES_BITS;
  }

  public boolean isNone() {
    return version.equals(Version.NONE);
  }
}

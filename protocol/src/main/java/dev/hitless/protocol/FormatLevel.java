package dev.hitless.protocol;

/**
 * The level of the stored and wire formats. A new cluster starts at its founders' level. After that
 * it rises only when an operator says so and every node understands the new one, so two releases
 * can run side by side, and an upgrade can be undone until then. {@link Feature} lists what each
 * level adds.
 */
public final class FormatLevel {
  /** The level of the first release. Those below it were never released. */
  public static final int FIRST_RELEASE = 4;

  /** The level of release 0.2.0. */
  public static final int SECOND_RELEASE = 5;

  /** The level of release 0.3.0. */
  public static final int THIRD_RELEASE = 6;

  /** The level of release 0.4.0. */
  public static final int FOURTH_RELEASE = 7;

  /** The level of release 0.5.0. */
  public static final int FIFTH_RELEASE = 8;

  /** The level of release 0.6.0. */
  public static final int SIXTH_RELEASE = 9;

  /** The level of release 0.7.0. */
  public static final int SEVENTH_RELEASE = 10;

  /** The level of release 0.8.0. */
  public static final int EIGHTH_RELEASE = 11;

  /** The level of release 0.9.0. */
  public static final int NINTH_RELEASE = 12;

  /** The level of release 0.10.0. */
  public static final int TENTH_RELEASE = 13;

  /** The level of release 0.11.0. */
  public static final int ELEVENTH_RELEASE = 14;

  /**
   * The lowest level at which this build commits, and writes to switches. A ledger below it opens,
   * replays, answers reads and can be raised.
   */
  public static final int LOWEST = NINTH_RELEASE;

  /** The highest level that this build understands. */
  public static final int SUPPORTED = ELEVENTH_RELEASE;

  /** Why nothing is committed below {@link #LOWEST}. */
  public static final String TOO_OLD_TO_COMMIT =
      "this release commits and repairs nothing below format level %d. Upgrade every controller and agent, and run: hitless cluster raise-level"
          .formatted(LOWEST);

  private FormatLevel() {}

  /** Level 0 is that of a ledger that has yet to be founded, or to be read. */
  public static boolean isTooOld(int level) {
    return level != 0 && level < LOWEST;
  }

  /** Whether an administrator's call can be repeated under its request id. */
  public static boolean keepsRequestIds(int level) {
    return level >= SECOND_RELEASE;
  }
}

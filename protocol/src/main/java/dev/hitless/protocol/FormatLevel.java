package dev.hitless.protocol;

/**
 * The level of the stored and wire formats. A new cluster starts at its founders' level. After that
 * it rises only when an operator says so and every node understands the new one, so two releases
 * can run side by side, and an upgrade can be undone until then.
 */
public final class FormatLevel {
  /** The ledger can record that answers say no more is in force than it does. */
  public static final int EXACT_IN_FORCE = 2;

  /** The last row of a versions table is kept spare. Replicas must all admit the same begins. */
  public static final int SPARE_ROW = 2;

  /** A record may say how much history to keep. Replicas must all trim alike. */
  public static final int RETENTION = 3;

  /** The highest level that this build understands. */
  public static final int SUPPORTED = RETENTION;

  private FormatLevel() {}
}

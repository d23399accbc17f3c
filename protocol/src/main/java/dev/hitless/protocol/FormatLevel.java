package dev.hitless.protocol;

/**
 * The level of the stored and wire formats. A new cluster starts at its founders' level. After that
 * it rises only when an operator says so and every node understands the new one, so two releases
 * can run side by side, and an upgrade can be undone until then.
 */
public final class FormatLevel {
  /** The highest level that this build understands. Those below it were never released. */
  public static final int SUPPORTED = 4;

  private FormatLevel() {}
}

package dev.hitless.protocol;

/**
 * The level of the stored and wire formats. The cluster's level rises only once every controller
 * understands the new one, so that two releases can run side by side.
 */
public final class FormatLevel {
  /** The highest level that this build understands. */
  public static final int SUPPORTED = 1;

  private FormatLevel() {}
}

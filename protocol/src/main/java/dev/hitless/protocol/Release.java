package dev.hitless.protocol;

import java.util.List;
import java.util.Objects;

/** Tells operators how far an upgrade has got. Formats depend on {@link FormatLevel} alone. */
public final class Release {
  /** The version in the jar's manifest. */
  public static final String NAME =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "unpackaged");

  /** Each release brought one level, and the first of them {@link FormatLevel#FIRST_RELEASE}. */
  private static final List<String> EARLIER =
      List.of(
          "0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0", "0.9.0",
          "0.10.0");

  private Release() {}

  /** Whether that release, unless it is an earlier one, would commit nothing at that level. */
  public static boolean isTooNewFor(String name, int level) {
    return FormatLevel.isTooOld(level) && !EARLIER.contains(name);
  }

  /** False for a name that is not an earlier release's. */
  public static boolean isTooOldFor(String name, int level) {
    return EARLIER.contains(name) && FormatLevel.FIRST_RELEASE + EARLIER.indexOf(name) < level;
  }
}

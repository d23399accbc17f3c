package dev.hitless.protocol;

import java.util.Map;
import java.util.Objects;

/** Tells operators how far an upgrade has got. Formats depend on {@link FormatLevel} alone. */
public final class Release {
  /** The version in the jar's manifest. */
  public static final String NAME =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "unpackaged");

  private static final Map<String, Integer> LEVELS_OF_EARLIER =
      Map.of(
          "0.1.0",
          FormatLevel.FIRST_RELEASE,
          "0.2.0",
          FormatLevel.SECOND_RELEASE,
          "0.3.0",
          FormatLevel.THIRD_RELEASE,
          "0.4.0",
          FormatLevel.FOURTH_RELEASE,
          "0.5.0",
          FormatLevel.FIFTH_RELEASE,
          "0.6.0",
          FormatLevel.SIXTH_RELEASE);

  private Release() {}

  /** Whether that release, unless it is an earlier one, would commit nothing at that level. */
  public static boolean isTooNewFor(String name, int level) {
    return FormatLevel.isTooOld(level) && !LEVELS_OF_EARLIER.containsKey(name);
  }

  /** False for a name that is not an earlier release's. */
  public static boolean isTooOldFor(String name, int level) {
    return LEVELS_OF_EARLIER.getOrDefault(name, level) < level;
  }
}

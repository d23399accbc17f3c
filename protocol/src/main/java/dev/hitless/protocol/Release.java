package dev.hitless.protocol;

import java.util.Objects;

/** Tells operators how far an upgrade has got. Formats depend on {@link FormatLevel} alone. */
public final class Release {
  /** The version in the jar's manifest. */
  public static final String NAME =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "unpackaged");

  private Release() {}
}

package dev.hitless.cli;

import java.util.Objects;
import picocli.CommandLine.IVersionProvider;

/** The version in the jar's manifest. */
final class Release implements IVersionProvider {
  @Override
  public String[] getVersion() {
    String version = Release.class.getPackage().getImplementationVersion();
    return new String[] {"hitless " + Objects.requireNonNullElse(version, "(not packaged)")};
  }
}

package dev.hitless.cli;

import dev.hitless.protocol.Release;
import picocli.CommandLine.IVersionProvider;

/** What {@code --version} prints. */
final class ReleaseName implements IVersionProvider {
  @Override
  public String[] getVersion() {
    return new String[] {"hitless " + Release.NAME};
  }
}

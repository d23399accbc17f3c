package dev.hitless.cli;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The help and completion of a command that the launcher carries out. Only a mistake gets here. */
@Command(
    name = "cache",
    description = "Make the start-up caches in lib/cache, unless they are up to date.",
    mixinStandardHelpOptions = true,
    footer = "%nExample:%n  hitless cache agent")
final class CacheCommand implements Runnable {
  @Parameters(
      arity = "0..1",
      paramLabel = "KIND",
      description = "agent, whose cache the commands use too, or controller. Default: both.")
  String kind = "";

  @Override
  public void run() {
    throw new CommandFailure(Exit.USAGE, "error: run this as bin/hitless cache [agent|controller]");
  }
}

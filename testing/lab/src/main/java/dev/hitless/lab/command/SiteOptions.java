package dev.hitless.lab.command;

import dev.hitless.lab.layout.Geography;
import picocli.CommandLine.Option;

/** The options that make one machine's lab behave as if it were on several sites. */
final class SiteOptions {
  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "Deal controllers and agents out among so many sites. Default: 1.")
  private int sites = 1;

  @Option(names = "--round-trip-ms", paramLabel = "MS", description = "Between sites. Default: 20.")
  private int roundTripMs = 20;

  Geography geography() {
    return new Geography(sites, roundTripMs);
  }
}

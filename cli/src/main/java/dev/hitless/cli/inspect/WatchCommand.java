package dev.hitless.cli.inspect;

import dev.hitless.cli.output.Json;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.VersionInfo;
import dev.hitless.wire.api.WatchBatch;
import dev.hitless.wire.api.WatchRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "watch",
    description = "Print the latest few commits, then each new one, across failovers.",
    footer = {"  hitless watch", "  hitless watch shop -o json      an object on each line"})
public final class WatchCommand extends OperatorCommand implements Runnable {
  @Parameters(arity = "0..1", paramLabel = "TENANT")
  private String tenant = "";

  @Option(names = "--count", paramLabel = "N", description = "Stop after printing N commits.")
  private long remaining = Long.MAX_VALUE;

  @Override
  public void run() {
    var request = WatchRequest.newBuilder().setTenant(tenant);
    while (remaining > 0 && !hasLostOutput()) {
      WatchBatch batch = session().call(OperatorGrpc.getWatchMethod(), request.build());
      if (batch.getMissedSome()) {
        err()
            .println(
                "Some commits were missed here. The tenants' histories have those that are still kept.");
      }
      batch.getCommitsList().stream()
          .limit(remaining)
          .forEach(commit -> out().println(wantsJson() ? Json.oneLine(commit) : line(commit)));
      remaining -= batch.getCommitsCount();
      request.setCursor(batch.getCursor());
    }
  }

  private static String line(VersionInfo commit) {
    return "%s  %s version %d by %s: +%d -%d on %s  %s"
        .formatted(
            Phrases.time(commit.getTime()),
            commit.getTenant(),
            commit.getVersion(),
            commit.getAuthor(),
            commit.getPutCount(),
            commit.getDeleteCount(),
            Phrases.count(commit.getSwitchCount(), "switch"),
            commit.getComment().isEmpty() ? "" : Phrases.printable(commit.getComment()))
        .stripTrailing();
  }
}

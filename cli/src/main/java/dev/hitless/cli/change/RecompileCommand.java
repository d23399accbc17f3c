package dev.hitless.cli.change;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.ListTenantsRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recompile",
    description = "Apply tenants' stored network files again, as this release compiles them.",
    footer = {"  hitless recompile shop", "  hitless recompile --outdated"})
public final class RecompileCommand extends OperatorCommand implements Runnable {
  @Parameters(paramLabel = "TENANT")
  private List<String> tenants = List.of();

  @Option(
      names = "--outdated",
      description = "All whose rules from an earlier release let more through than they should.")
  private boolean outdated;

  @Override
  public void run() {
    if (outdated != tenants.isEmpty()) {
      throw CommandFailure.notSent("name the tenants, or give --outdated in their place");
    }
    List<String> names =
        outdated
            ? session().tenantNames(ListTenantsRequest.newBuilder().setOutdated(true))
            : tenants;
    if (names.isEmpty() && !wantsJson()) {
      out().println("No tenant's rules are outdated.");
      return;
    }
    var batch = new Batch(this, names.stream().distinct().map(RecompileCommand::itemOf).toList());
    batch.forEachThatDiffers(
        "compiled", (item, result) -> batch.commit(item.request().get().build(), result));
    batch.report().print(this, "Run the same command again");
  }

  private static ChangeFile.Item itemOf(String tenant) {
    return new ChangeFile.Item(
        new Document(Path.of("its stored file"), 0, ""),
        tenant,
        () ->
            CommitRequest.newBuilder()
                .setTenant(tenant)
                .setRecompile(true)
                .setComment("compile the network file again")
                .setRequestId(UUID.randomUUID().toString()));
  }
}

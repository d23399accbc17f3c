package dev.hitless.cli.inspect;

import dev.hitless.cli.output.DifferenceText;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.Difference;
import dev.hitless.wire.api.GetDiffRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "diff",
    description = "Show what differs between two of a tenant's versions.",
    footer = {
      "  hitless diff shop        what the latest commit changed",
      "  hitless diff shop 3      from version 3 to the latest",
      "  hitless diff shop 3 5"
    })
public final class DiffCommand extends OperatorCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "TENANT")
  private String tenant;

  @Parameters(index = "1", arity = "0..1", paramLabel = "FROM")
  private @Nullable Integer from;

  @Parameters(index = "2", arity = "0..1", paramLabel = "TO")
  private @Nullable Integer to;

  @Override
  public void run() {
    var request = GetDiffRequest.newBuilder().setTenant(tenant);
    Optional.ofNullable(from).ifPresent(request::setFromVersion);
    Optional.ofNullable(to).ifPresent(request::setToVersion);
    Difference difference = session().call(OperatorGrpc.getGetDiffMethod(), request.build());
    print(
        difference,
        () ->
            "%s, from version %d to %d:%n%n%s"
                .formatted(
                    tenant,
                    difference.getFromVersion(),
                    difference.getToVersion(),
                    DifferenceText.of(difference)));
  }
}

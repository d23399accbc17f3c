package dev.hitless.cli.change;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.apply.FileCommit;
import dev.hitless.network.apply.OverwriteException;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.policy.Fabric;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import java.util.Set;

/**
 * Compiles a network file until the level is raised, as a controller may be of the release that
 * can't.
 */
record LocalCompiler(OperatorCommand command, Fabric fabric, boolean overwrite) {
  CommitRequest.Builder compile(String text, Network network) {
    TenantState tenant =
        new VersionHistory(command.session(), network.tenant().value()).stateAt(null);
    var limits = PathLimits.lenient(Set.of(), tenant.policy());
    FileCommit commit;
    try {
      commit =
          overwrite
              ? FileCommit.overwriting(text, network, fabric, limits, tenant)
              : FileCommit.of(text, network, fabric, limits, tenant);
    } catch (OverwriteException e) {
      throw new CommandFailure(
          Exit.REFUSED,
          "refused: " + e.getMessage() + "\nTo apply the file all the same, add --overwrite");
    }
    ChangeFile.warn(command, commit.warnings());
    return CommitRequest.newBuilder()
        .setTenant(network.tenant().value())
        .setPut(PolicyWriter.difference(commit.policy()).getPut())
        .setReplace(true)
        .setBaseVersion(commit.base().value())
        .setSource(commit.source());
  }
}

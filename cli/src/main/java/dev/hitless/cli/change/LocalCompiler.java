package dev.hitless.cli.change;

import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.apply.FileCommit;
import dev.hitless.network.apply.OverwriteException;
import dev.hitless.network.apply.StoredFile;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.source.Network;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;

/**
 * Compiles a network file until the level is raised, as a controller may be of the release that
 * can't.
 */
record LocalCompiler(OperatorCommand command, Fabric fabric, boolean overwrite) {
  CommitRequest.Builder compile(String text, Network network) {
    TenantState tenant = stateOf(command.session(), network.tenant().value());
    FileCommit commit;
    try {
      commit =
          overwrite
              ? FileCommit.overwriting(text, network, fabric, tenant)
              : FileCommit.of(text, network, fabric, tenant);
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

  private static TenantState stateOf(ClusterSession session, String tenant) {
    return ClusterSession.ifFound(() -> session.policy(tenant, null, true))
        .map(
            latest -> {
              StoredFile file = VersionHistory.fileOf(session, latest);
              Policy policy = ChangeFile.policyOf(latest);
              Policy compiled =
                  file.version() == latest.getVersion()
                      ? policy
                      : ChangeFile.policyOf(session.policy(tenant, file.version(), true));
              return new TenantState(policy, file.text(), compiled, latest.hasConfirmBy());
            })
        .orElse(TenantState.NEW);
  }
}

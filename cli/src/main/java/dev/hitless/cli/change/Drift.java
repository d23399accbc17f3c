package dev.hitless.cli.change;

import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.apply.CopyMark;
import dev.hitless.network.source.KeptEdits;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueueRequest;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.api.TenantPolicy;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;

/** Tells whether a tenant differs from what a request asks for. */
final class Drift {
  private Drift() {}

  /**
   * Warns of those tenants' waiting commits, which may land before or after a new one, and gives
   * the tenants that may have any. None of them can be called unchanged. Do this before the dry
   * run.
   */
  static Set<String> warnOfBusy(OperatorCommand command, Set<String> tenants) {
    var filter =
        QueueRequest.newBuilder().setTenant(tenants.size() == 1 ? tenants.iterator().next() : "");
    QueuePage queue = command.session().client().queue(filter.build()).join();
    List<String> busy =
        queue.getCommitsList().stream()
            .map(QueuedCommit::getTenant)
            .filter(tenants::contains)
            .distinct()
            .toList();
    ChangeFile.warn(
        command,
        busy.stream()
            .map(
                "another commit of %s waits, and may replace this one. See: hitless queue %<s"
                    ::formatted)
            .toList());
    List<String> silent = queue.getUnreachableControllersList();
    return !silent.isEmpty() && mayOwnAShard(command.session(), silent)
        ? tenants
        : Set.copyOf(busy);
  }

  private static boolean mayOwnAShard(ClusterSession session, List<String> controllers) {
    return session
        .client()
        .call(OperatorGrpc.getGetClusterMethod(), GetClusterRequest.getDefaultInstance())
        .thenApply(status -> status.getShardOwnersList().stream().anyMatch(controllers::contains))
        .exceptionally(_ -> true)
        .join();
  }

  static CommitStatus dryRun(ClusterSession session, CommitRequest.Builder request) {
    return session.call(
        OperatorGrpc.getCommitMethod(), request.clone().setValidateOnly(true).build());
  }

  /** Has a file's difference left out if it is large, since that takes seconds to send and read. */
  static CommitStatus dryRun(
      ClusterSession session, CommitRequest.Builder request, int mostListed) {
    return dryRun(
        session, request.hasNetwork() ? request.clone().setMostListed(mostListed) : request);
  }

  /** The tenant, if its latest version has both the rules and the file that the request brings. */
  static Optional<TenantPolicy> ifNone(
      ClusterSession session, CommitRequest.Builder request, CommitStatus dryRun) {
    if (dryRun.getVersion() == 0 || dryRun.getPlan().getSwitchesCount() > 0) {
      return Optional.empty();
    }
    return Optional.of(session.summary(request.getTenant(), null))
        .filter(
            latest -> latest.getVersion() == dryRun.getVersion() && latest.getInForceVersion() > 0)
        .filter(latest -> latest.getDeleted() == request.getDeleteTenant())
        .filter(latest -> hasFile(session, latest, request));
  }

  /**
   * What to answer in place of a commit that would alter nothing, confirm nothing and wait for
   * nothing.
   */
  static Optional<CommitStatus> unchanged(
      ClusterSession session, CommitRequest.Builder request, CommitStatus dryRun) {
    return ifNone(session, request, dryRun)
        .filter(
            latest -> !latest.hasConfirmBy() && latest.getInForceVersion() == latest.getVersion())
        .filter(_ -> request.getWait() != CommitState.COLLECTED)
        .map(
            latest ->
                dryRun.toBuilder()
                    .clearPlan()
                    .clearRequestId()
                    .setState(CommitState.IN_FORCE)
                    .setTenantNumber(latest.getTenantNumber())
                    .setUnchanged(true)
                    .build());
  }

  /**
   * The same for a network file, which is compiled only if the tenant has that text. If this can't
   * be found out, the commit will tell why.
   */
  static Optional<CommitStatus> unchangedFile(
      OperatorCommand command, CommitRequest.Builder request) {
    ClusterSession session = command.session();
    try {
      return request.hasNetwork()
              && hasFile(session, Submission.glanceAt(session, request.getTenant()), request)
              && warnOfBusy(command, Set.of(request.getTenant())).isEmpty()
          ? unchanged(session, request, dryRun(session, request, 0))
          : Optional.empty();
    } catch (CompletionException _) {
      return Optional.empty();
    }
  }

  private static boolean hasFile(
      ClusterSession session, TenantPolicy latest, CommitRequest.Builder request) {
    String text = request.hasNetwork() ? request.getNetwork() : request.getSource();
    if (text.isEmpty() || CopyMark.areAlike(text, latest.getSource())) {
      return true;
    }
    String present = VersionHistory.fileOf(session, latest).text();
    return CopyMark.areAlike(text, present)
        || (request.hasNetwork()
            && !request.getOverwrite()
            && CopyMark.areAlike(
                KeptEdits.inFile(request.getNetworkName(), text, present).text(), present));
  }
}

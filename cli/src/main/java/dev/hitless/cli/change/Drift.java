package dev.hitless.cli.change;

import dev.hitless.cli.session.ClusterSession;
import dev.hitless.network.apply.CopyMark;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.QueueRequest;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.api.TenantPolicy;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Tells whether a tenant differs from what a request asks for. */
final class Drift {
  private static final Duration GLANCE_PATIENCE = Duration.ofSeconds(3);

  private Drift() {}

  /**
   * Tells the tenants that may have a commit waiting. Applying the file that is in force must undo
   * that commit, and so get in line behind it. Ask this before the dry run.
   */
  static Predicate<String> busyTenants(ClusterSession session, QueueRequest filter) {
    QueuePage queue = session.client().queue(filter).join();
    Set<String> busy =
        queue.getCommitsList().stream().map(QueuedCommit::getTenant).collect(Collectors.toSet());
    return queue.getUnreachableControllersCount() > 0 ? _ -> true : busy::contains;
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
        .filter(latest -> latest.getVersion() == dryRun.getVersion())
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
      ClusterSession session, CommitRequest.Builder request) {
    var glance =
        GetTenantRequest.newBuilder()
            .setTenant(request.getTenant())
            .setPolicyOnly(true)
            .setPageSize(1);
    try {
      return request.hasNetwork()
              && hasFile(
                  session,
                  session.call(OperatorGrpc.getGetTenantMethod(), glance.build(), GLANCE_PATIENCE),
                  request)
              && !busyTenants(
                      session, QueueRequest.newBuilder().setTenant(request.getTenant()).build())
                  .test(request.getTenant())
          ? unchanged(session, request, dryRun(session, request, 0))
          : Optional.empty();
    } catch (CompletionException _) {
      return Optional.empty();
    }
  }

  private static boolean hasFile(
      ClusterSession session, TenantPolicy latest, CommitRequest.Builder request) {
    String text = request.hasNetwork() ? request.getNetwork() : request.getSource();
    return text.isEmpty()
        || CopyMark.areAlike(text, latest.getSource())
        || CopyMark.areAlike(text, VersionHistory.fileOf(session, latest).text());
  }
}

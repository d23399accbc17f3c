package dev.hitless.cli.change;

import dev.hitless.cli.session.ClusterSession;
import dev.hitless.network.apply.Drains;
import dev.hitless.network.apply.StoredFile;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.source.NetworkSearch;
import dev.hitless.policy.Policy;
import dev.hitless.wire.api.GetDiffRequest;
import dev.hitless.wire.api.GetHistoryRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.TenantHistory;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.VersionInfo;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a tenant's earlier versions, whose numbers need not be consecutive. */
public record VersionHistory(ClusterSession session, String tenant) {
  /** Begins the request ids of the commits by which a drain moves tenants. */
  public static final String MOVED_BY_DRAIN = "moved-by-drain-";

  /** 0 before the first. */
  int versionBefore(int version) {
    var request = GetDiffRequest.newBuilder().setTenant(tenant).setToVersion(version);
    return session.call(OperatorGrpc.getGetDiffMethod(), request.build()).getFromVersion();
  }

  /** Newest first, the version before each change of policy up to that one. A drain's is none. */
  IntStream beforeEachChangeUpTo(int version) {
    return newestFirst()
        .filter(
            each -> each.getVersion() <= version && each.getPutCount() + each.getDeleteCount() > 0)
        .filter(each -> !each.getRequestId().startsWith(MOVED_BY_DRAIN))
        .mapToInt(each -> versionBefore(each.getVersion()));
  }

  /** Whether the last change of policy up to that version was an edit of endpoints. */
  boolean endsWithMachines(int version) {
    return newestFirst()
        .filter(
            each -> each.getVersion() <= version && each.getPutCount() + each.getDeleteCount() > 0)
        .filter(each -> !each.getRequestId().startsWith(MOVED_BY_DRAIN))
        .limit(1)
        .anyMatch(VersionInfo::getOnlyEndpoints);
  }

  /** Whether the next version came from applying the same file again, over other paths. */
  boolean wasOnlyMovedAfter(int version) {
    return newestFirst()
        .map(VersionInfo::getVersion)
        .takeWhile(later -> later > version)
        .min(Integer::compare)
        .filter(next -> Drains.differOnlyInPaths(stateAt(version), stateAt(next)))
        .isPresent();
  }

  /** Of those that are kept. */
  Optional<Integer> oldest() {
    return newestFirst().map(VersionInfo::getVersion).min(Integer::compare);
  }

  /** Empty unless that version was made by {@code rollbackTo}. */
  OptionalInt rollbackToOf(int version) {
    return newestFirst()
        .dropWhile(each -> each.getVersion() > version)
        .limit(1)
        .filter(VersionInfo::hasRollbackTo)
        .mapToInt(VersionInfo::getRollbackTo)
        .findFirst();
  }

  /** The latest if null. A version that isn't kept is like a new tenant. */
  TenantState stateAt(@Nullable Integer version) {
    return ClusterSession.ifFound(() -> session.policy(tenant, version, true))
        .map(
            stored -> {
              StoredFile file = fileOf(session, stored);
              Policy policy = ChangeFile.policyOf(stored);
              Policy compiled =
                  file.version() == stored.getVersion()
                      ? policy
                      : ChangeFile.policyOf(session.policy(tenant, file.version(), true));
              return new TenantState(
                  policy, file.text(), compiled, stored.hasConfirmBy(), file.lastApplied());
            })
        .orElse(TenantState.NEW);
  }

  /** The last network file as of that version, of which it needs no rules. */
  public static StoredFile fileOf(ClusterSession session, TenantPolicy policy) {
    String tenant = policy.getTenant();
    if (new NetworkSearch(tenant).isNetwork(policy.getSource())) {
      return new StoredFile(policy.getVersion(), policy.getSource());
    }
    if (policy.hasKeptFile()) {
      return new StoredFile(policy.getVersion(), policy.getKeptFile());
    }
    var history = new VersionHistory(session, tenant);
    return StoredFile.lastIn(
        tenant,
        history
            .newestFirst()
            .filter(each -> each.getVersion() <= policy.getVersion())
            .map(history::past));
  }

  private StoredFile.Past past(VersionInfo info) {
    return new StoredFile.Past(
        info.getVersion(),
        info.hasRollbackTo() ? OptionalInt.of(info.getRollbackTo()) : OptionalInt.empty(),
        () -> info.getHasSource() ? session.summary(tenant, info.getVersion()).getSource() : "");
  }

  /** It reads a page only when it is reached. */
  private Stream<VersionInfo> newestFirst() {
    // What is sought is nearly always among the first few, and describing a large change is costly.
    var first = GetHistoryRequest.newBuilder().setTenant(tenant).setPageSize(4).build();
    return Stream.iterate(
            page(first),
            page -> page.getVersionsCount() > 0,
            last ->
                last.getNextPageToken().isEmpty()
                    ? TenantHistory.getDefaultInstance()
                    : page(
                        first.toBuilder()
                            .setPageToken(last.getNextPageToken())
                            .setPageSize(200)
                            .build()))
        .flatMap(page -> page.getVersionsList().stream());
  }

  private TenantHistory page(GetHistoryRequest request) {
    return session.call(OperatorGrpc.getGetHistoryMethod(), request);
  }
}

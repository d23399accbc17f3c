package dev.hitless.cli.change;

import dev.hitless.cli.session.ClusterSession;
import dev.hitless.network.apply.StoredFile;
import dev.hitless.network.source.NetworkSearch;
import dev.hitless.wire.api.GetDiffRequest;
import dev.hitless.wire.api.GetHistoryRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.TenantHistory;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.VersionInfo;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Finds a tenant's earlier versions, whose numbers need not be consecutive. */
public record VersionHistory(ClusterSession session, String tenant) {
  /** 0 before the first. */
  int versionBefore(int version) {
    var request = GetDiffRequest.newBuilder().setTenant(tenant).setToVersion(version);
    return session.call(OperatorGrpc.getGetDiffMethod(), request.build()).getFromVersion();
  }

  /** The last version before that one whose policy differs from it, if the history has one. */
  OptionalInt lastDifferentFrom(int version) {
    return newestFirst()
        .filter(
            each -> each.getVersion() <= version && each.getPutCount() + each.getDeleteCount() > 0)
        .mapToInt(each -> versionBefore(each.getVersion()))
        .findFirst();
  }

  /** The last network file as of that version, of which it needs no rules. */
  public static StoredFile fileOf(ClusterSession session, TenantPolicy policy) {
    String tenant = policy.getTenant();
    if (new NetworkSearch(tenant).isNetwork(policy.getSource())) {
      return new StoredFile(policy.getVersion(), policy.getSource());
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

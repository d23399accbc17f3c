package dev.hitless.cli.inspect;

import dev.hitless.cli.output.Json;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.Activity;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetActivityRequest;
import dev.hitless.wire.api.GetHistoryRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.SwitchList;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.VersionInfo;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "status",
    description = {
      "Show how the network, a tenant or one commit is doing.",
      "For a commit it exits as apply would have."
    },
    footer = {"  hitless status", "  hitless status shop", "  hitless status shop deploy-17"})
public final class StatusCommand extends OperatorCommand implements Runnable {
  @Parameters(index = "0", arity = "0..1", paramLabel = "TENANT")
  private @Nullable String tenant;

  @Parameters(index = "1", arity = "0..1", paramLabel = "REQUEST_ID")
  private @Nullable String requestId;

  @Override
  public void run() {
    if (tenant == null) {
      showNetwork();
    } else if (requestId == null) {
      showTenant(tenant);
    } else {
      CommitStatus status = session().client().progress(tenant, requestId).join();
      print(status, () -> Phrases.standing(status));
    }
  }

  private void showTenant(String name) {
    TenantPolicy policy = session().summary(name, null);
    print(policy.toBuilder().clearSource(), () -> describe(policy));
  }

  private String describe(TenantPolicy policy) {
    var table =
        new Table()
            .row("Tenant", policy.getTenant() + (policy.getDeleted() ? ", deleted" : ""))
            .row("Committed", "version " + policy.getVersion())
            .row("In force", "version " + policy.getInForceVersion());
    if (policy.getInForceVersion() < policy.getVersion()) {
      progressOfLatest(policy.getTenant())
          .map(
              status ->
                  Phrases.tally(status.getEdgeCount(), "edge", status.getPendingSwitchesList()))
          .ifPresent(edges -> table.row("Flipped", edges));
    }
    if (policy.hasConfirmBy()) {
      table.row("Rolls back", Phrases.time(policy.getConfirmBy()) + ", unless confirmed");
    }
    policy.getTroubledPortsList().forEach(port -> table.row("Port", port.getMessage()));
    policy
        .getFullTrackersList()
        .forEach(
            id ->
                table.row(
                    "Tracker", "full on " + id + ", so further connections there get no replies"));
    return table.toString();
  }

  /** Empty if its request id is no longer kept, or it had none. */
  private Optional<CommitStatus> progressOfLatest(String name) {
    var newest = GetHistoryRequest.newBuilder().setTenant(name).setPageSize(1);
    return session()
        .call(OperatorGrpc.getGetHistoryMethod(), newest.build())
        .getVersionsList()
        .stream()
        .findFirst()
        .map(VersionInfo::getRequestId)
        .filter(id -> !id.isEmpty())
        .flatMap(id -> ClusterSession.ifFound(() -> session().client().progress(name, id).join()));
  }

  private void showNetwork() {
    ClusterStatus cluster = session().cluster();
    SwitchList switches = session().switches();
    Activity activity =
        session()
            .call(OperatorGrpc.getGetActivityMethod(), GetActivityRequest.getDefaultInstance());
    if (wantsJson()) {
      out()
          .printf(
              "{\"cluster\": %s, \"fabric\": %s, \"activity\": %s}%n",
              Json.pretty(cluster), Json.pretty(switches), Json.pretty(activity));
    } else {
      out().append(NetworkSummary.of(cluster, switches.getSwitchesList(), activity)).flush();
    }
  }
}

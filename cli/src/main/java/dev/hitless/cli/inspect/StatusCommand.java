package dev.hitless.cli.inspect;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.hitless.cli.output.Json;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.output.Words;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.Activity;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.ControllerStatus;
import dev.hitless.wire.api.GetActivityRequest;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.GetHistoryRequest;
import dev.hitless.wire.api.ListSwitchesRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PinInfo;
import dev.hitless.wire.api.SwitchList;
import dev.hitless.wire.api.SwitchStatus;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.VersionInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
      print(status, () -> Words.standing(status));
    }
  }

  private void showTenant(String name) {
    TenantPolicy policy = session().summary(name, null);
    print(policy.toBuilder().clearSource(), () -> describe(policy));
  }

  private String describe(TenantPolicy policy) {
    var table =
        new Table()
            .row("Tenant", policy.getTenant())
            .row("Committed", "version " + policy.getVersion())
            .row("In force", "version " + policy.getInForceVersion());
    if (policy.getInForceVersion() < policy.getVersion()) {
      var newest = GetHistoryRequest.newBuilder().setTenant(policy.getTenant()).setPageSize(1);
      VersionInfo latest =
          session().call(OperatorGrpc.getGetHistoryMethod(), newest.build()).getVersions(0);
      CommitStatus status =
          session().client().progress(policy.getTenant(), latest.getRequestId()).join();
      table.row(
          "Flipped", Words.tally(status.getEdgeCount(), "edge", status.getPendingSwitchesList()));
    }
    if (policy.hasConfirmBy()) {
      table.row("Rolls back", Words.time(policy.getConfirmBy()) + ", unless confirmed");
    }
    return table.toString();
  }

  private void showNetwork() {
    ClusterStatus cluster =
        session().call(OperatorGrpc.getGetClusterMethod(), GetClusterRequest.getDefaultInstance());
    SwitchList switches =
        session()
            .call(OperatorGrpc.getListSwitchesMethod(), ListSwitchesRequest.getDefaultInstance());
    Activity activity =
        session()
            .call(OperatorGrpc.getGetActivityMethod(), GetActivityRequest.getDefaultInstance());
    if (wantsJson()) {
      out()
          .printf(
              "{\"cluster\": %s, \"fabric\": %s, \"activity\": %s}%n",
              Json.pretty(cluster), Json.pretty(switches), Json.pretty(activity));
    } else {
      out().append(describe(cluster, switches.getSwitchesList(), activity)).flush();
    }
  }

  private static String describe(
      ClusterStatus cluster, List<SwitchStatus> switches, Activity activity) {
    var table = new Table();
    cluster.getAlarmsList().forEach(alarm -> table.row("ALARM", alarm));
    table.row(
        "Controllers",
        reachable(
            cluster.getControllersList(),
            ControllerStatus::getReachable,
            ControllerStatus::getName));
    table.row("Leader", cluster.getLeader());
    table.row("Epoch", cluster.getEpoch());
    table.row("Switches", reachable(switches, SwitchStatus::getReachable, SwitchStatus::getId));
    table.row(
        "Releases",
        releases(
                cluster.getControllersList().stream()
                    .filter(ControllerStatus::getReachable)
                    .map(ControllerStatus::getRelease),
                "controller")
            + "; "
            + releases(
                switches.stream().filter(SwitchStatus::getReachable).map(SwitchStatus::getRelease),
                "agent"));
    switches.stream()
        .filter(each -> each.getUsed() > 0)
        .max(Comparator.comparingDouble(each -> 1.0 * each.getUsed() / each.getCapacity()))
        .map(each -> each.getId() + ", " + Words.percent(each.getUsed(), each.getCapacity()))
        .ifPresent(fullest -> table.row("Fullest table", fullest));
    table.row(
        "Commits", activity.getPreparing() + " preparing, " + activity.getFlipping() + " flipping");
    table.row("Uncollected", Words.count(activity.getUncollectedVersions(), "old version"));
    if (activity.getPinsCount() > 0) {
      table.row(
          "Pinned by",
          Words.some(activity.getPinsList().stream().map(PinInfo::getSwitch).distinct().toList()));
    }
    return table.toString();
  }

  /** As in "2 agents on 1.4, 6 agents on 1.5". Early releases didn't report theirs. */
  private static String releases(Stream<String> names, String noun) {
    Map<String, Long> counts =
        names.collect(
            groupingBy(
                name -> name.isEmpty() ? "an early release" : name, TreeMap::new, counting()));
    var text = new StringJoiner(", ").setEmptyValue("no " + noun);
    counts.forEach((name, count) -> text.add(Words.count(count, noun) + " on " + name));
    return text.toString();
  }

  private static <T> String reachable(List<T> all, Predicate<T> isUp, Function<T, String> name) {
    List<String> down = all.stream().filter(isUp.negate()).map(name).toList();
    return "%d of %d reachable%s"
        .formatted(
            all.size() - down.size(),
            all.size(),
            down.isEmpty() ? "" : "; not " + Words.some(down));
  }
}

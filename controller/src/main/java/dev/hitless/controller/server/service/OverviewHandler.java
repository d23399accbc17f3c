package dev.hitless.controller.server.service;

import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.metrics.CommitTimes;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.wire.api.Activity;
import dev.hitless.wire.api.AuditTrail;
import dev.hitless.wire.api.CommitUnderWay;
import dev.hitless.wire.api.EpochChange;
import dev.hitless.wire.api.GetActivityRequest;
import dev.hitless.wire.api.GetAuditRequest;
import dev.hitless.wire.api.PinInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Puts together what each controller has seen. */
final class OverviewHandler {
  private static final int MAX_LISTED = 200;

  private final ServiceContext parts;
  private final PeerQueryClient peerQueryClient;

  OverviewHandler(ServiceContext parts) {
    this.parts = parts;
    peerQueryClient = new PeerQueryClient(parts.peers());
  }

  AuditTrail audit(GetAuditRequest request) {
    int limit = Paging.size(request.getLimit(), 100, 10_000);
    GetAuditRequest bounded = GetAuditRequest.newBuilder().setLimit(limit).build();
    var entries = new ArrayList<>(parts.localQueries().audit(bounded).getEntriesList());
    var trail = AuditTrail.newBuilder();
    peerQueryClient
        .askAll(peer -> peer.getAudit(bounded))
        .forEach(
            (id, answer) ->
                answer.ifPresentOrElse(
                    theirs -> entries.addAll(theirs.getEntriesList()),
                    () -> trail.addUnreachableControllers(id.value())));
    return trail.addAllEntries(AuditLog.merge(entries, limit)).build();
  }

  Activity activity(Principal caller) {
    List<Tenant> unfinished =
        parts.coreQueries().read(ledger -> List.copyOf(ledger.unfinishedTenants()));
    List<Tenant> visible =
        unfinished.stream().filter(tenant -> caller.sees(tenant.id().value())).toList();
    var all = new ArrayList<>(List.of(parts.localQueries().activity()));
    peerQueryClient
        .askAll(peer -> peer.getActivity(GetActivityRequest.getDefaultInstance()))
        .values()
        .stream()
        .flatMap(Optional::stream)
        .forEach(all::add);
    var handovers = new TreeMap<Integer, EpochChange>();
    all.stream()
        .flatMap(each -> each.getHandoversList().stream())
        .forEach(change -> handovers.putIfAbsent(change.getEpoch(), change));
    return Activity.newBuilder()
        .setPreparing(all.stream().mapToInt(Activity::getPreparing).sum())
        .setFlipping(all.stream().mapToInt(Activity::getFlipping).sum())
        .setUncollectedVersions(unfinished.stream().mapToInt(each -> each.live().size() - 1).sum())
        .addAllCommits(
            visible.stream().flatMap(OverviewHandler::underWay).limit(MAX_LISTED).toList())
        .addAllPins(visible.stream().flatMap(OverviewHandler::pins).limit(MAX_LISTED).toList())
        .addAllLatency(
            CommitTimes.merge(all.stream().flatMap(each -> each.getLatencyList().stream())))
        .addAllHandovers(handovers.values())
        .build();
  }

  /** As the ledger has it, which hears of a flip only with the collection that follows. */
  private static Stream<CommitUnderWay> underWay(Tenant tenant) {
    var commit = CommitUnderWay.newBuilder().setTenant(tenant.id().value());
    if (tenant.open().isPresent()) {
      commit.setVersion(tenant.open().get().result().version().value()).setStep("prepare");
    } else if (tenant.collected().isBefore(tenant.version())) {
      commit
          .setVersion(tenant.version().value())
          .setStep(tenant.inForce().isBefore(tenant.version()) ? "flip or collect" : "collect");
    } else {
      return Stream.empty();
    }
    return Stream.of(commit.build());
  }

  private static Stream<PinInfo> pins(Tenant tenant) {
    return tenant.pins().entrySet().stream()
        .map(
            pin ->
                PinInfo.newBuilder()
                    .setTenant(tenant.id().value())
                    .setSwitch(pin.getKey().value())
                    .setFromVersion(pin.getValue().from().value())
                    .setThroughVersion(pin.getValue().through().min(tenant.version()).value())
                    .build());
  }
}

package dev.hitless.cli.adopt;

import static java.util.stream.Collectors.toMap;

import dev.hitless.cli.session.ClusterSession;
import dev.hitless.network.adopt.Finding;
import dev.hitless.network.adopt.GuardCheck;
import dev.hitless.network.adopt.OldFabric;
import dev.hitless.policy.Policy;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.api.GuardSpec;
import dev.hitless.wire.api.GuardStatus;
import dev.hitless.wire.api.ListGuardsRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.util.List;

/** The guards that cover some tenant that the caller may see. The old flows know none of them. */
record CoveringGuards(List<GuardSpec> guards) {
  static CoveringGuards read(ClusterSession session) {
    return new CoveringGuards(
        session
            .call(OperatorGrpc.getListGuardsMethod(), ListGuardsRequest.getDefaultInstance())
            .getGuardsList()
            .stream()
            .map(GuardStatus::getGuard)
            .toList());
  }

  List<Finding> findingsOf(String tenant, OldFabric old, Policy policy) {
    return GuardCheck.of(
        old,
        policy,
        guards.stream()
            .filter(each -> each.getTenantsCount() == 0 || each.getTenantsList().contains(tenant))
            .collect(toMap(GuardSpec::getName, each -> GuardSpecs.matches(each.getDenyList()))));
  }
}

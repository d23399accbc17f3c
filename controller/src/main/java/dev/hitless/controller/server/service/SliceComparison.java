package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.agent.ListSlices;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.SliceList;
import dev.hitless.wire.api.SwitchRewrite;
import java.time.Duration;
import java.util.HashMap;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Compares what switches hold with what the ledger says, by digests, and changes nothing. */
final class SliceComparison {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final CoreQueries coreQueries;
  private final ListSlices everyShard;

  SliceComparison(CoreQueries coreQueries, int shardCount) {
    LargeResponseLimit.awaitTurn();
    this.coreQueries = coreQueries;
    everyShard =
        ListSlices.newBuilder()
            .setShardCount(shardCount)
            .addAllShards(IntStream.range(0, shardCount).boxed().toList())
            .build();
  }

  /** Asks under the agent's own epoch, which passes its fence without moving it. */
  Optional<SwitchRewrite> of(AgentConnection agentConnection, Echoed agent, DigestKey key) {
    return agentConnection
        .ask(
            Order.newBuilder()
                .setEpoch(agent.getEpoch())
                .setListSlices(everyShard.toBuilder().setDigestKey(DigestKeys.write(key))),
            PATIENCE)
        .join()
        .filter(Report::hasSliceList)
        .map(
            report ->
                coreQueries.peek(
                    core ->
                        compare(agentConnection.switchId(), report.getSliceList(), core.ledger())));
  }

  private static SwitchRewrite compare(SwitchId id, SliceList listed, Ledger ledger) {
    var held = new HashMap<TenantNumber, Long>();
    ledger.tenantsOn(id).forEach(tenant -> held.put(tenant, 0L));
    for (int i = 0; i < Math.min(listed.getTenantsCount(), listed.getDigestsCount()); i++) {
      held.put(new TenantNumber(listed.getTenants(i)), listed.getDigests(i));
    }
    var changed = new TreeSet<String>();
    int unknown = 0;
    for (var slice : held.entrySet()) {
      if (ledger.digest(id, slice.getKey()) != slice.getValue()) {
        Optional<TenantId> tenant = ledger.nameOf(slice.getKey());
        tenant.ifPresent(known -> changed.add(known.value()));
        unknown += tenant.isEmpty() ? 1 : 0;
      }
    }
    return SwitchRewrite.newBuilder()
        .setSwitch(id.value())
        .addAllChangedTenants(changed)
        .setUnknownSlices(unknown)
        .build();
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Wide tenants that a dead edge keeps unfinished pass to a new owner. */
class InheritedTenantsTest {
  private static final ControllerId HEIR = new ControllerId("c1");
  private static final ControllerId LEAVING = new ControllerId("c2");
  private static final List<SwitchId> EDGES =
      IntStream.range(0, 100).mapToObj(n -> new SwitchId("s" + n)).toList();
  private static final List<TenantId> TENANTS =
      IntStream.range(0, 60).mapToObj(n -> new TenantId("t" + n)).toList();

  private final Bench bench = benchOfTwo();
  private List<TenantId> inherited = List.of();
  private long writesBefore;

  private static Bench benchOfTwo() {
    var fabric = new Fabric.Builder();
    EDGES.forEach(id -> fabric.add(id, 10_000, false));
    return new Bench(fabric.build(), CoreSettings.DEFAULT, 0, 0);
  }

  private CallId commit(TenantId tenant, int priority, List<SwitchId> edges) {
    var change = new Change.Builder();
    for (SwitchId id : edges) {
      change.put(id, new Attachment(1, 1 + TENANTS.indexOf(tenant), Attachment.NO_MAC));
      change.put(id, new Rule(priority, Match.ALL, Action.DROP));
    }
    return bench.call(
        HEIR, Bench.commitOf(tenant, "r" + priority, change.build(false), Stage.COMMITTED));
  }

  private void commitToAll(int priority, List<SwitchId> edges) {
    TENANTS.stream()
        .map(tenant -> commit(tenant, priority, edges))
        .toList()
        .forEach(call -> assertThat(bench.await(call).hasCommitted()).isTrue());
  }

  private long writesOfTheHeir() {
    return bench.controllers.firstEntry().getValue().counters().get(CoreCounters.Name.WRITES_SENT);
  }

  private boolean isOwnedBy(ControllerId owner, TenantId tenant) {
    var ownership = bench.ledger().ownership();
    return ownership.owners().get(ownership.shardOf(tenant)).equals(owner);
  }

  @BeforeEach
  void handOver() {
    commitToAll(1, EDGES);
    bench.runUntil(() -> bench.ledger().unfinishedTenants().isEmpty());
    bench.disconnect(EDGES.getFirst());
    commitToAll(2, EDGES.subList(1, EDGES.size()));
    bench.run(2_000);
    inherited = TENANTS.stream().filter(tenant -> isOwnedBy(LEAVING, tenant)).toList();
    writesBefore = writesOfTheHeir();
    bench.handOver(LEAVING);
    bench.runUntil(() -> isOwnedBy(HEIR, inherited.getFirst()));
  }

  @Test
  void theirSlicesAreWrittenInTurnAndAllWithinSeconds() {
    bench.run(100);
    assertThat(writesOfTheHeir() - writesBefore).isLessThan(700);

    bench.run(3_000);
    assertThat(writesOfTheHeir() - writesBefore).isGreaterThan(2_000);
    bench.connect(EDGES.getFirst());
    bench.runUntil(() -> bench.ledger().unfinishedTenants().isEmpty());
  }

  @Test
  void aCommitDoesNotWaitForItsTenantsTurn() {
    List<CallId> calls =
        inherited.stream().map(tenant -> commit(tenant, 3, List.of(EDGES.getLast()))).toList();
    bench.run(300);

    assertThat(calls).allMatch(bench::isAnswered);
    assertThat(inherited)
        .map(bench.ledger()::tenantOrUnborn)
        .map(Tenant::version)
        .allMatch(version -> version.value() == 3);
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tenants of one owner, whose wide changes each fill its window. */
class WindowTest {
  private static final List<SwitchId> SWITCHES =
      IntStream.range(0, CoreSettings.DEFAULT.window())
          .mapToObj(number -> new SwitchId("leaf-" + number))
          .toList();

  private final Bench bench = new Bench(fabric());
  private final Ownership ownership = bench.ledger().ownership();
  private final List<TenantId> tenants =
      IntStream.range(0, 1_000)
          .mapToObj(number -> new TenantId("tenant-" + number))
          .filter(id -> ownership.shardOf(id) == 0)
          .toList();
  private int requests;

  private static Fabric fabric() {
    var fabric = new Fabric.Builder();
    SWITCHES.forEach(id -> fabric.add(id, 100, false));
    return fabric.build();
  }

  private CallId submit(int tenant, List<SwitchId> switches) {
    return submit(tenant, switches, 10_000);
  }

  private CallId submit(int tenant, List<SwitchId> switches, int timeoutMs) {
    var change = new Change.Builder();
    var rule = new Rule(++requests, Match.ALL, Action.DROP);
    switches.forEach(id -> change.put(id, rule));
    return bench.call(
        ownership.owners().getFirst(),
        Bench.commitOf(tenants.get(tenant), "r" + requests, change.build(false), Stage.IN_FORCE)
            .setTimeoutMs(timeoutMs));
  }

  @Test
  void aSmallCommitPassesTheWideOnesThatWait() {
    submit(0, SWITCHES);
    CallId waiting = submit(1, SWITCHES);
    CallId small = submit(2, SWITCHES.subList(0, 1));

    assertThat(bench.await(small).hasCommitted()).isTrue();
    assertThat(bench.isAnswered(waiting)).isFalse();
    assertThat(bench.await(waiting).hasCommitted()).isTrue();
  }

  @Test
  void wideCommitsOfOneTenantThatWaitShareAJobAndAWave() {
    List<CallId> calls =
        List.of(submit(0, SWITCHES), submit(0, SWITCHES.subList(0, 1)), submit(0, SWITCHES));

    assertThat(calls)
        .map(call -> bench.await(call).getCommitted().getVersion())
        .containsExactly(1, 2, 3);
    assertThat(bench.records).filteredOn(record -> record.getTenant().hasBegin()).hasSize(1);
    assertThat(bench.total(CoreCounters.Name.JOBS_RUN)).isOne();
  }

  @Test
  void aDraftOnTopOfARefusedCommitIsMadeAgain() {
    var stale = new Change.Builder();
    SWITCHES.forEach(id -> stale.put(id, new Rule(1, Match.ALL, Action.DROP)));
    CallId refused =
        bench.call(
            ownership.owners().getFirst(),
            Bench.commitOf(tenants.getFirst(), "stale", stale.build(false), Stage.IN_FORCE)
                .setTimeoutMs(100));
    bench.disconnect(SWITCHES.getLast());
    // On top of the first it would change nothing.
    CallId second = submit(0, SWITCHES.subList(0, 1));

    assertThat(bench.await(refused).hasRefused()).isTrue();
    assertThat(bench.await(second).getCommitted().getVersion()).isOne();
    assertThat(bench.ledger().tenantOrUnborn(tenants.getFirst()).committed().ruleCount()).isOne();
  }

  @Test
  void aWaveThatWaitsForOneSilentSwitchHoldsUpNobody() {
    bench.agent(SWITCHES.getFirst()).connected = false;
    submit(0, SWITCHES);
    CallId other = submit(1, SWITCHES.subList(1, SWITCHES.size()));
    bench.run(50);

    assertThat(bench.isAnswered(other)).isTrue();
    assertThat(bench.total(CoreCounters.Name.WAVES_QUEUED)).isOne();
  }

  @Test
  void wavesThatAStallOfTheLedgerDelayedHoldUpNobodyForLong() {
    SwitchId dying = SWITCHES.getFirst();
    bench.agent(dying).connected = false;
    for (int tenant = 0; tenant < 4; tenant++) {
      submit(tenant, List.of(dying), 600_000);
    }
    bench.runUntil(() -> bench.total(CoreCounters.Name.COMMITS_BEGUN) == 4);
    bench.standStill(20_000);
    bench.run(3_000);

    assertThat(bench.ledger().tenantOrUnborn(tenants.getFirst()).open()).isPresent();
    assertThat(bench.await(submit(4, SWITCHES.subList(1, 2))).hasCommitted()).isTrue();
  }

  @Test
  void aWindowThatStaysFullDelaysACommitButDoesNotRefuseIt() {
    SWITCHES.subList(100, SWITCHES.size()).forEach(id -> bench.agent(id).connected = false);
    submit(0, SWITCHES);
    submit(1, SWITCHES);

    assertThat(bench.await(submit(2, SWITCHES.subList(0, 100))).hasCommitted()).isTrue();
  }
}

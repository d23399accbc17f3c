package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How fast switches are put right, on the bench's stepped clock. */
class RebuildTest {
  private static final int TENANTS = 120;
  private static final int SECONDS_AT_THE_REPAIR_RATE = 8;
  private static final int RULES =
      SECONDS_AT_THE_REPAIR_RATE * CoreSettings.DEFAULT.repairEntriesPerSecond() / TENANTS;
  private static final SwitchId CORE = new SwitchId("core");

  private final Bench bench =
      new Bench(
          new Fabric.Builder().add(CORE, TENANTS * RULES, false).build(),
          MassRefillTest.withRefillRate(500_000));
  private Map<Integer, LiveSlice> whole = Map.of();

  @BeforeEach
  void fillTheSwitch() {
    var change = new Change.Builder();
    IntStream.rangeClosed(1, RULES)
        .forEach(priority -> change.put(CORE, new Rule(priority, Match.ALL, Action.DROP)));
    Call.Builder call =
        Call.newBuilder()
            .setRequestId("first")
            .setChange(PackedChanges.pack(change.build(false)))
            .setTimeoutMs(5_000)
            .setWait(Stage.COLLECTED);
    IntStream.range(0, TENANTS)
        .mapToObj(index -> bench.call(bench.controllers.firstKey(), call.setTenant("t" + index)))
        .toList()
        .forEach(bench::await);
    whole = Map.copyOf(bench.agent(CORE).slices);
    assertThat(whole).hasSize(TENANTS);
  }

  private void lose(int slices) {
    bench.disconnect(CORE);
    bench
        .agent(CORE)
        .slices
        .keySet()
        .removeAll(whole.keySet().stream().sorted().limit(slices).toList());
    bench.connect(CORE);
  }

  @Test
  void emptyTablesAreFilledFasterThanTheRepairRate() {
    lose(TENANTS);
    bench.run(2_000);

    assertThat(bench.agent(CORE).slices.keySet()).isEqualTo(whole.keySet());
  }

  @Test
  void evenEmptyTablesAreFilledAtALimitedRate() {
    lose(TENANTS);
    bench.run(200);

    assertThat(bench.agent(CORE).slices.size()).isBetween(1, TENANTS / 2);
  }

  @Test
  void slicesMissingFromAWorkingSwitchComeBackAtTheRepairRate() {
    int lost = TENANTS / 4;
    lose(lost);
    bench.run(1_000);

    int oneAheadForEachOwner = bench.controllers.size();
    assertThat(bench.agent(CORE).slices.size() - (TENANTS - lost))
        .isBetween(1, TENANTS / SECONDS_AT_THE_REPAIR_RATE + oneAheadForEachOwner);
    bench.runUntil(() -> bench.agent(CORE).slices.size() == TENANTS);
  }
}

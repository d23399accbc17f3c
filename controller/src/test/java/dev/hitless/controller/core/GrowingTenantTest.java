package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Rule;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowingTenantTest {
  private static final TenantId ACME = ThreeSwitches.ACME;
  private static final int RULES = 5_000;

  private final Bench bench =
      new Bench(new Fabric.Builder().add(Bench.LEAF, 20_000, false).build());

  @Test
  void twoHundredSmallCommitsOfALargeTenantShareOneWave() {
    bench.await(submit(0, RULES));
    int recordsBefore = bench.records.size();

    List<CallId> calls = IntStream.range(0, 200).mapToObj(each -> submit(RULES + each, 1)).toList();

    assertThat(calls).allMatch(call -> bench.await(call).hasCommitted());
    assertThat(bench.records.stream().skip(recordsBefore))
        .filteredOn(record -> record.getTenant().hasBegin())
        .hasSize(1);
  }

  private CallId submit(int first, int count) {
    var change = new Change.Builder();
    IntStream.range(first, first + count)
        .forEach(each -> change.put(Bench.LEAF, new Rule(1 + each, Row.to(1), Action.DROP)));
    return bench.call(
        bench.controllers.firstKey(),
        Bench.commitOf(ACME, "r" + first, change.build(false), Stage.IN_FORCE));
  }
}

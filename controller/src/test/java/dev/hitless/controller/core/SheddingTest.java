package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.event.CallId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Change;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SheddingTest extends ThreeSwitches {
  @Test
  void tenantsThatQueueForADeadSwitchAreShedBeforeTheOthers() {
    bench.disconnect(CORE);
    Ownership map = bench.ledger().ownership();
    List<TenantId> neighbours =
        IntStream.range(0, 100)
            .mapToObj(number -> new TenantId("flood-" + number))
            .filter(id -> map.owners().get(map.shardOf(id)).equals(owner()))
            .limit(4)
            .toList();
    var flood = new Change.Builder().put(CORE, rule(1));
    for (TenantId id : neighbours) {
      for (int queued = 0; queued < 900; queued++) {
        submit(call(flood, Stage.COMMITTED).setTenant(id.value()));
      }
    }
    CallId shed = submit(call(flood, Stage.COMMITTED).setTenant(neighbours.getLast().value()));

    assertThat(bench.await(shed).getUndecided().getRetryAfterMs()).isPositive();
    Answer bystander = commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);
    assertThat(bystander.getCommitted().getVersion()).isEqualTo(2);
  }

  @Test
  void oneTenantMayQueueAThousandCommitsAndNoMore() {
    bench.disconnect(CORE);
    var change = new Change.Builder().put(CORE, rule(2));
    List<CallId> queued =
        Stream.generate(() -> submit(call(change, Stage.COMMITTED))).limit(1_001).toList();
    bench.run(100);

    assertThat(queued.stream().filter(bench::isAnswered)).containsExactly(queued.getLast());
    assertThat(bench.await(queued.getLast()).getUndecided().getRetryAfterMs()).isPositive();
  }

  @Test
  void aBurstWaitsInTheQueueAndNotAtTheClients() {
    List<CallId> burst =
        IntStream.range(0, 3_000)
            .mapToObj(
                number ->
                    submit(call(new Change.Builder(), Stage.COMMITTED).setTenant("t" + number)))
            .toList();

    assertThat(burst.stream().map(bench::await)).allMatch(Answer::hasCommitted);
  }
}

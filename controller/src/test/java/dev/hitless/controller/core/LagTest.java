package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Epoch;
import org.junit.jupiter.api.Test;

/** A controller whose deciding thread is behind. Moving its shards would only add work. */
class LagTest {
  private static final ControllerId LEADER = new ControllerId("c1");
  private static final ControllerId FOLLOWER = new ControllerId("c2");

  private final Bench bench = new Bench(Bench.oneSwitch());
  private final Epoch before = bench.ledger().ownership().epoch();

  @Test
  void aBusyLeaderDoesNotTakeTheOthersForSilent() {
    bench.lag(LEADER, 1_000);
    bench.run(10_000);

    assertThat(bench.ledger().ownership().epoch()).isEqualTo(before);
  }

  @Test
  void aBusyOwnerKeepsItsShards() {
    bench.lag(FOLLOWER, 3_000);
    bench.run(20_000);

    assertThat(bench.ledger().ownership().epoch()).isEqualTo(before);
  }

  @Test
  void oneThatStaysBehindLosesThem() {
    bench.lag(FOLLOWER, 3_000);
    bench.run(40_000);

    assertThat(bench.ledger().ownership().owners()).doesNotContain(FOLLOWER);
  }
}

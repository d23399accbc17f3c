package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tenant has 900,000 rules, and each commit changes every one of its slices. */
class LargeOldVersionsTest {
  private static final TenantId LARGE = new TenantId("large");
  private static final TenantId SMALL = new TenantId("small");
  private static final int RULES_PER_LEAF = 50_000;
  private static final List<SwitchId> LEAVES =
      IntStream.range(0, 18).mapToObj(number -> new SwitchId("leaf" + number)).toList();

  private final Bench bench = new Bench(fabric());
  private int requests;
  private int mostLive;

  private static Fabric fabric() {
    var fabric = new Fabric.Builder();
    LEAVES.forEach(leaf -> fabric.add(leaf, 2 * RULES_PER_LEAF, false));
    return fabric.build();
  }

  @BeforeEach
  void createTenant() {
    var change = new Change.Builder();
    for (SwitchId leaf : LEAVES) {
      change.put(leaf, new Attachment(1, 10, Attachment.NO_MAC));
      for (int host = 0; host < RULES_PER_LEAF; host++) {
        change.put(
            leaf, new Rule(1, Match.ALL.between(Prefix.ANY, new Prefix(host, 32)), Action.DROP));
      }
    }
    assertThat(bench.await(submit(LARGE, change)).hasCommitted()).isTrue();
  }

  @Test
  void itsOldVersionsAreDrainedLongBeforeThereAreTwenty() {
    for (int commit = 0; commit < 14; commit++) {
      assertThat(bench.await(touch(LARGE)).hasCommitted()).isTrue();
      run(700);
    }

    assertThat(mostLive).isBetween(5, 8);
  }

  @Test
  void itsCommitsWaitAndShareAWaveWhileTheOldVersionsFillTheBudget() {
    var calls = new ArrayList<CallId>();
    for (int commit = 0; commit < 16; commit++) {
      calls.add(touch(LARGE));
      CallId small = touch(SMALL);
      run(35);
      assertThat(bench.isAnswered(small)).isTrue();
    }

    assertThat(mostLive).isBetween(9, 11);
    assertThat(calls).allMatch(call -> bench.await(call).hasCommitted());
  }

  private void run(long forMs) {
    for (int step = 0; step < forMs; step++) {
      bench.run(1);
      mostLive = Math.max(mostLive, bench.ledger().tenantOrUnborn(LARGE).live().size());
    }
  }

  private CallId touch(TenantId tenant) {
    var change = new Change.Builder();
    LEAVES.forEach(leaf -> change.put(leaf, new Rule(2 + requests, Match.ALL, Action.DROP)));
    return submit(tenant, change);
  }

  private CallId submit(TenantId tenant, Change.Builder change) {
    return bench.call(
        bench.controllers.firstKey(),
        Bench.commitOf(tenant, "r" + ++requests, change.build(false), Stage.IN_FORCE));
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.ReplaceHardware;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** A distant edge whose tenant never stops committing is always a flip behind. */
class BusyEdgeTest extends ThreeSwitches {
  private int priority = 1;

  @Test
  void anEvictionEndsThoughItsTenantKeepsCommitting() {
    bench.disconnect(EAST);
    commitFor(1_000);
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(EAST.value())));
    commitFor(1_000);
    assertThat(bench.ledger().evicted()).contains(EAST);

    bench.slowDown(EAST, 300);
    bench.connect(EAST);
    commitFor(10_000);

    assertThat(bench.ledger().evicted()).isEmpty();
  }

  @Test
  void anEvictionLastsWhileTheEdgeTakesNoWrite() {
    bench.agent(EAST).declinesWrites = true;
    commitFor(1_000);
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(EAST.value())));
    commitFor(10_000);

    assertThat(bench.ledger().evicted()).contains(EAST);
  }

  @Test
  void aDistrustedEdgeIsTrustedAgainThoughItsTenantKeepsCommitting() {
    bench.disconnect(EAST);
    var clone = new FakeAgent(EAST);
    clone.claim.setInstance(2).setConnectionId(2);
    bench.connect(clone, clone.hello(), bench.controllers.keySet());
    bench.run(500);
    bench.connect(EAST);
    bench.run(500);
    clone.connected = false;
    bench.disconnect(EAST);
    var replacement =
        ReplaceHardware.newBuilder()
            .setSwitch(EAST.value())
            .setDatapathId(clone.claim.getDatapathId());
    bench.await(bench.administer(AdminRecord.newBuilder().setReplaceHardware(replacement)));
    bench.slowDown(EAST, 120);
    bench.agent(EAST).declinesSurveys = true;
    bench.connect(EAST);
    bench.run(5_000);
    commitFor(200);
    assertThat(bench.ledger().distrusts(EAST)).isTrue();

    bench.agent(EAST).declinesSurveys = false;
    commitFor(1_000);

    assertThat(bench.ledger().distrusts(EAST)).isFalse();
  }

  private void commitFor(long ms) {
    for (long until = bench.nowMs() + ms; bench.nowMs() < until; bench.run(100)) {
      var change = new Change.Builder().delete(WEST, rule(priority)).put(WEST, rule(++priority));
      submit(call(change, Stage.COMMITTED));
    }
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.wire.api.LinkStatus;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ClosedLinksTest extends TwoSpines {
  @Test
  void linksToASwitchThatARestoreLeftOutAreListedAsClosedUntilItIsBack() {
    bench.disconnect(EAST);
    startByForce();
    assertThat(statesOfLinksDown()).isEmpty();

    assertThat(accept(EAST).hasDone()).isTrue();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    assertThat(statesOfLinksDown()).hasSize(2).containsOnly(LinkStatus.State.DISTRUSTED);

    bench.connect(EAST);
    bench.runUntil(() -> !bench.ledger().distrusts(EAST));
    assertThat(statesOfLinksDown()).isEmpty();
  }

  @Test
  void oneBetweenTwoQuarantinedSwitchesStaysOpenAndIsNotListed() {
    MemoryStore old = bench.copyLedger();
    List.of(EAST, SPINE).forEach(bench::disconnect);
    bench.await(
        bench.administer(AdminRecord.newBuilder().setSetting(Setting.newBuilder().setKey("lost"))));
    List.of(WEST, CORE).forEach(id -> bench.agent(id).mark = bench.ledger().markForSwitches());
    bench.startFrom(old);
    List.of(EAST, SPINE, WEST, CORE).forEach(bench::connect);
    bench.runUntil(() -> bench.ledger().distrusts(WEST) && bench.ledger().distrusts(CORE));

    assertThat(statesOfLinksDown()).hasSize(2);
    assertThat(bench.agent(WEST).openLinks).contains(TO_CORE);
  }

  private Collection<LinkStatus.State> statesOfLinksDown() {
    bench.run(1_000);
    return Objects.requireNonNull(bench.controllers.get(owner()))
        .links()
        .snapshot()
        .down()
        .values();
  }
}

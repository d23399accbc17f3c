package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.LinkStatus;
import java.util.Collection;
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

  private Collection<LinkStatus.State> statesOfLinksDown() {
    bench.run(1_000);
    return Objects.requireNonNull(bench.controllers.get(owner()))
        .links()
        .snapshot()
        .down()
        .values();
  }
}

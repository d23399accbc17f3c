package dev.hitless.controller.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LivenessTest {
  private static final ControllerId PEER = new ControllerId("c2");
  private static final Heartbeat WILLING = Heartbeat.newBuilder().setWilling(true).build();

  private final Liveness liveness = new Liveness(400);

  private void heardAt(long... timesMs) {
    Arrays.stream(timesMs).forEach(timeMs -> liveness.heard(PEER, WILLING, timeMs));
  }

  @Test
  void aControllerThatWasOnlySlowIsGivenLongerForAWhile() {
    heardAt(0, 700);
    assertThat(liveness.failing(PEER, 1_500)).isEmpty();
    assertThat(liveness.failing(PEER, 2_200)).isPresent();

    heardAt(30_000);
    assertThat(liveness.failing(PEER, 30_500)).isPresent();
  }

  @Test
  void aLongPauseDoesNotSlowTheNextFailover() {
    heardAt(0, 10_000);

    assertThat(liveness.failing(PEER, 10_500)).isPresent();
  }
}

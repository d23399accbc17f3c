package dev.hitless.agent.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.CommitsHeld;
import dev.hitless.wire.agent.Order;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestartPermitTest {
  private static final Effect PERMIT = new Effect.PermitRestart(7);

  private final Rig.Running agent = new Rig().serving();

  @BeforeEach
  void announce() {
    agent.tell(new Event.RestartAnnounced(Cabling.Restart.UNDER_RULES, 7));
    agent.settle();
  }

  @Test
  void everyOwnerMustHoldCommitsForThatRestartInOneEpoch() {
    assertThat(agent.agent.on(new Event.Checked(true))).doesNotContain(PERMIT);
    assertThat(hear("c1", 1, 7)).doesNotContain(PERMIT);
    assertThat(hear("c2", 2, 7)).doesNotContain(PERMIT);
    assertThat(hear("c1", 1, 7)).doesNotContain(PERMIT);
    assertThat(hear("c1", 2, 6)).doesNotContain(PERMIT);
    assertThat(hear("c1", 2, 7)).contains(PERMIT);
  }

  private List<Effect> hear(String controller, long epoch, long restartId) {
    var held =
        CommitsHeld.newBuilder()
            .setRestartId(restartId)
            .setEpoch(epoch)
            .setController(controller)
            .addAllOwners(List.of("c1", "c2"));
    return agent.agent.on(
        new Event.Received(1, List.of(Order.newBuilder().setCommitsHeld(held).build())));
  }
}

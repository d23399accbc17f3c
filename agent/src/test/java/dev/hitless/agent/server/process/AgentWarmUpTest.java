package dev.hitless.agent.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AgentWarmUpTest {
  @Test
  void everyPrepareFlipAndCollectionOfItIsWritten() {
    assertThat(AgentWarmUp.run()).isEqualTo(1 + 3 * (AgentWarmUp.COMMITS - 1));
  }
}

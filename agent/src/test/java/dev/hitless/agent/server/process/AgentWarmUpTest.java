package dev.hitless.agent.server.process;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class AgentWarmUpTest {
  @Test
  void itPlaysItsCommitsWithoutAFailure() {
    assertThatCode(AgentWarmUp::run).doesNotThrowAnyException();
  }
}

package dev.hitless.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void itGivesTheDiskThreadUpOnceNobodyIsToBeSucceeded() {
    assertThat(Rehearsal.run(() -> true)).isEqualTo(99);
    assertThat(Rehearsal.run(() -> false)).isEqualTo(1);
  }
}

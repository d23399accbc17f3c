package dev.hitless.controller.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CoreWarmUpTest {
  @Test
  void everyCommitOfItGoesThrough() {
    assertThat(CoreWarmUp.run(() -> true)).isTrue();
  }
}

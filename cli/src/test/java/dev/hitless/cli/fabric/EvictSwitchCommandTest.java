package dev.hitless.cli.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.SwitchStatus;
import org.junit.jupiter.api.Test;

class EvictSwitchCommandTest {
  @Test
  void itSaysSoIfTheLinksAreClosed() {
    var status = SwitchStatus.newBuilder().setId("leaf-3").setEvicted(true);

    assertThat(EvictSwitchCommand.describe(status.build())).doesNotContain("links");
    assertThat(EvictSwitchCommand.describe(status.setDistrusted(true).build()))
        .contains("links are closed to all tenants");
  }
}

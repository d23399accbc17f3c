package dev.hitless.controller.core.underlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LinkDamperTest {
  private static final Set<Port> LINK = Set.of(new Port(new SwitchId("leaf"), 49));

  @Test
  void aLinkThatKeepsFlappingIsHeldThroughoutUnlessItStaysDown() {
    var damper = new LinkDamper();
    assertThat(damper.follow(LINK, 0)).isEmpty();
    assertThat(damper.follow(Set.of(), 100)).isEmpty();
    assertThat(damper.follow(LINK, 1_000)).isEmpty();

    for (long nowMs = 1_100; nowMs < 20_000; nowMs += 1_000) {
      assertThat(damper.follow(Set.of(), nowMs)).isEqualTo(LINK);
      assertThat(damper.follow(LINK, nowMs + 900)).isEqualTo(LINK);
    }

    assertThat(damper.follow(LINK, damper.nextChangeMs())).isEmpty();
  }
}

package dev.hitless.controller.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.Fitness;
import dev.hitless.controller.core.health.MemberHealth;
import dev.hitless.controller.core.health.Share;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RelayOffersTest {
  private static final ControllerId SELF = new ControllerId("c1");
  private static final ControllerId OTHER = new ControllerId("c2");

  private final RelayOffers offers = new RelayOffers();
  private int fabric = 24_000;

  @Test
  void aControllerThatIsStillGainingAgentsIsOfferedOnlyOnceThatStops() {
    assertThat(isOffered(false, 0, 0)).isFalse();
    for (int second = 1; second <= 20; second++) {
      assertThat(isOffered(true, 1_000 * second, second)).isFalse();
    }

    assertThat(isOffered(true, 20_000, 26)).isTrue();
    assertThat(isOffered(true, 21_000, 27)).as("as the relays open").isTrue();
    assertThat(isOffered(true, 0, 60)).as("when it is cut off later").isTrue();
  }

  @Test
  void inASmallFabricItIsOfferedAtOnce() {
    fabric = 50;

    assertThat(isOffered(false, 0, 0)).isTrue();
  }

  private boolean isOffered(boolean joined, int switches, int second) {
    var members =
        new TreeMap<>(Map.of(SELF, member(true, fabric), OTHER, member(joined, switches)));
    return offers
        .choose(new PeerRoutes(SELF, new ClusterHealth(members, 0, 0)), 1_000L * second)
        .contains(OTHER);
  }

  private static MemberHealth member(boolean joined, int switches) {
    var said =
        Heartbeat.newBuilder()
            .setJoined(joined)
            .setSwitches(switches)
            .addAllHears(List.of("c1", "c2"));
    return new MemberHealth(
        said.build(),
        0,
        Optional.empty(),
        false,
        Optional.empty(),
        Fitness.FIT,
        Fitness.FIT,
        true,
        true,
        Share.WHOLE);
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.Fitness;
import dev.hitless.controller.core.health.MemberHealth;
import dev.hitless.controller.core.health.Share;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** c3 is dead, and c1's last read of the ledger was 8 s ago. */
class SlowMajorityTest {
  private static final ControllerId SELF = new ControllerId("c1");

  @ParameterizedTest
  @CsvSource({"2500, 0, true", "0, 0, false", "2500, 8000, false"})
  void itIsInTouchOnlyIfTheSlowDiskOfAControllerThatItHearsExplainsThat(
      int syncMs, long silentMs, boolean inTouch) {
    var out = new Outbox();
    var replica = new LedgerReplica(SELF, 1, Archive.USUAL_RETENTION, out);
    replica.flush();
    replica.onRead(replica.pendingRead());
    var members =
        Map.of(
            SELF,
            member(0, 0),
            new ControllerId("c2"),
            member(syncMs, silentMs),
            new ControllerId("c3"),
            member(0, 60_000));

    out.advanceTo(8_000);
    replica.onJudged(new ClusterHealth(new TreeMap<>(members), 0, 0));

    assertThat(replica.isInTouch()).isEqualTo(inTouch);
  }

  private static MemberHealth member(int syncMs, long silentMs) {
    Heartbeat said = Heartbeat.newBuilder().setSyncMs(syncMs).build();
    Fitness any = Fitness.IMPAIRED;
    return new MemberHealth(
        said,
        silentMs,
        Optional.empty(),
        false,
        Optional.empty(),
        any,
        any,
        true,
        true,
        Share.WHOLE);
  }
}

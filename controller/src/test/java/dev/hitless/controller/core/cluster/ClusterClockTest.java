package dev.hitless.controller.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.ClockReading;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  @Test
  void aControllerThatIsNoMemberForAMomentStillFindsTheAgreedTime() {
    var out = new Outbox();
    var clock = new ClusterClock(new ControllerId("c4"), 4, out);
    clock.onWallClock(1_000_000);
    List<ControllerId> members = Stream.of("c1", "c2", "c3").map(ControllerId::new).toList();
    for (ControllerId member : members) {
      long wallMs = 1_000_150 + 150L * members.indexOf(member);
      clock.onReading(
          member,
          ClockReading.newBuilder()
              .setWallMs(wallMs)
              .setEcho(clock.readingFor(member).getSent())
              .build());
    }

    clock.compare(members);

    assertThat(clock.toAgreedMs(out.nowMs())).isEqualTo(1_000_300);
  }
}

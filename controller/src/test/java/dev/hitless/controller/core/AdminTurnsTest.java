package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Callers keep one controller making administrative changes, with no gap between them. */
class AdminTurnsTest extends IsolatingEast {
  private final Deque<CallId> stream = new ArrayDeque<>();

  @Test
  void aDistantControllerStillRecordsItsChange() {
    ControllerId distant = bench.controllers.lastKey();
    bench.lag(distant, 50);
    long fromMs = bench.nowMs();
    streamUntil(bench.controllers.firstKey(), () -> bench.nowMs() > fromMs + 100);

    CallId change = bench.administerAt(distant, setting(), Long.MAX_VALUE);
    streamUntil(bench.controllers.firstKey(), () -> bench.isAnswered(change));

    assertThat(bench.await(change).hasDone()).isTrue();
  }

  @Test
  void thatControllerStillIsolatesADarkSwitch() {
    darkenEast();

    streamUntil(bench.ledger().ownership().owners().getFirst(), () -> isolated().contains(EAST));
  }

  private void streamUntil(ControllerId at, Supplier<Boolean> isDone) {
    for (int ms = 0; !isDone.get(); ms++) {
      assertThat(ms).as("milliseconds of starving").isLessThan(3_000);
      if (stream.size() < 16) {
        stream.add(bench.administerAt(at, setting(), Long.MAX_VALUE));
      }
      bench.run(1);
      while (!stream.isEmpty() && bench.isAnswered(stream.getFirst())) {
        assertThat(bench.await(stream.removeFirst()).hasDone()).isTrue();
      }
    }
  }

  private static AdminRecord.Builder setting() {
    return AdminRecord.newBuilder()
        .setSetting(Setting.newBuilder().setKey("some").setValue(ByteString.copyFromUtf8("value")));
  }
}

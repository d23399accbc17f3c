package dev.hitless.controller.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import dev.hitless.protocol.DeadlineHeader;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class CallDeadlineTest {
  private final AgreedTime agreedTime = new AgreedTime();

  @Test
  void aFastClockShortensNoTimeOut() {
    settle(-3_600_000);

    within(
        Instant.now().minusSeconds(1_800),
        () -> {
          CallDeadline.requireInTime();
          assertThat(CallDeadline.shorten(Duration.ofMinutes(1), System.nanoTime())).hasMinutes(1);
        });
  }

  @Test
  void norDoesOneThatMayBeFastWhileNoMajorityAgrees() {
    agreedTime.setDisputedMs(3_600_000);

    within(
        Instant.now().plusSeconds(5),
        () ->
            assertThat(CallDeadline.shorten(Duration.ofMinutes(1), System.nanoTime()))
                .hasMinutes(1));
  }

  @Test
  void aSlowClockLetsNoChangeBeginLate() {
    settle(3_600_000);

    assertThatThrownBy(() -> within(Instant.now().plusSeconds(1_800), CallDeadline::requireInTime))
        .hasMessageContaining("has passed");
  }

  /** After a suspend it is the agreed time that is wrong, for a moment. */
  @Test
  void nothingIsBegunJustAfterAJump() {
    agreedTime.follow(OptionalLong.of(-3_600_000), 0);

    assertThatThrownBy(() -> within(Instant.now().plusSeconds(1_800), CallDeadline::requireInTime))
        .hasMessageContaining("jumped");
  }

  private void settle(long leadMs) {
    agreedTime.follow(OptionalLong.of(leadMs), 0);
    agreedTime.follow(OptionalLong.of(leadMs), 10_000);
    agreedTime.follow(OptionalLong.empty(), 20_000);
  }

  private void within(Instant deadline, Runnable work) {
    var headers = RequestHeaders.of(HttpMethod.POST, "/", DeadlineHeader.NAME, deadline.toString());
    CallDeadline.of(headers, () -> Duration.ZERO, agreedTime, work).run();
  }
}

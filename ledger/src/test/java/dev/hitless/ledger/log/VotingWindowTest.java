package dev.hitless.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class VotingWindowTest {
  private final VotingWindow window = new VotingWindow(Duration.ofNanos(400));

  @Test
  void aCandidateThatWasPausedBetweenTwoRequestsCannotCountTheSecondVote() {
    window.asking(7, 0);
    assertThat(window.isOpen(7, 10)).isTrue();

    window.asking(7, 5_000);
    assertThat(window.isOpen(7, 5_010)).isFalse();
  }

  @Test
  void theNextTermStartsAfreshAndClosesTheLast() {
    window.asking(7, 0);
    window.asking(8, 300);

    assertThat(window.isOpen(8, 600)).isTrue();
    assertThat(window.isOpen(7, 310)).isFalse();
  }
}

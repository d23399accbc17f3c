package dev.hitless.agent.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RelayChoiceTest {
  private static final List<String> BOTH = List.of("c1", "c2");

  private final RelayChoice choice = new RelayChoice(0);

  @Test
  void onlyAControllerThatIsOfferedAndHasMissedASignOfLifeIsRelayedTo() {
    choice.onHeard("c1", 1_000);
    choice.onHeard("c2", 1_000);
    choice.onHeard("c3", 1_000);
    assertThat(choice.onOffer(BOTH, 2_100)).isEmpty();
    choice.onHeard("c2", 2_000);

    assertThat(choice.onOffer(BOTH, 2_300)).containsExactly("c1");
  }

  @Test
  void anAgentThatStartsBehindACutRelaysToAControllerThatItHasNeverHeard() {
    assertThat(choice.onOffer(List.of("c1"), 500)).isEmpty();
    assertThat(choice.onOffer(List.of("c1"), 1_500)).containsExactly("c1");
  }

  @Test
  void aControllerThatWasOnlyLateMayBeLaterForAWhile() {
    choice.onFalseAlarm("c1", 0);
    for (long nowMs = 0; nowMs <= 20_000; nowMs += 2_000) {
      assertThat(choice.onOffer(List.of("c1"), nowMs)).isEmpty();
      choice.onHeard("c1", nowMs);
    }

    assertThat(choice.onOffer(List.of("c1"), 22_000)).containsExactly("c1");
  }

  @Test
  void aControllerThatReturnsIsGivenTimeToBeDialled() {
    choice.onHeard("c1", 1_000);
    for (long nowMs = 20_000; nowMs <= 23_000; nowMs += 1_000) {
      assertThat(choice.onOffer(List.of("c1"), nowMs)).isEmpty();
    }

    assertThat(choice.onOffer(List.of("c1"), 24_000)).containsExactly("c1");
  }
}

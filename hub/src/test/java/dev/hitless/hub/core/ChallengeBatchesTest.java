package dev.hitless.hub.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.protocol.ChannelSteps;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Countersignature;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChallengeBatchesTest {
  @Test
  void oneSignatureAnswersEveryAgentThatHasAskedAndOnlyOnce() {
    var batches = new ChallengeBatches();
    for (long link = 1; link <= 3; link++) {
      batches.add(link, Challenge.newBuilder().setNonce(100 + link).setCertificate("0a").build());
    }
    List<Challenge> asked = batches.take();
    var signed =
        Countersignature.newBuilder().setNoncesDigest(asked.getFirst().getNoncesDigest()).build();
    var answers = new ArrayList<String>();

    for (int controller = 0; controller < 2; controller++) {
      batches.onSigned(
          signed,
          (link, given) -> {
            assertThat(ChannelSteps.digestOf(given.getNoncesList()))
                .isEqualTo(signed.getNoncesDigest());
            answers.add(link + ":" + given.getNonce());
          });
    }

    assertThat(asked).hasSize(1);
    assertThat(answers).containsExactly("1:101", "2:102", "3:103");
    assertThat(batches.take()).isEmpty();
  }
}

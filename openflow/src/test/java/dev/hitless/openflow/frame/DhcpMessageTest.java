package dev.hitless.openflow.frame;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DhcpMessageTest {
  private static byte[] discover() {
    var options =
        new TreeMap<>(
            Map.of(DhcpMessage.TYPE, new byte[] {1}, DhcpMessage.CLIENT_ID, new byte[50]));
    return new DhcpMessage(false, 7, true, 0, 0, 0x5254_0000_0001L, options).toFrame(20, 1, 0);
  }

  @Test
  void aMessageIsReadAsItWasWritten() {
    assertThat(DhcpMessage.in(discover()).orElseThrow().toFrame(20, 1, 0)).isEqualTo(discover());
  }

  @Test
  void aDamagedFrameIsReadAsAMessageThatCanBeWrittenOrAsNone() {
    var random = new Random(1);
    int unreadable = 0;
    for (int trial = 0; trial < 200_000; trial++) {
      byte[] frame = discover();
      for (int damage = random.nextInt(12); damage >= 0; damage--) {
        frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      }
      Optional<DhcpMessage> read =
          DhcpMessage.in(trial % 10 == 0 ? Arrays.copyOf(frame, random.nextInt(400)) : frame);
      read.ifPresent(message -> assertThat(DhcpMessage.in(message.toFrame(0, 1, 0))).isPresent());
      unreadable += read.isEmpty() ? 1 : 0;
    }
    assertThat(unreadable).isBetween(20_000, 180_000);
  }
}

package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DigestKeyTest {
  private static final DigestKey PUBLISHED =
      new DigestKey(0x0706050403020100L, 0x0f0e0d0c0b0a0908L);

  @Test
  void theHashIsSipHashAsPublishedSoThatReleasesAgree() {
    assertThat(PUBLISHED.hash(new long[] {0x0001020304050607L})).isEqualTo(0x93f5f5799a932462L);
  }

  @Test
  void aSlicesDigestFollowsTheKeyWhicheverWasUsedFirst() {
    var rule = new Rule(1, Match.ALL, Action.DROP);
    var other = new DigestKey(1, 2);
    Slice slice = Slice.of(rule);

    assertThat(slice.digest(PUBLISHED)).isNotEqualTo(slice.digest(other));
    assertThat(slice.digest(other)).isEqualTo(Slice.of(rule).digest(other));
    assertThat(slice.digest(PUBLISHED)).isEqualTo(Slice.of(rule).digest(PUBLISHED));
  }

  @Test
  void wordsOfAnyNumberHashAsTheirBytesDo() {
    for (int count = 0; count < 100; count++) {
      long[] words = new Random(count).longs(count).toArray();
      var bytes = ByteBuffer.allocate(count * Long.BYTES);
      bytes.asLongBuffer().put(words);
      assertThat(PUBLISHED.hash(words))
          .isEqualTo(
              Hashing.sipHash24(PUBLISHED.high(), PUBLISHED.low())
                  .hashBytes(bytes.array())
                  .asLong());
    }
  }
}

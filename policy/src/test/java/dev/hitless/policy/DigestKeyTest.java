package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;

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
}

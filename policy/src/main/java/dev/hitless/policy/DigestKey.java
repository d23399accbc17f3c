package dev.hitless.policy;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/**
 * The secret behind all digests. Two slices with one digest would be taken for each other, and
 * tenants choose their slices, so a tenant must never see a key or a digest.
 */
public record DigestKey(long high, long low) {
  /** The key that one switch's agent is given. It tells nothing about any other. */
  public DigestKey forSwitch(SwitchId id) {
    return new DigestKey(hash("high " + id.value()), hash("low " + id.value()));
  }

  /** What nobody can make of those numbers without this key. It tells nothing of a switch's. */
  public long seal(long first, long second, long third) {
    return hash(new long[] {0, first, second, third});
  }

  /** Likewise, of a statement. It tells nothing of the seal of any numbers. */
  public long seal(String statement) {
    return hash("seal " + statement);
  }

  /**
   * SipHash-2-4 of their big-endian bytes, as {@link #function} has it, but without making those.
   */
  long hash(long[] words) {
    long v0 = high ^ 0x736f6d6570736575L;
    long v1 = low ^ 0x646f72616e646f6dL;
    long v2 = high ^ 0x6c7967656e657261L;
    long v3 = low ^ 0x7465646279746573L;
    long length = (long) words.length * Long.BYTES << 56;
    // The four closing rounds are two more steps, with a word of 0.
    for (int at = 0; at < words.length + 3; at++) {
      long word =
          at < words.length ? Long.reverseBytes(words[at]) : at == words.length ? length : 0;
      v2 ^= at == words.length + 1 ? 0xff : 0;
      v3 ^= word;
      for (int round = 0; round < 2; round++) {
        v0 += v1;
        v2 += v3;
        v1 = (v1 << 13 | v1 >>> 51) ^ v0;
        v3 = (v3 << 16 | v3 >>> 48) ^ v2;
        v0 = (v0 << 32 | v0 >>> 32) + v3;
        v2 += v1;
        v1 = (v1 << 17 | v1 >>> 47) ^ v2;
        v3 = (v3 << 21 | v3 >>> 43) ^ v0;
        v2 = v2 << 32 | v2 >>> 32;
      }
      v0 ^= word;
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private long hash(String text) {
    return function().hashString(text, StandardCharsets.UTF_8).asLong();
  }

  /** Releases compare their digests, so this must never change. */
  private HashFunction function() {
    return Hashing.sipHash24(high, low);
  }

  @Override
  public String toString() {
    return "a digest key";
  }
}

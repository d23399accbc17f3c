package dev.hitless.policy;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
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

  long hash(long[] words) {
    var bytes = ByteBuffer.allocate(words.length * Long.BYTES);
    bytes.asLongBuffer().put(words);
    return function().hashBytes(bytes.array()).asLong();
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

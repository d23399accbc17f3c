package dev.hitless.protocol;

import com.google.protobuf.ByteString;
import dev.hitless.policy.DigestKey;
import java.nio.ByteBuffer;

/** The stored and wire form of a {@link DigestKey}. */
public final class DigestKeys {
  private static final int LENGTH = 2 * Long.BYTES;

  private DigestKeys() {}

  public static ByteString write(DigestKey key) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(LENGTH).putLong(key.high()).putLong(key.low()).array());
  }

  public static boolean isKey(ByteString bytes) {
    return bytes.size() == LENGTH;
  }

  public static DigestKey read(ByteString bytes) {
    if (!isKey(bytes)) {
      throw new IllegalArgumentException("a digest key of " + bytes.size() + " bytes");
    }
    ByteBuffer words = bytes.asReadOnlyByteBuffer();
    return new DigestKey(words.getLong(), words.getLong());
  }
}

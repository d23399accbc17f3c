package dev.hitless.policy;

import static dev.hitless.policy.EntryEncoding.WORDS;

import java.util.Arrays;

/**
 * The stored and wire form of a slice's {@link Extension}s. It follows the entries' own words, and
 * is left out if there is none, so that such a slice has the bytes and the digest of format level
 * 5.
 *
 * <pre>
 * a word of all ones, with which no entry begins
 * for each entry with an extension, in order:
 *     index:32 identityWords:16 words:16, and then those words
 * </pre>
 */
final class SecondSection {
  private static final long BEGINNING = -1;

  private SecondSection() {}

  /** Where the entries' own words end. */
  static int startIn(long[] packed) {
    int at = 0;
    while (at < packed.length && packed[at] != BEGINNING) {
      at += WORDS;
    }
    return Math.min(at, packed.length);
  }

  static long wordsOf(Extension[] extensions) {
    long words = 1;
    for (Extension each : extensions) {
      words += each.isNone() ? 0 : 1 + each.words().length;
    }
    return words;
  }

  /** {@code length} is that of the heads plus {@link #wordsOf} the extensions. */
  static long[] appendTo(long[] heads, Extension[] extensions, int length) {
    long[] all = Arrays.copyOf(heads, length);
    int at = heads.length;
    all[at++] = BEGINNING;
    for (int index = 0; index < extensions.length; index++) {
      Extension each = extensions[index];
      if (!each.isNone()) {
        all[at++] = (long) index << 32 | (long) each.identityWords() << 16 | each.words().length;
        for (long word : each.words()) {
          all[at++] = word;
        }
      }
    }
    return all;
  }

  /** One for each entry. Refuses all that {@link #appendTo} can't have written. */
  static Extension[] read(long[] packed, int start) {
    var extensions = new Extension[start / WORDS];
    Arrays.fill(extensions, Extension.NONE);
    int at = start + 1;
    require(at < packed.length);
    for (int previous = -1; at < packed.length; ) {
      long header = packed[at++];
      int index = (int) (header >>> 32);
      int identityWords = (int) header >>> 16;
      int words = (int) header & 0xffff;
      require(index > previous && index < extensions.length);
      require(words > 0 && identityWords <= words && words <= packed.length - at);
      extensions[index] = new Extension(Arrays.copyOfRange(packed, at, at + words), identityWords);
      previous = index;
      at += words;
    }
    return extensions;
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new InvalidPolicyException("a packed slice's second section is malformed");
    }
  }
}

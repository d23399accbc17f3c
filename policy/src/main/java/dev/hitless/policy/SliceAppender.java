package dev.hitless.policy;

import static dev.hitless.policy.EntryEncoding.WORDS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the entries of a slice, which arrive in order and packed. */
final class SliceAppender {
  private static final int MIN_ENTRIES = 16;

  private long[] words;
  private Extension @Nullable [] extensions;
  private int size;

  /** The extensions from this index on are not filled in. */
  private int extended;

  SliceAppender(int expectedEntries) {
    words = new long[expectedEntries * WORDS];
  }

  int size() {
    return size;
  }

  /** Adds a run of entries. Null stands for extensions that are all empty. */
  void add(long[] theirWords, Extension @Nullable [] theirExtensions, int from, int count) {
    if (count == 0) {
      return;
    } else if ((size + count) * WORDS > words.length) {
      // The first run is often the only one, and then needs no second copy.
      words =
          Arrays.copyOf(
              words, (size == 0 ? count : Math.max(2 * size + count, MIN_ENTRIES)) * WORDS);
    }
    System.arraycopy(theirWords, from * WORDS, words, size * WORDS, count * WORDS);
    if (theirExtensions != null) {
      System.arraycopy(theirExtensions, from, extensionsFor(words.length / WORDS), size, count);
      extended = size + count;
    }
    size += count;
  }

  void add(long[] head, Extension extension) {
    add(head, extension.isNone() ? null : new Extension[] {extension}, 0, 1);
  }

  /** An array of that length, which has an extension for each entry so far. */
  private Extension[] extensionsFor(int entries) {
    if (extensions == null) {
      extensions = new Extension[entries];
    } else if (extensions.length != entries) {
      extensions = Arrays.copyOf(extensions, entries);
    }
    Arrays.fill(extensions, extended, size, Extension.NONE);
    return extensions;
  }

  Slice slice() {
    if (size == 0) {
      return Slice.EMPTY;
    }
    boolean isWide = false;
    for (int index = 0; extensions != null && index < extended && !isWide; index++) {
      isWide = !extensions[index].isNone();
    }
    return new Slice(
        size * WORDS == words.length ? words : Arrays.copyOf(words, size * WORDS),
        isWide ? extensionsFor(size) : null);
  }
}

package dev.hitless.network.adopt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bits in which all packets of some set agree, as a switch now sees them. Immutable. */
final class Header {
  static final Header UNKNOWN = new Header(new long[2 * HeaderField.ALL.size()]);

  /** For each field, its value and then the mask of its known bits. */
  private final long[] words;

  private Header(long[] words) {
    this.words = words;
  }

  long value(HeaderField field) {
    return words[2 * field.ordinal()];
  }

  long known(HeaderField field) {
    return words[2 * field.ordinal() + 1];
  }

  boolean knows(HeaderField field, long mask) {
    return (mask & ~known(field)) == 0;
  }

  boolean contradicts(FieldBits bits) {
    return ((value(bits.field()) ^ bits.value()) & bits.mask() & known(bits.field())) != 0;
  }

  FieldBits unknownPartOf(FieldBits bits) {
    return new FieldBits(bits.field(), bits.value(), bits.mask() & ~known(bits.field()));
  }

  Header with(FieldBits... changes) {
    return with(List.of(changes));
  }

  Header with(List<FieldBits> changes) {
    long[] next = words.clone();
    for (FieldBits bits : changes) {
      int at = 2 * bits.field().ordinal();
      next[at] = (next[at] & ~bits.mask()) | bits.value();
      next[at + 1] |= bits.mask();
    }
    return new Header(next);
  }

  Header arrivingAt(int port) {
    var fresh = new ArrayList<>(List.of(HeaderField.IN_PORT.is(port)));
    for (HeaderField field : HeaderField.ALL) {
      if (field.isLocalToASwitch() && (value(field) != 0 || known(field) == 0)) {
        fresh.add(field.is(0));
      }
    }
    return with(fresh);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Header that && Arrays.equals(words, that.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }
}

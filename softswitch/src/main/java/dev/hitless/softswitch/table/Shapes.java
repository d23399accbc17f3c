package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Bits;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Distinct sets of masks, each kept once for as long as some entry uses it. */
final class Shapes {
  private static final long LOWEST_BIT_OF_EACH_NIBBLE = 0x1111111111111111L;

  private static final class Shape {
    final Bits masks;
    int users;

    Shape(Bits masks) {
      this.masks = masks;
    }
  }

  private final Map<Bits, Shape> shapes = new LinkedHashMap<>();

  /**
   * The masks less every nibble that they cover only in part. Hashing under these makes one shape
   * of four prefix lengths, and so one of sixteen pairs of them, for slightly longer chains.
   */
  static Bits coarse(Bits masks) {
    return new Bits(
        wholeNibbles(masks.word0()),
        wholeNibbles(masks.word1()),
        wholeNibbles(masks.word2()),
        wholeNibbles(masks.word3()),
        wholeNibbles(masks.word4()));
  }

  /** Returns the one object that stands for these masks. */
  Bits acquire(Bits masks) {
    Shape shape = shapes.computeIfAbsent(masks, Shape::new);
    shape.users++;
    return shape.masks;
  }

  void release(Bits masks) {
    if (--Objects.requireNonNull(shapes.get(masks), "not in use").users == 0) {
      shapes.remove(masks);
    }
  }

  Collection<Bits> inUse() {
    return shapes.keySet();
  }

  private static long wholeNibbles(long mask) {
    return (mask & mask >>> 1 & mask >>> 2 & mask >>> 3 & LOWEST_BIT_OF_EACH_NIBBLE) * 0xf;
  }
}

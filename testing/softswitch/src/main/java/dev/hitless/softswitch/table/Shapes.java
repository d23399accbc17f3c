package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Bits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Distinct sets of masks, each numbered from 1 and kept for as long as some entry uses it. */
final class Shapes {
  private static final long LOWEST_BIT_OF_EACH_NIBBLE = 0x1111111111111111L;

  private final Map<Bits, Integer> numbers = new LinkedHashMap<>();
  private final List<Bits> byNumber = new ArrayList<>(List.of(Bits.ZERO));
  private final IntArrayList users = IntArrayList.of(0);
  private final IntArrayList freeNumbers = new IntArrayList();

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
        wholeNibbles(masks.word4()),
        masks.rare().map(Shapes::wholeNibbles));
  }

  int acquire(Bits masks) {
    int number = numbers.computeIfAbsent(masks, this::enrol);
    users.set(number, users.getInt(number) + 1);
    return number;
  }

  void release(Bits masks) {
    int number = Objects.requireNonNull(numbers.get(masks), "not in use");
    users.set(number, users.getInt(number) - 1);
    if (users.getInt(number) == 0) {
      numbers.remove(masks);
      freeNumbers.push(number);
    }
  }

  Bits get(int number) {
    return byNumber.get(number);
  }

  Collection<Bits> inUse() {
    return numbers.keySet();
  }

  private int enrol(Bits masks) {
    if (freeNumbers.isEmpty()) {
      byNumber.add(masks);
      users.add(0);
      return byNumber.size() - 1;
    }
    byNumber.set(freeNumbers.topInt(), masks);
    return freeNumbers.popInt();
  }

  private static long wholeNibbles(long mask) {
    return (mask & mask >>> 1 & mask >>> 2 & mask >>> 3 & LOWEST_BIT_OF_EACH_NIBBLE) * 0xf;
  }
}

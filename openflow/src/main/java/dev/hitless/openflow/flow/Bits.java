package dev.hitless.openflow.flow;

/** One value for every {@link Field}, packed: a packet's headers, or a match's values or masks. */
public record Bits(long word0, long word1, long word2, long word3, long word4, RareWords rare) {
  /** Without the rare ones. */
  public static final int WORDS = 5;

  public static final Bits ZERO = new Bits(0, 0, 0, 0, 0, RareWords.ZERO);

  public static Bits read(long[] words, int at, RareWords rare) {
    return new Bits(words[at], words[at + 1], words[at + 2], words[at + 3], words[at + 4], rare);
  }

  public void write(long[] words, int at) {
    words[at] = word0;
    words[at + 1] = word1;
    words[at + 2] = word2;
    words[at + 3] = word3;
    words[at + 4] = word4;
  }

  public long get(Field field) {
    long word =
        switch (field.word) {
          case 0 -> word0;
          case 1 -> word1;
          case 2 -> word2;
          case 3 -> word3;
          case 4 -> word4;
          default -> rare.get(field.word - WORDS);
        };
    return word >>> field.shift & field.fullMask();
  }

  /** These bits with one field replaced. The value must fit the field. */
  public Bits with(Field field, long value) {
    if (!field.holds(value)) {
      throw new IllegalArgumentException("0x%x does not fit %s".formatted(value, field.label()));
    }
    long flip = (get(field) ^ value) << field.shift;
    int word = field.word;
    return new Bits(
        word == 0 ? word0 ^ flip : word0,
        word == 1 ? word1 ^ flip : word1,
        word == 2 ? word2 ^ flip : word2,
        word == 3 ? word3 ^ flip : word3,
        word == 4 ? word4 ^ flip : word4,
        word >= WORDS ? rare.flip(word - WORDS, flip) : rare);
  }

  public Bits and(Bits mask) {
    return new Bits(
        word0 & mask.word0,
        word1 & mask.word1,
        word2 & mask.word2,
        word3 & mask.word3,
        word4 & mask.word4,
        rare.and(mask.rare));
  }

  /** Whether every bit set in {@code other} is set here. */
  public boolean covers(Bits other) {
    return and(other).equals(other);
  }

  // Written out because a record's own are slow until compiled, and these are on every lookup.
  @Override
  public boolean equals(Object other) {
    return other instanceof Bits that
        && word0 == that.word0
        && word1 == that.word1
        && word2 == that.word2
        && word3 == that.word3
        && word4 == that.word4
        && rare.equals(that.rare);
  }

  /** Well mixed in its low bits, so that it can index a table whose size is a power of two. */
  @Override
  public int hashCode() {
    return (int)
        mix(mix(mix(mix(mix(mix(word0) ^ word1) ^ word2) ^ word3) ^ word4) ^ rare.hashCode());
  }

  static long mix(long word) {
    long product = word * 0x9e3779b97f4a7c15L;
    return product ^ product >>> 32;
  }
}

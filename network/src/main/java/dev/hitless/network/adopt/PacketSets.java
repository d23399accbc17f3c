package dev.hitless.network.adopt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sets of packets, as a binary decision diagram over the bits of their fields. A set is a number,
 * and equal sets have equal numbers. So verdicts are compared for all packets, and not for samples.
 */
final class PacketSets {
  static final int NONE = 0;
  static final int ALL = 1;

  private static final int NODE_BITS = 21;

  /** An odd factor keeps keys distinct, and spreads them over a hash table. */
  private static final long SPREAD = 0x9e37_79b9_7f4a_7c15L;

  private static final int MAX_REMEMBERED = 1 << 20;

  private enum Operation {
    AND,
    OR,
    MINUS
  }

  private record Node(int variable, int ifClear, int ifSet) {}

  private final List<Node> nodes =
      new ArrayList<>(
          List.of(new Node(Integer.MAX_VALUE, NONE, NONE), new Node(Integer.MAX_VALUE, ALL, ALL)));
  private final Map<Long, Integer> numbers = new HashMap<>();
  private final Map<Long, Integer> results = new HashMap<>();
  private final Map<FieldBits, Integer> simple = new HashMap<>();

  int of(FieldBits bits) {
    return simple.computeIfAbsent(bits, this::chain);
  }

  /** Of the packets with that header, those that have those bits. */
  int of(Header header, FieldBits bits) {
    if (header.contradicts(bits)) {
      return NONE;
    }
    return header.knows(bits.field(), bits.mask()) ? ALL : of(header.unknownPartOf(bits));
  }

  int and(int one, int other) {
    return apply(Operation.AND, one, other);
  }

  int or(int one, int other) {
    return apply(Operation.OR, one, other);
  }

  int minus(int one, int other) {
    return apply(Operation.MINUS, one, other);
  }

  /** One packet of a set that is not empty, as near to the preferred one as the set allows. */
  Header example(int set, Header preferred) {
    Header header = preferred;
    while (set != ALL) {
      Node node = nodes.get(set);
      HeaderField field = HeaderField.ALL.get(node.variable() / Long.SIZE);
      long bit = Long.MIN_VALUE >>> (node.variable() % Long.SIZE);
      boolean isSet =
          node.ifClear() == NONE || (node.ifSet() != NONE && (header.value(field) & bit) != 0);
      header = header.with(new FieldBits(field, isSet ? bit : 0, bit));
      set = isSet ? node.ifSet() : node.ifClear();
    }
    return header;
  }

  private int chain(FieldBits bits) {
    int set = ALL;
    for (long left = bits.mask(); left != 0; left &= left - 1) {
      long bit = Long.lowestOneBit(left);
      int variable = bits.field().ordinal() * Long.SIZE + Long.numberOfLeadingZeros(bit);
      set = (bits.value() & bit) == 0 ? node(variable, set, NONE) : node(variable, NONE, set);
    }
    return set;
  }

  private int apply(Operation operation, int one, int other) {
    int plain = plainResult(operation, one, other);
    if (plain >= 0) {
      return plain;
    }
    Long key = key(operation.ordinal(), one, other);
    Integer known = results.get(key);
    if (known != null) {
      return known;
    }
    int variable = Math.min(nodes.get(one).variable(), nodes.get(other).variable());
    Node left = splitAt(variable, one);
    Node right = splitAt(variable, other);
    int result =
        node(
            variable,
            apply(operation, left.ifClear(), right.ifClear()),
            apply(operation, left.ifSet(), right.ifSet()));
    if (results.size() == MAX_REMEMBERED) {
      results.clear();
    }
    results.put(key, result);
    return result;
  }

  /** Negative if the sets have to be looked into. */
  private static int plainResult(Operation operation, int one, int other) {
    int lower = Math.min(one, other);
    int higher = Math.max(one, other);
    return switch (operation) {
      case AND -> lower == NONE ? NONE : lower == ALL || one == other ? higher : -1;
      case OR -> lower == ALL ? ALL : lower == NONE || one == other ? higher : -1;
      case MINUS -> one == NONE || other == ALL || one == other ? NONE : other == NONE ? one : -1;
    };
  }

  private Node splitAt(int variable, int set) {
    Node node = nodes.get(set);
    return node.variable() == variable ? node : new Node(variable, set, set);
  }

  private int node(int variable, int ifClear, int ifSet) {
    if (ifClear == ifSet) {
      return ifClear;
    }
    return numbers.computeIfAbsent(
        key(variable, ifClear, ifSet),
        _ -> {
          if (nodes.size() == 1 << NODE_BITS) {
            throw new TooManyCasesException();
          }
          nodes.add(new Node(variable, ifClear, ifSet));
          return nodes.size() - 1;
        });
  }

  private static long key(long kind, long one, long other) {
    return ((kind << NODE_BITS | one) << NODE_BITS | other) * SPREAD;
  }
}

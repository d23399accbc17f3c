package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Action;
import dev.hitless.openflow.flow.Field;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;

/**
 * The action lists of one table, as linked cells of which no two are alike. Thousands of rules that
 * output to one port share one list, and lists that end alike share their ends. A list is named by
 * its first cell.
 */
final class ActionLists {
  private static final int EMPTY = 0;
  private static final int FIRST_CELLS = 8;
  private static final Field[] FIELDS = Field.values();

  private static final byte OUTPUT = 0;
  private static final byte PUSH_VLAN = 1;
  private static final byte POP_VLAN = 2;
  private static final byte DECREMENT_TTL = 3;
  private static final byte GOTO_TABLE = 4;
  private static final byte METADATA_VALUE = 5;

  /** Always the cell after a {@link #METADATA_VALUE}. */
  private static final byte METADATA_MASK = 6;

  /** Plus the field's ordinal. */
  private static final byte SET_FIELD = 7;

  private byte[] kinds = new byte[FIRST_CELLS];
  private long[] operands = new long[FIRST_CELLS];
  private int[] rests = new int[FIRST_CELLS];
  private int[] users = new int[FIRST_CELLS];

  /** The next cell of the same bucket, or the next free one. */
  private int[] chain = new int[FIRST_CELLS];

  private int[] buckets = new int[FIRST_CELLS];
  private int firstFree = EMPTY;
  private int firstUnused = EMPTY + 1;

  int acquire(List<Action> actions) {
    int list = EMPTY;
    for (int i = actions.size() - 1; i >= 0; i--) {
      list =
          switch (actions.get(i)) {
            case Action.Output(int port) -> prepend(OUTPUT, port, list);
            case Action.PushVlan _ -> prepend(PUSH_VLAN, 0, list);
            case Action.PopVlan _ -> prepend(POP_VLAN, 0, list);
            case Action.DecrementTtl _ -> prepend(DECREMENT_TTL, 0, list);
            case Action.GotoTable(int table) -> prepend(GOTO_TABLE, table, list);
            case Action.WriteMetadata(long value, long mask) ->
                prepend(METADATA_VALUE, value, prepend(METADATA_MASK, mask, list));
            case Action.SetField(Field field, long value) ->
                prepend((byte) (SET_FIELD + field.ordinal()), value, list);
          };
    }
    return list;
  }

  void release(int list) {
    for (int cell = list; cell != EMPTY && --users[cell] == 0; cell = rests[cell]) {
      Chains.unlink(buckets, bucket(kinds[cell], operands[cell], rests[cell]), chain, cell);
      chain[cell] = firstFree;
      firstFree = cell;
    }
  }

  List<Action> get(int list) {
    int count = 0;
    for (int cell = list; cell != EMPTY; cell = rests[cell]) {
      count += kinds[cell] == METADATA_MASK ? 0 : 1;
    }
    Action[] actions = new Action[count];
    int next = 0;
    for (int cell = list; cell != EMPTY; cell = rests[cell]) {
      if (kinds[cell] != METADATA_MASK) {
        actions[next++] = action(cell);
      }
    }
    return List.of(actions);
  }

  private Action action(int cell) {
    long operand = operands[cell];
    return switch (kinds[cell]) {
      case OUTPUT -> new Action.Output((int) operand);
      case PUSH_VLAN -> new Action.PushVlan();
      case POP_VLAN -> new Action.PopVlan();
      case DECREMENT_TTL -> new Action.DecrementTtl();
      case GOTO_TABLE -> new Action.GotoTable((int) operand);
      case METADATA_VALUE -> new Action.WriteMetadata(operand, operands[rests[cell]]);
      default -> new Action.SetField(FIELDS[kinds[cell] - SET_FIELD], operand);
    };
  }

  /** Trades the caller's use of {@code rest} for a use of the longer list. */
  private int prepend(byte kind, long operand, int rest) {
    for (int cell = buckets[bucket(kind, operand, rest)]; cell != EMPTY; cell = chain[cell]) {
      if (kinds[cell] == kind && operands[cell] == operand && rests[cell] == rest) {
        users[cell]++;
        release(rest);
        return cell;
      }
    }
    int cell = allocate();
    kinds[cell] = kind;
    operands[cell] = operand;
    rests[cell] = rest;
    users[cell] = 1;
    index(cell);
    return cell;
  }

  private int allocate() {
    if (firstFree != EMPTY) {
      int cell = firstFree;
      firstFree = chain[cell];
      return cell;
    }
    if (firstUnused == kinds.length) {
      grow(firstUnused + firstUnused / 2);
    }
    return firstUnused++;
  }

  private void grow(int cells) {
    kinds = Arrays.copyOf(kinds, cells);
    operands = Arrays.copyOf(operands, cells);
    rests = Arrays.copyOf(rests, cells);
    users = Arrays.copyOf(users, cells);
    chain = new int[cells];
    buckets = new int[Integer.highestOneBit(cells)];
    for (int cell = EMPTY + 1; cell < firstUnused; cell++) {
      index(cell);
    }
  }

  private void index(int cell) {
    Chains.link(buckets, bucket(kinds[cell], operands[cell], rests[cell]), chain, cell);
  }

  private int bucket(byte kind, long operand, int rest) {
    long hash = HashCommon.mix(HashCommon.mix(operand) + ((long) rest << Byte.SIZE | kind));
    return (int) hash & buckets.length - 1;
  }
}

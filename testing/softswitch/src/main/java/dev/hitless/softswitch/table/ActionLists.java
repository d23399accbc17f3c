package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.CommitCopy.Turning;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.Stream;

/**
 * The action lists of one table, as linked cells of which no two are alike. Thousands of rules that
 * output to one port share one list, and lists that end alike share their ends. A list is named by
 * its first cell.
 */
final class ActionLists {
  private static final int EMPTY = Rows.NONE;
  private static final Field[] FIELDS = Field.values();
  private static final Turning[] TURNINGS = Turning.values();

  private static final int OUTPUT = 0;
  private static final int PUSH_VLAN = 1;
  private static final int POP_VLAN = 2;
  private static final int DECREMENT_TTL = 3;
  private static final int GOTO_TABLE = 4;
  private static final int METADATA_VALUE = 5;

  /** Always the cell after a {@link #METADATA_VALUE}. */
  private static final int METADATA_MASK = 6;

  private static final int SET_IN_PORT = 7;
  private static final int RESUBMIT = 8;

  private static final int METER = -1;
  private static final int REPLY_TO_ARP = -2;

  /** Its operand is the number of cells of {@link #NOTED_WORD} that follow. */
  private static final int NOTE = -3;

  private static final int NOTED_WORD = -4;
  private static final int TRACK = -5;
  private static final int COMMIT_CONNECTION = -6;
  private static final int SET_IN_PORT_FROM_SOURCE = -7;
  private static final int CLEAR_STATE = -10;
  private static final int REOPEN_CONNECTION = -11;
  private static final int RESUBMIT_COPY = -8;
  private static final int ANSWER_SOLICITATION = -9;
  private static final int TO_CONTROLLER = -19;
  private static final int SAMPLE_CONNECTION = -22;
  private static final int COMMIT_COPY = -12;
  private static final int STACK_DESTINATION = -13;
  private static final int NOTE_CONNECTION = -23;

  // These two are followed by words as a note is.
  private static final int LOAD = -20;
  private static final int CHOOSE_LIVE = -21;

  /** Plus the field's ordinal. */
  private static final int SET_FIELD = 9;

  // A cell is one long and four ints.
  private static final int OPERAND_COLUMN = 0;
  private static final int KIND = 2;
  private static final int REST = 3;
  private static final int USERS = 4;
  private static final int NEXT_IN_BUCKET = 5;
  private static final int WIDTH = 3;

  private final Rows cells = new Rows(WIDTH);
  private Chains chains = new Chains(cells, NEXT_IN_BUCKET);

  int acquire(List<FlowAction> actions) {
    int list = EMPTY;
    for (int i = actions.size() - 1; i >= 0; i--) {
      list =
          switch (actions.get(i)) {
            case FlowAction.Output(int port) -> prepend(OUTPUT, port, list);
            case FlowAction.PushVlan _ -> prepend(PUSH_VLAN, 0, list);
            case FlowAction.PopVlan _ -> prepend(POP_VLAN, 0, list);
            case FlowAction.DecrementTtl _ -> prepend(DECREMENT_TTL, 0, list);
            case FlowAction.SetInPort(int port) -> prepend(SET_IN_PORT, port, list);
            case FlowAction.Resubmit(int table) -> prepend(RESUBMIT, table, list);
            case FlowAction.Track(int zone, int table) ->
                prepend(TRACK, (long) zone << Integer.SIZE | table, list);
            case FlowAction.CommitConnection(int zone) -> prepend(COMMIT_CONNECTION, zone, list);
            case FlowAction.ReopenConnection _ -> prepend(REOPEN_CONNECTION, 0, list);
            case FlowAction.CommitCopy(Turning turning, boolean marks) ->
                prepend(COMMIT_COPY, turning.ordinal() * 2L + (marks ? 1 : 0), list);
            case FlowAction.StackDestination(boolean pushes) ->
                prepend(STACK_DESTINATION, pushes ? 1 : 0, list);
            case FlowAction.NoteConnection _ -> prepend(NOTE_CONNECTION, 0, list);
            case FlowAction.ClearState _ -> prepend(CLEAR_STATE, 0, list);
            case FlowAction.SetInPortFromSource _ -> prepend(SET_IN_PORT_FROM_SOURCE, 0, list);
            case FlowAction.ResubmitCopy(int reg2, int table) ->
                prepend(RESUBMIT_COPY, (long) reg2 << Integer.SIZE | table, list);
            case FlowAction.LearnOutput _ -> throw new IllegalArgumentException("it can't learn");
            case FlowAction.Meter(int id) -> prepend(METER, id, list);
            case FlowAction.ToController(int meter) -> prepend(TO_CONTROLLER, meter, list);
            case FlowAction.AnswerSolicitation(boolean advertises) ->
                prepend(ANSWER_SOLICITATION, advertises ? 1 : 0, list);
            case FlowAction.ReplyToArp(long mac) -> prepend(REPLY_TO_ARP, mac, list);
            case FlowAction.Note(List<Long> words) -> prependWords(NOTE, words, list);
            case FlowAction.Load(Field field, int offset, int bits, long value) ->
                prependWords(
                    LOAD,
                    List.of((long) field.ordinal() << 16 | (long) offset << 8 | bits, value),
                    list);
            case FlowAction.SampleConnection(boolean isIpv6, int ipProto) ->
                prepend(SAMPLE_CONNECTION, isIpv6 ? ~ipProto : ipProto, list);
            case FlowAction.ChooseLive(List<Integer> ports, int basis, boolean sampled) ->
                prependWords(
                    CHOOSE_LIVE,
                    Stream.concat(Stream.of(basis, sampled ? 1 : 0), ports.stream())
                        .map(Long::valueOf)
                        .toList(),
                    list);
            case FlowAction.OutputToLive _,
                FlowAction.LoadIfLive _,
                FlowAction.VisitUntagged _,
                FlowAction.VisitAsConnectionEnd _,
                FlowAction.TrackCopy _ ->
                throw new IllegalStateException("it is never accepted");
            case FlowAction.GotoTable(int table) -> prepend(GOTO_TABLE, table, list);
            case FlowAction.WriteMetadata(long value, long mask) ->
                prepend(METADATA_VALUE, value, prepend(METADATA_MASK, mask, list));
            case FlowAction.SetField(Field field, long value) ->
                prepend(SET_FIELD + field.ordinal(), value, list);
          };
    }
    return list;
  }

  void release(int list) {
    int cell = list;
    while (cell != EMPTY && addUsers(cell, -1) == 0) {
      int rest = rest(cell);
      chains.remove(hash(cell), cell);
      cells.free(cell);
      cell = rest;
    }
  }

  List<FlowAction> get(int list) {
    int count = 0;
    for (int cell = list; cell != EMPTY; cell = rest(cell)) {
      count += beginsAction(cell) ? 1 : 0;
    }
    FlowAction[] actions = new FlowAction[count];
    int next = 0;
    for (int cell = list; cell != EMPTY; cell = rest(cell)) {
      if (beginsAction(cell)) {
        actions[next++] = action(cell);
      }
    }
    return List.of(actions);
  }

  private boolean beginsAction(int cell) {
    return kind(cell) != METADATA_MASK && kind(cell) != NOTED_WORD;
  }

  private int prependWords(int kind, List<Long> words, int rest) {
    int list = rest;
    for (long word : words.reversed()) {
      list = prepend(NOTED_WORD, word, list);
    }
    return prepend(kind, words.size(), list);
  }

  private Stream<Long> words(int cell) {
    return Stream.iterate(rest(cell), this::rest).limit(operand(cell)).map(this::operand);
  }

  private FlowAction action(int cell) {
    long operand = operand(cell);
    return switch (kind(cell)) {
      case OUTPUT -> new FlowAction.Output((int) operand);
      case PUSH_VLAN -> new FlowAction.PushVlan();
      case POP_VLAN -> new FlowAction.PopVlan();
      case DECREMENT_TTL -> new FlowAction.DecrementTtl();
      case SET_IN_PORT -> new FlowAction.SetInPort((int) operand);
      case TRACK -> new FlowAction.Track((int) (operand >>> Integer.SIZE), (int) operand);
      case COMMIT_CONNECTION -> new FlowAction.CommitConnection((int) operand);
      case REOPEN_CONNECTION -> new FlowAction.ReopenConnection();
      case COMMIT_COPY -> new FlowAction.CommitCopy(TURNINGS[(int) operand / 2], operand % 2 == 1);
      case STACK_DESTINATION -> new FlowAction.StackDestination(operand == 1);
      case NOTE_CONNECTION -> new FlowAction.NoteConnection();
      case CLEAR_STATE -> new FlowAction.ClearState();
      case SET_IN_PORT_FROM_SOURCE -> new FlowAction.SetInPortFromSource();
      case RESUBMIT_COPY ->
          new FlowAction.ResubmitCopy((int) (operand >>> Integer.SIZE), (int) operand);
      case TO_CONTROLLER -> new FlowAction.ToController((int) operand);
      case METER -> new FlowAction.Meter((int) operand);
      case ANSWER_SOLICITATION -> new FlowAction.AnswerSolicitation(operand == 1);
      case REPLY_TO_ARP -> new FlowAction.ReplyToArp(operand);
      case NOTE -> new FlowAction.Note(words(cell).toList());
      case LOAD -> {
        int place = (int) operand(rest(cell));
        yield new FlowAction.Load(
            FIELDS[place >> 16], place >> 8 & 0xff, place & 0xff, operand(rest(rest(cell))));
      }
      case CHOOSE_LIVE ->
          new FlowAction.ChooseLive(
              words(cell).skip(2).map(Long::intValue).toList(),
              (int) operand(rest(cell)),
              operand(rest(rest(cell))) == 1);
      case SAMPLE_CONNECTION ->
          new FlowAction.SampleConnection(operand < 0, (int) (operand < 0 ? ~operand : operand));
      case RESUBMIT -> new FlowAction.Resubmit((int) operand);
      case GOTO_TABLE -> new FlowAction.GotoTable((int) operand);
      case METADATA_VALUE -> new FlowAction.WriteMetadata(operand, operand(rest(cell)));
      default -> new FlowAction.SetField(FIELDS[kind(cell) - SET_FIELD], operand);
    };
  }

  /** Trades the caller's use of {@code rest} for a use of the longer list. */
  private int prepend(int kind, long operand, int rest) {
    int hash = hash(kind, operand, rest);
    for (int cell = chains.first(hash); cell != EMPTY; cell = chains.after(cell)) {
      if (kind(cell) == kind && operand(cell) == operand && rest(cell) == rest) {
        addUsers(cell, 1);
        release(rest);
        return cell;
      }
    }
    int cell = cells.allocate();
    cells.set(cell, OPERAND_COLUMN, operand);
    cells.setInt(cell, KIND, kind);
    cells.setInt(cell, REST, rest);
    addUsers(cell, 1);
    chains.add(hash, cell);
    if (chains.outgrown()) {
      reindex();
    }
    return cell;
  }

  /** The rows have just grown, which they do only when none is free. */
  private void reindex() {
    chains = new Chains(cells, NEXT_IN_BUCKET);
    for (int cell = EMPTY + 1; cell < cells.end(); cell++) {
      chains.add(hash(cell), cell);
    }
  }

  private int addUsers(int cell, int more) {
    int users = cells.getInt(cell, USERS) + more;
    cells.setInt(cell, USERS, users);
    return users;
  }

  private int kind(int cell) {
    return cells.getInt(cell, KIND);
  }

  private long operand(int cell) {
    return cells.get(cell, OPERAND_COLUMN);
  }

  private int rest(int cell) {
    return cells.getInt(cell, REST);
  }

  private int hash(int cell) {
    return hash(kind(cell), operand(cell), rest(cell));
  }

  private static int hash(int kind, long operand, int rest) {
    return (int) HashCommon.mix(HashCommon.mix(operand) + ((long) rest << Byte.SIZE | kind & 0xff));
  }
}

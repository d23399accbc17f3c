package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import java.util.List;

/** What OpenFlow demands of a flow-mod whatever the tables hold. As strict as Open vSwitch. */
public final class Validation {
  private static final int MAX_ACTIONS = 64;

  /** An entry must fit in one item of a dump. */
  private static final int MAX_NOTED_WORDS = 1_340;

  private Validation() {}

  /** Throws {@link dev.hitless.openflow.flow.OpenFlowException} with the first fault. */
  public static void check(FlowMod mod) {
    switch (mod) {
      case FlowMod.Add(Flow flow) -> checkEntry(flow.table(), flow.match(), flow.actions());
      case FlowMod.Modify m -> checkEntry(m.filter().table(), m.filter().match(), m.actions());
      case FlowMod.ModifyStrict m ->
          checkEntry(m.filter().table(), m.filter().match(), m.actions());
      case FlowMod.Delete m -> checkFilter(m.filter());
      case FlowMod.DeleteStrict m -> checkFilter(m.filter());
    }
  }

  private static void checkFilter(FlowFilter filter) {
    OpenFlowError.BAD_TABLE.unless(
        filter.table() == FlowFilter.ALL_TABLES || FlowTables.exists(filter.table()));
    checkMatch(filter.match());
  }

  private static void checkMatch(FlowMatch match) {
    for (Field field : match.possibleFields()) {
      OpenFlowError.BAD_PREREQUISITE.unless(!match.has(field) || match.guarantees(field));
    }
  }

  private static void checkEntry(int table, FlowMatch match, List<FlowAction> actions) {
    OpenFlowError.BAD_TABLE.unless(FlowTables.exists(table));
    checkMatch(match);
    OpenFlowError.TOO_MANY_ACTIONS.unless(actions.size() <= MAX_ACTIONS);
    int tags = (match.value(Field.VLAN_VID) & Field.VLAN_PRESENT) == 0 ? 0 : 1;
    int noted = 0;
    for (int i = 0; i < actions.size(); i++) {
      boolean last = i == actions.size() - 1;
      switch (actions.get(i)) {
        case FlowAction.Output(int port) ->
            OpenFlowError.BAD_OUT_PORT.unless(
                port == FlowAction.Output.IN_PORT
                    || port == FlowAction.Output.CONTROLLER
                    || (port >= 1 && port <= FlowAction.Output.MAX_PORT));
        case FlowAction.PushVlan _ -> tags++;
        case FlowAction.PopVlan _ -> OpenFlowError.MATCH_INCONSISTENT.unless(tags-- > 0);
        case FlowAction.DecrementTtl _ ->
            OpenFlowError.MATCH_INCONSISTENT.unless(match.guarantees(Field.IP_PROTO));
        case FlowAction.SetField(Field field, long value) when field == Field.VLAN_VID -> {
          OpenFlowError.BAD_SET_VALUE.unless((value & Field.VLAN_PRESENT) != 0);
          OpenFlowError.MATCH_INCONSISTENT.unless(tags > 0);
        }
        case FlowAction.SetField set ->
            OpenFlowError.MATCH_INCONSISTENT.unless(match.guarantees(set.field()));
        case FlowAction.WriteMetadata _ ->
            OpenFlowError.REPEATED_INSTRUCTION.unless(
                last || actions.get(i + 1) instanceof FlowAction.GotoTable);
        case FlowAction.SetInPort(int port) ->
            OpenFlowError.BAD_SET_VALUE.unless(port <= FlowAction.Output.MAX_PORT);
        case FlowAction.Resubmit(int next) ->
            OpenFlowError.BAD_ACTION.unless(last && FlowTables.exists(next));
        case FlowAction.SetInPortFromSource _,
            FlowAction.ClearState _,
            FlowAction.NoteConnection _,
            FlowAction.StackDestination _,
            FlowAction.ToController _ -> {}
        case FlowAction.CommitConnection _,
            FlowAction.CommitCopy _,
            FlowAction.ReopenConnection _ ->
            OpenFlowError.MATCH_INCONSISTENT.unless(match.guarantees(Field.IP_PROTO));
        case FlowAction.Track(_, int next) -> {
          OpenFlowError.MATCH_INCONSISTENT.unless(match.guarantees(Field.IP_PROTO));
          OpenFlowError.BAD_ACTION.unless(last && FlowTables.exists(next));
        }
        case FlowAction.ResubmitCopy(_, int next) ->
            OpenFlowError.BAD_ACTION.unless(FlowTables.exists(next));
        case FlowAction.LearnOutput _ -> throw OpenFlowError.BAD_ACTION.exception();
        case FlowAction.Meter _ -> OpenFlowError.REPEATED_INSTRUCTION.unless(i == 0);
        case FlowAction.Note(List<Long> words) -> {
          noted += words.size();
          OpenFlowError.TOO_MANY_ACTIONS.unless(noted <= MAX_NOTED_WORDS);
        }
        case FlowAction.ReplyToArp _ ->
            OpenFlowError.MATCH_INCONSISTENT.unless(i <= 1 && match.guarantees(Field.ARP_OP));
        case FlowAction.AnswerSolicitation _ ->
            OpenFlowError.MATCH_INCONSISTENT.unless(i <= 1 && match.guarantees(Field.ND_TARGET));
        case FlowAction.SampleConnection(boolean isIpv6, int ipProto) ->
            OpenFlowError.MATCH_INCONSISTENT.unless(
                match.guarantees(isIpv6 ? Field.IPV6_SRC : Field.IPV4_SRC)
                    && (ipProto == 0 || match.value(Field.IP_PROTO) == ipProto));
        case FlowAction.Load _ -> {}
        case FlowAction.ChooseLive(List<Integer> ports, _, _) -> {
          noted += ports.size();
          OpenFlowError.TOO_MANY_ACTIONS.unless(noted <= MAX_NOTED_WORDS);
        }
        // This switch has no bonds, and its tracker holds no fragments.
        case FlowAction.OutputToLive _,
            FlowAction.LoadIfLive _,
            FlowAction.VisitUntagged _,
            FlowAction.VisitAsConnectionEnd _,
            FlowAction.TrackCopy _ ->
            throw OpenFlowError.BAD_ACTION.exception();
        case FlowAction.GotoTable(int next) ->
            OpenFlowError.BAD_GOTO.unless(last && next > table && FlowTables.exists(next));
      }
    }
  }
}

package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Groups;
import dev.hitless.policy.MatchField;
import java.util.List;

/** The four registers that hold the groups of a packet's source, or of its destination, as bits. */
enum GroupRegisters {
  SOURCE(MatchField.SRC_GROUP, Field.REG3),
  DESTINATION(MatchField.DST_GROUP, Field.REG7);

  private static final List<Field> FIELDS = List.of(Field.values());
  private static final int COUNT = Groups.COUNT / Integer.SIZE;

  private final MatchField named;
  private final Field first;

  GroupRegisters(MatchField named, Field first) {
    this.named = named;
    this.first = first;
  }

  static FlowMatch narrow(FlowMatch match, Condition group) {
    GroupRegisters side = group.field() == SOURCE.named ? SOURCE : DESTINATION;
    return match.with(
        side.register((int) group.first() / Integer.SIZE),
        -1,
        1L << (group.first() % Integer.SIZE));
  }

  void addConditionIn(FlowMatch match, List<Condition> conditions) {
    for (int index = 0; index < COUNT; index++) {
      if (match.has(register(index))) {
        conditions.add(
            Condition.of(
                named,
                (long) index * Integer.SIZE
                    + Long.numberOfTrailingZeros(match.mask(register(index)))));
      }
    }
  }

  void addWrites(Groups groups, List<FlowAction> actions) {
    for (int index = 0; index < COUNT && !groups.isEmpty(); index++) {
      long word = index < 2 ? groups.low() : groups.high();
      actions.add(
          new FlowAction.SetField(
              register(index), word >>> (index % 2 * Integer.SIZE) & first.fullMask()));
    }
  }

  Groups writtenBy(Flow flow) {
    return new Groups(
        written(flow, 0) | written(flow, 1) << Integer.SIZE,
        written(flow, 2) | written(flow, 3) << Integer.SIZE);
  }

  private long written(Flow flow, int index) {
    return ActionValues.field(flow, register(index), 0);
  }

  private Field register(int index) {
    return FIELDS.get(first.ordinal() + index);
  }
}

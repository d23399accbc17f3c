package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.WriteMetadata;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.wire.agent.Mark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The fixture that holds the ledger's mark, so that the mark lasts exactly as long as the rules
 * that were written under it. No packet matches it, since none is sent to port 0.
 */
public final class MarkEntry {
  private static final int PRIORITY = 2;
  private static final FlowMatch MATCH =
      FlowMatch.ANY.with(Field.IN_PORT, 2).with(Field.METADATA, 0, PipelineLayout.PORT_MASK);
  private static final long ADDRESS_MASK = (1L << 48) - 1;

  /** Among the actions. A mark with no seal, from format level 4, has none. */
  private static final int SEAL_INDEX = 2;

  private MarkEntry() {}

  /** Writing it replaces the one before. */
  public static Flow of(Mark mark) {
    long hashes = (long) mark.getEpochHash() << 32 | Integer.toUnsignedLong(mark.getRecordHash());
    var actions = new ArrayList<FlowAction>();
    actions.add(new SetField(Field.ETH_DST, mark.getEpoch() & ADDRESS_MASK));
    actions.add(new SetField(Field.ETH_SRC, mark.getPosition() & ADDRESS_MASK));
    if (mark.getSeal() != 0) {
      actions.add(SEAL_INDEX, new SetField(Field.ETH_DST, mark.getSeal() & ADDRESS_MASK));
    }
    actions.add(new WriteMetadata(hashes, -1L));
    return new Flow(PipelineLayout.EGRESS, PRIORITY, 0, MATCH, List.copyOf(actions));
  }

  /** Those fixtures, with this mark in place of any other. */
  public static List<Flow> addTo(List<Flow> fixtures, Mark mark) {
    var all = new ArrayList<>(fixtures);
    all.removeIf(MarkEntry::isAt);
    if (mark.getPosition() != 0) {
      all.add(of(mark));
    }
    return all;
  }

  /** A damaged one counts as none. */
  public static Mark among(Collection<Flow> flows) {
    return flows.stream()
        .filter(flow -> isAt(flow) && flow.equals(of(read(flow))))
        .map(MarkEntry::read)
        .findFirst()
        .orElse(Mark.getDefaultInstance());
  }

  public static boolean isAt(Flow flow) {
    return flow.table() == PipelineLayout.EGRESS
        && flow.priority() == PRIORITY
        && flow.match().equals(MATCH);
  }

  private static Mark read(Flow entry) {
    long hashes = ActionValues.metadata(entry);
    return Mark.newBuilder()
        .setEpoch(ActionValues.field(entry, Field.ETH_DST, 0))
        .setPosition(ActionValues.field(entry, Field.ETH_SRC, 0))
        .setEpochHash((int) (hashes >>> 32))
        .setRecordHash((int) hashes)
        .setSeal(sealIn(entry.actions()))
        .build();
  }

  private static long sealIn(List<FlowAction> actions) {
    return actions.size() > SEAL_INDEX && actions.get(SEAL_INDEX) instanceof SetField seal
        ? seal.value()
        : 0;
  }
}

package dev.hitless.agent.pipeline;

import dev.hitless.agent.pipeline.Placement.Generation;
import dev.hitless.openflow.flow.Action;
import dev.hitless.openflow.flow.Action.GotoTable;
import dev.hitless.openflow.flow.Action.SetField;
import dev.hitless.openflow.flow.Action.WriteMetadata;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.Match;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Entry;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;

/** The flow entries of one tenant on one switch. */
public final class SliceFlows {
  static final int OPEN_ROW_PRIORITY = 1;
  private static final int EXACT_ROW_PRIORITY = 2;

  private SliceFlows() {}

  public static List<Flow> of(TenantNumber tenant, Placement placement) {
    return allBut(Slice.EMPTY, tenant, placement);
  }

  /**
   * What turns one placement into the next. An entry that every generation of both has is the same
   * flow in both, so it is set aside while still packed, and the cost follows the change.
   */
  public static FlowDiff between(TenantNumber tenant, Placement before, Placement after) {
    Slice shared = Slice.EMPTY;
    if (!before.live().isAbsent() && !after.live().isAbsent()) {
      shared = sharedWith(before.generations().getFirst().slice(), before);
      shared = sharedWith(shared, after);
    }
    return FlowDiff.between(allBut(shared, tenant, before), allBut(shared, tenant, after));
  }

  private static Slice sharedWith(Slice candidates, Placement placement) {
    Slice shared = candidates;
    for (Generation generation : placement.generations()) {
      shared = shared.minus(shared.minus(generation.slice()));
    }
    return shared;
  }

  private static List<Flow> allBut(Slice shared, TenantNumber tenant, Placement placement) {
    var flows = new ArrayList<Flow>();
    addEntries(flows, shared, tenant, placement.generations());
    addRows(flows, tenant, placement);
    addEdge(flows, tenant, placement);
    return flows;
  }

  private static void addEntries(
      List<Flow> flows, Slice shared, TenantNumber tenant, List<Generation> generations) {
    if (generations.size() == 1) {
      generations.getFirst().slice().minus(shared).forEach(e -> flows.add(flowOf(tenant, e, 0)));
      return;
    }
    int all = 0;
    var holders = new LinkedHashMap<Entry, Integer>();
    for (Generation generation : generations) {
      all |= generation.bit();
      for (Entry entry : generation.slice().minus(shared)) {
        holders.merge(entry, generation.bit(), (some, more) -> some | more);
      }
    }
    for (var held : holders.entrySet()) {
      flows.add(flowOf(tenant, held.getKey(), all & ~held.getValue()));
    }
  }

  private static Flow flowOf(TenantNumber tenant, Entry entry, int lacking) {
    return switch (entry) {
      case Rule rule -> RuleFlows.write(tenant, rule, lacking);
      case Attachment attachment -> AttachmentFlows.delivery(tenant, attachment, lacking);
    };
  }

  private static void addRows(List<Flow> flows, TenantNumber tenant, Placement placement) {
    LiveSlice live = placement.live();
    for (LiveSlice.Row row : live.rows()) {
      boolean open = live.openEnded() && row.version().equals(live.rows().getLast().version());
      int version = row.version().value();
      long generation = Layout.generationMetadata(placement.bitOf(row.slice()));
      Match packets = Layout.packetsOf(tenant);
      flows.add(
          new Flow(
              Layout.VERSIONS,
              open ? OPEN_ROW_PRIORITY : EXACT_ROW_PRIORITY,
              Layout.rowCookie(tenant, row.slice()),
              open ? packets : packets.with(Field.ETH_SRC, Layout.tag(version)),
              List.of(
                  new WriteMetadata(generation | (open ? Layout.floorMetadata(version) : 0), -1L),
                  new GotoTable(open ? Layout.FLOOR : Layout.RULES))));
    }
  }

  private static void addEdge(List<Flow> flows, TenantNumber tenant, Placement placement) {
    Version stamp = placement.live().stamp();
    Slice stamped = Slice.EMPTY;
    if (!stamp.equals(Version.NONE)) {
      stamped = placement.live().at(stamp);
      List<Action> actions =
          List.of(
              new SetField(Field.ETH_SRC, Layout.tag(stamp.value())),
              new GotoTable(Layout.VERSIONS));
      flows.add(
          new Flow(Layout.STAMPS, 1, Layout.cookie(tenant), Layout.packetsOf(tenant), actions));
    }
    var places = new HashSet<Integer>();
    for (Generation generation : placement.generations()) {
      for (Attachment attachment : generation.slice().attachments()) {
        if (places.add(attachment.place())) {
          boolean admits = stamped.hasAttachment(attachment.port(), attachment.vlan());
          flows.add(AttachmentFlows.ingress(tenant, attachment, admits));
        }
      }
    }
  }
}

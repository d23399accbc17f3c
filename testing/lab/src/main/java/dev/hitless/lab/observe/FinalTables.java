package dev.hitless.lab.observe;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Prefix;
import dev.hitless.checker.model.Rule;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Loops;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowSink;
import dev.hitless.openflow.flow.ForeignFlow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Reads what the switches really hold once a run has settled. */
public final class FinalTables implements FlowSink {
  /** Between hosts, reading is mostly waiting. */
  private static final int MIN_READERS = 16;

  /** One tenant's flows on the switch. */
  private static final class Slice {
    final List<Entry> entries = new ArrayList<>();
    final int[] flowsByTable = new int[Flows.DELIVERY + 1];
    final Map<Attachment, Set<Prefix>> sourcesByPlace = new HashMap<>();
    final List<Attachment> served = new ArrayList<>();
    int stray;

    // Beside an attachment's entries for IPv4, or for any version.
    final List<Attachment> admittingIpv6 = new ArrayList<>();
    int deliveringIpv6;

    void add(Entry entry) {
      if (entry instanceof Attachment at && !at.sources().isEmpty()) {
        sourcesByPlace.computeIfAbsent(at.identity(), _ -> new HashSet<>()).addAll(at.sources());
      } else {
        entries.add(entry);
      }
    }

    List<Entry> allEntries() {
      var all = new ArrayList<>(entries);
      sourcesByPlace.forEach((place, sources) -> all.add(place.withSources(sources)));
      return all;
    }

    /** Whatever is beyond the entries, and the one row, stamp and delivery that they need. */
    int strayFlows() {
      long attachments =
          sourcesByPlace.size() + entries.stream().filter(Attachment.class::isInstance).count();

      boolean hasIpv6 =
          entries.stream()
              .anyMatch(each -> each instanceof Rule rule && rule.match().ipSrc().isIpv6());
      return stray
          + (int)
              admittingIpv6.stream().filter(place -> !hasIpv6 || !entries.contains(place)).count()
          + (int) Math.max(0, deliveringIpv6 - (hasIpv6 ? attachments : 0))
          + (int) served.stream().filter(place -> !sourcesByPlace.containsKey(place)).count()
          + excess(Flows.VERSIONS, Math.min(1, entries.size() + attachments))
          + excess(Flows.STAMPS, Math.min(1, attachments))
          + excess(Flows.DELIVERY, attachments);
    }

    private int excess(int table, long allowed) {
      return (int) Math.max(0, flowsByTable[table] - allowed);
    }
  }

  private final String switchId;
  private final List<String> labelled;
  private final Map<Integer, Slice> slices = new HashMap<>();

  FinalTables(String switchId, List<String> labelled) {
    this.labelled = labelled;
    this.switchId = switchId;
  }

  public static void record(List<LabFile.Switch> switches, Recorder recorder) {
    try (var progress = new Progress("Reading tables", switches.size())) {
      Parallel.forEach(
          switches,
          Math.max(MIN_READERS, Parallel.CORES / 2),
          one -> {
            var tables = new FinalTables(one.id(), recorder.labelled());
            try (SwitchClient client = Loops.openflow(one.openflow())) {
              Waiting.result("read the tables of " + one.id(), client.dump(FlowFilter.ALL, tables));
            }
            tables.events(recorder::name).forEach(recorder::record);
            progress.advance(1);
          });
    }
  }

  @Override
  public void accept(Flow flow, long packets) {
    int tenant = Flows.tenant(flow);
    if (tenant == Flows.NOBODY && flow.table() != Flows.RULES) {
      return;
    }
    Slice slice = slices.computeIfAbsent(tenant, _ -> new Slice());
    if (Flows.isIpv6(flow) && flow.table() == Flows.DELIVERY) {
      slice.deliveringIpv6++;
      return;
    } else if (Flows.isIpv6(flow) && flow.table() == Flows.ATTACHMENTS && flow.priority() == 1) {
      slice.admittingIpv6.add(Flows.place(switchId, flow));
      return;
    }
    Flows.entry(switchId, flow, labelled).ifPresent(slice::add);
    switch (flow.table()) {
      case Flows.STAMPS, Flows.VERSIONS, Flows.DELIVERY -> slice.flowsByTable[flow.table()]++;
      case Flows.ATTACHMENTS, Flows.EGRESS -> {
        if (Flows.servesHost(flow)) {
          slice.served.add(Flows.place(switchId, flow));
        } else if (flow.actions().isEmpty() || flow.table() == Flows.EGRESS) {
          slice.stray++;
        }
      }
      case Flows.RULES -> slice.stray += Flows.isVersioned(flow) ? 1 : 0;
      default -> slice.stray++;
    }
  }

  @Override
  public void foreign(ForeignFlow flow) {
    if (Flows.isLease(flow)) {
      return;
    }
    slices.computeIfAbsent((int) flow.cookie(), _ -> new Slice()).stray++;
  }

  List<Event> events(IntFunction<String> names) {
    List<Event> events = new ArrayList<>();
    slices.forEach(
        (tenant, slice) ->
            events.add(
                new Event.FinalTable(
                    switchId, names.apply(tenant), slice.allEntries(), slice.strayFlows())));
    events.add(new Event.TablesRead(switchId));
    return events;
  }
}

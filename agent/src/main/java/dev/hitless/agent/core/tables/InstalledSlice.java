package dev.hitless.agent.core.tables;

import dev.hitless.agent.core.pipeline.AttachmentFlows;
import dev.hitless.agent.core.pipeline.EntryForm;
import dev.hitless.agent.core.pipeline.FlowDiff;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.pipeline.PlacedSlice;
import dev.hitless.agent.core.pipeline.PlacedSlice.Generation;
import dev.hitless.agent.core.pipeline.SliceFlows;
import dev.hitless.agent.core.pipeline.SliceReader;
import dev.hitless.agent.core.pipeline.StagedWriteSplitter;
import dev.hitless.agent.core.pipeline.TrackerFlows;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Generations;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.Stream;

/** What a switch holds for one tenant. */
public sealed interface InstalledSlice {
  InstalledSlice NOTHING = new Layered(PlacedSlice.ABSENT, Usage.NONE);

  /** 0 for nothing. */
  long digest(TenantNumber tenant, DigestKey key);

  Usage usage();

  /** The attachments whose places it takes; one may appear more than once. */
  List<Attachment> claims();

  /** What a write may build on, or keep. Absent if it is damaged. */
  LiveSlice live();

  /** Its rows' attachments and its stamp, by which hosts are served even if it is damaged. */
  default LiveSlice serving() {
    return live();
  }

  /** Whether packets enter there, or are about to. If not, at most old packets are delivered. */
  default boolean isCurrent(Attachment place) {
    LiveSlice live = serving();
    return live.seenBy(live.stamp()).hasAttachment(place.port(), place.vlan())
        || (live.openEnded()
            && live.rows().getLast().slice().hasAttachment(place.port(), place.vlan()));
  }

  /** Those that its rows set. */
  int generationBits();

  /** As {@link PlacedSlice#zone}. */
  int zone();

  /** Where the next slice goes. */
  PlacedSlice place(LiveSlice desired, DigestKey key);

  /** Entries that an earlier release wrote keep their form until a generation comes or goes. */
  default PlacedSlice placeHidingOldEntries(LiveSlice desired, DigestKey key) {
    PlacedSlice next = place(desired, key);
    return next.hidingOldEntries(
        !(this instanceof Layered(PlacedSlice held, _))
            || !held.generations().equals(next.generations())
            || held.hidesOldEntries());
  }

  FlowDiff changesFor(TenantNumber tenant, PlacedSlice next);

  List<Flow> flows(TenantNumber tenant);

  /** Damaged, if its rows name other slices than it has. That takes the key to tell. */
  default InstalledSlice verified(TenantNumber tenant, DigestKey key) {
    return this instanceof Intact intact && !intact.placement().isLabelledUnder(key)
        ? new Damaged(flows(tenant))
        : this;
  }

  static Intact of(PlacedSlice placement) {
    LiveSlice live = placement.live();
    int twins = placement.ipv6Twins();
    if (live.isAbsent() || !live.isTidy() || twins > 0 || placement.dropsFragments()) {
      LiveSlice.Size size = live.size();
      return new Layered(
          placement, new Usage(size.rules(), size.attachments() + twins, live.rows().size()));
    }
    Generation only = placement.generations().getFirst();
    int floor = live.rows().getFirst().version().value();
    Stamp stamp = live.stamp();
    return new Tidy(
        only.slice(),
        only.bit(),
        only.label(),
        floor,
        stamp.version().value(),
        stamp.series().value(),
        placement.zone(),
        placement.form());
  }

  static InstalledSlice read(TenantNumber tenant, List<Flow> flows) {
    return SliceReader.read(tenant, flows)
        .<InstalledSlice>map(InstalledSlice::of)
        .orElseGet(() -> new Damaged(flows));
  }

  /** Exactly the entries of a placement. */
  sealed interface Intact extends InstalledSlice {
    PlacedSlice placement();

    @Override
    default long digest(TenantNumber tenant, DigestKey key) {
      return placement().live().digest(tenant, key);
    }

    @Override
    default List<Attachment> claims() {
      return Generations.attachmentsOf(live().generations());
    }

    @Override
    default LiveSlice live() {
      return placement().live();
    }

    @Override
    default int generationBits() {
      return placement().bits();
    }

    @Override
    default int zone() {
      return placement().zone();
    }

    @Override
    default PlacedSlice place(LiveSlice desired, DigestKey key) {
      return placement().next(desired, key);
    }

    @Override
    default FlowDiff changesFor(TenantNumber tenant, PlacedSlice next) {
      return SliceFlows.between(tenant, placement(), next);
    }

    @Override
    default List<Flow> flows(TenantNumber tenant) {
      return SliceFlows.of(tenant, placement());
    }
  }

  /** One open-ended row. Millions of slices are so at any time, hence the flat form. */
  record Tidy(
      Slice slice, int bit, int label, int floor, int stamp, int series, int zone, EntryForm form)
      implements Intact {
    @Override
    public Usage usage() {
      return new Usage(slice.ruleCount(), slice.attachmentFlowCount(), 1);
    }

    @Override
    public PlacedSlice placement() {
      var row = new LiveSlice.Row(new Version(floor), slice);
      return new PlacedSlice(
          new LiveSlice(List.of(row), true, new Stamp(new Version(stamp), new Version(series))),
          List.of(new Generation(slice, bit, label)),
          zone,
          false,
          false,
          form);
    }
  }

  /** Any other number of rows. */
  record Layered(PlacedSlice placement, Usage usage) implements Intact {}

  /**
   * Entries that make up no placement. They go on forwarding until a controller says what should be
   * there, and then only the wrong ones are touched.
   */
  record Damaged(List<Flow> flows, LiveSlice serving) implements InstalledSlice {
    public Damaged(List<Flow> flows) {
      this(flows, SliceReader.attachmentsAmong(flows));
    }

    @Override
    public long digest(TenantNumber tenant, DigestKey key) {
      return HashCommon.murmurHash3((long) tenant.value());
    }

    @Override
    public Usage usage() {
      return new Usage(
          count(PipelineLayout.RULES),
          count(PipelineLayout.DELIVERY),
          count(PipelineLayout.VERSIONS));
    }

    @Override
    public List<Flow> flows(TenantNumber tenant) {
      return flows;
    }

    private int count(int table) {
      return (int) in(table).count();
    }

    private Stream<Flow> in(int table) {
      return flows.stream().filter(flow -> flow.table() == table);
    }

    @Override
    public List<Attachment> claims() {
      // Only a delivery entry shows which interface or peering its attachment names.
      return Stream.concat(
              in(PipelineLayout.ATTACHMENTS).map(AttachmentFlows::readIngress),
              serving.rows().stream().flatMap(row -> row.slice().attachmentsWithIds()))
          .toList();
    }

    @Override
    public LiveSlice live() {
      return LiveSlice.ABSENT;
    }

    @Override
    public int generationBits() {
      return SliceReader.generationsNamedBy(flows);
    }

    @Override
    public int zone() {
      return TrackerFlows.zoneAmong(flows);
    }

    @Override
    public PlacedSlice place(LiveSlice desired, DigestKey key) {
      return flows.size() < StagedWriteSplitter.MIN_CHANGES
          ? PlacedSlice.ABSENT.next(desired, key)
          : PlacedSlice.over(flows, desired, key);
    }

    @Override
    public FlowDiff changesFor(TenantNumber tenant, PlacedSlice next) {
      return FlowDiff.between(flows, SliceFlows.of(tenant, next));
    }
  }
}

package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Generations;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A live slice as it lies on one switch: each of its generations has a bit of the metadata.
 *
 * @param generations in the order of {@link LiveSlice#generations}
 * @param zone where the switch tracks its connections, if any generation asks about them
 * @param dropsFragments whether its edges drop IP fragments, of which the tracker holds too many
 * @param hidesOldEntries whether the entries that the newest generation lacks are hidden from the
 *     unused bits too. They then stay as they are while other generations come and go
 */
public record PlacedSlice(
    LiveSlice live,
    List<Generation> generations,
    int zone,
    boolean dropsFragments,
    boolean hidesOldEntries,
    EntryForm form) {
  public static final PlacedSlice ABSENT =
      new PlacedSlice(LiveSlice.ABSENT, List.of(), TrackerFlows.NO_ZONE, false);

  public PlacedSlice(
      LiveSlice live, List<Generation> generations, int zone, boolean dropsFragments) {
    this(live, generations, zone, dropsFragments, false, EntryForm.EARLIER);
  }

  /**
   * A distinct slice among the rows.
   *
   * @param bit a word with its one bit set
   * @param label half of the slice's digest, so that a row changes whenever its slice does. It is
   *     read back as it was written, because an agent reads its tables before it has the key
   */
  public record Generation(Slice slice, int bit, int label) {
    private static int labelOf(Slice slice, DigestKey key) {
      return (int) slice.digest(key);
    }
  }

  /**
   * Places the slice that follows this one. A generation that stays keeps its bit. The bit of one
   * that goes is not used again at once in a large slice, for the sake of {@link
   * StagedWriteSplitter}.
   */
  public PlacedSlice next(LiveSlice desired, DigestKey key) {
    boolean large = isLarge() || desired.generations().stream().anyMatch(PlacedSlice::isLarge);
    return next(desired, key, large ? bits() : 0);
  }

  /** Places a slice over entries that make up none. A generation keeps the bit that its row has. */
  public static PlacedSlice over(List<Flow> flows, LiveSlice desired, DigestKey key) {
    List<Flow> rows =
        flows.stream().filter(flow -> flow.table() == PipelineLayout.VERSIONS).toList();
    var kept = new ArrayList<Generation>();
    for (Slice slice : desired.generations()) {
      int label = Generation.labelOf(slice, key);
      int bit =
          SliceReader.generationsNamedBy(
              rows.stream().filter(row -> PipelineLayout.labelIn(row.cookie()) == label).toList());
      if (Integer.bitCount(bit) == 1 && kept.stream().noneMatch(other -> other.bit() == bit)) {
        kept.add(new Generation(slice, bit, label));
      }
    }
    return new PlacedSlice(LiveSlice.ABSENT, kept, TrackerFlows.NO_ZONE, false)
        .next(desired, key, SliceReader.generationsNamedBy(rows));
  }

  private PlacedSlice next(LiveSlice desired, DigestKey key, int spared) {
    List<Slice> slices = desired.generations();
    int taken = 0;
    for (Slice slice : slices) {
      taken |= find(slice).map(Generation::bit).orElse(0);
    }
    var placed = new ArrayList<Generation>(slices.size());
    for (Slice slice : slices) {
      int free = Integer.lowestOneBit((taken | spared) == -1 ? ~taken : ~(taken | spared));
      placed.add(
          find(slice).orElseGet(() -> new Generation(slice, free, Generation.labelOf(slice, key))));
      taken |= placed.getLast().bit();
    }
    return new PlacedSlice(desired, List.copyOf(placed), zone, dropsFragments);
  }

  public PlacedSlice inZone(int other) {
    return new PlacedSlice(
        live, generations, other, dropsFragments && other == zone, hidesOldEntries, form);
  }

  /** It takes the first form that has the same entries, so that it is read back alike. */
  public PlacedSlice inForm(EntryForm wanted) {
    EntryForm last;
    if (zone == TrackerFlows.NO_ZONE) {
      last = learning().findAny().isEmpty() ? EntryForm.EARLIER : EntryForm.CURRENT;
    } else {
      last = live.stamp().isNone() ? EntryForm.CURRENT : EntryForm.PASSING_FRAGMENTS;
    }
    EntryForm taken = wanted.compareTo(last) < 0 ? wanted : last;
    return new PlacedSlice(live, generations, zone, dropsFragments, hidesOldEntries, taken);
  }

  /** The attachments of all generations that learn their hosts' addresses. */
  Stream<Attachment> learning() {
    return attachments().stream().filter(each -> each.addressing().learnsMac());
  }

  /** Those of all generations, oldest first. */
  List<Attachment> attachments() {
    return Generations.attachmentsOf(generations.stream().map(Generation::slice).toList());
  }

  /** Only for one that has a zone. */
  public PlacedSlice droppingFragments(boolean drops) {
    return new PlacedSlice(live, generations, zone, drops, hidesOldEntries, form);
  }

  /**
   * It stays as it is if its entries would, so that it is read back alike, or if little is gained.
   */
  public PlacedSlice hidingOldEntries(boolean wanted) {
    boolean hides = wanted && generations.size() > 2 && bits() != -1 && hasOldEntries();
    return new PlacedSlice(live, generations, zone, dropsFragments, hides, form);
  }

  /** Whether the newest generation lacks an entry of another. Some step has then deleted it. */
  private boolean hasOldEntries() {
    Slice newest = generations.getLast().slice();
    for (int at = 1; at < generations.size(); at++) {
      Edit step = generations.get(at).slice().editFrom(generations.get(at - 1).slice());
      if (!step.delete().minus(newest).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  public boolean hasIpv6Rules() {
    for (Generation generation : generations) {
      if (generation.slice().hasIpv6Rules()) {
        return true;
      }
    }
    return false;
  }

  /** The entries that let IPv6 in where there are no addresses. */
  public int ipv6Twins() {
    return hasIpv6Rules()
        ? Generations.ipv6Twins(generations.stream().map(Generation::slice).toList())
        : 0;
  }

  private boolean isLarge() {
    return generations.stream().map(Generation::slice).anyMatch(PlacedSlice::isLarge);
  }

  private static boolean isLarge(Slice slice) {
    return slice.size() >= StagedWriteSplitter.CHANGES_PER_BUNDLE;
  }

  /** Those of all its generations. */
  public int bits() {
    return generations.stream().mapToInt(Generation::bit).reduce(0, (one, other) -> one | other);
  }

  public boolean isLabelledUnder(DigestKey key) {
    return generations.stream()
        .allMatch(each -> each.label() == Generation.labelOf(each.slice(), key));
  }

  Optional<Generation> find(Slice slice) {
    for (Generation generation : generations) {
      if (generation.slice().equals(slice)) {
        return Optional.of(generation);
      }
    }
    return Optional.empty();
  }
}

package dev.hitless.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a tenant's attachments and rules. Immutable; versions share unchanged slices. */
public final class Policy {
  public static final Policy NONE = new Builder().build(Version.NONE);

  private static final int MIN_HASHED_SWITCHES = 32;

  private final Version version;
  // Parallel, and ordered by switch: a map would cost more than the rules of a typical slice.
  private final SwitchId[] switches;
  private final Slice[] slices;
  private final int[] changedAt;
  private final int edgeCount;

  /** For a wide policy, a hash table of indexes plus one. Absent until it is searched. */
  private volatile int @Nullable [] slots;

  /** The one of which {@link #followedBy} has made it, if any. */
  private final @Nullable Policy draft;

  private Policy(Version version, SwitchId[] switches, Slice[] slices, int[] changedAt) {
    this(version, switches, slices, changedAt, null);
  }

  private Policy(
      Version version,
      SwitchId[] switches,
      Slice[] slices,
      int[] changedAt,
      @Nullable Policy draft) {
    this.draft = draft;
    this.version = version;
    this.switches = switches;
    this.slices = slices;
    this.changedAt = changedAt;
    int edges = 0;
    for (Slice slice : slices) {
      edges += slice.attachmentCount() > 0 ? 1 : 0;
    }
    edgeCount = edges;
  }

  public Version version() {
    return version;
  }

  /** The switches on which the slice is not empty, in order. */
  public List<SwitchId> switches() {
    return Collections.unmodifiableList(Arrays.asList(switches));
  }

  /** The switches with attachments, in order. */
  public List<SwitchId> edges() {
    var edges = new ArrayList<SwitchId>();
    for (int i = 0; i < switches.length; i++) {
      if (slices[i].attachmentCount() > 0) {
        edges.add(switches[i]);
      }
    }
    return edges;
  }

  public int edgeCount() {
    return edgeCount;
  }

  public Slice sliceOn(SwitchId switchId) {
    int index = indexOf(switchId);
    return index < 0 ? Slice.EMPTY : slices[index];
  }

  /** The version since which a slice that is not empty has been as it is. */
  public Version changedAt(SwitchId switchId) {
    return new Version(changedAt[indexOf(switchId)]);
  }

  /** Negative if it has nothing there. */
  private int indexOf(SwitchId switchId) {
    if (switches.length < MIN_HASHED_SWITCHES) {
      return Arrays.binarySearch(switches, switchId);
    }
    int[] table = slots();
    return table[slotOf(switchId, table)] - 1;
  }

  private int[] slots() {
    int[] table = slots;
    if (table == null) {
      table = new int[4 * Integer.highestOneBit(switches.length)];
      for (int index = 0; index < switches.length; index++) {
        table[slotOf(switches[index], table)] = index + 1;
      }
      slots = table;
    }
    return table;
  }

  /** Its own, or else a free one. */
  private int slotOf(SwitchId switchId, int[] table) {
    int slot = switchId.hashCode() * 0x9e3779b9 >>> Integer.numberOfLeadingZeros(table.length - 1);
    while (table[slot] != 0 && !switches[table[slot] - 1].equals(switchId)) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }

  public int ruleCount() {
    return Arrays.stream(slices).mapToInt(Slice::ruleCount).sum();
  }

  /** What its entries take when they are packed. */
  public long byteCount() {
    return Arrays.stream(slices).mapToLong(Slice::byteCount).sum();
  }

  /** The entries of its slices that are not the very objects which that policy has. */
  @SuppressWarnings("ReferenceEquality") // An equal copy takes memory too.
  public long entriesNotSharedWith(Policy other) {
    long entries = 0;
    for (int index = 0; index < switches.length; index++) {
      Slice theirs =
          switches == other.switches ? other.slices[index] : other.sliceOn(switches[index]);
      entries += slices[index] == theirs ? 0 : slices[index].size();
    }
    return entries;
  }

  /** The switches that have a rule which sends towards that one. */
  public Stream<SwitchId> sendersTowards(SwitchId target, Fabric fabric) {
    int label = fabric.labels().of(target);
    return label == SwitchLabels.UNLABELLED
        ? Stream.empty()
        : IntStream.range(0, slices.length)
            .filter(i -> slices[i].isWide() && slices[i].labels().get(label))
            .mapToObj(i -> switches[i]);
  }

  public boolean sendsTowards(SwitchId target, Fabric fabric) {
    return sendersTowards(target, fabric).findAny().isPresent();
  }

  /** Only a wide slice can name a target, so most policies are not read. */
  public boolean usesUnderlay() {
    return Arrays.stream(slices).anyMatch(slice -> slice.isWide() && slice.usesUnderlay());
  }

  public boolean tracksConnections() {
    return Arrays.stream(slices).anyMatch(Slice::tracksConnections);
  }

  /** Whether some rule sends towards that switch, or onto a link that ends there. */
  public boolean sendsTo(Fabric.Switch target, Fabric fabric) {
    if (sendsTowards(target.id(), fabric)) {
      return true;
    }
    return target.links().values().stream()
        .map(Fabric.LinkEnd::peer)
        .anyMatch(peer -> sliceOn(peer.switchId()).sendsTo(port -> port == peer.number()));
  }

  /** The exact edits that a change comes to, leaving out the switches where it does nothing. */
  public Change differenceMadeBy(Change change) {
    SortedMap<SwitchId, Edit> edits =
        Parallel.bySwitch(
            change.edits(),
            change.entryCount(),
            (id, edit) -> {
              // Without the guess, which the threads would take from each other.
              int index = Arrays.binarySearch(switches, id);
              Slice before = index < 0 ? Slice.EMPTY : slices[index];
              return change.replace() ? Edit.between(before, edit.put()) : edit.exactFor(before);
            });
    if (change.replace()) {
      for (int i = 0; i < switches.length; i++) {
        edits.putIfAbsent(switches[i], new Edit(slices[i], Slice.EMPTY));
      }
    }
    edits.values().removeIf(Edit::isEmpty);
    return new Change(edits, false);
  }

  /** The exact edits that turn this policy into that one. */
  public Change differenceTo(Policy other) {
    var edits = new TreeMap<SwitchId, Edit>();
    for (SwitchId id : switchesThatDifferFrom(other)) {
      edits.put(id, Edit.between(sliceOn(id), other.sliceOn(id)));
    }
    return new Change(edits, false);
  }

  public List<SwitchId> switchesThatDifferFrom(Policy other) {
    var differing = new ArrayList<SwitchId>();
    int mine = 0;
    int theirs = 0;
    while (mine < switches.length || theirs < other.switches.length) {
      int order =
          mine == switches.length
              ? 1
              : theirs == other.switches.length
                  ? -1
                  : switches[mine].compareTo(other.switches[theirs]);
      if (order != 0 || !slices[mine].equals(other.slices[theirs])) {
        differing.add(order <= 0 ? switches[mine] : other.switches[theirs]);
      }
      mine += order <= 0 ? 1 : 0;
      theirs += order >= 0 ? 1 : 0;
    }
    return differing;
  }

  /** The policy that exact edits make of this one, under the given version. */
  public Policy after(Change difference, Version next) {
    var result = new Builder();
    int mine = 0;
    for (var edit : difference.edits().entrySet()) {
      SwitchId id = edit.getKey();
      for (; mine < switches.length && switches[mine].compareTo(id) < 0; mine++) {
        result.add(switches[mine], slices[mine], changedAt[mine]);
      }
      Slice before =
          mine < switches.length && switches[mine].equals(id) ? slices[mine++] : Slice.EMPTY;
      result.add(id, edit.getValue().applyTo(before), next.value());
    }
    for (; mine < switches.length; mine++) {
      result.add(switches[mine], slices[mine], changedAt[mine]);
    }
    return sharingSwitches(result.build(next));
  }

  /** A switch is looked for in each live version in turn, which then reads the same memory. */
  private Policy sharingSwitches(Policy next) {
    if (switches.length < MIN_HASHED_SWITCHES || !Arrays.equals(switches, next.switches)) {
      return next;
    }
    var sharing = new Policy(next.version, switches, next.slices, next.changedAt);
    sharing.slots = slots();
    return sharing;
  }

  /** That later policy as it is if one step leads to it, with no versions between. */
  public Policy followedBy(Policy later) {
    int[] since = new int[later.switches.length];
    int mine = 0;
    for (int theirs = 0; theirs < since.length; theirs++) {
      while (mine < switches.length && switches[mine].compareTo(later.switches[theirs]) < 0) {
        mine++;
      }
      boolean stays =
          mine < switches.length
              && switches[mine].equals(later.switches[theirs])
              && slices[mine].equals(later.slices[theirs]);
      since[theirs] = stays ? changedAt[mine] : later.version.value();
    }
    if (Arrays.equals(since, later.changedAt)) {
      return later;
    }
    var result = new Policy(later.version, later.switches, later.slices, since, later);
    result.slots = later.slots;
    return result;
  }

  /** Whether it is that very object, or {@link #followedBy} has made it of that. */
  public boolean standsFor(Policy other) {
    return this == other || draft == other;
  }

  /** The same slices under a later version, which is then the floor of each. */
  public Policy renewedAs(Version next) {
    int[] since = new int[switches.length];
    Arrays.fill(since, next.value());
    return new Policy(next, switches, slices, since);
  }

  /** Puts a policy together from slices that arrive in the order of their switches. */
  public static final class Builder {
    private SwitchId[] switches = new SwitchId[16];
    private Slice[] slices = new Slice[16];
    private int[] changedAt = new int[16];
    private int count;

    public Builder add(SwitchId switchId, Slice slice, Version since) {
      if (count > 0 && switches[count - 1].compareTo(switchId) >= 0) {
        throw new IllegalArgumentException(switchId + " is out of order");
      }
      add(switchId, slice, since.value());
      return this;
    }

    private void add(SwitchId switchId, Slice slice, int since) {
      if (slice.isEmpty()) {
        return;
      }
      if (count == switches.length) {
        switches = Arrays.copyOf(switches, 2 * count);
        slices = Arrays.copyOf(slices, 2 * count);
        changedAt = Arrays.copyOf(changedAt, 2 * count);
      }
      switches[count] = switchId;
      slices[count] = slice;
      changedAt[count++] = since;
    }

    public Policy build(Version version) {
      return new Policy(
          version,
          Arrays.copyOf(switches, count),
          Arrays.copyOf(slices, count),
          Arrays.copyOf(changedAt, count));
    }
  }
}

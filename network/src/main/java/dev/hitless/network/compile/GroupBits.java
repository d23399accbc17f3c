package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Selection;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Groups;
import dev.hitless.policy.MatchField;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sets that a packet's source, or its destination, is looked up in at one stage. Each has a
 * bit.
 */
final class GroupBits {
  /** A rule can replace a packet's groups, but not by none. */
  private static final Groups IN_NO_SET = Groups.of(0);

  static final int MAX_SETS = Groups.COUNT - 1;

  private static final int STEPS_PER_REGION = 50;

  private final Regions regions;
  private final Effort effort;
  private final Map<Selection, Integer> bits = new LinkedHashMap<>();
  private Groups taken = IN_NO_SET;
  private @Nullable PrefixTable<Groups> table;

  GroupBits(Regions regions, Effort effort) {
    this.regions = regions;
    this.effort = effort;
  }

  boolean hasRoomFor(Selection side) {
    return bits.size() < MAX_SETS || !lacksBit(side);
  }

  private boolean lacksBit(Selection side) {
    return !bits.containsKey(side) && regions.asOnePrefix(side).isEmpty();
  }

  /** The bit follows from how the set is written, so that other sets can come and go. */
  void add(Selection side) {
    if (lacksBit(side)) {
      int bit = Math.floorMod(side.toString().hashCode() * 0x9e3779b1 >>> Byte.SIZE, Groups.COUNT);
      while (taken.has(bit)) {
        bit = (bit + 1) % Groups.COUNT;
      }
      taken = taken.or(Groups.of(bit));
      bits.put(side, bit);
    }
  }

  /** None for a side that is matched by its prefix. */
  Groups maskOf(Selection side) {
    return bits.get(side) instanceof Integer bit ? Groups.of(bit) : Groups.NONE;
  }

  Condition conditionFor(Selection side, MatchField group, MatchField address) {
    return bits.get(side) instanceof Integer bit
        ? Condition.of(group, bit)
        : Condition.of(address, regions.asOnePrefix(side).orElseThrow());
  }

  /** The bits of the sets that have that region. */
  Groups of(int region) {
    Groups groups = Groups.NONE;
    effort.spend(bits.size());
    for (Map.Entry<Selection, Integer> each : bits.entrySet()) {
      if (regions.of(each.getKey()).get(region)) {
        groups = groups.or(Groups.of(each.getValue()));
      }
    }
    return groups.isEmpty() ? IN_NO_SET : groups;
  }

  /** The bits of all addresses. Call it once all sets are added. */
  PrefixTable<Groups> table() {
    if (table == null) {
      effort.spend((long) STEPS_PER_REGION * regions.count());
      var all = new PrefixTable<Groups>();
      all.put(regions.version().any(), IN_NO_SET);
      for (int region = 0; region < regions.count(); region++) {
        all.put(regions.prefix(region), of(region));
      }
      table = all.joinHalves(_ -> true);
    }
    return table;
  }
}

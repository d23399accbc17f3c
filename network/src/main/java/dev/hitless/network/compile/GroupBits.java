package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Selection;
import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sets that a packet's source, or its destination, is looked up in at one stage. Each has a
 * bit.
 */
final class GroupBits {
  private static final int STEPS_PER_REGION = 50;

  private final Regions regions;
  private final Effort effort;
  private final Map<Selection, Integer> bits = new LinkedHashMap<>();
  private int taken;
  private @Nullable PrefixTable<Integer> table;

  GroupBits(Regions regions, Effort effort) {
    this.regions = regions;
    this.effort = effort;
  }

  boolean hasRoomFor(Selection side) {
    return bits.size() < Action.NextStage.GROUPS || !lacksBit(side);
  }

  private boolean lacksBit(Selection side) {
    return !bits.containsKey(side) && regions.asOnePrefix(side).isEmpty();
  }

  /** The bit follows from how the set is written, so that other sets can come and go. */
  void add(Selection side) {
    if (lacksBit(side)) {
      int bit =
          Math.floorMod(
              side.toString().hashCode() * 0x9e3779b1 >>> Byte.SIZE, Action.NextStage.GROUPS);
      while ((taken & 1 << bit) != 0) {
        bit = (bit + 1) % Action.NextStage.GROUPS;
      }
      taken |= 1 << bit;
      bits.put(side, bit);
    }
  }

  /** 0 for a side that is matched by its prefix. */
  int maskOf(Selection side) {
    return bits.get(side) instanceof Integer bit ? 1 << bit : 0;
  }

  Condition conditionFor(Selection side, MatchField group, MatchField address) {
    return bits.get(side) instanceof Integer bit
        ? Condition.of(group, bit)
        : Condition.of(address, regions.asOnePrefix(side).orElseThrow());
  }

  /** The bits of the sets that have that region. */
  int of(int region) {
    int groups = 0;
    for (Map.Entry<Selection, Integer> each : bits.entrySet()) {
      groups |= regions.of(each.getKey()).get(region) ? 1 << each.getValue() : 0;
    }
    return groups;
  }

  /** The bits of all addresses. Call it once all sets are added. */
  PrefixTable<Integer> table() {
    if (table == null) {
      effort.spend((long) STEPS_PER_REGION * regions.count());
      var all = new PrefixTable<Integer>();
      all.put(Prefix.ANY, 0);
      for (int region = 0; region < regions.count(); region++) {
        all.put(regions.prefix(region), of(region));
      }
      table = all.joinHalves(_ -> true);
    }
    return table;
  }
}

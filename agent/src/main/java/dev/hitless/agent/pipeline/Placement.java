package dev.hitless.agent.pipeline;

import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import java.util.ArrayList;
import java.util.List;

/**
 * A live slice as it lies on one switch: each of its generations has a bit of the metadata.
 *
 * @param generations in the order of {@link LiveSlice#generations}
 */
public record Placement(LiveSlice live, List<Generation> generations) {
  public static final Placement ABSENT = new Placement(LiveSlice.ABSENT, List.of());

  /** A distinct slice among the rows, and a word with its one bit set. */
  public record Generation(Slice slice, int bit) {}

  /** Places the slice that follows this one. A generation that stays keeps its bit. */
  public Placement next(LiveSlice desired) {
    List<Slice> slices = desired.generations();
    int taken = 0;
    for (Slice slice : slices) {
      taken |= bitOf(slice);
    }
    var placed = new ArrayList<Generation>(slices.size());
    for (Slice slice : slices) {
      int kept = bitOf(slice);
      int bit = kept == 0 ? Integer.lowestOneBit(~taken) : kept;
      taken |= bit;
      placed.add(new Generation(slice, bit));
    }
    return new Placement(desired, List.copyOf(placed));
  }

  /** 0 if that slice is not here. */
  int bitOf(Slice slice) {
    for (Generation generation : generations) {
      if (generation.slice().equals(slice)) {
        return generation.bit();
      }
    }
    return 0;
  }
}

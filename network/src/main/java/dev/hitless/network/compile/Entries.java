package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The policy that is being compiled. It refuses a file that takes too much work or memory. */
final class Entries {
  /** A rule takes several times more memory until it is packed into a slice. */
  private static final int MAX_UNPACKED = 20_000;

  private final SortedMap<SwitchId, Edit> packed = new TreeMap<>();
  private final Effort effort;
  private final Predicate<SwitchId> isWanted;
  private Change.Builder unpacked = new Change.Builder();
  private int count;

  Entries(Effort effort) {
    this(effort, _ -> true);
  }

  /** It leaves out what is put on other switches. */
  Entries(Effort effort, Predicate<SwitchId> isWanted) {
    this.effort = effort;
    this.isWanted = isWanted;
  }

  boolean wants(SwitchId id) {
    return isWanted.test(id);
  }

  void put(SwitchId on, Entry entry) {
    if (!wants(on)) {
      return;
    }

    effort.makeEntry();
    unpacked.put(on, entry);
    if (++count % MAX_UNPACKED == 0) {
      pack();
    }
  }

  private void pack() {
    unpacked
        .build(true)
        .edits()
        .forEach(
            (id, edit) ->
                packed.merge(
                    id,
                    edit,
                    (earlier, later) -> new Edit(Slice.EMPTY, earlier.put().with(later.put()))));
    unpacked = new Change.Builder();
  }

  Change asWholePolicy() {
    pack();
    return new Change(packed, true);
  }
}

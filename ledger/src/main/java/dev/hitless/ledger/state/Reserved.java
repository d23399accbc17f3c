package dev.hitless.ledger.state;

import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.Step;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The entries that the rollback of an unconfirmed commit would put, and that are kept from other
 * tenants for it. They begin as what that commit deleted, and each edit in its window says how it
 * changes them.
 */
public record Reserved(SortedMap<SwitchId, Slice> slices) {
  public static final Reserved NOTHING = new Reserved(Collections.emptySortedMap());

  /** For a rollback that would make those exact edits. */
  public static Reserved toMake(Change difference) {
    return of(difference, Edit::put);
  }

  /** After the step that opens a window, or the one by which a restore renews it. */
  static Reserved openedBy(Step step, Fabric fabric) {
    return of(
        PackedChanges.unpack(
            step.hasKeptForRollback() ? step.getKeptForRollback() : step.getDifference(), fabric),
        Edit::delete);
  }

  private static Reserved of(Change change, Function<Edit, Slice> part) {
    var slices = new TreeMap<SwitchId, Slice>();
    change.edits().forEach((on, edit) -> slices.put(on, part.apply(edit)));
    return frozen(slices);
  }

  private static Reserved frozen(SortedMap<SwitchId, Slice> slices) {
    slices.values().removeIf(Slice::isEmpty);
    return slices.isEmpty() ? NOTHING : new Reserved(Collections.unmodifiableSortedMap(slices));
  }

  public Slice on(SwitchId id) {
    return slices.getOrDefault(id, Slice.EMPTY);
  }

  /** What a step must store to make that of this. */
  public Change differenceTo(Reserved later) {
    var edits = new TreeMap<SwitchId, Edit>();
    slices.forEach((id, slice) -> edits.put(id, Edit.between(slice, later.on(id))));
    later.slices.forEach((id, slice) -> edits.putIfAbsent(id, new Edit(Slice.EMPTY, slice)));
    edits.values().removeIf(Edit::isEmpty);
    return new Change(edits, false);
  }

  /** After later steps of the same window. */
  Reserved after(List<Step> steps) {
    Reserved result = this;
    for (Step step : steps) {
      if (step.hasKeptForRollback()) {
        result = openedBy(step, Fabric.EMPTY);
      } else if (step.getReserves().getEditsCount() > 0) {
        var next = new TreeMap<>(result.slices);
        for (var each : PackedChanges.unpack(step.getReserves()).edits().entrySet()) {
          Edit edit = each.getValue();
          next.put(each.getKey(), result.on(each.getKey()).minus(edit.delete()).with(edit.put()));
        }
        result = frozen(next);
      }
    }
    return result;
  }

  /** Enough for either, while it is open which will be needed. */
  Reserved or(Reserved other) {
    if (equals(other)) {
      return this;
    }
    var both = new TreeMap<>(slices);
    other.slices.forEach((id, slice) -> both.put(id, slice.with(on(id))));
    return frozen(both);
  }
}

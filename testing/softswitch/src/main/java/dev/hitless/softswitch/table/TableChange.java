package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Flow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one bundle did. An altered entry counts as both removed and added, and one that ended as it
 * began counts as neither.
 */
public final class TableChange {
  /** One entry's change, with what is needed to take it back. */
  public record Step(@Nullable Flow before, long packetsBefore, @Nullable Flow after) {
    /** The entry as this step left it, or the one that it removed. */
    public Flow entry() {
      return after != null ? after : Objects.requireNonNull(before);
    }
  }

  private record Net(List<Flow> removed, List<Flow> added) {}

  final List<Step> steps = new ArrayList<>();
  private @Nullable Net net;

  TableChange() {}

  /** In order, with those that a later one took back. */
  public List<Step> steps() {
    return Collections.unmodifiableList(steps);
  }

  public List<Flow> removed() {
    return net().removed();
  }

  public List<Flow> added() {
    return net().added();
  }

  private Net net() {
    if (net != null) {
      return net;
    }
    Set<Flow> removed = LinkedHashSet.newLinkedHashSet(steps.size());
    Set<Flow> added = LinkedHashSet.newLinkedHashSet(steps.size());
    for (Step step : steps) {
      if (step.before() != null && !added.remove(step.before())) {
        removed.add(step.before());
      }
      if (step.after() != null && !removed.remove(step.after())) {
        added.add(step.after());
      }
    }
    net = new Net(List.copyOf(removed), List.copyOf(added));
    return net;
  }
}

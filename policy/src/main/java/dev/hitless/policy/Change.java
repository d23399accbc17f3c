package dev.hitless.policy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A change to one tenant's policy, by switch.
 *
 * @param replace whether what is put is the whole new policy
 */
public record Change(SortedMap<SwitchId, Edit> edits, boolean replace) {
  /** The most rules and attachments that one change may name, or make a difference of. */
  public static final int MAX_ENTRIES = 1_000_000;

  /** The most flow entries that a tenant's wide rules may make on one switch, shared or not. */
  static final int MAX_WIDE_FLOWS = 100_000;

  public static final Change NOTHING = new Change(Collections.emptySortedMap(), false);

  /** Several times the largest fabric. Much of what a change costs is for each switch. */
  public static final int MAX_SWITCHES = 100_000;

  private static final int MAX_COMPARED_ENTRIES = 5_000;

  public static InvalidPolicyException tooManySwitches() {
    return new InvalidPolicyException(
        "this change names more than %,d switches. Split it".formatted(MAX_SWITCHES));
  }

  public int entryCount() {
    return edits.values().stream().mapToInt(edit -> edit.delete().size() + edit.put().size()).sum();
  }

  /** What its entries take when they are packed. */
  public long byteCount() {
    long bytes = 0;
    for (Edit edit : edits.values()) {
      bytes += edit.delete().byteCount() + edit.put().byteCount();
    }
    return bytes;
  }

  /** Undoes an exact change, such as {@link Policy#differenceMadeBy} gives. */
  public Change inverse() {
    var inverse = new TreeMap<>(edits);
    inverse.replaceAll((_, edit) -> edit.inverse());
    return new Change(inverse, false);
  }

  /**
   * Whether they name one rule, or attachments of one switch. It costs as much as the smaller is
   * large, so of two large ones it is simply assumed.
   */
  public boolean mayInterfereWith(Change other) {
    int mine = entryCount();
    if (other.entryCount() < mine) {
      return other.mayInterfereWith(this);
    }
    return replace
        || other.replace
        || mine > MAX_COMPARED_ENTRIES
        || edits.entrySet().stream()
            .anyMatch(
                each -> {
                  Edit theirs = other.edits.get(each.getKey());
                  return theirs != null && each.getValue().interferesWith(theirs);
                });
  }

  /**
   * Whether they name attachments with one place, interface or address, whatever their rules. Of
   * two that name many it is simply assumed.
   */
  public boolean mayConcernOneHostWith(Change other) {
    if ((long) attachmentCount() * other.attachmentCount() > MAX_COMPARED_ENTRIES) {
      return true;
    }
    List<Placed> theirs = other.attachments();
    return attachments().stream().anyMatch(mine -> theirs.stream().anyMatch(mine::meets));
  }

  private record Placed(SwitchId on, Attachment at) {
    boolean meets(Placed other) {
      List<Prefix> theirs = other.at.addressing().addresses();
      return (on.equals(other.on)
              && (at.place() == other.at.place()
                  || (!at.interfaceId().isEmpty()
                      && at.interfaceId().equals(other.at.interfaceId()))))
          || at.addressing().addresses().stream()
              .anyMatch(address -> theirs.stream().anyMatch(address::overlaps));
    }
  }

  private int attachmentCount() {
    return edits.values().stream()
        .mapToInt(edit -> edit.delete().attachmentCount() + edit.put().attachmentCount())
        .sum();
  }

  private List<Placed> attachments() {
    var all = new ArrayList<Placed>();
    edits.forEach(
        (on, edit) ->
            Stream.concat(edit.delete().attachments().stream(), edit.put().attachments().stream())
                .forEach(at -> all.add(new Placed(on, at))));
    return all;
  }

  /** Collects entries in the operator's order. */
  public static final class Builder {
    private record Lists(List<Entry> delete, List<Entry> put) {}

    private final Map<SwitchId, Lists> bySwitch = new HashMap<>();
    private int count;

    public Builder put(SwitchId switchId, Entry entry) {
      listsOf(switchId).put().add(entry);
      return this;
    }

    /** Only the entry's identity counts, so any action or address will do. */
    public Builder delete(SwitchId switchId, Entry entry) {
      listsOf(switchId).delete().add(entry);
      return this;
    }

    private Lists listsOf(SwitchId switchId) {
      if (bySwitch.size() == MAX_SWITCHES && !bySwitch.containsKey(switchId)) {
        throw tooManySwitches();
      }
      count++;
      return bySwitch.computeIfAbsent(
          switchId, _ -> new Lists(new ArrayList<>(), new ArrayList<>()));
    }

    public Change build(boolean replace) {
      return new Change(
          Parallel.bySwitch(
              new TreeMap<>(bySwitch),
              count,
              (_, lists) -> new Edit(Slice.of(lists.delete()), Slice.of(lists.put()))),
          replace);
    }
  }
}

package dev.hitless.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Whose each of a tenant's addresses is, while changes are made to its attachments. An address
 * belongs to the attachments with the longest prefix that holds it. A machine that moves has two.
 */
public final class AddressHolders {
  private record Holder(SwitchId on, Attachment attachment) {
    /** A host is known by its Ethernet address, or else by its interface, or else by its place. */
    boolean isSameAs(Holder other) {
      Attachment mine = attachment;
      Attachment theirs = other.attachment;
      boolean isPeering = mine.isPeering() || theirs.isPeering();
      if (!isPeering && mine.mac() != Attachment.NO_MAC && theirs.mac() != Attachment.NO_MAC) {
        return mine.mac() == theirs.mac();
      } else if (isPeering || !(mine.interfaceId().isEmpty() || theirs.interfaceId().isEmpty())) {
        return mine.interfaceId().equals(theirs.interfaceId());
      }
      return on.equals(other.on) && mine.place() == theirs.place();
    }
  }

  private final NavigableMap<Prefix, List<Holder>> holders = new TreeMap<>();
  private final NavigableSet<Prefix> taken = new TreeSet<>();
  private boolean anyWasGivenUp;

  public AddressHolders(Policy policy) {
    policy.edges().forEach(on -> add(on, policy.sliceOn(on)));
  }

  /** Follows those exact edits. */
  public void follow(Map<SwitchId, Edit> edits) {
    var before = new TreeMap<Prefix, List<Holder>>();
    for (Edit edit : edits.values()) {
      for (Slice slice : List.of(edit.delete(), edit.put())) {
        for (Attachment each : slice.attachments()) {
          each.addressing().addresses().forEach(prefix -> before.put(prefix, holdersOf(prefix)));
        }
      }
    }
    edits.forEach((on, edit) -> remove(on, edit.delete()));
    edits.forEach((on, edit) -> add(on, edit.put()));
    before.forEach(
        (prefix, old) -> {
          List<Holder> next = holdersOf(prefix);
          if (old.stream().noneMatch(one -> next.stream().anyMatch(one::isSameAs))) {
            anyWasGivenUp |= !old.isEmpty();
            if (!next.isEmpty()) {
              take(prefix, before.navigableKeySet());
            }
          }
        });
  }

  /** The addresses that have got a new holder, or their first. Some may lie within others. */
  public List<Prefix> taken() {
    return List.copyOf(taken);
  }

  /** Whether some holder has lost an address, and so may still be sending from it. */
  public boolean anyWasGivenUp() {
    return anyWasGivenUp;
  }

  /** Leaves out the longer prefixes within it, which have holders of their own or had them. */
  private void take(Prefix prefix, NavigableSet<Prefix> edited) {
    if (!hasWithin(holders.navigableKeySet(), prefix) && !hasWithin(edited, prefix)) {
      taken.add(prefix);
      return;
    }
    int length = prefix.length() + 1;
    for (Prefix half : List.of(prefix.withLength(length), prefix.last().withLength(length))) {
      if (!holders.containsKey(half) && !edited.contains(half)) {
        take(half, edited);
      }
    }
  }

  private static boolean hasWithin(NavigableSet<Prefix> prefixes, Prefix outer) {
    return prefixes.higher(outer) instanceof Prefix next && outer.contains(next);
  }

  private List<Holder> holdersOf(Prefix prefix) {
    for (int length = prefix.length(); length >= 0; length--) {
      List<Holder> found = holders.get(prefix.withLength(length));
      if (found != null) {
        return List.copyOf(found);
      }
    }
    return List.of();
  }

  private void add(SwitchId on, Slice slice) {
    for (Attachment each : slice.attachments()) {
      for (Prefix prefix : each.addressing().addresses()) {
        holders.computeIfAbsent(prefix, _ -> new ArrayList<>(1)).add(new Holder(on, each));
      }
    }
  }

  private void remove(SwitchId on, Slice slice) {
    for (Attachment each : slice.attachments()) {
      for (Prefix prefix : each.addressing().addresses()) {
        holders.computeIfPresent(
            prefix,
            (_, all) -> {
              all.removeIf(it -> it.on.equals(on) && it.attachment.place() == each.place());
              return all.isEmpty() ? null : all;
            });
      }
    }
  }
}

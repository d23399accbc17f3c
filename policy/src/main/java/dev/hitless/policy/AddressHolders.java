package dev.hitless.policy;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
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
  private final NavigableSet<Prefix> givenUp = new TreeSet<>();
  private final NavigableSet<Prefix> gained = new TreeSet<>();
  private boolean anyWasGivenUp;

  /** The policy whose attachments without addresses count as holders of what they are sent. */
  private Policy unaddressed = Policy.NONE;

  public AddressHolders(Policy policy) {
    policy.edges().forEach(on -> add(on, policy.sliceOn(on)));
  }

  /** The same, where an attachment that only spells its addresses out is no new holder of them. */
  public static AddressHolders knowingTheUnaddressed(Policy policy) {
    var holders = new AddressHolders(policy);
    holders.unaddressed = policy;
    return holders;
  }

  /** The addresses whose holders on one switch differ between what it stamps and what it will. */
  public static NavigableSet<Prefix> changedByRestore(LiveSlice held, LiveSlice next) {
    Slice restored = next.openEnded() ? next.rows().getLast().slice() : Slice.EMPTY;
    Slice lost = held.seenBy(held.stamp());
    var here = new SwitchId("here");
    var holders = new AddressHolders(Policy.NONE);
    holders.add(here, lost);
    holders.follow(Map.of(here, Edit.between(lost, restored)));
    holders.givenUp.addAll(holders.gained);
    return holders.givenUp;
  }

  /** Counts those prefixes as taken, without the longer ones that have holders of their own. */
  public AddressHolders taking(NavigableSet<Prefix> prefixes) {
    prefixes.forEach(prefix -> take(prefix, prefixes));
    return this;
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
    Set<Prefix> named = before.keySet().stream().filter(holders::containsKey).collect(toSet());
    edits.forEach((on, edit) -> remove(on, edit.delete()));
    edits.forEach((on, edit) -> add(on, edit.put()));
    before.forEach(
        (prefix, old) -> {
          List<Holder> next = holdersOf(prefix);
          boolean stays =
              old.isEmpty()
                  ? next.stream().anyMatch(one -> hadUnnamed(one, prefix, edits))
                  : old.stream().anyMatch(one -> next.stream().anyMatch(one::isSameAs));
          if (!stays) {
            anyWasGivenUp |= !old.isEmpty();
            if (named.contains(prefix)) {
              givenUp.add(prefix);
            }
            if (holders.containsKey(prefix)) {
              gained.add(prefix);
            }
            if (!next.isEmpty()) {
              take(prefix, before.navigableKeySet());
            }
          }
        });
  }

  /** Whether it was there without addresses, and the rules already delivered those to it. */
  private boolean hadUnnamed(Holder holder, Prefix prefix, Map<SwitchId, Edit> edits) {
    Attachment now = holder.attachment;
    Slice first = unaddressed.sliceOn(holder.on);
    return first.attachmentAt(now.port(), now.vlan()).orElse(null) instanceof Attachment old
        && old.addressing().addresses().isEmpty()
        && edits.get(holder.on) instanceof Edit edit
        && edit.delete().contains(old)
        && holder.isSameAs(new Holder(holder.on, old))
        && first.rules().stream()
            .anyMatch(
                rule ->
                    rule.action() instanceof Action.Output to
                        && to.delivers()
                        && to.port() == now.port()
                        && to.vlan() == now.vlan()
                        && rule.match().ipDst().contains(prefix));
  }

  /** The prefixes that an attachment has named, and that are no longer its. */
  public List<Prefix> givenUp() {
    return List.copyOf(givenUp);
  }

  /** The prefixes that an attachment now names, and that were not its before. */
  public List<Prefix> gained() {
    return List.copyOf(gained);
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

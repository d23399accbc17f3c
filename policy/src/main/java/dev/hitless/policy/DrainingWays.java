package dev.hitless.policy;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who may use a way that drains, where there is no other. A tenant that is behind it may begin to
 * cross it, so as to move off, and so the way is not safe to unplug while one is there. No other
 * tenant may get behind it, so a way that was safe stays so.
 */
public final class DrainingWays {
  private final Fabric fabric;
  private final UndrainedPieces pieces;

  public DrainingWays(Fabric fabric) {
    this.fabric = fabric;
    pieces = fabric.undrainedPieces();
  }

  /** Whether a tenant with that slice counts as being on its switch. */
  public static boolean isPresent(Slice slice) {
    return slice.attachmentCount() > 0 || slice.passesOn();
  }

  /** Whether something drains at the border of its piece, which is not the largest. */
  public boolean isBehindOne(SwitchId id) {
    return pieces.bordersOnDraining(id) && !pieces.isInLargest(id);
  }

  /** Any tenant may move there. */
  public boolean isInLargestPiece(SwitchId id) {
    return pieces.isInLargest(id);
  }

  /**
   * The pieces to which the underlay would take packets from that switch's piece through one of
   * those ports, since only draining ways lead there.
   *
   * @param down ends of links that count for none
   * @return all the switches of those pieces
   */
  public Set<SwitchId> beyond(SwitchId from, Collection<Port> ports, Collection<Port> down) {
    var reached = new HashSet<SwitchId>();
    for (SwitchId sender : pieces.switchesWith(from)) {
      for (SwitchId target : reachedThrough(sender, Set.copyOf(ports), Set.copyOf(down))) {
        if (!reached.contains(target) && pieces.needDrainingWay(sender, target)) {
          reached.addAll(pieces.switchesWith(target));
        }
      }
    }
    return reached;
  }

  /** The switches to which some shortest path leaves by one of those ports. */
  private Set<SwitchId> reachedThrough(SwitchId from, Set<Port> ports, Set<Port> down) {
    var hops = new HashMap<SwitchId, Integer>();
    var through = new TreeSet<SwitchId>();
    hops.put(from, 0);
    for (var next = new ArrayDeque<>(List.of(from)); !next.isEmpty(); ) {
      SwitchId at = next.remove();
      Integer further = Objects.requireNonNull(hops.get(at)) + 1;
      for (var link : fabric.require(at).links().entrySet()) {
        var exit = new Port(at, link.getKey());
        Port entry = link.getValue().peer();
        if (down.contains(exit) || down.contains(entry)) {
          continue;
        }
        if (hops.putIfAbsent(entry.switchId(), further) == null) {
          next.add(entry.switchId());
        }
        if (further.equals(hops.get(entry.switchId()))
            && (through.contains(at) || ports.contains(exit))) {
          through.add(entry.switchId());
        }
      }
    }
    return through;
  }

  /** Checks one switch's edit of those that lead to that policy. */
  void check(Fabric.Switch on, Edit edit, Change difference, Policy policy) {
    if (edit.put().usesUnderlay()) {
      checkCrossing(on, edit, difference, policy);
    }
    if (isBehindOne(on.id())
        && isPresent(edit.put())
        && !wasInPieceOf(on.id(), difference, policy)
        && Stream.concat(
                pieces.oneOfLargest().stream(),
                policy.switches().stream().filter(id -> isPresent(policy.sliceOn(id))))
            .anyMatch(other -> pieces.needDrainingWay(on.id(), other))) {
      throw new InvalidPolicyException(
          "the tenant is new in the part of the fabric around %s. It would need a way to the rest, and every such way is draining. Use another switch than %<s, or undrain a way"
              .formatted(on.id()));
    }
  }

  private void checkCrossing(Fabric.Switch on, Edit edit, Change difference, Policy policy) {
    var checked = new HashSet<SwitchId>();
    for (Rule rule : edit.put().rules()) {
      if (rule.action() instanceof Action.Towards to
          && checked.add(to.target())
          && pieces.needDrainingWay(on.id(), to.target())
          && !Validation.sliceBefore(difference, policy, on.id()).labels().get(to.label())) {
        for (SwitchId end : List.of(to.target(), on.id())) {
          if (!wasInPieceOf(end, difference, policy) && !pieces.isInLargest(end)) {
            throw Validation.invalid(
                on,
                rule,
                "needs a way between %s and %s, and every such way is draining. Use another switch than %s, or undrain a way"
                    .formatted(on.id(), to.target(), end));
          }
        }
      }
    }
  }

  private boolean wasInPieceOf(SwitchId end, Change difference, Policy policy) {
    Predicate<SwitchId> wasOn = id -> isPresent(Validation.sliceBefore(difference, policy, id));
    return wasOn.test(end)
        || Stream.concat(policy.switches().stream(), difference.edits().keySet().stream())
            .anyMatch(id -> pieces.shareAPiece(id, end) && wasOn.test(id));
  }
}

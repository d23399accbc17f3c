package dev.hitless.policy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The pieces into which a fabric falls once all that drains is unplugged. A switch that drains is a
 * piece of its own, at which a path may begin or end.
 */
final class UndrainedPieces {
  private final Fabric fabric;

  /** A piece is named after its first switch. */
  private final Map<SwitchId, SwitchId> pieces = new HashMap<>();

  private final Map<SwitchId, List<SwitchId>> members = new HashMap<>();
  private final Set<SwitchId> bordering = new HashSet<>();
  private final Optional<SwitchId> largest;

  UndrainedPieces(Fabric fabric) {
    this.fabric = fabric;
    for (Fabric.Switch first : fabric.switches()) {
      for (var next = new ArrayDeque<>(List.of(first.id())); !next.isEmpty(); ) {
        SwitchId at = next.remove();
        if (pieces.putIfAbsent(at, first.id()) == null) {
          members.computeIfAbsent(first.id(), _ -> new ArrayList<>()).add(at);
          if (fabric.require(at).links().values().stream()
              .anyMatch(
                  link -> first.draining() || link.draining() || !stays(link.peer().switchId()))) {
            bordering.add(first.id());
          }
          if (!first.draining()) {
            neighbours(at).filter(this::stays).forEach(next::add);
          }
        }
      }
    }
    int most = members.values().stream().mapToInt(List::size).max().orElse(0);
    List<SwitchId> ofThatSize =
        members.keySet().stream().filter(id -> switchesWith(id).size() == most).toList();
    largest = ofThatSize.size() == 1 ? Optional.of(ofThatSize.getFirst()) : Optional.empty();
  }

  /** Whether links lead from the one to the other, but only by way of something that drains. */
  boolean needDrainingWay(SwitchId one, SwitchId other) {
    return !shareAPiece(one, other)
        && neighbours(one).noneMatch(other::equals)
        && Collections.disjoint(reachedFrom(one), reachedFrom(other))
        && fabric.joins(one, other);
  }

  boolean shareAPiece(SwitchId one, SwitchId other) {
    return Objects.equals(pieces.get(one), pieces.get(other));
  }

  private SwitchId pieceOf(SwitchId id) {
    return Objects.requireNonNull(pieces.get(id));
  }

  /** Whether its piece is larger than every other. */
  boolean isInLargest(SwitchId id) {
    return largest.filter(pieceOf(id)::equals).isPresent();
  }

  Optional<SwitchId> oneOfLargest() {
    return largest;
  }

  /** False for a switch that the fabric lacks. */
  boolean bordersOnDraining(SwitchId id) {
    return bordering.contains(pieces.get(id));
  }

  /** Those of its piece. */
  List<SwitchId> switchesWith(SwitchId id) {
    return Objects.requireNonNull(members.get(pieceOf(id)));
  }

  private List<SwitchId> reachedFrom(SwitchId id) {
    return stays(id)
        ? List.of(pieceOf(id))
        : neighbours(id).filter(this::stays).map(this::pieceOf).toList();
  }

  private Stream<SwitchId> neighbours(SwitchId id) {
    return fabric.require(id).links().values().stream()
        .filter(link -> !link.draining())
        .map(link -> link.peer().switchId());
  }

  private boolean stays(SwitchId id) {
    return !fabric.require(id).draining();
  }
}

package dev.hitless.policy;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The pieces into which a fabric falls once all that drains is unplugged. A switch that drains is a
 * piece of its own, at which a path may begin or end.
 */
final class UndrainedPieces {
  private final Fabric fabric;

  /** A piece is named after its first switch. */
  private final Map<SwitchId, SwitchId> pieces = new HashMap<>();

  private final Map<SwitchId, Integer> sizes = new HashMap<>();
  private final int largestSize;

  UndrainedPieces(Fabric fabric) {
    this.fabric = fabric;
    for (Fabric.Switch first : fabric.switches()) {
      for (var next = new ArrayDeque<>(List.of(first.id())); !next.isEmpty(); ) {
        SwitchId at = next.remove();
        if (pieces.putIfAbsent(at, first.id()) == null) {
          sizes.merge(first.id(), 1, Integer::sum);
          if (!first.draining()) {
            neighbours(at).filter(this::stays).forEach(next::add);
          }
        }
      }
    }
    largestSize = sizes.isEmpty() ? 0 : Collections.max(sizes.values());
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
    return sizes.getOrDefault(pieceOf(id), 0) == largestSize
        && Collections.frequency(sizes.values(), largestSize) == 1;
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

package dev.hitless.policy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The pieces into which a fabric falls once all that drains is unplugged. A switch that drains is a
 * piece of its own, at which a path may begin or end.
 */
final class UndrainedPieces {
  private final Fabric fabric;

  /** By place. A piece is named after the place of its first switch. */
  private final int[] pieces;

  private final BitSet bordering = new BitSet();

  /** {@link Adjacency#ABSENT} unless one is larger than every other. */
  private final int largest;

  UndrainedPieces(Fabric fabric) {
    this.fabric = fabric;
    Adjacency adjacency = fabric.adjacency();
    List<Fabric.Switch> switches = fabric.switches();
    pieces = adjacency.pieces(this::undrainedPeersAt, place -> !switches.get(place).draining());
    int[] sizes = new int[pieces.length];
    for (int place = 0; place < pieces.length; place++) {
      sizes[pieces[place]]++;
      if (switches.get(place).draining()) {
        for (int peer : adjacency.peersAt(place)) {
          bordering.set(pieces[place]);
          bordering.set(pieces[peer]);
        }
      } else if (adjacency.hasDrainingLinkAt(place)) {
        bordering.set(pieces[place]);
      }
    }
    int most = Arrays.stream(sizes).max().orElse(0);
    int[] ofThatSize = IntStream.range(0, sizes.length).filter(at -> sizes[at] == most).toArray();
    largest = ofThatSize.length == 1 ? ofThatSize[0] : Adjacency.ABSENT;
  }

  private int[] undrainedPeersAt(int place) {
    Adjacency adjacency = fabric.adjacency();
    return adjacency.hasDrainingLinkAt(place)
        ? neighbours(idAt(place)).mapToInt(adjacency::placeOf).toArray()
        : adjacency.peersAt(place);
  }

  /** Whether links lead from the one to the other, but only by way of something that drains. */
  boolean needDrainingWay(SwitchId one, SwitchId other) {
    return !shareAPiece(one, other)
        && neighbours(one).noneMatch(other::equals)
        && Collections.disjoint(reachedFrom(one), reachedFrom(other))
        && fabric.joins(one, other);
  }

  boolean shareAPiece(SwitchId one, SwitchId other) {
    return pieceOf(one) == pieceOf(other);
  }

  private int pieceOf(SwitchId id) {
    return fabric.pieceOf(id, pieces);
  }

  /** Whether its piece is larger than every other. */
  boolean isInLargest(SwitchId id) {
    return pieces[fabric.adjacency().placeOf(id)] == largest;
  }

  Optional<SwitchId> oneOfLargest() {
    return largest == Adjacency.ABSENT ? Optional.empty() : Optional.of(idAt(largest));
  }

  /** False for a switch that the fabric lacks. */
  boolean bordersOnDraining(SwitchId id) {
    int piece = pieceOf(id);
    return piece != Adjacency.ABSENT && bordering.get(piece);
  }

  /** Those of its piece. */
  List<SwitchId> switchesWith(SwitchId id) {
    int piece = pieceOf(id);
    return IntStream.range(piece, pieces.length)
        .filter(place -> pieces[place] == piece)
        .mapToObj(this::idAt)
        .toList();
  }

  private SwitchId idAt(int place) {
    return fabric.switches().get(place).id();
  }

  private List<Integer> reachedFrom(SwitchId id) {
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

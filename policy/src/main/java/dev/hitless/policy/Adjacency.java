package dev.hitless.policy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * A fabric's links as numbers, so that a walk over a million of them takes milliseconds. A switch's
 * <i>place</i> is its index in {@link Fabric#switches}. Immutable.
 */
public final class Adjacency {
  static final int ABSENT = -1;
  static final Adjacency EMPTY = new Adjacency(Map.of(), new int[0][], new BitSet());

  private final Map<SwitchId, Integer> places;
  private final int[][] peers;
  private final BitSet withDrainingLink;

  private Adjacency(Map<SwitchId, Integer> places, int[][] peers, BitSet withDrainingLink) {
    this.places = places;
    this.peers = peers;
    this.withDrainingLink = withDrainingLink;
  }

  /** {@link #ABSENT} if it is not in the fabric. */
  int find(SwitchId id) {
    return places.getOrDefault(id, ABSENT);
  }

  public int placeOf(SwitchId id) {
    return Objects.requireNonNull(places.get(id));
  }

  /** Where its links lead, in the order of their ports. The caller must not change the array. */
  public int[] peersAt(int place) {
    return peers[place];
  }

  public boolean hasDrainingLinkAt(int place) {
    return withDrainingLink.get(place);
  }

  int linkCount() {
    return Arrays.stream(peers).mapToInt(ends -> ends.length).sum() / 2;
  }

  /** For those switches, of which some are new. A link to one that has gone leads nowhere. */
  Adjacency renumbered(List<Fabric.Switch> switches) {
    var nextPlaces = HashMap.<SwitchId, Integer>newHashMap(switches.size());
    switches.forEach(each -> nextPlaces.put(each.id(), nextPlaces.size()));
    int[] moved = new int[peers.length];
    places.forEach((id, place) -> moved[place] = nextPlaces.getOrDefault(id, ABSENT));
    var next = new Adjacency(nextPlaces, new int[switches.size()][0], new BitSet());
    for (int place = 0; place < moved.length; place++) {
      if (moved[place] != ABSENT) {
        int[] ends = peers[place].clone();
        for (int link = 0; link < ends.length; link++) {
          ends[link] = moved[ends[link]];
        }
        next.peers[moved[place]] = ends;
        next.withDrainingLink.set(moved[place], withDrainingLink.get(place));
      }
    }
    return next;
  }

  /** With the links that those switches have now. */
  Adjacency relinked(Collection<Fabric.Switch> switches) {
    var next = new Adjacency(places, peers.clone(), (BitSet) withDrainingLink.clone());
    for (Fabric.Switch each : switches) {
      Collection<Fabric.LinkEnd> links = each.links().values();
      int place = placeOf(each.id());
      next.peers[place] =
          links.stream().mapToInt(link -> placeOf(link.peer().switchId())).toArray();
      next.withDrainingLink.set(place, links.stream().anyMatch(Fabric.LinkEnd::draining));
    }
    return next;
  }

  /** The links that count at each place. */
  interface Ways {
    int[] from(int place);
  }

  /**
   * For each place, the lowest that such ways lead to from there.
   *
   * @param isCrossable no way leads to or from any other place
   */
  int[] pieces(Ways ways, IntPredicate isCrossable) {
    int[] pieces = new int[peers.length];
    Arrays.setAll(pieces, place -> isCrossable.test(place) ? ABSENT : place);
    int[] queue = new int[peers.length];
    int end = 0;
    for (int first = 0, next = 0; first < pieces.length; first++) {
      if (pieces[first] == ABSENT) {
        pieces[first] = first;
        queue[end++] = first;
      }
      while (next < end) {
        for (int peer : ways.from(queue[next++])) {
          if (pieces[peer] == ABSENT) {
            pieces[peer] = first;
            queue[end++] = peer;
          }
        }
      }
    }
    return pieces;
  }
}

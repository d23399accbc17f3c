package dev.hitless.policy;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSortedMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The switches and the links between them. Immutable; an edit shares what it leaves alone. */
public final class Fabric {
  public static final Fabric EMPTY = new Fabric(List.of(), Adjacency.EMPTY, SwitchLabels.NONE);

  /**
   * One switch.
   *
   * @param datapath {@link DatapathId#NONE} if the first one that claims the id is to have it
   * @param hall whose hubs may carry its agent's streams; empty if it is in none
   * @param links by port; a port that is in no link is an edge port
   */
  public record Switch(
      SwitchId id,
      int capacity,
      boolean draining,
      DatapathId datapath,
      String hall,
      SortedMap<Integer, LinkEnd> links) {}

  /** A link as seen from one of its ports. */
  public record LinkEnd(Port peer, boolean draining) {}

  private final List<Switch> switches;
  private final Adjacency adjacency;
  private final SwitchLabels labels;

  /** For each place, the first that links lead to from there. */
  private final Supplier<int[]> pieces;

  /** Absent until it is asked for. */
  private volatile @Nullable UndrainedPieces undrainedPieces;

  private Fabric(List<Switch> switches, Adjacency adjacency, SwitchLabels labels) {
    this.adjacency = adjacency;
    pieces = Suppliers.memoize(() -> adjacency.pieces(adjacency::peersAt, _ -> true));
    this.labels = labels;
    this.switches = switches;
  }

  /** In the order of their ids. */
  public List<Switch> switches() {
    return switches;
  }

  public Adjacency adjacency() {
    return adjacency;
  }

  public int linkCount() {
    return adjacency.linkCount();
  }

  public Optional<Switch> find(SwitchId id) {
    int place = adjacency.find(id);
    return place == Adjacency.ABSENT ? Optional.empty() : Optional.of(switches.get(place));
  }

  /** Those of them that it has. */
  public List<Switch> findAll(Collection<SwitchId> ids) {
    return ids.stream().flatMap(id -> find(id).stream()).toList();
  }

  public Switch require(SwitchId id) {
    return find(id)
        .orElseThrow(
            () ->
                new InvalidPolicyException(
                    "switch "
                        + id
                        + " is not in the fabric. See the switches with: hitless switch list"));
  }

  /** A new set of those switches, and of all to which they have a link here. */
  public Set<SwitchId> withNeighbours(Collection<SwitchId> ids) {
    var all = new LinkedHashSet<>(ids);
    findAll(ids)
        .forEach(each -> each.links().values().forEach(link -> all.add(link.peer().switchId())));
    return all;
  }

  /**
   * In order, the switches that only one of the two fabrics has, or that differ, be it in a link.
   * It passes quickly over those that an edit has shared.
   */
  public List<SwitchId> differingFrom(Fabric other) {
    var differing = new ArrayList<SwitchId>();
    List<Switch> theirs = other.switches;
    int next = 0;
    for (Switch own : switches) {
      while (next < theirs.size() && theirs.get(next).id().compareTo(own.id()) < 0) {
        differing.add(theirs.get(next++).id());
      }
      boolean isInBoth = next < theirs.size() && theirs.get(next).id().equals(own.id());
      if (!isInBoth || !Objects.equals(own, theirs.get(next++))) {
        differing.add(own.id());
      }
    }
    theirs.subList(next, theirs.size()).forEach(each -> differing.add(each.id()));
    return differing;
  }

  /** Whether links lead from the one to the other. */
  public boolean joins(SwitchId one, SwitchId other) {
    return pieceOf(one, pieces.get()) == pieceOf(other, pieces.get());
  }

  /** The same question, if the links of those switches count for none. */
  public BiPredicate<SwitchId, SwitchId> joinsAround(Set<SwitchId> shut) {
    int[] rest = adjacency.pieces(adjacency::peersAt, at -> !shut.contains(switches.get(at).id()));
    return (one, other) -> pieceOf(one, rest) == pieceOf(other, rest);
  }

  /** {@link Adjacency#ABSENT} for a switch that it lacks. */
  int pieceOf(SwitchId id, int[] byPlace) {
    int place = adjacency.find(id);
    return place == Adjacency.ABSENT ? place : byPlace[place];
  }

  UndrainedPieces undrainedPieces() {
    UndrainedPieces known = undrainedPieces;
    if (known == null) {
      known = new UndrainedPieces(this);
      undrainedPieces = known;
    }
    return known;
  }

  /** Empty until the fabric has an underlay. */
  public SwitchLabels labels() {
    return labels;
  }

  /** With those labels, and new ones for the switches that they lack. */
  public Fabric labelled(SwitchLabels known) {
    return new Fabric(switches, adjacency, known.covering(this));
  }

  /** The same switches and links, with none of them draining. */
  public Fabric undrained() {
    Builder result = toBuilder();
    for (Switch each : switches()) {
      if (each.draining()) {
        result.put(each.id(), each.capacity(), false, each.datapath());
      }
      if (adjacency.hasDrainingLinkAt(adjacency.placeOf(each.id()))) {
        each.links()
            .forEach(
                (number, link) -> {
                  if (link.draining()) {
                    var end = new Port(each.id(), number);
                    result.unlink(end).link(end, link.peer(), false);
                  }
                });
      }
    }
    return result.build();
  }

  public Builder toBuilder() {
    var builder = new Builder();
    builder.base = this;
    return builder;
  }

  /** Collects switches, then links. */
  public static final class Builder {
    private Fabric base = EMPTY;

    /** What differs from the base, apart from links. A switch that has been removed is empty. */
    private final Map<SwitchId, Optional<Switch>> changed = new HashMap<>();

    /** Of the switches whose links have changed here. The others stay as they are. */
    private final Map<SwitchId, SortedMap<Integer, LinkEnd>> changedLinks = new HashMap<>();

    private @Nullable Switch get(SwitchId id) {
      Optional<Switch> own = changed.get(id);
      return (own == null ? base.find(id) : own).orElse(null);
    }

    private void set(Switch next) {
      changed.put(next.id(), Optional.of(next));
    }

    public Builder add(SwitchId id, int capacity, boolean draining) {
      return add(id, capacity, draining, DatapathId.NONE);
    }

    public Builder add(SwitchId id, int capacity, boolean draining, DatapathId datapath) {
      if (get(id) != null) {
        throw new InvalidPolicyException("switch " + id + " is listed twice");
      }
      return put(id, capacity, draining, datapath);
    }

    /** A switch that is there already keeps its hall and its links. */
    public Builder put(SwitchId id, int capacity, boolean draining, DatapathId datapath) {
      InvalidPolicyException.requireRange(
          "the capacity of " + id, Integer.toUnsignedLong(capacity), 1, Integer.MAX_VALUE);
      Switch old = get(id);
      set(
          old == null
              ? new Switch(id, capacity, draining, datapath, "", Collections.emptySortedMap())
              : new Switch(old.id(), capacity, draining, datapath, old.hall(), old.links()));
      return this;
    }

    /** For a switch that is there already. An empty name takes it out of its hall. */
    public Builder setHall(SwitchId id, String hall) {
      Switch old = Objects.requireNonNull(get(id));
      if (!hall.equals(old.hall())) {
        if (!hall.isEmpty()) {
          InvalidPolicyException.requireId("hall", hall);
        }
        set(
            new Switch(
                old.id(),
                old.capacity(),
                old.draining(),
                old.datapath(),
                hall.intern(),
                old.links()));
      }
      return this;
    }

    /** Its links go with it. */
    public Builder remove(SwitchId id) {
      List.copyOf(linksOf(id).keySet()).forEach(port -> unlink(new Port(id, port)));
      changed.put(id, Optional.empty());
      changedLinks.remove(id);
      return this;
    }

    public Builder link(Port a, Port b, boolean draining) {
      plug(a, new LinkEnd(b, draining));
      plug(b, new LinkEnd(a, draining));
      return this;
    }

    public Builder unlink(Port port) {
      LinkEnd end = linksOf(port.switchId()).remove(port.number());
      if (end != null) {
        linksOf(end.peer().switchId()).remove(end.peer().number());
      }
      return this;
    }

    private void plug(Port port, LinkEnd end) {
      if (get(port.switchId()) == null) {
        throw new InvalidPolicyException(
            "the link from %s to %s names a switch that is not in the fabric"
                .formatted(port, end.peer()));
      }
      if (linksOf(port.switchId()).put(port.number(), end) != null) {
        throw new InvalidPolicyException("port " + port + " is in two links");
      }
    }

    private SortedMap<Integer, LinkEnd> linksOf(SwitchId id) {
      Switch owner = get(id);
      if (owner == null) {
        throw new InvalidPolicyException("switch " + id + " is not in the fabric");
      }
      return changedLinks.computeIfAbsent(id, _ -> new TreeMap<>(owner.links()));
    }

    public Fabric build() {
      changedLinks.forEach(
          (id, links) -> {
            Switch old = Objects.requireNonNull(get(id));
            var frozen = ImmutableSortedMap.copyOfSorted(links);
            set(
                new Switch(
                    old.id(), old.capacity(), old.draining(), old.datapath(), old.hall(), frozen));
          });
      var switches = new ArrayList<>(base.switches);
      var relinked = new ArrayList<Switch>();
      var removed = new HashSet<SwitchId>();
      boolean givesDatapaths = false;
      for (var change : changed.entrySet()) {
        Switch old = base.find(change.getKey()).orElse(null);
        Switch next = change.getValue().orElse(null);
        if (next == null) {
          removed.add(change.getKey());
          continue;
        } else if (old == null) {
          switches.add(next);
        } else {
          switches.set(base.adjacency.placeOf(old.id()), next);
        }
        givesDatapaths |= !next.datapath().equals(old == null ? DatapathId.NONE : old.datapath());
        if (old == null || !old.links().equals(next.links())) {
          relinked.add(next);
        }
      }
      boolean hasNewPlaces = switches.size() > base.switches.size() || !removed.isEmpty();
      if (hasNewPlaces) {
        switches.removeIf(each -> removed.contains(each.id()));
        switches.sort(Comparator.comparing(Switch::id));
      }
      if (givesDatapaths) {
        requireDistinctDatapaths(switches);
      }
      Adjacency places = hasNewPlaces ? base.adjacency.renumbered(switches) : base.adjacency;
      var built =
          new Fabric(
              Collections.unmodifiableList(switches), places.relinked(relinked), base.labels);
      base = hasNewPlaces && !base.labels.isEmpty() ? built.labelled(base.labels) : built;
      changed.clear();
      changedLinks.clear();
      return base;
    }

    private static void requireDistinctDatapaths(List<Switch> switches) {
      var byDatapath = new HashMap<DatapathId, SwitchId>();
      for (Switch each : switches) {
        DatapathId datapath = each.datapath();
        SwitchId other =
            datapath.equals(DatapathId.NONE) ? null : byDatapath.put(datapath, each.id());
        if (other != null) {
          throw new InvalidPolicyException(
              "switches %s and %s are both given datapath id %s"
                  .formatted(other, each.id(), datapath));
        }
      }
    }
  }
}

package dev.hitless.policy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The switches and the links between them. Immutable. */
public final class Fabric {
  public static final Fabric EMPTY = new Builder().build();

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

  private final Map<SwitchId, Switch> switches;

  private final SwitchLabels labels;

  /** For each switch, the first that links lead to from there. Absent until it is asked for. */
  private volatile @Nullable Map<SwitchId, SwitchId> pieces;

  /** Absent until it is asked for. */
  private volatile @Nullable UndrainedPieces undrainedPieces;

  private Fabric(Map<SwitchId, Switch> switches, SwitchLabels labels) {
    this.labels = labels;
    this.switches = switches;
  }

  /** In the order of their ids. */
  public Collection<Switch> switches() {
    return switches.values();
  }

  public Optional<Switch> find(SwitchId id) {
    return Optional.ofNullable(switches.get(id));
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
    ids.stream()
        .flatMap(id -> find(id).stream())
        .forEach(each -> each.links().values().forEach(link -> all.add(link.peer().switchId())));
    return all;
  }

  /** Whether links lead from the one to the other. */
  public boolean joins(SwitchId one, SwitchId other) {
    Map<SwitchId, SwitchId> known = pieces;
    if (known == null) {
      known = new HashMap<>();
      for (SwitchId first : switches.keySet()) {
        for (var next = new ArrayDeque<>(List.of(first)); !next.isEmpty(); ) {
          SwitchId at = next.remove();
          if (known.putIfAbsent(at, first) == null) {
            for (LinkEnd link : require(at).links().values()) {
              next.add(link.peer().switchId());
            }
          }
        }
      }
      pieces = known;
    }
    return Objects.equals(known.get(one), known.get(other));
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
    return new Fabric(switches, known.covering(this));
  }

  /** The same switches and links, with none of them draining. */
  public Fabric undrained() {
    Builder result = toBuilder();
    for (Switch each : switches()) {
      if (each.draining()) {
        result.put(each.id(), each.capacity(), false, each.datapath());
      }
      each.links()
          .forEach(
              (number, link) -> {
                if (link.draining()) {
                  var end = new Port(each.id(), number);
                  result.unlink(end).link(end, link.peer(), false);
                }
              });
    }
    return result.build();
  }

  public Builder toBuilder() {
    var builder = new Builder();
    builder.switches.putAll(switches);
    builder.labels = labels;
    return builder;
  }

  /** Collects switches, then links. */
  public static final class Builder {
    // Mostly in order already, which makes sorting it cheap.
    private final Map<SwitchId, Switch> switches = new LinkedHashMap<>();
    // Of the switches whose links have changed here. The others stay as they are.
    private final Map<SwitchId, SortedMap<Integer, LinkEnd>> changedLinks = new HashMap<>();

    private SwitchLabels labels = SwitchLabels.NONE;

    public Builder add(SwitchId id, int capacity, boolean draining) {
      return add(id, capacity, draining, DatapathId.NONE);
    }

    public Builder add(SwitchId id, int capacity, boolean draining, DatapathId datapath) {
      if (switches.containsKey(id)) {
        throw new InvalidPolicyException("switch " + id + " is listed twice");
      }
      return put(id, capacity, draining, datapath);
    }

    /** A switch that is there already keeps its hall and its links. */
    public Builder put(SwitchId id, int capacity, boolean draining, DatapathId datapath) {
      InvalidPolicyException.requireRange(
          "the capacity of " + id, Integer.toUnsignedLong(capacity), 1, Integer.MAX_VALUE);
      Switch old = switches.get(id);
      switches.put(
          id,
          old == null
              ? new Switch(id, capacity, draining, datapath, "", Collections.emptySortedMap())
              : new Switch(old.id(), capacity, draining, datapath, old.hall(), old.links()));
      return this;
    }

    /** For a switch that is there already. An empty name takes it out of its hall. */
    public Builder setHall(SwitchId id, String hall) {
      Switch old = Objects.requireNonNull(switches.get(id));
      if (!hall.equals(old.hall())) {
        if (!hall.isEmpty()) {
          InvalidPolicyException.requireId("hall", hall);
        }
        switches.put(
            id,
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
      switches.remove(id);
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
      if (!switches.containsKey(port.switchId())) {
        throw new InvalidPolicyException(
            "the link from %s to %s names a switch that is not in the fabric"
                .formatted(port, end.peer()));
      }
      if (linksOf(port.switchId()).put(port.number(), end) != null) {
        throw new InvalidPolicyException("port " + port + " is in two links");
      }
    }

    private SortedMap<Integer, LinkEnd> linksOf(SwitchId id) {
      Switch owner = switches.get(id);
      if (owner == null) {
        throw new InvalidPolicyException("switch " + id + " is not in the fabric");
      }
      return changedLinks.computeIfAbsent(id, _ -> new TreeMap<>(owner.links()));
    }

    public Fabric build() {
      var frozen = new LinkedHashMap<SwitchId, Switch>();
      var byDatapath = new HashMap<DatapathId, SwitchId>();
      var sorted = new ArrayList<>(switches.values());
      sorted.sort(Comparator.comparing(Switch::id));
      for (Switch each : sorted) {
        DatapathId datapath = each.datapath();
        SwitchId other =
            datapath.equals(DatapathId.NONE) ? null : byDatapath.put(datapath, each.id());
        if (other != null) {
          throw new InvalidPolicyException(
              "switches %s and %s are both given datapath id %s"
                  .formatted(other, each.id(), datapath));
        }
        SortedMap<Integer, LinkEnd> links = changedLinks.get(each.id());
        frozen.put(
            each.id(),
            links == null
                ? each
                : new Switch(
                    each.id(),
                    each.capacity(),
                    each.draining(),
                    datapath,
                    each.hall(),
                    Collections.unmodifiableSortedMap(links)));
      }
      // What was built now has those maps, so a later change must copy them.
      switches.putAll(frozen);
      changedLinks.clear();
      var built = new Fabric(Collections.unmodifiableMap(frozen), labels);
      return labels.isEmpty() ? built : built.labelled(labels);
    }
  }
}

package dev.hitless.policy;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The switches and the links between them. Immutable. */
public final class Fabric {
  public static final Fabric EMPTY = new Builder().build();

  /**
   * One switch.
   *
   * @param datapath {@link DatapathId#NONE} if the first one that claims the id is to have it
   * @param links by port; a port that is in no link is an edge port
   */
  public record Switch(
      SwitchId id,
      int capacity,
      boolean draining,
      DatapathId datapath,
      SortedMap<Integer, LinkEnd> links) {}

  /** A link as seen from one of its ports. */
  public record LinkEnd(Port peer, boolean draining) {}

  private final Map<SwitchId, Switch> switches;

  private Fabric(Map<SwitchId, Switch> switches) {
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

  /** Collects switches, then links. */
  public static final class Builder {
    private final SortedMap<SwitchId, Switch> switches = new TreeMap<>();
    private final Map<DatapathId, SwitchId> byDatapath = new HashMap<>();

    public Builder add(SwitchId id, int capacity, boolean draining) {
      return add(id, capacity, draining, DatapathId.NONE);
    }

    public Builder add(SwitchId id, int capacity, boolean draining, DatapathId datapath) {
      InvalidPolicyException.requireRange(
          "the capacity of " + id, Integer.toUnsignedLong(capacity), 1, Integer.MAX_VALUE);
      if (switches.put(id, new Switch(id, capacity, draining, datapath, new TreeMap<>())) != null) {
        throw new InvalidPolicyException("switch " + id + " is listed twice");
      }
      SwitchId other = datapath.equals(DatapathId.NONE) ? null : byDatapath.put(datapath, id);
      if (other != null) {
        throw new InvalidPolicyException(
            "switches %s and %s are both given datapath id %s".formatted(other, id, datapath));
      }
      return this;
    }

    public Builder link(Port a, Port b, boolean draining) {
      plug(a, new LinkEnd(b, draining));
      plug(b, new LinkEnd(a, draining));
      return this;
    }

    private void plug(Port port, LinkEnd end) {
      Switch owner = switches.get(port.switchId());
      if (owner == null) {
        throw new InvalidPolicyException(
            "the link from %s to %s names a switch that is not in the fabric"
                .formatted(port, end.peer()));
      }
      if (owner.links().put(port.number(), end) != null) {
        throw new InvalidPolicyException("port " + port + " is in two links");
      }
    }

    public Fabric build() {
      var frozen = new LinkedHashMap<SwitchId, Switch>();
      switches.forEach(
          (id, each) ->
              frozen.put(
                  id,
                  new Switch(
                      id,
                      each.capacity(),
                      each.draining(),
                      each.datapath(),
                      Collections.unmodifiableSortedMap(new TreeMap<>(each.links())))));
      return new Fabric(Collections.unmodifiableMap(frozen));
    }
  }
}

package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.AddressRange;
import dev.hitless.openflow.frame.ConnectionKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * A switch's tracked connections, by zone. It knows who sent first, and nothing of time, TCP's
 * states or reassembly. So a full zone forgets its oldest, and no later fragment is a reply.
 */
public final class Connections {
  static final int MAX_PER_ZONE = 32_768;

  /** Each with whether it is marked. */
  private final Map<Integer, SequencedMap<ConnectionKey, Boolean>> zones = new HashMap<>();

  /** As {@link Field#CT_STATE} has it. */
  public int stateOf(int zone, byte[] frame) {
    Set<ConnectionKey> known = in(zone).keySet();
    Optional<ConnectionKey> quoted = ConnectionKey.quotedIn(frame);
    if (quoted.isPresent()) {
      return known.contains(quoted.get())
          ? Field.CT_RELATED | Field.CT_REPLY
          : known.contains(quoted.get().reversed()) ? Field.CT_RELATED : 0;
    }
    return ConnectionKey.of(frame).map(key -> stateOf(key, known)).orElse(0);
  }

  private static int stateOf(ConnectionKey key, Set<ConnectionKey> known) {
    if (known.contains(key)) {
      return Field.CT_ESTABLISHED;
    }
    return known.contains(key.reversed()) ? Field.CT_ESTABLISHED | Field.CT_REPLY : Field.CT_NEW;
  }

  public boolean isMarked(int zone, byte[] frame) {
    return find(zone, frame).map(in(zone)::get).orElse(false);
  }

  public void commit(int zone, byte[] frame) {
    if (stateOf(zone, frame) == Field.CT_NEW) {
      in(zone).put(ConnectionKey.of(frame).orElseThrow(), false);
      if (in(zone).size() > MAX_PER_ZONE) {
        in(zone).pollFirstEntry();
      }
    }
  }

  public void reopen(int zone, byte[] frame) {
    ConnectionKey.of(frame).ifPresent(key -> in(zone).remove(key.reversed()));
    commit(zone, frame);
  }

  public void mark(int zone, byte[] frame) {
    find(zone, frame).ifPresent(key -> in(zone).put(key, true));
  }

  /** The frame's connection, in the direction in which it was opened. */
  private Optional<ConnectionKey> find(int zone, byte[] frame) {
    return ConnectionKey.of(frame).flatMap(key -> asOpened(zone, key));
  }

  /** Likewise the one that an ICMP error is about. */
  public Optional<ConnectionKey> quotedIn(int zone, byte[] frame) {
    return ConnectionKey.quotedIn(frame).flatMap(key -> asOpened(zone, key));
  }

  private Optional<ConnectionKey> asOpened(int zone, ConnectionKey key) {
    return Optional.of(in(zone).containsKey(key) ? key : key.reversed())
        .filter(in(zone)::containsKey);
  }

  private SequencedMap<ConnectionKey, Boolean> in(int zone) {
    return zones.computeIfAbsent(zone, _ -> new LinkedHashMap<>());
  }

  public void flush(int zone) {
    zones.remove(zone);
  }

  public void forget(int zone, List<AddressRange> ranges) {
    in(zone).keySet().removeIf(key -> ranges.stream().anyMatch(range -> range.holdsAnEndOf(key)));
  }
}

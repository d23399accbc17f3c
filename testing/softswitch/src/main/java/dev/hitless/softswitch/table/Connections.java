package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.ConnectionKey;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/**
 * A switch's tracked connections, by zone. It knows who sent first, and nothing of time, TCP's
 * states or reassembly. So a full zone forgets its oldest, and no later fragment is a reply.
 */
public final class Connections {
  static final int MAX_PER_ZONE = 32_768;

  private final Map<Integer, SequencedSet<ConnectionKey>> zones = new HashMap<>();

  /** As {@link Field#CT_STATE} has it. */
  public int stateOf(int zone, byte[] frame) {
    Set<ConnectionKey> known = zones.containsKey(zone) ? zones.get(zone) : Set.of();
    Optional<ConnectionKey> quoted = ConnectionKey.quotedIn(frame);
    if (quoted.isPresent()) {
      return known.contains(quoted.get())
          ? Field.CT_RELATED | Field.CT_REPLY
          : known.contains(quoted.get().reversed()) ? Field.CT_RELATED : 0;
    }
    return ConnectionKey.of(frame)
        .filter(key -> !known.contains(key))
        .map(key -> known.contains(key.reversed()) ? Field.CT_REPLY : Field.CT_NEW)
        .orElse(0);
  }

  public void commit(int zone, byte[] frame) {
    if (stateOf(zone, frame) == Field.CT_NEW) {
      SequencedSet<ConnectionKey> known = zones.computeIfAbsent(zone, _ -> new LinkedHashSet<>());
      known.add(ConnectionKey.of(frame).orElseThrow());
      if (known.size() > MAX_PER_ZONE) {
        known.removeFirst();
      }
    }
  }

  public void reopen(int zone, byte[] frame) {
    if (zones.get(zone) instanceof Set<ConnectionKey> known) {
      ConnectionKey.of(frame).ifPresent(key -> known.remove(key.reversed()));
    }
    commit(zone, frame);
  }

  public void flush(int zone) {
    zones.remove(zone);
  }
}

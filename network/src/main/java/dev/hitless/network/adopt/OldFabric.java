package dev.hitless.network.adopt;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The switches as the old controller has programmed them. A dump is read when a packet first gets
 * there, and again if memory ran short meanwhile. Thread-safe.
 */
public final class OldFabric {
  private final class Slot {
    private SoftReference<@Nullable FlowDump> held = new SoftReference<>(null);

    synchronized FlowDump get(SwitchId id) {
      FlowDump dump = held.get();
      if (dump == null) {
        dump = reader.apply(id);
        held = new SoftReference<>(dump);
      }
      return dump;
    }
  }

  private final Fabric fabric;
  private final Function<SwitchId, FlowDump> reader;
  private final Map<SwitchId, Slot> slots = new ConcurrentHashMap<>();

  public OldFabric(Fabric fabric, Function<SwitchId, FlowDump> reader) {
    this.fabric = fabric;
    this.reader = reader;
  }

  public Fabric fabric() {
    return fabric;
  }

  FlowDump dumpOf(SwitchId id) {
    return slots.computeIfAbsent(id, _ -> new Slot()).get(id);
  }
}

package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.event.Outbox;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Cabling;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The switches whose Open vSwitch is being restarted while the kernel forwards by its cached flows.
 * No cached flow covers a new stamp, so a tenant whose packets cross one must not commit meanwhile,
 * even if the commit leaves that switch alone. What an agent has said outlasts its stream, which
 * ends with the daemon.
 */
public final class AnnouncedRestarts {
  /** By then the neighbours' BFD has given up too. */
  private static final long MAX_MS = 120_000;

  private record Announced(Cabling.Restart kind, long untilMs) {}

  private final Outbox out;
  private final SortedMap<SwitchId, Announced> restarts = new TreeMap<>();

  AnnouncedRestarts(Outbox out) {
    this.out = out;
  }

  /** Returns whether a commit may have been waiting for this. */
  boolean onReport(SwitchId id, Cabling.Restart kind) {
    if (kind == Cabling.Restart.NO_RESTART) {
      return restarts.remove(id) != null;
    }
    restarts.putIfAbsent(id, new Announced(kind, out.nowMs() + MAX_MS));
    return false;
  }

  boolean includes(SwitchId id) {
    return restarts.get(id) instanceof Announced announced && out.nowMs() < announced.untilMs();
  }

  /** Those at which that policy's packets would be dropped if it got a new stamp now. */
  public List<SwitchId> inTheWayOf(Policy policy) {
    if (restarts.isEmpty()) {
      return List.of();
    }
    return restarts.entrySet().stream()
        .filter(each -> includes(each.getKey()))
        .filter(
            each ->
                !policy.sliceOn(each.getKey()).isEmpty()
                    || (each.getValue().kind() == Cabling.Restart.ON_ROUTES
                        && policy.usesUnderlay()))
        .map(Map.Entry::getKey)
        .toList();
  }
}

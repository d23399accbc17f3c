package dev.hitless.controller.core.links;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.LinkStatus.State;
import java.util.Set;
import java.util.SortedMap;

/** {@link LinkStates} at one moment, for other threads than the core's. */
public record LinkSnapshot(Fabric fabric, Set<SwitchId> heard, SortedMap<Port, State> down) {
  public State stateOf(Port a, Port b) {
    boolean isHeard = heard.contains(a.switchId()) || heard.contains(b.switchId());
    return down.getOrDefault(a, down.getOrDefault(b, isHeard ? State.UP : State.UNKNOWN));
  }
}

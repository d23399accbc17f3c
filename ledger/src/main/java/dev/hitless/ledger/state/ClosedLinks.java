package dev.hitless.ledger.state;

import com.google.common.collect.ImmutableSet;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.Collection;
import java.util.Set;

/**
 * Links that can't be used: all those of some switches, and those with one of some ends. A hall
 * that has just been entered has 80,000 ends, so they are not listed.
 */
public record ClosedLinks(Set<SwitchId> switches, Set<Port> ends) {
  public boolean includes(Port end) {
    return switches.contains(end.switchId()) || ends.contains(end);
  }

  public ClosedLinks and(Collection<Port> more) {
    return new ClosedLinks(
        switches, ImmutableSet.<Port>builder().addAll(ends).addAll(more).build());
  }
}

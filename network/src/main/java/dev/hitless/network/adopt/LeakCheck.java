package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.policy.Port;
import java.util.List;
import java.util.function.BiPredicate;

/** Finds where the old flows would take the frames that are not steered to another tenant. */
public final class LeakCheck {
  private LeakCheck() {}

  /**
   * For the frames that enter at that port and VLAN. A flow that floods is not followed.
   *
   * @param isAnothers whether a port and VLAN are another tenant's attachment
   */
  public static List<Finding> of(
      OldFabric old, Port port, int vlan, BiPredicate<Port, Integer> isAnothers) {
    var sets = new PacketSets();
    int requests =
        sets.and(
            sets.of(HeaderField.ETH_TYPE.is(HeaderField.ARP)), sets.of(HeaderField.ARP_OP.is(1)));
    int steered = sets.or(sets.of(HeaderField.ETH_TYPE.is(HeaderField.IPV4)), requests);
    Header frame = HostAddress.frameAt(port, vlan);
    var findings = new Findings(sets);
    for (Branch branch :
        OldWalk.of(old, sets, port.switchId(), frame, sets.minus(PacketSets.ALL, steered))) {
      if (branch.fate() instanceof Fate.Delivered to && isAnothers.test(to.port(), to.vlan())) {
        findings.add(
            Finding.Kind.DIFFERENT,
            branch,
            () ->
                "frames from %s that are not steered, such as ARP replies, would be %s, which is another tenant's"
                    .formatted(port, to));
      }
    }
    return findings.all();
  }
}

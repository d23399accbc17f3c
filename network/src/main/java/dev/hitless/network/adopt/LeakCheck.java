package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Finds where the old flows would take the frames that are not steered to another tenant. */
public final class LeakCheck {
  private LeakCheck() {}

  /**
   * For the frames that enter at that port and VLAN.
   *
   * @param edgePorts those of a switch that have attachments
   * @param isAnothers whether a port and VLAN are another tenant's attachment
   */
  public static List<Finding> of(
      OldFabric old,
      Port port,
      int vlan,
      Function<SwitchId, Set<Integer>> edgePorts,
      BiPredicate<Port, Integer> isAnothers) {
    var sets = new PacketSets();
    int requests =
        sets.and(
            sets.of(HeaderField.ETH_TYPE.is(HeaderField.ARP)), sets.of(HeaderField.ARP_OP.is(1)));
    int steered = sets.or(sets.of(HeaderField.ETH_TYPE.is(HeaderField.IPV4)), requests);
    Header frame = HostAddress.frameAt(port, vlan);
    var findings = new Findings(sets);
    for (Branch branch :
        OldWalk.ofAllCopies(
            old, sets, port.switchId(), frame, sets.minus(PacketSets.ALL, steered), edgePorts)) {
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

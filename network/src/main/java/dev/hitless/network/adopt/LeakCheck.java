package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Finds where the old flows would take the frames that are not steered to another tenant. */
public final class LeakCheck {
  private LeakCheck() {}

  /** Calls for each edge port that a flow of that switch names, with the VLAN that it names. */
  public static void forEachNamedPlace(
      OldFabric old, SwitchId at, BiConsumer<Integer, Integer> place) {
    Set<Integer> links = old.fabric().require(at).links().keySet();
    old.dumpOf(at)
        .flows()
        .map(flow -> Header.UNKNOWN.with(flow.match()))
        .forEach(
            header -> {
              int port = (int) header.value(HeaderField.IN_PORT);
              if (port >= 1 && port <= Port.HIGHEST && !links.contains(port)) {
                place.accept(port, OldWalk.vlanOf(header));
              }
            });
  }

  /**
   * For the frames that enter at that port and VLAN.
   *
   * @param isSteered whether its IPv4 and its ARP requests go to hitless
   * @param edgePorts those of a switch that have attachments
   * @param isAnothers whether a port and VLAN are another tenant's attachment
   */
  public static List<Finding> of(
      OldFabric old,
      Port port,
      int vlan,
      boolean isSteered,
      Function<SwitchId, Set<Integer>> edgePorts,
      BiPredicate<Port, Integer> isAnothers) {
    var sets = new PacketSets();
    int requests =
        sets.and(
            sets.of(HeaderField.ETH_TYPE.is(HeaderField.ARP)), sets.of(HeaderField.ARP_OP.is(1)));
    int steered =
        isSteered
            ? sets.or(sets.of(HeaderField.ETH_TYPE.is(HeaderField.IPV4)), requests)
            : PacketSets.NONE;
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

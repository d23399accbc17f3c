package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldWalk.Branch;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds where the old flows would take the frames that are not steered to another tenant, and where
 * the dumps don't show whether they would.
 */
public final class LeakCheck {
  private final OldFabric old;
  private final Function<SwitchId, Set<Integer>> edgePorts;
  private final Function<Port, Set<Integer>> othersVlans;
  private final PacketSets sets = new PacketSets();

  /**
   * @param edgePorts those of a switch that have attachments
   * @param othersVlans the VLANs of a port that are other tenants' attachments
   */
  public LeakCheck(
      OldFabric old,
      Function<SwitchId, Set<Integer>> edgePorts,
      Function<Port, Set<Integer>> othersVlans) {
    this.old = old;
    this.edgePorts = edgePorts;
    this.othersVlans = othersVlans;
  }

  /** For a port and VLAN whose IPv4 and ARP requests go to hitless. */
  public List<Finding> fromSteered(Port port, int vlan) {
    int requests =
        sets.and(
            sets.of(HeaderField.ETH_TYPE.is(HeaderField.ARP)), sets.of(HeaderField.ARP_OP.is(1)));
    int steered = sets.or(sets.of(HeaderField.ETH_TYPE.is(HeaderField.IPV4)), requests);
    var findings = new Findings(sets);
    follow(port, HostAddress.frameAt(port, vlan), sets.minus(PacketSets.ALL, steered), findings);
    return findings.all();
  }

  /** For all frames that enter at that port on any VLAN but those. */
  public List<Finding> fromTheRest(Port port, Set<Integer> steeredVlans) {
    var findings = new Findings(sets);
    int tagged = PacketSets.ALL;
    for (int vlan : steeredVlans) {
      tagged = sets.minus(tagged, sets.of(vlanId(vlan)));
    }
    follow(port, HostAddress.taggedFrameAt(port), tagged, findings);
    if (!steeredVlans.contains(Attachment.UNTAGGED)) {
      follow(port, HostAddress.frameAt(port, Attachment.UNTAGGED), PacketSets.ALL, findings);
    }
    return findings.all();
  }

  private void follow(Port port, Header frame, int packets, Findings findings) {
    String frames = "frames from %s that are not steered, such as ARP replies,".formatted(port);
    for (Branch branch :
        OldWalk.ofAllCopies(old, sets, port.switchId(), frame, packets, edgePorts)) {
      if (branch.fate() instanceof Fate.Unknown(String reason)) {
        findings.add(
            Finding.Kind.UNKNOWN,
            branch,
            () -> "%s, so %s may reach another tenant".formatted(reason, frames));
      } else if (branch.fate() instanceof Fate.Delivered(Port exit, _, int setDscp)) {
        othersVlans.apply(exit).stream()
            .filter(vlan -> mayLeaveOn(vlan, branch))
            .findFirst()
            .ifPresent(
                vlan ->
                    findings.add(
                        Finding.Kind.DIFFERENT,
                        branch,
                        () ->
                            "%s would be %s, which is another tenant's"
                                .formatted(frames, new Fate.Delivered(exit, vlan, setDscp))));
      }
    }
  }

  private boolean mayLeaveOn(int vlan, Branch branch) {
    boolean isUntagged = OldWalk.vlanOf(branch.header()) == Attachment.UNTAGGED;
    return isUntagged || vlan == Attachment.UNTAGGED
        ? isUntagged && vlan == Attachment.UNTAGGED
        : sets.and(branch.packets(), sets.of(branch.header(), vlanId(vlan))) != PacketSets.NONE;
  }

  private static FieldBits vlanId(int vlan) {
    return new FieldBits(HeaderField.VLAN_TCI, vlan, HeaderField.VLAN_ID);
  }
}

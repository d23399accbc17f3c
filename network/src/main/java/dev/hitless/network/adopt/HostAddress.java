package dev.hitless.network.adopt;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One address or prefix of an attachment. */
record HostAddress(Port port, Attachment attachment, Prefix prefix) {
  static List<HostAddress> allOf(Policy policy) {
    return allOf(policy, IpVersion.V4);
  }

  /** Inner prefixes come before those around them. */
  static List<HostAddress> allOf(Policy policy, IpVersion version) {
    var all = new ArrayList<HostAddress>();
    for (SwitchId edge : policy.edges()) {
      for (Attachment each : policy.sliceOn(edge).attachments()) {
        if (each.mac() == Attachment.NO_MAC || each.addressing().isNone()) {
          throw new InvalidPolicyException(
              "%s on %s needs a mac and addresses, to tell which packets its host sends and takes"
                  .formatted(each, edge));
        }
        for (Prefix prefix : each.addressing().addresses(version)) {
          all.add(new HostAddress(new Port(edge, each.port()), each, prefix));
        }
      }
    }
    all.sort(Comparator.comparingInt(each -> -each.prefix().length()));
    return all;
  }

  /** What all its frames have in common as they enter. */
  Header frame() {
    return frameAt(port, attachment.vlan()).with(HeaderField.ETH_SRC.is(attachment.mac()));
  }

  static Header frameAt(Port port, int vlan) {
    return entering(
        port,
        HeaderField.VLAN_TCI.is(vlan == Attachment.UNTAGGED ? 0 : HeaderField.VLAN_PRESENT | vlan));
  }

  /** Leaves its VLAN open. */
  static Header taggedFrameAt(Port port) {
    long allButTheId = HeaderField.VLAN_TCI.fullMask() & ~HeaderField.VLAN_ID;
    return entering(
        port, new FieldBits(HeaderField.VLAN_TCI, HeaderField.VLAN_PRESENT, allButTheId));
  }

  private static Header entering(Port port, FieldBits tag) {
    return Header.UNKNOWN.arrivingAt(port.number()).with(tag);
  }

  /** Whether it is known to send straight to that host, and not to a router. */
  boolean hasInItsSubnet(HostAddress other) {
    return attachment
        .addressing()
        .subnet(prefix.version())
        .filter(subnet -> subnet.prefix().contains(other.prefix))
        .isPresent();
  }

  /** Whether that host may be its gateway. Any may, if it has no subnet and is not its router. */
  boolean maySendThrough(HostAddress other) {
    return attachment
        .addressing()
        .subnet(prefix.version())
        .map(subnet -> subnet.gateway().filter(other.prefix::contains).isPresent())
        .orElse(!surrounds(other));
  }

  boolean sharesAttachmentWith(HostAddress other) {
    return port.equals(other.port) && attachment.vlan() == other.attachment.vlan();
  }

  boolean receives(Fate fate) {
    return fate instanceof Fate.Delivered to
        && to.port().equals(port)
        && to.vlan() == attachment.vlan();
  }

  boolean surrounds(HostAddress other) {
    return prefix.length() < other.prefix.length() && prefix.overlaps(other.prefix);
  }

  FieldBits as(HeaderField field) {
    return new FieldBits(
        field, Integer.toUnsignedLong(prefix.address()), Integer.toUnsignedLong(prefix.mask()));
  }
}

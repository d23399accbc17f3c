package dev.hitless.protocol;

import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Subnet;
import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.DhcpSpec;
import dev.hitless.wire.api.SubnetSpec;
import java.util.ArrayList;
import java.util.Optional;
import java.util.OptionalInt;

/** Reads and writes the API's form of an attachment. */
final class AttachmentSpecs {
  private AttachmentSpecs() {}

  static Attachment read(AttachmentSpec spec) {
    return new Attachment(
        PolicyReader.number("port", spec.getPort()),
        vlan(spec.getVlan(), spec.getUntagged()),
        spec.hasMac() ? mac(spec.getMac()) : Attachment.NO_MAC,
        addressing(spec));
  }

  /** Of the two fields, exactly one must be given. */
  static int vlan(int id, boolean untagged) {
    if (untagged && id != 0) {
      throw new InvalidPolicyException("give either vlan or untagged, not both");
    }
    return untagged
        ? Attachment.UNTAGGED
        : Attachment.requireVlanId(PolicyReader.number("vlan", id));
  }

  private static long mac(String text) {
    return Attachment.parseMac(text)
        .orElseThrow(
            () ->
                new InvalidPolicyException(
                    "mac \"%.40s\" is not an address such as 02:00:00:00:00:07".formatted(text)));
  }

  private static Addressing addressing(AttachmentSpec spec) {
    if (spec.getAddressesCount() == 0
        && !spec.hasSubnet()
        && !spec.hasSubnet6()
        && spec.getProxyArpCount() == 0
        && !spec.getLearnMac()
        && !spec.hasInterface()) {
      return Addressing.NONE;
    }
    var subnets = new ArrayList<Subnet>();
    if (spec.hasSubnet()) {
      subnets.add(subnet(spec.getSubnet(), IpVersion.V4));
    }
    if (spec.hasSubnet6()) {
      subnets.add(subnet(spec.getSubnet6(), IpVersion.V6));
    }
    return new Addressing(
        spec.getAddressesList().stream().map(Prefix::parse).toList(),
        subnets,
        spec.getProxyArpList().stream().map(Prefix::parse).toList(),
        spec.getLearnMac(),
        spec.hasInterface() ? InterfaceIds.requireAny(spec.getInterface()) : InterfaceIds.NONE);
  }

  private static Subnet subnet(SubnetSpec spec, IpVersion version) {
    if (spec.getPrefix().isEmpty()) {
      throw new InvalidPolicyException("the subnet needs a prefix, such as 10.0.0.0/16");
    }
    Prefix prefix = Prefix.parse(spec.getPrefix());
    if (prefix.version() != version) {
      throw new InvalidPolicyException(
          "%s is %s, so give it as %s"
              .formatted(prefix, prefix.version(), prefix.isIpv6() ? "subnet6" : "subnet"));
    }
    return new Subnet(
        prefix,
        spec.hasGateway()
            ? Optional.of(Prefix.parseSingle("gateway", spec.getGateway()))
            : Optional.empty(),
        spec.hasDhcp() ? Optional.of(dhcp(spec.getDhcp())) : Optional.empty());
  }

  private static Subnet.Dhcp dhcp(DhcpSpec spec) {
    return new Subnet.Dhcp(
        spec.getDnsList().stream().map(server -> Prefix.parseSingle("dns", server)).toList(),
        spec.hasMtu()
            ? OptionalInt.of(PolicyReader.number("mtu", spec.getMtu()))
            : OptionalInt.empty(),
        spec.getEnded());
  }

  static AttachmentSpec.Builder write(Attachment attachment) {
    var spec = AttachmentSpec.newBuilder().setPort(attachment.port());
    if (attachment.vlan() == Attachment.UNTAGGED) {
      spec.setUntagged(true);
    } else {
      spec.setVlan(attachment.vlan());
    }
    attachment.macText().ifPresent(spec::setMac);
    if (!attachment.interfaceId().isEmpty()) {
      spec.setInterface(attachment.interfaceId());
    }
    if (attachment.addressing().learnsMac()) {
      spec.setLearnMac(true);
    }
    attachment
        .addressing()
        .addresses()
        .forEach(prefix -> spec.addAddresses(prefix.toShortString()));
    attachment.addressing().proxyArp().forEach(prefix -> spec.addProxyArp(prefix.toShortString()));
    for (Subnet subnet : attachment.addressing().subnets()) {
      write(subnet, subnet.prefix().isIpv6() ? spec.getSubnet6Builder() : spec.getSubnetBuilder());
    }
    return spec;
  }

  private static void write(Subnet subnet, SubnetSpec.Builder spec) {
    spec.setPrefix(subnet.prefix().toString());
    subnet.gateway().ifPresent(gateway -> spec.setGateway(gateway.toShortString()));
    subnet
        .dhcp()
        .ifPresent(
            dhcp -> {
              var options = DhcpSpec.newBuilder();
              dhcp.dns().forEach(server -> options.addDns(server.toShortString()));
              dhcp.mtu().ifPresent(options::setMtu);
              if (dhcp.hasEnded()) {
                options.setEnded(true);
              }
              spec.setDhcp(options);
            });
  }
}

package dev.hitless.policy;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The IP addresses behind an attachment. If it has any, only those sources get in, and the edge
 * answers their ARP requests and neighbour solicitations. Each list has IPv4 before IPv6.
 *
 * @param subnets at most one of each version
 * @param proxyArp addresses within those that are somewhere else
 * @param learnsMac whether the edge finds out its hosts' Ethernet addresses, and sends TCP to those
 * @param interfaceId of the one interface that may serve the port, or {@link InterfaceIds#NONE}
 */
public record Addressing(
    List<Prefix> addresses,
    List<Subnet> subnets,
    List<Prefix> proxyArp,
    boolean learnsMac,
    String interfaceId) {
  // Both are limits of weightOf.
  public static final int MAX_PROXY_ARP = 256;
  public static final int MAX_ADDRESSES = 1_024;

  public static final Addressing NONE = new Addressing(List.of(), Optional.empty());

  /** As whom every edge advertises itself to IPv6 hosts: fe80::1. */
  public static final Prefix IPV6_ROUTER = new Prefix(IpVersion.V6, 0xfe80L << 48, 1, 128);

  private static final Prefix LINK_LOCAL = IPV6_ROUTER.withLength(10);

  /** For the other four messages of neighbour discovery, and for probes. */
  private static final int CONSTANT_IPV6_FLOWS = 5;

  public Addressing {
    requireFew("addresses", addresses, MAX_ADDRESSES);
    requireFew("proxyArp addresses", proxyArp, MAX_PROXY_ARP);
    addresses =
        addresses.stream().distinct().sorted(Comparator.comparing(Prefix::version)).toList();
    proxyArp = proxyArp.stream().sorted(Comparator.comparing(Prefix::version)).toList();
    subnets = subnets.stream().sorted(Comparator.comparing(Subnet::prefix)).toList();
    if (addresses.isEmpty()
        && !(proxyArp.isEmpty() && subnets.stream().allMatch(Subnet::endsLeases))) {
      throw new InvalidPolicyException("subnet and proxyArp go with addresses. Give the host's");
    }
    if (!interfaceId.isEmpty()) {
      // The id takes the room of some addresses in the entry that notes them.
      InvalidPolicyException.requireRange(
          "the number of addresses beside an interface",
          weightOf(addresses),
          1,
          MAX_ADDRESSES - Math.ceilDiv(interfaceId.length(), Integer.BYTES));
    }
    if (learnsMac && (addresses.isEmpty() || addresses.getLast().isIpv6())) {
      throw new InvalidPolicyException("learnMac goes with addresses, which must all be IPv4");
    }
    for (Subnet subnet : subnets) {
      if (subnet.leases() && addresses.stream().noneMatch(subnet::hasHost)) {
        throw new InvalidPolicyException(
            "dhcp has nothing to lease. Add a single host's address in %s to the addresses"
                .formatted(subnet.prefix()));
      }
    }
  }

  public Addressing(
      List<Prefix> addresses, List<Subnet> subnets, List<Prefix> proxyArp, boolean learnsMac) {
    this(addresses, subnets, proxyArp, learnsMac, InterfaceIds.NONE);
  }

  public Addressing(List<Prefix> addresses, Optional<Subnet> subnet) {
    this(addresses, subnet.stream().toList(), List.of(), false);
  }

  public static Addressing of(Prefix... addresses) {
    return new Addressing(List.of(addresses), Optional.empty());
  }

  private static void requireFew(String name, List<Prefix> prefixes, int most) {
    int weight = weightOf(prefixes);
    String how = weight > prefixes.size() ? ", with each of IPv6 counted as four," : "";
    InvalidPolicyException.requireRange("the number of " + name + how, weight, 0, most);
  }

  /** Their number, where one of IPv6 counts as four. */
  public static int weightOf(List<Prefix> prefixes) {
    return prefixes.stream().mapToInt(each -> each.version().bits() / Integer.SIZE).sum();
  }

  /** Whether it names no addresses, so that every source gets in. It may still be ending leases. */
  public boolean isNone() {
    return addresses.isEmpty();
  }

  /** Whether the edge does nothing for its hosts but let them in. */
  public boolean isEmpty() {
    return isNone() && subnets.isEmpty();
  }

  public boolean hasIpv6() {
    return !isNone() && addresses.getLast().isIpv6();
  }

  public List<Prefix> addresses(IpVersion version) {
    return addresses.stream().filter(each -> each.version() == version).toList();
  }

  public Optional<Subnet> subnet(IpVersion version) {
    return subnets.stream().filter(each -> each.prefix().version() == version).findFirst();
  }

  public boolean admits(Prefix source) {
    return isNone() || addresses.stream().anyMatch(prefix -> prefix.contains(source));
  }

  /** The address that DHCP gives out: the first single one in the subnet. */
  public Optional<Prefix> lease(IpVersion version) {
    return subnet(version)
        .filter(Subnet::leases)
        .flatMap(subnet -> addresses.stream().filter(subnet::hasHost).findFirst());
  }

  /** Whether the edge takes its hosts' DHCP, if only to end their leases. */
  public boolean hearsDhcp(IpVersion version) {
    return subnet(version).flatMap(Subnet::dhcp).isPresent();
  }

  /** These are told their neighbours' Ethernet address. */
  public List<Prefix> askers(IpVersion version) {
    return Stream.concat(addresses.stream(), Stream.of(LINK_LOCAL))
        .filter(each -> each.version() == version)
        .distinct()
        .toList();
  }

  /**
   * Questions for these are left to the hosts, who would take an answer for a conflict. A default
   * route is not on the attachment's own segment.
   */
  public List<Prefix> local(IpVersion version) {
    return askers(version).stream().filter(prefix -> prefix.length() > 0).toList();
  }

  /** Questions for these are answered even if they are {@link #local}. */
  public List<Prefix> remote(IpVersion version) {
    Stream<Prefix> gateway =
        subnet(version).flatMap(Subnet::gateway).stream()
            .filter(
                it -> !addresses.contains(it) && local(version).stream().anyMatch(it::overlaps));
    return Stream.of(proxyArp.stream(), gateway, Stream.of(IPV6_ROUTER))
        .flatMap(some -> some)
        .filter(each -> each.version() == version)
        .distinct()
        .toList();
  }

  /** Whether 0.0.0.0, from which a host asks if its address is free, is among them. */
  public boolean includesProbes() {
    return !isNone() && admits(Prefix.ANY.first());
  }

  /** The entries that its attachment takes in a switch's table of attachments. */
  public int flowCount() {
    int dhcp = (int) subnets.stream().filter(each -> each.dhcp().isPresent()).count();
    return isNone()
        ? 1 + dhcp
        : dhcp
            + flowCount(IpVersion.V4)
            + (includesProbes() ? 1 : 0)
            + (learnsMac ? 4 : 0)
            + (hasIpv6() ? flowCount(IpVersion.V6) + CONSTANT_IPV6_FLOWS : 0);
  }

  private int flowCount(IpVersion version) {
    return addresses(version).size()
        + askers(version).size()
        + local(version).size()
        + remote(version).size();
  }

  /** Its form in the ledger and on a switch, which must never change. */
  public long[] toWords() {
    return AddressingWords.write(this);
  }

  /** Only writing it again shows whether the words were exactly its own. */
  public static Addressing fromWords(long[] words) {
    return words.length == 0 ? NONE : AddressingWords.read(words);
  }

  @Override
  public String toString() {
    return addresses.stream().map(Prefix::toString).collect(Collectors.joining(","))
        + subnets.stream().map(known -> " " + known).collect(Collectors.joining());
  }
}

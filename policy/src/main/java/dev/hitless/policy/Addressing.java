package dev.hitless.policy;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The IP addresses behind an attachment. If it has any, only those sources get in, and the edge
 * answers their ARP requests.
 *
 * @param proxyArp addresses within those that are somewhere else
 * @param learnsMac whether the edge finds out its hosts' Ethernet addresses, and sends TCP to those
 */
public record Addressing(
    List<Prefix> addresses, Optional<Subnet> subnet, List<Prefix> proxyArp, boolean learnsMac) {
  public static final int MAX_PROXY_ARP = 256;
  public static final int MAX_ADDRESSES = 1_024;
  public static final Addressing NONE = new Addressing(List.of(), Optional.empty());

  // Each stored word is kind:24 length:8 value:32.
  private static final int ADDRESS = 1;
  private static final int SUBNET = 2;
  private static final int GATEWAY = 3;
  private static final int DHCP = 4;
  private static final int DNS = 5;
  private static final int MTU = 6;
  private static final int PROXY_ARP = 7;
  private static final int LEARNS_MAC = 8;
  private static final int KIND_SHIFT = 40;

  public Addressing {
    InvalidPolicyException.requireRange(
        "the number of addresses", addresses.size(), 0, MAX_ADDRESSES);
    addresses = addresses.stream().distinct().toList();
    InvalidPolicyException.requireRange(
        "the number of proxyArp addresses", proxyArp.size(), 0, MAX_PROXY_ARP);
    proxyArp = List.copyOf(proxyArp);
    if ((subnet.isPresent() || !proxyArp.isEmpty()) && addresses.isEmpty()) {
      throw new InvalidPolicyException("subnet and proxyArp go with addresses. Give the host's");
    }
    if (learnsMac && addresses.isEmpty()) {
      throw new InvalidPolicyException("learnMac goes with addresses. Give the host's");
    }
    if (subnet.flatMap(Subnet::dhcp).isPresent() && firstHost(addresses, subnet.get()).isEmpty()) {
      throw new InvalidPolicyException(
          "dhcp has nothing to lease. Add a single host's address in %s to the addresses"
              .formatted(subnet.get().prefix()));
    }
  }

  public Addressing(List<Prefix> addresses, Optional<Subnet> subnet) {
    this(addresses, subnet, List.of(), false);
  }

  public static Addressing of(Prefix... addresses) {
    return new Addressing(List.of(addresses), Optional.empty());
  }

  public boolean isNone() {
    return addresses.isEmpty();
  }

  public boolean admits(int source) {
    return isNone() || addresses.stream().anyMatch(prefix -> prefix.contains(source));
  }

  /** The address that DHCP gives out: the first single one in the subnet. */
  public OptionalInt lease() {
    return subnet.flatMap(Subnet::dhcp).isPresent()
        ? firstHost(addresses, subnet.get())
        : OptionalInt.empty();
  }

  public static OptionalInt firstHost(List<Prefix> addresses, Subnet subnet) {
    return addresses.stream()
        .filter(Prefix::isSingle)
        .mapToInt(Prefix::address)
        .filter(subnet::hasHost)
        .findFirst();
  }

  /**
   * ARP for these is left to the hosts, who would take an answer for a conflict. A default route is
   * not on the attachment's own segment.
   */
  public List<Prefix> local() {
    return addresses.stream().filter(prefix -> prefix.length() > 0).toList();
  }

  /** ARP for these is answered even if they are {@link #local}. */
  public List<Prefix> remote() {
    Stream<Prefix> gateway =
        subnet.stream()
            .flatMap(
                known ->
                    known.gateway().stream().mapToObj(address -> new Prefix(address, Integer.SIZE)))
            .filter(it -> !addresses.contains(it) && local().stream().anyMatch(it::overlaps));
    return Stream.concat(proxyArp.stream(), gateway).distinct().toList();
  }

  /** Whether 0.0.0.0, from which a host asks if its address is free, is among them. */
  public boolean includesProbes() {
    return !isNone() && admits(0);
  }

  /** The entries that its attachment takes in a switch's table of attachments. */
  public int flowCount() {
    return isNone()
        ? 1
        : 2 * addresses.size()
            + local().size()
            + remote().size()
            + (includesProbes() ? 1 : 0)
            + (learnsMac ? 4 : 0)
            + (lease().isPresent() ? 1 : 0);
  }

  /** Its form in the ledger and on a switch, which must never change. */
  public long[] toWords() {
    LongStream.Builder words = LongStream.builder();
    addresses.forEach(prefix -> words.add(word(ADDRESS, prefix)));
    if (subnet.isPresent()) {
      words.add(word(SUBNET, subnet.get().prefix()));
      subnet.get().gateway().ifPresent(gateway -> words.add(word(GATEWAY, gateway)));
    }
    subnet
        .flatMap(Subnet::dhcp)
        .ifPresent(
            dhcp -> {
              words.add(word(DHCP, 0));
              dhcp.dns().forEach(server -> words.add(word(DNS, server)));
              dhcp.mtu().ifPresent(mtu -> words.add(word(MTU, mtu)));
            });
    proxyArp.forEach(prefix -> words.add(word(PROXY_ARP, prefix)));
    if (learnsMac) {
      words.add(word(LEARNS_MAC, 0));
    }
    return words.build().toArray();
  }

  /** Only writing it again shows whether the words were exactly its own. */
  public static Addressing fromWords(long[] words) {
    if (words.length == 0) {
      return NONE;
    }
    Optional<Subnet.Dhcp> dhcp =
        values(words, DHCP)
            .mapToObj(
                _ ->
                    new Subnet.Dhcp(
                        values(words, DNS).boxed().toList(), values(words, MTU).findFirst()))
            .findFirst();
    return new Addressing(
        prefixes(words, ADDRESS).toList(),
        prefixes(words, SUBNET)
            .findFirst()
            .map(prefix -> new Subnet(prefix, values(words, GATEWAY).findFirst(), dhcp)),
        prefixes(words, PROXY_ARP).toList(),
        values(words, LEARNS_MAC).findAny().isPresent());
  }

  private static long word(int kind, Prefix prefix) {
    return word(kind, prefix.address()) | (long) prefix.length() << Integer.SIZE;
  }

  private static long word(int kind, int value) {
    return (long) kind << KIND_SHIFT | Integer.toUnsignedLong(value);
  }

  private static LongStream ofKind(long[] words, int kind) {
    return Arrays.stream(words).filter(word -> word >>> KIND_SHIFT == kind);
  }

  private static IntStream values(long[] words, int kind) {
    return ofKind(words, kind).mapToInt(word -> (int) word);
  }

  private static Stream<Prefix> prefixes(long[] words, int kind) {
    return ofKind(words, kind)
        .mapToObj(word -> new Prefix((int) word, (int) (word >>> Integer.SIZE) & 0xff));
  }

  @Override
  public String toString() {
    return addresses.stream().map(Prefix::toString).collect(Collectors.joining(","))
        + subnet.map(known -> " " + known).orElse("");
  }
}

package dev.hitless.policy;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.LongStream;

/**
 * The stored form of an {@link Addressing}. Each word is kind:24 length:8 value:32. IPv6 has kinds
 * of its own, and four words for each prefix.
 */
final class AddressingWords {
  private static final int ADDRESS = 1;
  private static final int SUBNET = 2;
  private static final int GATEWAY = 3;
  private static final int DHCP = 4;
  private static final int DNS = 5;
  private static final int MTU = 6;
  private static final int PROXY_ARP = 7;
  private static final int LEARNS_MAC = 8;
  private static final int ENDED_DHCP = 9;

  /** Four letters, of which the last may be zeros. */
  private static final int INTERFACE_ID = 10;

  /** Is added to a kind. */
  private static final int OF_IPV6 = 0x100;

  private static final int KIND_SHIFT = 40;

  private AddressingWords() {}

  static long[] write(Addressing addressing) {
    LongStream.Builder words = LongStream.builder();
    addressing.addresses().forEach(prefix -> add(words, ADDRESS, prefix));
    addressing.subnets().forEach(subnet -> add(words, subnet));
    addressing.proxyArp().forEach(prefix -> add(words, PROXY_ARP, prefix));
    if (addressing.learnsMac()) {
      words.add(word(LEARNS_MAC, IpVersion.V4, 0));
    }
    byte[] id = addressing.interfaceId().getBytes(StandardCharsets.US_ASCII);
    var letters =
        ByteBuffer.wrap(Arrays.copyOf(id, Math.ceilDiv(id.length, Integer.BYTES) * Integer.BYTES));
    while (letters.hasRemaining()) {
      words.add(word(INTERFACE_ID, IpVersion.V4, letters.getInt()));
    }
    return words.build().toArray();
  }

  private static void add(LongStream.Builder words, Subnet subnet) {
    IpVersion version = subnet.prefix().version();
    add(words, SUBNET, subnet.prefix());
    subnet.gateway().ifPresent(gateway -> add(words, GATEWAY, gateway));
    subnet
        .dhcp()
        .ifPresent(
            dhcp -> {
              words.add(word(dhcp.hasEnded() ? ENDED_DHCP : DHCP, version, 0));
              dhcp.dns().forEach(server -> add(words, DNS, server));
              dhcp.mtu().ifPresent(mtu -> words.add(word(MTU, version, mtu)));
            });
  }

  private static void add(LongStream.Builder words, int kind, Prefix prefix) {
    long length = isOneAddress(kind) ? 0 : prefix.length();
    LongStream.of(prefix.high() >>> 32, prefix.high(), prefix.low() >>> 32, prefix.low())
        .limit(prefix.version().bits() / Integer.SIZE)
        .forEach(part -> words.add(word(kind, prefix.version(), (int) part) | length << 32));
  }

  /** These have no length. */
  private static boolean isOneAddress(int kind) {
    return kind == GATEWAY || kind == DNS;
  }

  private static long word(int kind, IpVersion version, int value) {
    return (long) (version == IpVersion.V6 ? kind + OF_IPV6 : kind) << KIND_SHIFT
        | Integer.toUnsignedLong(value);
  }

  static boolean hasIpv6(long[] words) {
    return ofKind(words, ADDRESS, IpVersion.V6).length > 0;
  }

  static Addressing read(long[] words) {
    var addresses = new ArrayList<Prefix>();
    var subnets = new ArrayList<Subnet>();
    var proxyArp = new ArrayList<Prefix>();
    for (IpVersion version : IpVersion.values()) {
      addresses.addAll(prefixes(words, ADDRESS, version));
      proxyArp.addAll(prefixes(words, PROXY_ARP, version));
      List<Prefix> subnet = prefixes(words, SUBNET, version);
      if (!subnet.isEmpty()) {
        subnets.add(
            new Subnet(
                subnet.getFirst(),
                prefixes(words, GATEWAY, version).stream().findFirst(),
                dhcp(words, version)));
      }
    }
    return new Addressing(
        addresses,
        subnets,
        proxyArp,
        ofKind(words, LEARNS_MAC, IpVersion.V4).length > 0,
        interfaceId(words));
  }

  private static String interfaceId(long[] words) {
    if (words[words.length - 1] >>> KIND_SHIFT != INTERFACE_ID) {
      return InterfaceIds.NONE;
    }
    long[] own = ofKind(words, INTERFACE_ID, IpVersion.V4);
    ByteBuffer letters = ByteBuffer.allocate(own.length * Integer.BYTES);
    Arrays.stream(own).forEach(word -> letters.putInt((int) word));
    return InterfaceIds.requireAny(new String(letters.array(), StandardCharsets.US_ASCII).trim());
  }

  private static Optional<Subnet.Dhcp> dhcp(long[] words, IpVersion version) {
    if (ofKind(words, ENDED_DHCP, version).length > 0) {
      return Optional.of(Subnet.Dhcp.ENDED);
    } else if (ofKind(words, DHCP, version).length == 0) {
      return Optional.empty();
    }
    OptionalInt mtu =
        Arrays.stream(ofKind(words, MTU, version)).mapToInt(word -> (int) word).findFirst();
    return Optional.of(new Subnet.Dhcp(prefixes(words, DNS, version), mtu));
  }

  private static long[] ofKind(long[] words, int kind, IpVersion version) {
    long[] found = new long[words.length];
    int count = 0;
    for (long word : words) {
      if ((word ^ word(kind, version, 0)) >>> KIND_SHIFT == 0) {
        found[count++] = word;
      }
    }
    return Arrays.copyOf(found, count);
  }

  private static List<Prefix> prefixes(long[] words, int kind, IpVersion version) {
    long[] own = ofKind(words, kind, version);
    int each = version.bits() / Integer.SIZE;
    var prefixes = new ArrayList<Prefix>();
    for (int at = 0; at + each <= own.length; at += each) {
      ByteBuffer address = ByteBuffer.allocate(2 * Long.BYTES);
      Arrays.stream(own, at, at + each).forEach(word -> address.putInt((int) word));
      int length = isOneAddress(kind) ? version.bits() : (int) (own[at] >>> 32) & 0xff;
      prefixes.add(new Prefix(version, address.getLong(0), address.getLong(Long.BYTES), length));
    }
    return prefixes;
  }
}

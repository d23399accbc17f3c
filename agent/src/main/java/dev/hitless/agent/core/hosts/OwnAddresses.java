package dev.hitless.agent.core.hosts;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The addresses that hosts have been told to make for themselves. A host goes on sending from one
 * that its attachment has lost, until it is told not to (RFC 9096).
 */
final class OwnAddresses {
  /**
   * Short, since a new agent knows no former prefix. A host still uses an address that is no longer
   * preferred, if it has no other.
   */
  static final int PREFERRED_SECONDS = 3 * DhcpServer.RENEWAL_SECONDS;

  static final int MAX_PER_HOST = 4;

  /** By an attachment's place, each address with the time until which it may be preferred. */
  private final Map<Integer, SequencedMap<Prefix, Long>> offered = new HashMap<>();

  /** The one that its host would make, if that is among the attachment's. */
  static Optional<Prefix> of(Attachment at) {
    return at.addressing()
        .subnet(IpVersion.V6)
        .filter(subnet -> subnet.prefix().length() == Long.SIZE)
        .map(
            subnet ->
                new Prefix(
                    IpVersion.V6, subnet.prefix().high(), interfaceIdOf(at.mac()), 2 * Long.SIZE))
        .filter(at.addressing().addresses()::contains);
  }

  void onAdvertised(Attachment at, long nowMs) {
    of(at)
        .ifPresent(
            address -> {
              var own = offered.computeIfAbsent(at.place(), _ -> new LinkedHashMap<>());
              own.putLast(address, nowMs + PREFERRED_SECONDS * 1_000L);
              if (own.size() > MAX_PER_HOST) {
                own.pollFirstEntry();
              }
            });
  }

  /** Those that its host may still prefer, and that the edge drops. */
  List<Prefix> lostBy(Attachment at) {
    Map<Prefix, Long> own = offered.get(at.place());
    return own == null
        ? List.of()
        : own.keySet().stream()
            .filter(
                address ->
                    at.addressing().addresses(IpVersion.V6).stream()
                        .noneMatch(each -> each.contains(address)))
            .toList();
  }

  void forgetLapsed(long nowMs) {
    offered.values().forEach(own -> own.values().removeIf(until -> until <= nowMs));
    offered.values().removeIf(Map::isEmpty);
  }

  boolean isEmpty() {
    return offered.isEmpty();
  }

  /** The half of its address that a host makes from its Ethernet address (RFC 4291). */
  private static long interfaceIdOf(long mac) {
    return (mac >>> 24 << 40 | 0xfffeL << 24 | mac & 0xff_ffff) ^ 2L << 56;
  }
}

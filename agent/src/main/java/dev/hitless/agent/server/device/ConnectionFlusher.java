package dev.hitless.agent.server.device;

import dev.hitless.agent.core.tables.StaleConnections;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.ConnectionKey;
import dev.hitless.openflow.frame.Ipv6Address;
import dev.hitless.policy.Prefix;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes Open vSwitch forget connections by prefix. Its own message takes no prefix, so the zone is
 * listed first.
 *
 * <p>In user space, Open vSwitch 3.1 aborts when it is to delete an entry of ICMPv6. So there each
 * pattern for IPv6 names another protocol. See
 * journal/bugs/forgetting-a-ping-aborted-the-switch.md.
 */
record ConnectionFlusher(ZoneLimits tracker, boolean isInKernel, SwitchClient client) {
  /**
   * Open vSwitch finds a whole tuple at once, and walks the zone for any other pattern. If
   * connections without ports are at more addresses than this, all of their protocols in the zone
   * are forgotten, since the walks would stall the whole switch.
   */
  private static final int MAX_WALKS = 128;

  /** A walk that deletes many entries passes over some, so the zone is then listed again. */
  private static final int MAX_ROUNDS = 6;

  private static final Ipv6Address ANY = new Ipv6Address(0, 0);

  /** All others are listed by their numbers. */
  private static final Map<String, Integer> PROTOCOLS =
      Map.of(
          "icmp", Field.IP_PROTO_ICMP,
          "igmp", 2,
          "tcp", Field.IP_PROTO_TCP,
          "udp", Field.IP_PROTO_UDP,
          "dccp", 33,
          "icmpv6", Field.IP_PROTO_ICMPV6,
          "sctp", Field.IP_PROTO_SCTP,
          "udplite", 136);

  private static final Pattern LISTED =
      Pattern.compile(
          "(?m)^([^,\\n]+),orig=\\(src=([^,]+),dst=([^,)]+)"
              + "(?:,sport=(\\d+),dport=(\\d+)|,id=(\\d+),type=(\\d+),code=(\\d+))?");

  /** The patterns that match one connection. */
  private record Found(int protocol, ConnectionKey byAddress, Optional<ConnectionKey> exact) {}

  CompletableFuture<Void> forget(StaleConnections stale) {
    return forget(stale, MAX_ROUNDS);
  }

  private CompletableFuture<Void> forget(StaleConnections stale, int rounds) {
    return CompletableFuture.supplyAsync(() -> findAll(stale), Thread::startVirtualThread)
        .thenCompose(
            found -> {
              List<ConnectionKey> walks = walksFor(found);
              List<ConnectionKey> all =
                  Stream.concat(found.stream().flatMap(each -> each.exact.stream()), walks.stream())
                      .toList();
              CompletableFuture<Void> sent =
                  Device.all(all, each -> client.flushMatching(stale.zone(), each));
              return walks.isEmpty() || rounds == 1
                  ? sent
                  : sent.thenCompose(_ -> forget(stale, rounds - 1));
            });
  }

  private List<Found> findAll(StaleConnections stale) {
    return LISTED.matcher(list(stale.zone())).results().flatMap(line -> find(stale, line)).toList();
  }

  private static List<ConnectionKey> walksFor(List<Found> found) {
    List<Found> inexact = found.stream().filter(each -> each.exact.isEmpty()).toList();
    List<ConnectionKey> byAddress = inexact.stream().map(Found::byAddress).distinct().toList();
    return byAddress.size() <= MAX_WALKS
        ? byAddress
        : inexact.stream()
            .map(Found::protocol)
            .filter(protocol -> protocol != 0 && protocol != Field.IP_PROTO_ICMPV6)
            .distinct()
            .map(protocol -> new ConnectionKey(false, ANY, ANY, protocol, 0, 0))
            .toList();
  }

  private String list(int zone) {
    try (var control = new JsonRpc(tracker.controlSocket())) {
      return control.call("dpctl/dump-conntrack", tracker.datapath(), "zone=" + zone).getAsString();
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private Stream<Found> find(StaleConnections stale, MatchResult line) {
    Prefix opener = addressOf(line.group(2));
    Prefix other = addressOf(line.group(3));
    boolean isIpv6 = opener.isIpv6();
    Ipv6Address source = StaleConnections.bitsOf(opener);
    Ipv6Address target = StaleConnections.bitsOf(other);
    int protocol = protocolOf(line.group(1));
    boolean mayAbort = isIpv6 && !isInKernel;
    if (mayAbort && (protocol == 0 || protocol == Field.IP_PROTO_ICMPV6)) {
      return Stream.empty();
    }
    int only = mayAbort ? protocol : 0;
    ConnectionKey byAddress;
    // No host has the address of all zeros, which would match every connection.
    if (stale.hasEndAt(opener) && !source.equals(ANY)) {
      byAddress = new ConnectionKey(isIpv6, source, ANY, only, 0, 0);
    } else if (stale.hasEndAt(other) && !target.equals(ANY)) {
      byAddress = new ConnectionKey(isIpv6, ANY, target, only, 0, 0);
    } else {
      return Stream.empty();
    }
    boolean isIcmp = line.group(6) != null;
    int first = number(line, isIcmp ? 6 : 4);
    int second = isIcmp ? number(line, 7) << Byte.SIZE | number(line, 8) : number(line, 5);
    boolean isWhole =
        protocol != 0
            && !source.equals(ANY)
            && !target.equals(ANY)
            && (isIcmp || (first != 0 && second != 0));
    var exact = new ConnectionKey(isIpv6, source, target, protocol, first, second);
    return Stream.of(new Found(protocol, byAddress, Optional.of(exact).filter(_ -> isWhole)));
  }

  /** 0 if the name is unknown. */
  private static int protocolOf(String name) {
    return name.matches("[0-9]{1,3}") ? Integer.parseInt(name) : PROTOCOLS.getOrDefault(name, 0);
  }

  /** 0 if the line has none. */
  private static int number(MatchResult line, int group) {
    return line.group(group) instanceof String digits ? Integer.parseInt(digits) : 0;
  }

  /** Open vSwitch writes the end of some IPv6 addresses with dots. */
  private static Prefix addressOf(String text) {
    int lastColon = text.lastIndexOf(':');
    if (lastColon < 0 || !text.contains(".")) {
      return Prefix.parse(text);
    }
    int end = Prefix.parse(text.substring(lastColon + 1)).address();
    return Prefix.parse(
        "%s:%x:%x".formatted(text.substring(0, lastColon), end >>> Short.SIZE, end & 0xffff));
  }
}

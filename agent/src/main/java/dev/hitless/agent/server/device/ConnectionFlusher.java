package dev.hitless.agent.server.device;

import dev.hitless.agent.core.tables.StaleConnections;
import dev.hitless.policy.Prefix;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes Open vSwitch forget connections by prefix, though its own command takes none. */
record ConnectionFlusher(ZoneLimits tracker) {
  /** Open vSwitch walks the whole zone for an address, and finds a whole tuple at once. */
  private static final int MAX_WALKS = 16;

  private static final String DUMP = "dpctl/dump-conntrack";
  private static final String FLUSH = "dpctl/flush-conntrack";
  private static final Pattern LISTED =
      Pattern.compile(
          "(?m)^([^,\\n]+),orig=\\(src=([^,]+),dst=([^,)]+)(?:,sport=(\\d+),dport=(\\d+))?");

  /** The two tuples are as the command takes them. Only TCP and UDP have a narrower one. */
  private record Found(String byAddress, String narrowest) {}

  CompletableFuture<Void> forget(StaleConnections stale) {
    return CompletableFuture.runAsync(() -> forgetNow(stale), Thread::startVirtualThread);
  }

  private void forgetNow(StaleConnections stale) {
    String zone = "zone=" + stale.zone();
    try (var control = new JsonRpc(tracker.controlSocket())) {
      String listing = control.call(DUMP, tracker.datapath(), zone).getAsString();
      for (String tuple : tuplesFor(stale, listing)) {
        control.send(FLUSH, tracker.datapath(), zone, tuple);
        // It refuses the tuple of a connection that has just expired.
        if (control.receive(FLUSH).isEmpty() && !tuple.contains(",")) {
          throw new IOException("Open vSwitch refused %s for %s".formatted(FLUSH, tuple));
        }
      }
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private static List<String> tuplesFor(StaleConnections stale, String listing) {
    List<Found> found = LISTED.matcher(listing).results().flatMap(it -> find(stale, it)).toList();
    List<String> byAddress = found.stream().map(Found::byAddress).distinct().toList();
    return byAddress.size() <= MAX_WALKS
        ? byAddress
        : found.stream().map(Found::narrowest).distinct().toList();
  }

  private static Stream<Found> find(StaleConnections stale, MatchResult line) {
    boolean isOpener = stale.hasEndAt(addressOf(line.group(2)));
    if (!isOpener && !stale.hasEndAt(addressOf(line.group(3)))) {
      return Stream.empty();
    }
    String field = line.group(2).contains(":") ? "ct_ipv6_" : "ct_nw_";
    String source = field + "src=" + line.group(2);
    String target = field + "dst=" + line.group(3);
    String byAddress = isOpener ? source : target;
    String exact = "%s,%s,ct_nw_proto=%d,ct_tp_src=%s,ct_tp_dst=%s";
    return Stream.of(
        new Found(
            byAddress,
            switch (line.group(1)) {
              case "tcp" -> exact.formatted(source, target, 6, line.group(4), line.group(5));
              case "udp" -> exact.formatted(source, target, 17, line.group(4), line.group(5));
              default -> byAddress;
            }));
  }

  /** Open vSwitch writes the end of some IPv6 addresses with dots, which no policy may. */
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

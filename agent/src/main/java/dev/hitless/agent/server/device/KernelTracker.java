package dev.hitless.agent.server.device;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enlarges what Linux's tracker shares among all zones: the store of fragments, which 60 a second
 * fill by default, and the table of connections, which eight tenants do. See
 * journal/bugs/kernel-shares-its-fragment-store.md.
 */
record KernelTracker(Path settings) {
  static final KernelTracker OF_THIS_MACHINE = new KernelTracker(Path.of("/proc/sys/net"));

  private static final Logger log = LoggerFactory.getLogger(KernelTracker.class);
  private static final long LEAST_BYTES = 256 << 20;
  private static final long MOST_SECONDS = 5;

  /** Linux makes its buckets by the machine's memory. On a server this gives room for 96 zones. */
  private static final long CONNECTIONS_PER_BUCKET = 12;

  private interface Wanted {
    long inPlaceOf(long now) throws IOException;
  }

  void widen() {
    Path buckets = settings.resolve("netfilter/nf_conntrack_buckets");
    change(
        settings.resolve("netfilter/nf_conntrack_max"),
        most -> most == 0 ? most : Math.max(most, CONNECTIONS_PER_BUCKET * read(buckets)));
    widenStores();
  }

  /** The table is the whole machine's, but each network namespace has its own stores. */
  void widenStoresIn(NetworkNamespace namespace) {
    if (!namespace.run(this::widenStores)) {
      log.warn(
          "some tenants' fragments can stop those of the others, since the agent may not enter {}."
              + " Run it in Open vSwitch's network namespace",
          namespace.file());
    }
  }

  private void widenStores() {
    for (String size :
        List.of("ipv4/ipfrag_high_thresh", "netfilter/nf_conntrack_frag6_high_thresh")) {
      change(settings.resolve(size), bytes -> Math.max(bytes, LEAST_BYTES));
    }
    for (String time : List.of("ipv4/ipfrag_time", "netfilter/nf_conntrack_frag6_timeout")) {
      change(settings.resolve(time), seconds -> Math.min(seconds, MOST_SECONDS));
    }
  }

  private static long read(Path setting) throws IOException {
    try (var reader = Files.newBufferedReader(setting)) {
      return Long.parseLong(reader.readLine());
    }
  }

  private static void change(Path setting, Wanted wanted) {
    try {
      long now = read(setting);
      long next = wanted.inPlaceOf(now);
      if (next != now) {
        Files.writeString(setting, Long.toString(next));
      }
    } catch (IOException | NumberFormatException e) {
      log.warn(
          "some tenants' fragments or connections can stop those of the others, since {} can't be set: {}",
          setting,
          e.toString());
    }
  }
}

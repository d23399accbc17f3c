package dev.hitless.agent.server.device;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Linux holds the fragments of all zones' incomplete datagrams in one store, which 60 a second fill
 * by default. This makes it take 20,000. See journal/kernel-shares-its-fragment-store.md.
 */
record KernelFragmentStore(Path settings) {
  static final KernelFragmentStore OF_THIS_MACHINE =
      new KernelFragmentStore(Path.of("/proc/sys/net"));

  private static final Logger log = LoggerFactory.getLogger(KernelFragmentStore.class);
  private static final long LEAST_BYTES = 256 << 20;
  private static final long MOST_SECONDS = 5;

  void widen() {
    for (String size :
        List.of("ipv4/ipfrag_high_thresh", "netfilter/nf_conntrack_frag6_high_thresh")) {
      change(settings.resolve(size), bytes -> Math.max(bytes, LEAST_BYTES));
    }
    for (String time : List.of("ipv4/ipfrag_time", "netfilter/nf_conntrack_frag6_timeout")) {
      change(settings.resolve(time), seconds -> Math.min(seconds, MOST_SECONDS));
    }
  }

  private static void change(Path setting, LongUnaryOperator wanted) {
    try (var reader = Files.newBufferedReader(setting)) {
      long now = Long.parseLong(reader.readLine());
      if (wanted.applyAsLong(now) != now) {
        Files.writeString(setting, Long.toString(wanted.applyAsLong(now)));
      }
    } catch (IOException | NumberFormatException e) {
      log.warn(
          "a few lone IP fragments of one tenant can stop those of the others, since {} can't be set: {}",
          setting,
          e.toString());
    }
  }
}

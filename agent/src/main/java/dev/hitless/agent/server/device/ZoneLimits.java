package dev.hitless.agent.server.device;

import dev.hitless.openflow.flow.OpenFlowError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Keeps any one tenant from filling Open vSwitch's table of connections. */
record ZoneLimits(Path controlSocket, String datapath) {
  /** An eighth of what Linux tracks by default on a server. */
  private static final int MAX_CONNECTIONS = 32_768;

  /** The kernel takes them in one message of bounded size. */
  static final int ZONES_PER_CALL = 1_000;

  /** The least that Open vSwitch allows. Its default is 1,200 bytes. */
  private static final String SHORTEST_FRAGMENT = "400";

  CompletableFuture<Void> set(List<Integer> zones) {
    return zones.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(
            () ->
                zones.stream().gather(Gatherers.windowFixed(ZONES_PER_CALL)).forEach(this::setNow),
            Thread::startVirtualThread);
  }

  private void setNow(List<Integer> zones) {
    Stream<String> limits =
        zones.stream().map(zone -> "zone=%d,limit=%d".formatted(zone, MAX_CONNECTIONS));
    try (var control = new JsonRpc(controlSocket)) {
      control.send("dpctl/ct-set-limits", Stream.concat(Stream.of(datapath), limits).toArray());
      OpenFlowError.NO_TRACKER.unless(control.receive("dpctl/ct-set-limits").isPresent());
      // In user space, shorter fragments would never be reassembled. The kernel refuses this.
      for (String version : List.of("v4", "v6")) {
        control.send("dpctl/ipf-set-min-frag", datapath, version, SHORTEST_FRAGMENT);
        var _ = control.receive("dpctl/ipf-set-min-frag");
      }
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }
}

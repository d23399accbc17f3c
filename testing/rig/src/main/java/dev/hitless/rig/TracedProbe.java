package dev.hitless.rig;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.frame.Trace;
import dev.hitless.openflow.plane.Feed;
import dev.hitless.openflow.plane.PlaneClient;
import dev.hitless.openflow.plane.PlaneListener;
import dev.hitless.policy.Port;
import io.netty.channel.EventLoopGroup;
import java.util.HashMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A frame through built-in switches, which report every hop and how it ended. */
final class TracedProbe implements PlaneListener {
  private static final int PATIENCE_SECONDS = 10;

  private final CompletableFuture<Trace> ended = new CompletableFuture<>();
  private final Probe probe;
  private final Probe.Part part;

  TracedProbe(Probe probe, Probe.Part part) {
    this.probe = probe;
    this.part = part;
  }

  Trace send(LabFile lab, Port entry) {
    String id = entry.switchId().value();
    EventLoopGroup loops = Endpoint.newLoops(1, "probe");
    try {
      listenEverywhere(loops, lab, id).send(id, entry.number(), probe.toFrame(part));
      return ended.orTimeout(PATIENCE_SECONDS, SECONDS).join();
    } catch (CompletionException _) {
      throw new CommandFailure(Exit.DROPPED, "Lost: a switch on its path is paused or down.");
    } finally {
      loops.shutdownGracefully(0, 1, SECONDS);
    }
  }

  @Override
  public void onTrace(Trace trace) {
    if (trace.probeId() == probe.id()) {
      ended.complete(trace);
    }
  }

  /** The process where the frame ends is the one that reports it. Gives the entry's process. */
  private PlaneClient listenEverywhere(EventLoopGroup loops, LabFile lab, String entry) {
    var processes = new HashMap<String, CompletableFuture<Optional<PlaneClient>>>();
    Optional<PlaneClient> entering = Optional.empty();
    for (LabFile.Switch each : lab.switches()) {
      CompletableFuture<Optional<PlaneClient>> process =
          processes.computeIfAbsent(each.frames(), address -> listen(loops, address));
      entering = each.id().equals(entry) ? process.join() : entering;
    }
    processes.values().forEach(CompletableFuture::join);
    return entering.orElseThrow(() -> CommandFailure.notSent(entry + " isn't running in this lab"));
  }

  private CompletableFuture<Optional<PlaneClient>> listen(EventLoopGroup loops, String address) {
    return PlaneClient.connect(loops, Endpoint.parse(address), this)
        .thenCompose(
            plane -> plane.subscribe(Set.of(Feed.TRACES)).thenApply(_ -> Optional.of(plane)))
        .orTimeout(PATIENCE_SECONDS, SECONDS)
        .exceptionally(_ -> Optional.empty());
  }
}

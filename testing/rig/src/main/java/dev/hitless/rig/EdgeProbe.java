package dev.hitless.rig;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.dataplane.Tap;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.frame.Trace;
import dev.hitless.openflow.plane.PlaneListener;
import dev.hitless.policy.Port;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A frame through switches that report no hops, so that only its arrival can be seen. */
final class EdgeProbe implements PlaneListener {
  static final int PATIENCE_SECONDS = 3;

  private final CompletableFuture<Optional<Trace>> arrival = new CompletableFuture<>();
  private final Probe probe;
  private final Probe.Part part;

  EdgeProbe(Probe probe, Probe.Part part) {
    this.probe = probe;
    this.part = part;
  }

  /** Empty if it arrives nowhere in time. */
  Optional<Trace> send(LabFile lab, Port entry) {
    String id = entry.switchId().value();
    List<Integer> ports =
        lab.switches().stream()
            .filter(each -> each.id().equals(id))
            .flatMap(each -> each.edgePorts().stream())
            .toList();
    if (!ports.contains(entry.number())) {
      throw CommandFailure.notSent("in this lab, " + id + " has only the edge ports " + ports);
    }
    try (Tap tap = Dataplane.named(lab.dataplane()).tap(lab, this)) {
      tap.awaitListeningUnlessOff(lab.switches().stream().map(LabFile.Switch::id).toList());
      tap.send(id, entry.number(), probe.toFrame(part));
      return arrival.completeOnTimeout(Optional.empty(), PATIENCE_SECONDS, SECONDS).join();
    }
  }

  @Override
  public void onTrace(Trace trace) {
    if (trace.probeId() == probe.id()) {
      arrival.complete(Optional.of(trace));
    }
  }
}

package dev.hitless.lab.dataplane;

import dev.hitless.checker.model.Fabric.Port;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.frame.FrameFate;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.frame.Trace;
import dev.hitless.openflow.frame.WallClock;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.openflow.plane.PlaneListener;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Plays the hosts at every edge port of Open vSwitches, and sees only the probes that arrive. */
final class OvsTap implements Tap {
  private final Map<Port, Plug> plugs = new HashMap<>();
  private final PlaneListener listener;

  OvsTap(LabFile lab, PlaneListener listener) {
    this.listener = listener;
    for (LabFile.Switch one : lab.switches()) {
      Path folder = ((Endpoint.Unix) Endpoint.parse(one.frames())).path();
      for (int number : one.edgePorts()) {
        var port = new Port(one.id(), number);
        plugs.put(port, new Plug(PrivateOvs.port(folder, number), frame -> arrived(port, frame)));
      }
    }
  }

  @Override
  public boolean send(String switchId, int port, byte[] frame) {
    return plug(switchId, port) instanceof Plug plug && plug.send(frame);
  }

  @Nullable Plug plug(String switchId, int port) {
    return plugs.get(new Port(switchId, port));
  }

  @Override
  public void awaitListening(Collection<String> switchIds) {
    await(switchIds, Plug::isConnected);
  }

  @Override
  public void awaitListeningUnlessOff(Collection<String> switchIds) {
    await(switchIds, Plug::hasDialled);
  }

  private void await(Collection<String> switchIds, Predicate<Plug> isReady) {
    Waiting.require(
        Duration.ofMinutes(2),
        () ->
            plugs.entrySet().stream()
                .filter(each -> switchIds.contains(each.getKey().switchId()))
                .allMatch(each -> isReady.test(each.getValue())),
        () -> "not every edge port of " + switchIds + " can be reached");
  }

  @Override
  public void close() {
    plugs.values().forEach(Plug::close);
  }

  private void arrived(Port port, byte[] frame) {
    long now = WallClock.nanos();
    Probe.idOf(frame)
        .ifPresent(
            id ->
                listener.onTrace(
                    new Trace(
                        id,
                        List.of(),
                        FrameFate.LEFT,
                        port.switchId(),
                        port.number(),
                        0,
                        now,
                        frame)));
  }
}

package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.hub.core.Hub;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.ChannelStart;
import dev.hitless.wire.agent.Order;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One start of a hub. */
final class HubProcess implements Hub.Outside {
  /** As in the server. */
  private static final long MAX_SILENCE_MS = 2_000;

  private record Link(HubStream.End end, Consumer<Order> agent) {}

  private record Trunk(HubStream.End end, ControllerNode controller, TrunkEnd farEnd) {}

  private final Cluster cluster;
  private final Host host;
  private final Hub core = new Hub(this);
  private final Map<Long, Link> links = new LinkedHashMap<>();
  private final Map<Long, Trunk> trunks = new LinkedHashMap<>();
  private long lastStream;
  private boolean alive = true;

  HubProcess(Cluster cluster, Host host) {
    this.cluster = cluster;
    this.host = host;
    cluster.engine().note(host, () -> "starts");
    cluster.engine().repeat(() -> 100 * MILLISECOND, () -> alive, this::tick);
  }

  HubStream.Party asParty(BooleanSupplier isBlocked) {
    return new HubStream.Party(host, () -> alive, this::isRunning, isBlocked);
  }

  private boolean isRunning() {
    return alive && !host.paused().isOn();
  }

  void die() {
    cluster.engine().note(host, () -> "ends");
    alive = false;
    links.values().forEach(link -> link.end().close());
    trunks.values().forEach(trunk -> trunk.end().close());
  }

  /** Returns what takes the agent's steps, here. */
  Consumer<Carried> accept(HubStream.End end, SwitchId claimed, Consumer<Order> agent) {
    long id = ++lastStream;
    links.put(id, new Link(end, agent));
    end.whenLost(
        () -> {
          links.remove(id);
          core.onLinkEnded(id);
        });
    core.onLinkOpened(id, ChannelStart.newBuilder().setSwitch(claimed.value()).build());
    return step -> core.fromAgent(id, step);
  }

  private void tick() {
    if (!isRunning()) {
      return;
    }
    long nowMs = cluster.engine().nowMicros() / MILLISECOND;
    for (ControllerNode controller : cluster.controllers()) {
      if (trunks.values().stream()
          .noneMatch(trunk -> trunk.controller() == controller && isHeard(trunk, nowMs))) {
        controller.process().ifPresent(this::dial);
      }
    }
    core.onHeard(
        trunks.entrySet().stream()
            .filter(each -> isHeard(each.getValue(), nowMs))
            .map(each -> new Hub.Heard(each.getKey(), "", true))
            .toList());
  }

  private static boolean isHeard(Trunk trunk, long nowMs) {
    return nowMs - trunk.end().heardMs() < MAX_SILENCE_MS;
  }

  private void dial(ControllerProcess controller) {
    var far =
        new HubStream.Party(
            controller.node().host(), controller::isAlive, controller::isRunning, () -> false);
    if (HubStream.canOpen(cluster, asParty(() -> false), far)) {
      long id = ++lastStream;
      var stream = new HubStream(cluster, asParty(() -> false), far);
      var farEnd =
          new TrunkEnd(
              cluster, controller, stream.listener, order -> core.fromController(id, order));
      trunks.put(id, new Trunk(stream.dialler, controller.node(), farEnd));
      stream.dialler.whenLost(
          () -> {
            trunks.remove(id);
            core.onTrunkEnded(id);
          });
      core.onTrunkOpened(id, controller.node().id().value());
    }
  }

  @Override
  public void toAgent(long id, Order order) {
    Link link = Objects.requireNonNull(links.get(id));
    link.end().send(() -> link.agent().accept(order));
  }

  @Override
  public void toController(long id, Carried step) {
    Trunk trunk = Objects.requireNonNull(trunks.get(id));
    trunk.end().send(() -> trunk.farEnd().take(step));
  }

  @Override
  public void endTrunk(long id) {
    Objects.requireNonNull(trunks.remove(id)).end().close();
  }
}

package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.HubChannels;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.OfferedController;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/** One agent's streams to the hubs, and its channels in them. */
final class HubLinks implements HubChannels.Outside {
  private record Link(HubNode hub, HubStream.End end, Trouble stalled, Consumer<Carried> farEnd) {}

  private record Channel(ControllerNode controller, Exchange exchange) {}

  private final Cluster cluster;
  private final Engine engine;
  private final AgentProcess agent;
  private final SwitchId claimed;
  private final Map<Long, Link> links = new LinkedHashMap<>();
  private final Map<Long, Channel> channels = new HashMap<>();

  /** For the agent, which must not be called from within {@link #core}. */
  private final Queue<Event> news = new ArrayDeque<>();

  private HubChannels core = new HubChannels(this::nextNumber, this);
  private long lastNumber;

  HubLinks(Cluster cluster, AgentProcess agent, SwitchId claimed) {
    this.cluster = cluster;
    this.agent = agent;
    this.claimed = claimed;
    engine = cluster.engine();
  }

  private long nextNumber() {
    return ++lastNumber;
  }

  void tick() {
    for (HubNode hub : cluster.hubs()) {
      if (links.values().stream().noneMatch(link -> link.hub() == hub)) {
        hub.process().ifPresent(process -> dial(hub, process));
      }
    }
    check();
  }

  private void dial(HubNode hub, HubProcess process) {
    Host own = agent.site().host();
    var stalled = new Trouble(engine);
    var near =
        new HubStream.Party(
            own,
            agent::isAlive,
            () -> agent.isRunning() && !own.paused().isOn(),
            () -> stalled.isOn() || isCut(far -> cluster.network().cut(far, own)));
    HubStream.Party far = process.asParty(() -> isCut(other -> cluster.network().cut(own, other)));
    if (HubStream.canOpen(cluster, near, far)) {
      long id = nextNumber();
      var stream = new HubStream(cluster, near, far);
      links.put(
          id,
          new Link(
              hub,
              stream.dialler,
              stalled,
              process.accept(stream.listener, claimed, order -> take(id, order))));
      stream.dialler.whenLost(
          () -> {
            links.remove(id);
            core.onLinkEnded(id);
            check();
          });
    }
  }

  /** A switch that a fault has cut from all controllers is cut from the hubs too. */
  private boolean isCut(Function<Host, Trouble> way) {
    return cluster.controllers().stream().allMatch(each -> way.apply(each.host()).isOn());
  }

  private void take(long link, Order order) {
    Carried step = order.getCarried();
    if (order.hasHubOffer()) {
      core.onOffer(
          link,
          order.getHubOffer().getControllersList().stream()
              .map(OfferedController::getName)
              .toList(),
          nowMs());
    } else if (core.take(link, step, nowMs())) {
      Orders orders = HubStream.parse(Orders.parser(), step);
      Order asSent = cluster.carriedOrders().get((int) orders.getReceiptsBefore());
      Objects.requireNonNull(channels.get(step.getChannel())).exchange().onDelivered(asSent);
      // The judges know an order by its identity.
      agent.receive(
          step.getChannel(), orders.getOrders(0).equals(asSent) ? asSent : orders.getOrders(0));
      return;
    } else if (step.hasContent()) {
      engine.reach(RarePath.ORDER_OF_AN_ENDED_CHANNEL);
    }
    check();
  }

  private void check() {
    core.check(
        links.entrySet().stream()
            .map(each -> new HubChannels.Heard(each.getKey(), each.getValue().end().heardMs()))
            .toList(),
        nowMs());
    while (!news.isEmpty()) {
      agent.deliver(news.remove(), engine.nowMicros());
    }
  }

  void report(long number, Report report, long decidedMicros) {
    Channel channel = channels.get(number);
    if (channel != null) {
      channel
          .exchange()
          .report(
              channel.controller(),
              report,
              decidedMicros,
              () -> core.send(number, report.toByteString()));
    }
  }

  void end(long number) {
    core.end(number);
  }

  /** What one hub sends is held up for that long. */
  void stallOne(long micros) {
    if (!links.isEmpty()) {
      engine.networkDice().oneOf(List.copyOf(links.values())).stalled().lastFor(micros);
    }
  }

  void closeAll() {
    links.values().forEach(link -> link.end().close());
    links.clear();
    channels.clear();
    news.clear();
    core = new HubChannels(this::nextNumber, this);
  }

  private long nowMs() {
    return engine.nowMicros() / MILLISECOND;
  }

  @Override
  public void send(long id, Carried step) {
    Link link = Objects.requireNonNull(links.get(id));
    link.end().send(() -> link.farEnd().accept(step));
  }

  @Override
  public void onOpened(long number, String controller, long link) {
    engine.note(
        agent,
        () ->
            "opens channel %d to %s through %s"
                .formatted(number, controller, Objects.requireNonNull(links.get(link)).hub()));
    channels.put(
        number,
        new Channel(
            cluster.controller(new ControllerId(controller)), new Exchange(cluster, agent)));
    news.add(new Event.StreamOpened(number, controller));
  }

  @Override
  public void onEnded(long number) {
    channels.remove(number);
    news.add(new Event.StreamEnded(number));
  }
}

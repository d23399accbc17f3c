package dev.hitless.simulation.cluster;

import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.core.identity.HallCheck;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.HubOffer;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** A controller's end of a hub's stream, in which each channel is a stream to its core. */
final class TrunkEnd {
  private final Cluster cluster;
  private final ControllerProcess controller;
  private final HubStream.End end;
  private final Consumer<Order> hub;
  private final Map<Long, StreamId> channels = new LinkedHashMap<>();

  TrunkEnd(Cluster cluster, ControllerProcess controller, HubStream.End end, Consumer<Order> hub) {
    this.cluster = cluster;
    this.controller = controller;
    this.end = end;
    this.hub = hub;
    end.whenLost(() -> List.copyOf(channels.keySet()).forEach(this::lose));
    send(Order.newBuilder().setHubOffer(HubOffer.getDefaultInstance()).build());
  }

  void take(Carried step) {
    StreamId id = channels.get(step.getChannel());
    if (step.hasStart()) {
      SwitchNode site = cluster.site(new SwitchId(step.getStart().getSwitch()));
      channels.put(step.getChannel(), controller.accept(new Channel(step.getChannel(), site)));
    } else if (id != null && step.hasContent()) {
      controller.deliver(
          new Event.AgentSaid(
              id, HallCheck.stamp(HubStream.parse(Report.parser(), step), Cluster.HALL)));
    } else if (id != null) {
      lose(step.getChannel());
    }
  }

  private void lose(long channel) {
    StreamId id = Objects.requireNonNull(channels.remove(channel));
    controller.forget(id);
    controller.deliver(new Event.AgentLost(id));
  }

  private void send(Order order) {
    end.send(() -> hub.accept(order));
  }

  private final class Channel implements AgentLine {
    private final long number;
    private final SwitchNode site;

    Channel(long number, SwitchNode site) {
      this.number = number;
      this.site = site;
    }

    @Override
    public void order(Order order) {
      // No simulated agent has receipts, so that field is free to say which order this was.
      var orders =
          Orders.newBuilder().addOrders(order).setReceiptsBefore(cluster.carriedOrders().size());
      cluster.carriedOrders().add(order);
      Carried step = ChannelSteps.content(number, orders.build().toByteString());
      Exchange.send(
          cluster, controller.node(), site, order, () -> send(ChannelSteps.asOrder(step)));
    }

    @Override
    public void closeAtController() {
      controller.forget(Objects.requireNonNull(channels.remove(number)));
      send(ChannelSteps.asOrder(ChannelSteps.end(number)));
    }
  }
}

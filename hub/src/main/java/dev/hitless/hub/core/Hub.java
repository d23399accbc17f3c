package dev.hitless.hub.core;

import dev.hitless.protocol.ChannelSteps;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.ChannelStart;
import dev.hitless.wire.agent.HubOffer;
import dev.hitless.wire.agent.Order;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Joins the channels in the agents' streams, its <i>links</i>, to those in its streams to the
 * controllers, its <i>trunks</i>. It reads no order, keeps none, and never moves a channel: one
 * ends with its link or its trunk, and only the agent opens another. So a channel keeps all that a
 * direct stream promises, and the fence and rule 11 are still the agent's. Confined to one thread.
 */
public final class Hub {
  /** As many as an agent may have controllers. */
  private static final int MAX_CHANNELS_PER_LINK = 64;

  /** Each sends in order on that very stream, or ends the stream. None may call the hub back. */
  public interface Outside {
    void toAgent(long link, Order order);

    void toController(long trunk, Carried step);

    void endTrunk(long trunk);
  }

  /**
   * A trunk whose controller is obeyed, and has lately been heard.
   *
   * @param isCurrent whether it would have told of a revocation by now
   */
  public record Heard(long trunk, String certificate, boolean isCurrent) {}

  private record Link(long id, ChannelStart agent, Map<Long, Channel> channels) {}

  private record Channel(Link link, long numberInLink, Trunk trunk, long numberInTrunk) {}

  private static final class Trunk {
    final long id;
    final String controller;
    final Map<Long, Channel> channels = new LinkedHashMap<>();

    /** Absent until the controller has shown that it knows of hubs. */
    @Nullable List<String> unrevoked;

    Trunk(long id, String controller) {
      this.id = id;
      this.controller = controller;
    }
  }

  private final Outside outside;
  private final Map<Long, Link> links = new LinkedHashMap<>();
  private final Map<Long, Trunk> trunks = new LinkedHashMap<>();
  private List<Heard> heard = List.of();
  private HubOffer offer = HubOffer.getDefaultInstance();
  private long lastNumber;

  public Hub(Outside outside) {
    this.outside = outside;
  }

  /**
   * @param agent what its certificate and its connection say
   */
  public void onLinkOpened(long link, ChannelStart agent) {
    links.put(link, new Link(link, agent, new LinkedHashMap<>()));
    tellOffer(link);
  }

  public void onLinkEnded(long id) {
    Link link = links.remove(id);
    if (link != null) {
      List.copyOf(link.channels().values()).forEach(this::endAtController);
    }
  }

  /** It supersedes any other to that controller. */
  public void onTrunkOpened(long id, String controller) {
    trunkTo(controller)
        .ifPresent(
            old -> {
              outside.endTrunk(old.id);
              onTrunkEnded(old.id);
            });
    trunks.put(id, new Trunk(id, controller));
  }

  public void onTrunkEnded(long id) {
    Trunk trunk = trunks.remove(id);
    if (trunk != null) {
      // First, so that the agents open their next channels elsewhere.
      renewOffer();
      List.copyOf(trunk.channels.values()).forEach(channel -> endAtAgent(channel, ""));
    }
  }

  /** All of them, a few times a second. */
  public void onHeard(List<Heard> now) {
    heard = now;
    renewOffer();
  }

  public void fromAgent(long id, Carried step) {
    Link link = links.get(id);
    Channel channel = link == null ? null : link.channels().get(step.getChannel());
    if (channel != null && step.hasContent()) {
      outside.toController(
          channel.trunk().id, ChannelSteps.content(channel.numberInTrunk(), step.getContent()));
    } else if (channel != null) {
      endAtController(channel);
    } else if (link != null && step.hasStart()) {
      open(link, step.getChannel(), step.getStart().getController());
    }
  }

  public void fromController(long id, Order order) {
    Trunk trunk = trunks.get(id);
    if (trunk == null) {
      return;
    }
    Carried step = order.getCarried();
    Channel channel = trunk.channels.get(step.getChannel());
    if (order.hasHubOffer()) {
      trunk.unrevoked = order.getHubOffer().getUnrevokedList();
      renewOffer();
    } else if (channel != null && step.hasContent()) {
      tell(channel.link(), ChannelSteps.content(channel.numberInLink(), step.getContent()));
    } else if (channel != null) {
      endAtAgent(channel, step.getEnd().getRefusal());
    }
  }

  private void open(Link link, long number, String controller) {
    Optional<Trunk> trunk = trunkTo(controller).filter(each -> each.unrevoked != null);
    if (trunk.isEmpty() || link.channels().size() >= MAX_CHANNELS_PER_LINK) {
      tell(link, ChannelSteps.end(number));
      return;
    }
    var channel = new Channel(link, number, trunk.get(), ++lastNumber);
    link.channels().put(number, channel);
    trunk.get().channels.put(lastNumber, channel);
    outside.toController(trunk.get().id, ChannelSteps.start(lastNumber, link.agent()));
  }

  private void endAtController(Channel channel) {
    forget(channel);
    outside.toController(channel.trunk().id, ChannelSteps.end(channel.numberInTrunk()));
  }

  private void endAtAgent(Channel channel, String refusal) {
    forget(channel);
    tell(channel.link(), ChannelSteps.refusal(channel.numberInLink(), refusal));
  }

  private static void forget(Channel channel) {
    channel.link().channels().remove(channel.numberInLink());
    channel.trunk().channels.remove(channel.numberInTrunk());
  }

  private Optional<Trunk> trunkTo(String controller) {
    return trunks.values().stream()
        .filter(trunk -> trunk.controller.equals(controller))
        .findFirst();
  }

  /** It vouches for a hub's certificate only while every controller that would know does. */
  private void renewOffer() {
    var next = HubOffer.newBuilder();
    var unrevoked = new ArrayList<List<String>>();
    for (Heard each : heard) {
      Trunk trunk = trunks.get(each.trunk());
      if (trunk != null && trunk.unrevoked != null) {
        next.addControllersBuilder().setName(trunk.controller).setCertificate(each.certificate());
        if (each.isCurrent()) {
          unrevoked.add(trunk.unrevoked);
        }
      }
    }
    unrevoked.stream()
        .limit(1)
        .flatMap(List::stream)
        .filter(serial -> unrevoked.stream().allMatch(list -> list.contains(serial)))
        .forEach(next::addUnrevoked);
    if (!next.build().equals(offer)) {
      offer = next.build();
      links.keySet().forEach(this::tellOffer);
    }
  }

  private void tellOffer(long link) {
    outside.toAgent(link, Order.newBuilder().setHubOffer(offer).build());
  }

  private void tell(Link link, Carried step) {
    outside.toAgent(link.id(), ChannelSteps.asOrder(step));
  }
}

package dev.hitless.agent.core;

import com.google.protobuf.ByteString;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.ChannelStart;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Keeps an agent's one channel to each controller, through whichever hub of its hall works. To the
 * {@link Agent} a channel is a stream like any other. One that moves is ended first, and nothing
 * that comes on it later is taken, so an order that has waited in a hub passes no later write (rule
 * 11). Confined to one thread.
 */
public final class HubChannels {
  /** How often {@link #check} is to be called. */
  public static final long CHECK_PERIOD_MS = 500;

  /** Both hubs stop offering a controller that pauses, and one of them does so first. */
  private static final long WITHDRAWAL_GRACE_MS = 500;

  private static final long MIN_OPENING_GAP_MS = 200;
  private static final long REFUSED_GAP_MS = 2_000;
  private static final int MAX_CONTROLLERS = 64;

  /** What it has done. None of these may call it back. */
  public interface Outside {
    void send(long link, Carried step);

    void onOpened(long channel, String controller, long link);

    void onEnded(long channel);
  }

  /** A stream to a hub that is obeyed, and when that last brought anything. */
  public record Heard(long link, long atMs) {}

  private static final class Channel {
    final long number;
    final long link;
    long withdrawnMs = Long.MAX_VALUE;

    Channel(long number, long link) {
      this.number = number;
      this.link = link;
    }
  }

  private final LongSupplier numbers;
  private final Outside outside;
  private final Map<Long, List<String>> offers = new LinkedHashMap<>();
  private final Map<String, Channel> byController = new LinkedHashMap<>();
  private final Map<String, Long> nextOpeningMs = new HashMap<>();

  /**
   * @param numbers never gives one twice
   */
  public HubChannels(LongSupplier numbers, Outside outside) {
    this.numbers = numbers;
    this.outside = outside;
  }

  /** The hub can open channels to these controllers, and to no others. Call {@link #check} next. */
  public void onOffer(long link, List<String> controllers, long nowMs) {
    offers.put(link, controllers.stream().limit(MAX_CONTROLLERS).toList());
    byController.forEach(
        (controller, channel) -> {
          if (channel.link == link) {
            channel.withdrawnMs =
                controllers.contains(controller)
                    ? Long.MAX_VALUE
                    : Math.min(channel.withdrawnMs, nowMs);
          }
        });
  }

  /** Call {@link #check} next. */
  public void onLinkEnded(long link) {
    offers.remove(link);
    controllersOf(channel -> channel.link == link).forEach(this::drop);
  }

  /** Returns whether the step is content for the agent. If it is not, call {@link #check} next. */
  public boolean take(long link, Carried step, long nowMs) {
    Optional<String> controller =
        controllerOf(step.getChannel()).filter(each -> linkOf(each) == link);
    if (controller.isPresent() && step.hasEnd()) {
      drop(controller.get());
      if (!step.getEnd().getRefusal().isEmpty()) {
        nextOpeningMs.put(controller.get(), nowMs + REFUSED_GAP_MS);
      }
    }
    return controller.isPresent() && step.hasContent();
  }

  /** Does nothing if that channel has ended. */
  public void send(long channel, ByteString reports) {
    controllerOf(channel)
        .ifPresent(
            controller -> outside.send(linkOf(controller), ChannelSteps.content(channel, reports)));
  }

  /** Another is opened at a later check. */
  public void end(long channel) {
    controllerOf(channel)
        .ifPresent(
            controller -> {
              outside.send(linkOf(controller), ChannelSteps.end(channel));
              drop(controller);
            });
  }

  /**
   * Opens the channels that are missing, and moves those whose hub has failed while another works.
   */
  public void check(List<Heard> hubs, long nowMs) {
    nextOpeningMs.values().removeIf(timeMs -> timeMs <= nowMs);
    List<Heard> latestFirst =
        hubs.stream().sorted(Comparator.comparingLong(Heard::atMs).reversed()).toList();
    for (Heard hub : latestFirst) {
      for (String controller : offers.getOrDefault(hub.link(), List.of())) {
        Channel channel = byController.get(controller);
        if (!nextOpeningMs.containsKey(controller)
            && (channel == null || isBetter(hub, channel, hubs, nowMs))) {
          if (channel != null) {
            end(channel.number);
          }
          open(controller, hub.link(), nowMs);
        }
      }
    }
  }

  /**
   * Hubs are compared with each other and not with the clock, so a stall of this agent blames
   * neither.
   */
  private static boolean isBetter(Heard other, Channel channel, List<Heard> hubs, long nowMs) {
    if (other.link() == channel.link) {
      return false;
    }
    Optional<Heard> own = hubs.stream().filter(hub -> hub.link() == channel.link).findFirst();
    if (own.isEmpty()) {
      return true;
    }
    long leadMs = other.atMs() - own.get().atMs();
    return leadMs > RelayChoice.MAX_SILENCE_MS
        || (leadMs >= -RelayChoice.MAX_SILENCE_MS
            && channel.withdrawnMs <= nowMs - WITHDRAWAL_GRACE_MS);
  }

  private void open(String controller, long link, long nowMs) {
    var channel = new Channel(numbers.getAsLong(), link);
    byController.put(controller, channel);
    nextOpeningMs.put(controller, nowMs + MIN_OPENING_GAP_MS);
    outside.send(
        link,
        ChannelSteps.start(
            channel.number, ChannelStart.newBuilder().setController(controller).build()));
    outside.onOpened(channel.number, controller, link);
  }

  private void drop(String controller) {
    outside.onEnded(Objects.requireNonNull(byController.remove(controller)).number);
  }

  private long linkOf(String controller) {
    return Objects.requireNonNull(byController.get(controller)).link;
  }

  private Optional<String> controllerOf(long channel) {
    for (Map.Entry<String, Channel> each : byController.entrySet()) {
      if (each.getValue().number == channel) {
        return Optional.of(each.getKey());
      }
    }
    return Optional.empty();
  }

  private List<String> controllersOf(Predicate<Channel> test) {
    return byController.entrySet().stream()
        .filter(each -> test.test(each.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}

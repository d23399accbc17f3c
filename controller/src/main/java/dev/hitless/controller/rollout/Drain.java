package dev.hitless.controller.rollout;

import dev.hitless.controller.reach.Surroundings;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import java.util.Collection;
import java.util.List;

/**
 * Evidence that no packet of a version is still on its way: a round of barriers over its switches
 * for each hop that a packet may have left. A switch that can't be reached is not waited for, or
 * one dead switch would stop the collection of every tenant that crosses it.
 */
final class Drain {
  private static final int MOST_HOPS = 5;

  private final Surroundings around;
  private final List<SwitchId> switches;
  private final Runnable onNews;
  private int roundsLeft;
  private int awaited;

  Drain(Surroundings around, Collection<SwitchId> switches, Runnable onNews) {
    this.around = around;
    this.switches = List.copyOf(switches);
    this.onNews = onNews;
    roundsLeft = Math.min(switches.size(), MOST_HOPS);
  }

  /** Starts the next round if the last is over. True once all are. */
  boolean advance() {
    for (; awaited == 0 && roundsLeft > 0; roundsLeft--) {
      switches.stream().filter(around.switches()::reaches).forEach(this::sendBarrier);
    }
    return awaited == 0;
  }

  private void sendBarrier(SwitchId id) {
    awaited++;
    around
        .switches()
        .send(
            id,
            Order.newBuilder().setEcho(Echo.getDefaultInstance()),
            _ -> {
              if (--awaited == 0) {
                onNews.run();
              }
            });
  }
}

package dev.hitless.controller.core.event;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The time as the core was last told it, and the effects that its parts have asked for. */
public final class Outbox {
  private static final int EFFECTS_PER_SPILL = 64;

  private final CoreCounters counters = new CoreCounters();
  private List<Effect> effects = new ArrayList<>();
  private @Nullable Consumer<List<Effect>> early;
  private long nowMs;

  public long nowMs() {
    return nowMs;
  }

  public void advanceTo(long timeMs) {
    nowMs = timeMs;
  }

  public void emit(Effect effect) {
    effects.add(effect);
    if (effects.size() >= EFFECTS_PER_SPILL) {
      spill();
    }
  }

  /** Null makes all effects wait for {@link #drain} again. */
  public void spillTo(@Nullable Consumer<List<Effect>> taker) {
    early = taker;
  }

  /** Hands over the effects so far, if somebody takes them early. */
  public void spill() {
    if (early != null && !effects.isEmpty()) {
      early.accept(drain());
    }
  }

  public List<Effect> drain() {
    List<Effect> drained = effects;
    effects = new ArrayList<>();
    return drained;
  }

  public void count(CoreCounters.Name name) {
    counters.add(name, 1);
  }

  public void count(CoreCounters.Name name, long amount) {
    counters.add(name, amount);
  }

  public CoreCounters counters() {
    return counters;
  }
}

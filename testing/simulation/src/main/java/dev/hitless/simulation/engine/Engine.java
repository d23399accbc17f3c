package dev.hitless.simulation.engine;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Runs steps in the order of simulated time, and holds what every part of a run shares. */
public final class Engine {
  public static final long MILLISECOND = 1_000;
  public static final long SECOND = 1_000 * MILLISECOND;

  /** Far more than a healthy run takes. */
  private static final long MAX_STEPS = 10_000_000;

  private record Step(long dueMicros, long sequence, Runnable action) implements Comparable<Step> {
    @Override
    public int compareTo(Step other) {
      int order = Long.compare(dueMicros, other.dueMicros);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Step> steps = new PriorityQueue<>();
  private final Coverage coverage;
  private final Dice dice;
  private final Dice workloadDice;
  private final Dice faultDice;
  private final Dice networkDice;
  private final Timeline timeline;
  private long nowMicros;
  private long scheduled;

  public Engine(long seed, Timeline timeline) {
    this(seed, timeline, new Coverage());
  }

  public Engine(long seed, Timeline timeline, Coverage coverage) {
    this.coverage = coverage;
    this.dice = new Dice(seed);
    workloadDice = new Dice(dice.anyLong());
    faultDice = new Dice(dice.anyLong());
    networkDice = new Dice(dice.anyLong());
    this.timeline = timeline;
  }

  public long nowMicros() {
    return nowMicros;
  }

  /** For the scenario and the trials. */
  public Dice dice() {
    return dice;
  }

  /** For what operators and hosts do. */
  public Dice workloadDice() {
    return workloadDice;
  }

  public Dice faultDice() {
    return faultDice;
  }

  /**
   * For delays, losses and retries. Only these are rolled for each message, so a core that sends
   * one more message draws no other workload or faults.
   */
  public Dice networkDice() {
    return networkDice;
  }

  public Coverage coverage() {
    return coverage;
  }

  public void reach(RarePath path) {
    coverage.add(path, 1);
  }

  /** Adds a line to the timeline. The text may not be asked for, so it must not roll the dice. */
  public void note(Object actor, Supplier<String> text) {
    timeline.add(nowMicros, actor, text);
  }

  public void after(long delayMicros, Runnable action) {
    Check.NO_BUSY_LOOP.require(scheduled < MAX_STEPS, () -> "the run does not come to an end");
    steps.add(new Step(nowMicros + delayMicros, scheduled++, action));
  }

  /** Runs the action after each gap, for as long as the condition holds. */
  public void repeat(LongSupplier gapMicros, BooleanSupplier condition, Runnable action) {
    after(
        gapMicros.getAsLong(),
        () -> {
          if (condition.getAsBoolean()) {
            action.run();
            repeat(gapMicros, condition, action);
          }
        });
  }

  public void runFor(long micros) {
    long until = nowMicros + micros;
    while (!steps.isEmpty() && steps.element().dueMicros() <= until) {
      Step step = steps.remove();
      nowMicros = step.dueMicros();
      step.action().run();
    }
    nowMicros = until;
  }

  /** Returns whether the condition came to hold within the limit. */
  public boolean runUntil(BooleanSupplier condition, long limitMicros) {
    long until = nowMicros + limitMicros;
    while (!condition.getAsBoolean()) {
      if (nowMicros >= until) {
        return false;
      }
      runFor(50 * MILLISECOND);
    }
    return true;
  }
}

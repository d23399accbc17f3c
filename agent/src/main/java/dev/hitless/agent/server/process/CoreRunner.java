package dev.hitless.agent.server.process;

import dev.hitless.agent.core.Effect;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes a core's steps in order. Most run on the thread of its streams and its switch, which spares
 * each order two wake-ups. One that may be long runs on a worker, so that signs of life and the
 * thread's other agents go on. Confined to the agent's loop. See
 * journal/decisions/one-thread-for-an-agent.md.
 */
final class CoreRunner {
  private record Step(
      boolean isLong, Supplier<List<Effect>> decision, CompletableFuture<Void> done) {}

  private final Executor loop;
  private final Executor workers;
  private final BooleanSupplier mayTakeLong;
  private final Consumer<List<Effect>> carryOut;
  private final Queue<Step> waiting = new ArrayDeque<>();
  private boolean isOnWorker;

  /**
   * @param mayTakeLong whether any step may, as the core is now
   */
  CoreRunner(
      Executor loop,
      Executor workers,
      BooleanSupplier mayTakeLong,
      Consumer<List<Effect>> carryOut) {
    this.loop = loop;
    this.workers = workers;
    this.mayTakeLong = mayTakeLong;
    this.carryOut = carryOut;
  }

  /**
   * Completes on the loop, after its effects and before the next step begins. The decision must not
   * throw.
   */
  CompletableFuture<Void> run(boolean isLong, Supplier<List<Effect>> decision) {
    var step = new Step(isLong, decision, new CompletableFuture<>());
    waiting.add(step);
    runWaiting();
    return step.done();
  }

  /** Completes when the loop may look at the core. */
  CompletableFuture<Void> betweenSteps() {
    return isOnWorker ? run(false, List::of) : CompletableFuture.completedFuture(null);
  }

  boolean isOnWorker() {
    return isOnWorker;
  }

  private void runWaiting() {
    while (!isOnWorker && !waiting.isEmpty()) {
      Step step = waiting.remove();
      if (step.isLong() || mayTakeLong.getAsBoolean()) {
        isOnWorker = true;
        CompletableFuture.supplyAsync(step.decision(), workers)
            .thenAcceptAsync(
                effects -> {
                  isOnWorker = false;
                  finish(step, effects);
                  runWaiting();
                },
                loop);
      } else {
        finish(step, step.decision().get());
      }
    }
  }

  private void finish(Step step, List<Effect> effects) {
    carryOut.accept(effects);
    step.done().complete(null);
  }
}

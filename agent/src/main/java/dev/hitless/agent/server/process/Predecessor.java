package dev.hitless.agent.server.process;

import dev.hitless.agent.server.disk.FenceFile;
import dev.hitless.openflow.flow.RoleState;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What a new agent can learn of the one that has its switch, through their data folder. If that
 * can't be read, the takeover reads it again and says what is wrong. Thread-safe.
 */
final class Predecessor {
  /** Time enough to dial the controllers again, to refill a switch, or to hand it to a third. */
  private static final Duration GAP = Duration.ofSeconds(10);

  private final FenceFile fence;
  private final Executor disk;
  private volatile boolean hasHeard;
  private volatile long gapBeganNanos;

  Predecessor(FenceFile fence, Executor disk) {
    this.fence = fence;
    this.disk = disk;
  }

  /** Whether nobody tends the switch, whose last master had that generation. */
  CompletableFuture<Boolean> isGone(long generation) {
    if (generation != RoleState.NO_GENERATION) {
      return CompletableFuture.supplyAsync(() -> hasDied(generation), disk);
    } else if (!hasHeard) {
      return CompletableFuture.completedFuture(true);
    }
    // The switch has restarted, and the agent that it was left to is about to come back.
    gapBeganNanos = System.nanoTime();
    return CompletableFuture.supplyAsync(() -> !runs(), disk);
  }

  /** Whether it runs, and may hear a controller now or did a moment ago. */
  CompletableFuture<Boolean> mayHearAController() {
    return CompletableFuture.supplyAsync(this::runs, disk)
        .thenCompose(
            runs ->
                runs
                    ? fence.hearingSocket().mayHearAController().thenApply(this::orDidLately)
                    : CompletableFuture.completedFuture(false));
  }

  private boolean orDidLately(boolean hears) {
    if (hears) {
      gapBeganNanos = System.nanoTime();
      hasHeard = true;
    }
    return hasHeard && System.nanoTime() - gapBeganNanos < GAP.toNanos();
  }

  private boolean hasDied(long generation) {
    try {
      return fence.isAbandonedAt(generation);
    } catch (IOException unknown) {
      return false;
    }
  }

  /** An agent that left no name holds no lock, and may be long dead. */
  private boolean runs() {
    try {
      return fence.otherAgents().stream().anyMatch(name -> name > 0);
    } catch (IOException unknown) {
      return false;
    }
  }
}

package dev.hitless.agent.server.process;

import dev.hitless.agent.server.disk.FenceFile;
import dev.hitless.openflow.flow.RoleState;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/**
 * What a new agent can learn of the one that has its switch, through their data folder. If that
 * can't be read, the takeover reads it again and says what is wrong. Thread-safe.
 */
final class Predecessor {
  /** What a new agent is to do while it hears no controller. */
  enum Advice {
    TAKE_OVER,
    WAIT,
    /** A third agent has taken the switch meanwhile. */
    LEAVE
  }

  private final FenceFile fence;
  private final Executor disk;

  /** Those to which the switch was left. The fault was this agent's, so no later outage counts. */
  private volatile Set<Long> leftTo = Set.of();

  Predecessor(FenceFile fence, Executor disk) {
    this.fence = fence;
    this.disk = disk;
  }

  /** Whether nobody tends the switch, whose last master had that generation. */
  CompletableFuture<Boolean> isGone(long generation) {
    if (generation != RoleState.NO_GENERATION) {
      return CompletableFuture.supplyAsync(() -> hasDied(generation), disk);
    }
    // The switch has restarted. An agent that it was left to is about to come back.
    return leftTo.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.supplyAsync(() -> running().isEmpty(), disk);
  }

  CompletableFuture<Advice> advise() {
    return CompletableFuture.supplyAsync(this::running, disk).thenCompose(this::adviseBeside);
  }

  private CompletableFuture<Advice> adviseBeside(Set<Long> running) {
    if (running.isEmpty()) {
      return CompletableFuture.completedFuture(Advice.TAKE_OVER);
    } else if (!leftTo.isEmpty()) {
      return CompletableFuture.completedFuture(
          leftTo.containsAll(running) ? Advice.WAIT : Advice.LEAVE);
    }
    return fence
        .hearingSocket()
        .mayHearAController()
        .thenApply(
            hears -> {
              leftTo = hears ? running : Set.of();
              return hears ? Advice.WAIT : Advice.TAKE_OVER;
            });
  }

  private boolean hasDied(long generation) {
    try {
      return fence.isAbandonedAt(generation);
    } catch (IOException unknown) {
      return false;
    }
  }

  /** An agent that left no name holds no lock, and may be long dead. */
  private Set<Long> running() {
    try {
      return fence.otherAgents().stream().filter(name -> name > 0).collect(Collectors.toSet());
    } catch (IOException unknown) {
      return Set.of();
    }
  }
}

package dev.hitless.controller.server.service;

import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.rollout.HeardCommits;
import dev.hitless.controller.server.access.Permission;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.peer.Call;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Tells the core's {@link HeardCommits} of commits ahead of the lines in which they wait, and of
 * those that never get there. Thread-safe.
 */
public final class CommitNotices {
  /** So that a flood which is turned away costs the deciding thread next to nothing. */
  private static final Duration BETWEEN_NOTICES = Duration.ofSeconds(1);

  private final Consumer<Event> core;
  private final Set<String> justNoticed = ConcurrentHashMap.newKeySet();

  public CommitNotices(Consumer<Event> core) {
    this.core = core;
  }

  /** Notices the commit now, and again if that work tells its caller to repeat it. */
  <T> Supplier<T> around(Call call, Supplier<T> work) {
    if (!HeardCommits.mayRemove(call)) {
      return work;
    }
    core.accept(new Event.CommitHeard(call));
    return () -> {
      try {
        return work.get();
      } catch (ProblemException e) {
        if (e.problem().getReason() == Problem.Reason.UNKNOWN) {
          core.accept(new Event.CommitHeard(call));
        }
        throw e;
      }
    };
  }

  /** A commit of that caller has been told to come again, before even its tenant was known. */
  public void onUnread(Principal caller) {
    String token = caller.name();
    if (justNoticed.add(token)) {
      CompletableFuture.delayedExecutor(BETWEEN_NOTICES.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> justNoticed.remove(token));
      core.accept(
          new Event.CommitUnread(token, id -> caller.may(Permission.CHANGE_TENANT, id.value())));
    }
  }
}

package dev.hitless.agent.server.process;

import dev.hitless.agent.core.Agent;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.server.device.Device;
import dev.hitless.agent.server.device.UnfitSwitchException;
import dev.hitless.agent.server.disk.FenceFile;
import dev.hitless.agent.server.metrics.Sample;
import dev.hitless.agent.server.stream.ControllerStreams;
import io.netty.channel.EventLoop;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.SocketException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life of one switch's agent, across connections to the switch. Confined to its loop, but for
 * {@link #state}.
 */
final class AgentLifecycle {
  private static final Logger log = LoggerFactory.getLogger(AgentLifecycle.class);
  private static final long RECONNECT_MS = 100;

  /** A restarted Open vSwitch must be reached before its saved flows are, for some ten seconds. */
  private static final long EAGER_RECONNECT_MS = 2;

  private static final int EAGER_RECONNECTS = 5_000;
  private static final long RETRY_MS = 2_000;
  private static final long LOOK_AGAIN_MS = 1_000;

  enum State {
    STARTING,
    /** For a controller to admit it, or to be heard at all. */
    WAITING,
    SERVING,
    STOPPED,
    DEMOTED,
    FAILED;

    boolean isRunning() {
      return this == STARTING || this == WAITING || this == SERVING;
    }
  }

  private final SharedResources facilities;
  private final EventLoop loop;
  private final TakeoverQueue takeoverQueue;
  private final Runnable onFinished;
  private final Predecessor predecessor;
  private AgentSettings assignment;
  private Agent agent;
  private @Nullable SwitchSession session;

  /** While the switch is off: streams that claim nothing, and only hear of new guards. */
  private @Nullable ControllerStreams listening;

  private boolean hasServed;
  private boolean savesFlows;
  private long servedNanos = System.nanoTime();
  private int eagerReconnects;
  private String complaint = "";
  private String failure = "";

  /** The other agents of this switch that ran when this one failed, once the disk has said. */
  private @Nullable Set<Long> rivals;

  private volatile State state = State.STARTING;

  AgentLifecycle(
      AgentSettings assignment,
      SharedResources facilities,
      TakeoverQueue takeoverQueue,
      Runnable onFinished) {
    this.assignment = assignment.forAnotherAgent();
    this.facilities = facilities;
    this.loop = takeoverQueue.loop();
    this.takeoverQueue = takeoverQueue;
    this.onFinished = onFinished;
    predecessor = new Predecessor(this.assignment.fence(), facilities.disk());
    agent = new Agent(assignment.id());
  }

  State state() {
    return state;
  }

  /** From any thread. Empty unless it serves. */
  CompletableFuture<List<Sample>> sample() {
    CompletableFuture<List<Sample>> none = CompletableFuture.completedFuture(List.of());
    return none.thenComposeAsync(
        _ -> session == null || state != State.SERVING ? none : session.sample(), loop);
  }

  void connect() {
    if (state.isRunning()) {
      Device.connect(loop, assignment.address(), agent.remembered())
          .whenCompleteAsync(this::connected, loop);
    }
  }

  /** As if killed: nothing is finished, and nobody is told. */
  void stop() {
    if (state != State.DEMOTED) {
      state = State.STOPPED;
    }
    if (session != null) {
      session.close();
      session = null;
    }
    stopListening();
    assignment.fence().leave();
  }

  private void connected(Device device, @Nullable Throwable error) {
    if (error != null) {
      missed(Objects.requireNonNullElse(error.getCause(), error));
    } else if (!state.isRunning()) {
      device.close();
    } else {
      complaint = "";
      savesFlows = device.savesFlows();
      stopListening();
      if (isAwayLong()) {
        agent.noteLongAbsence();
      }
      var fresh = new SwitchSession(assignment, facilities, loop, agent, device);
      session = fresh;
      fresh.ended().thenAccept(end -> ended(fresh, end));
      log.info("Connected to switch {}", assignment.id());
      // With nobody to take the switch from, every wait would only leave it untended for longer.
      isUntended(device)
          .whenCompleteAsync(
              (untended, lost) -> {
                if (lost != null || untended) {
                  takeOverAtOnce(fresh);
                } else {
                  fresh.expectPredecessor();
                  succeedWhenReady(fresh);
                  lookAgainSoon(fresh, device);
                }
              },
              loop);
    }
  }

  private CompletableFuture<Boolean> isUntended(Device device) {
    return hasServed
        ? CompletableFuture.completedFuture(true)
        : device.generation().thenCompose(predecessor::isGone);
  }

  private void succeedWhenReady(SwitchSession fresh) {
    var linked = fresh.controllerStreams().connected(facilities.connectWait());
    CompletableFuture.allOf(linked, facilities.warmUp().get())
        .whenCompleteAsync(
            (_, _) -> takeoverQueue.enter(() -> takeOverIfHeard(fresh), fresh::replyCount), loop);
  }

  /** An agent that hears no controller must not oust one that does. */
  private CompletableFuture<Void> takeOverIfHeard(SwitchSession fresh) {
    return fresh
        .controllerStreams()
        .hearsAny()
        .thenComposeAsync(
            hears -> {
              if (hears) {
                return takeOver(fresh);
              }
              predecessor.advise().thenAcceptAsync(advice -> follow(advice, fresh), loop);
              return CompletableFuture.completedFuture(null);
            },
            loop);
  }

  private void follow(Predecessor.Advice advice, SwitchSession fresh) {
    if (!fresh.awaitsItsTurn()) {
      return;
    }
    switch (advice) {
      case TAKE_OVER -> takeoverQueue.enter(() -> takeOver(fresh), fresh::replyCount);
      case WAIT -> {
        state = State.WAITING;
        complain(
            "this agent hears no controller, so it leaves the old one serving. Check --controller and --certificates");
        loop.schedule(() -> succeedWhenReady(fresh), LOOK_AGAIN_MS, TimeUnit.MILLISECONDS);
      }
      case LEAVE -> {
        stop();
        yieldSwitch();
      }
    }
  }

  private void watchPredecessor(SwitchSession fresh, Device device) {
    if (fresh.awaitsItsTurn()) {
      isUntended(device)
          .thenAcceptAsync(
              untended -> {
                if (untended) {
                  takeOverAtOnce(fresh);
                } else {
                  lookAgainSoon(fresh, device);
                }
              },
              loop);
    }
  }

  private void lookAgainSoon(SwitchSession fresh, Device device) {
    loop.schedule(() -> watchPredecessor(fresh, device), LOOK_AGAIN_MS, TimeUnit.MILLISECONDS);
  }

  private void takeOverAtOnce(SwitchSession fresh) {
    takeoverQueue.enterAhead(() -> takeOver(fresh), fresh::replyCount);
  }

  private CompletableFuture<Void> takeOver(SwitchSession fresh) {
    if (!fresh.awaitsItsTurn()) {
      return CompletableFuture.completedFuture(null);
    }
    fresh.whenWaiting(
        () -> {
          state = State.WAITING;
          log.info("Asking the controllers whether this is switch {}", assignment.id());
        });
    fresh.whenServing(
        () -> {
          hasServed = true;
          failure = "";
          rivals = null;
          state = State.SERVING;
          log.info("Serving switch {}", assignment.id());
        });
    return fresh.takeOver();
  }

  /** A bad set-up stops an agent that is starting. One that has served waits for it to be fixed. */
  private void missed(Throwable cause) {
    String why = String.valueOf(cause.getMessage());
    if (cause instanceof UnfitSwitchException && !hasServed) {
      fail(why);
      return;
    }
    complain(why);
    listenForGuards();
    boolean isDown = cause instanceof SocketException || cause instanceof FileNotFoundException;
    if (isDown && eagerReconnects > 0) {
      eagerReconnects--;
      loop.schedule(this::connect, EAGER_RECONNECT_MS, TimeUnit.MILLISECONDS);
    } else {
      reconnectSoon();
    }
  }

  private boolean isAwayLong() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - servedNanos) > Agent.BRIEF_ABSENCE_MS;
  }

  /** After a long absence the switch waits for the guards anyway. */
  private void listenForGuards() {
    if (isAwayLong()) {
      stopListening();
    } else if (listening == null && state.isRunning() && agent.remembered().isPresent()) {
      listening =
          ControllerStreams.open(
              assignment.dialer(facilities, loop),
              assignment.controllers(),
              event -> {
                if (session == null && event instanceof Event.GuardAdded(long revision)) {
                  agent.noteGuard(revision);
                }
                return CompletableFuture.completedFuture(null);
              },
              System::nanoTime);
    }
  }

  private void stopListening() {
    if (listening != null) {
      listening.close();
      listening = null;
    }
  }

  private void complain(String why) {
    if (!why.equals(complaint)) {
      complaint = why;
      log.warn("Waiting for switch {}: {}", assignment.id(), why);
    }
  }

  private void ended(SwitchSession old, SwitchSession.End end) {
    session = null;
    if (state == State.SERVING) {
      servedNanos = System.nanoTime();
    }
    switch (end) {
      case SwitchSession.End.SwitchLost _ -> {
        state = State.STARTING;
        assignment = assignment.with(old.controllerStreams().controllers());
        agent = agent.afterReconnect();
        eagerReconnects = savesFlows && agent.remembered().isPresent() ? EAGER_RECONNECTS : 0;
        reconnectSoon();
      }
      case SwitchSession.End.Replaced _ -> yieldSwitch();
      case SwitchSession.End.Failed(String whatToFix) -> {
        assignment = assignment.with(old.controllerStreams().controllers());
        agent = agent.afterReconnect();
        fail(whatToFix);
      }
    }
  }

  private void reconnectSoon() {
    loop.schedule(this::connect, RECONNECT_MS, TimeUnit.MILLISECONDS);
  }

  /**
   * No supervisor restarts a process that runs on for its other agents, so this one tries again.
   */
  private void fail(String whatToFix) {
    if (!whatToFix.equals(failure)) {
      failure = whatToFix;
      log.error("Can't run switch {}: {}", assignment.id(), whatToFix);
    }
    if (state.isRunning()) {
      state = State.FAILED;
      onFinished.run();
      lookForRivals(false);
    }
  }

  private void lookForRivals(boolean thenRetry) {
    FenceFile fence = assignment.fence();
    facilities
        .disk()
        .execute(
            () -> {
              try {
                Set<Long> others = fence.otherAgents();
                loop.execute(() -> onRivals(others, thenRetry));
              } catch (IOException stillFailing) {
                retryLater();
              }
            });
  }

  /** An agent that has stored no generation has no other way to know of a successor. */
  private void onRivals(Set<Long> others, boolean retry) {
    if (state != State.FAILED) {
      return;
    }
    rivals = Objects.requireNonNullElse(rivals, others);
    if (!rivals.containsAll(others)) {
      yieldSwitch();
    } else if (retry) {
      state = State.STARTING;
      connect();
    } else {
      retryLater();
    }
  }

  private void retryLater() {
    loop.schedule(
        () -> {
          if (state == State.FAILED) {
            lookForRivals(true);
          }
        },
        RETRY_MS,
        TimeUnit.MILLISECONDS);
  }

  private void yieldSwitch() {
    log.info("A newer agent has taken over switch {}", assignment.id());
    state = State.DEMOTED;
    assignment.fence().leave();
    // Frees the tables while the process's other agents go on.
    agent = new Agent(assignment.id());
    onFinished.run();
  }
}

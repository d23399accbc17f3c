package dev.hitless.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.hitless.client.ControllerHealth.State;
import java.net.URI;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The one thread that owns the links and the open calls, and looks at them as it ticks. */
final class Dispatcher {
  static final int TICK_MS = 10;

  private static final int BUSY_FOR_TICKS = 500;
  private static final int MAX_OPEN_CALLS = 100_000;

  /** A longer backlog is looked at less often, or that would leave no time for its answers. */
  private static final int CALLS_PER_TICK = 1_000;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("hitless-client").factory());
  // Callers' continuations may block, and must not hold up the pings.
  private final Executor completions =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("hitless-answer").factory());
  private final List<ControllerChannel> links;
  private final Predicate<URI> takesCalls;
  private final Set<ClientRequest<?>> open = new LinkedHashSet<>();
  private final HedgeBudget budget = new HedgeBudget();
  private final RetryBudget retries = new RetryBudget();
  private final CompletableFuture<Void> contact = new CompletableFuture<>();
  private volatile Counters counters = Counters.NONE;
  private int turn = ThreadLocalRandom.current().nextInt();
  private long idleTicks;
  private long readyLinks;
  private long ticksSinceSweep;
  private boolean closed;

  /** The controllers that take no calls are only asked about the others' certificates. */
  Dispatcher(ClientSettings settings, Predicate<URI> takesCalls) {
    this.takesCalls = takesCalls;
    var revocationCheck = new RevocationCheck();
    links =
        settings.controllers().stream()
            .map(at -> new ControllerChannel(at, settings, this::run, revocationCheck))
            .toList();
    thread.scheduleWithFixedDelay(this::tick, 0, TICK_MS, MILLISECONDS);
  }

  /** Any thread. */
  void submit(ClientRequest<?> clientRequest) {
    if (!run(() -> admit(clientRequest))) {
      clientRequest.result().completeExceptionally(new CallFailure(CallFailure.unknown("closed")));
    }
  }

  private void admit(ClientRequest<?> clientRequest) {
    open.add(clientRequest);
    if (closed || open.size() > MAX_OPEN_CALLS) {
      clientRequest.fail(
          CallFailure.unknown(closed ? "closed" : "this client has too many calls open"));
      return;
    }
    idleTicks = 0;
    turn++;
    budget.earn();
    advance(clientRequest, System.nanoTime());
  }

  /** An exception would cancel the ticks, and with them every other call's retries and time-out. */
  private static void advance(ClientRequest<?> clientRequest, long nowNanos) {
    try {
      clientRequest.advance(nowNanos);
    } catch (RuntimeException e) {
      clientRequest.fail(CallFailure.unknown("the client failed: " + e));
    }
  }

  private void tick() {
    idleTicks = open.isEmpty() ? idleTicks + 1 : 0;
    retries.onTick();
    budget.onTick();
    links.forEach(controllerChannel -> controllerChannel.tick(idleTicks < BUSY_FOR_TICKS));
    if (!contact.isDone() && best(List.of(), null, Optional.empty()).isPresent()) {
      completions.execute(() -> contact.complete(null));
    }
    long readyBefore = readyLinks;
    readyLinks =
        links.stream()
            .filter(controllerChannel -> controllerChannel.health().state() == State.READY)
            .count();
    if (readyLinks == readyBefore && ++ticksSinceSweep * CALLS_PER_TICK < open.size()) {
      return;
    }
    ticksSinceSweep = 0;
    long nowNanos = System.nanoTime();
    for (ClientRequest<?> clientRequest : List.copyOf(open)) {
      if (readyLinks > readyBefore) {
        clientRequest.hurry(nowNanos);
      }
      advance(clientRequest, nowNanos);
    }
  }

  /**
   * The healthiest controller that answers, and of those the tenant's owner, or else the least
   * busy.
   */
  Optional<ControllerChannel> best(
      List<ControllerChannel> excluded,
      @Nullable ControllerChannel disliked,
      Optional<String> tenant) {
    Comparator<ControllerChannel> preference =
        Comparator.<ControllerChannel, State>comparing(
                controllerChannel -> controllerChannel.health().state())
            .thenComparing(controllerChannel -> controllerChannel != disliked)
            .thenComparing(controllerChannel -> !controllerChannel.health().isStalled())
            .thenComparing(controllerChannel -> tenant.filter(controllerChannel::owns).isPresent())
            .thenComparingInt(controllerChannel -> -controllerChannel.unanswered());
    ControllerChannel best = null;
    for (int i = 0; i < links.size(); i++) {
      ControllerChannel controllerChannel = links.get(Math.floorMod(turn + i, links.size()));
      if (controllerChannel.health().state() != State.SILENT
          && controllerChannel.mayHaveToken()
          && takesCalls.test(controllerChannel.address())
          && !excluded.contains(controllerChannel)
          && (best == null || preference.compare(controllerChannel, best) > 0)) {
        best = controllerChannel;
      }
    }
    return Optional.ofNullable(best);
  }

  boolean areRequestIdsKept() {
    return links.stream().anyMatch(ControllerChannel::keepsRequestIds);
  }

  /** Any thread. */
  boolean mayPackCommits() {
    return links.stream().anyMatch(ControllerChannel::readsPackedCommits);
  }

  boolean isOpen(ClientRequest<?> clientRequest) {
    return open.contains(clientRequest);
  }

  void finish(ClientRequest<?> clientRequest, Runnable completion) {
    open.remove(clientRequest);
    completions.execute(completion);
  }

  /** For work that would hold up the pings. */
  Executor worker() {
    return completions;
  }

  HedgeBudget budget() {
    return budget;
  }

  RetryBudget retries() {
    return retries;
  }

  void count(Counters event) {
    counters = counters.plus(event);
  }

  /** Any thread. */
  Counters counters() {
    return counters;
  }

  /** Any thread. */
  CompletableFuture<Void> contact() {
    return contact.copy();
  }

  /** Any thread. */
  CompletableFuture<String> describe() {
    return CompletableFuture.supplyAsync(this::describeLinks, thread);
  }

  String describeLinks() {
    return links.stream()
        .map(controllerChannel -> "\n  " + controllerChannel)
        .collect(Collectors.joining());
  }

  /** Any thread. */
  void close() {
    run(
        () -> {
          closed = true;
          List.copyOf(open)
              .forEach(clientRequest -> clientRequest.fail(CallFailure.unknown("closed")));
          links.forEach(ControllerChannel::close);
          thread.shutdown();
        });
  }

  private boolean run(Runnable task) {
    try {
      thread.execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }
}

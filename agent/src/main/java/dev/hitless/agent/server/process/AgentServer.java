package dev.hitless.agent.server.process;

import com.google.common.base.Suppliers;
import dev.hitless.agent.server.disk.WriteLog;
import dev.hitless.agent.server.metrics.Sample;
import dev.hitless.agent.server.stream.ConnectWait;
import dev.hitless.agent.server.stream.HandshakeQueue;
import dev.hitless.agent.server.stream.HostResolver;
import dev.hitless.agent.server.stream.ReconnectPacer;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.policy.SwitchId;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The agents of one process, each pinned to one of a few threads. Thread-safe. */
final class AgentServer implements AutoCloseable {
  /**
   * A demoted agent waits this long to close its connections and exit. That is code which it has
   * never run, and on a weak CPU it would hold up its successor's first orders.
   */
  static final Duration LINGER = Duration.ofSeconds(1);

  private static final int AGENTS_PER_THREAD = 4;
  private static final int MAX_THREADS = 6;

  /** A new epoch reaches all agents at once, and a file system syncs many files in one go. */
  private static final int MAX_DISK_THREADS = 16;

  private record Seat(AgentSettings assignment, TakeoverQueue takeoverQueue) {}

  private final EventLoopGroup loops;
  private final ExecutorService workers;
  private final ExecutorService disk;
  private final SharedResources facilities;
  private final Map<SwitchId, Seat> seats = new LinkedHashMap<>();
  private final Map<SwitchId, AgentLifecycle> stations = new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

  AgentServer(List<AgentSettings> assignments, WriteLog writeLog, Duration rereadPeriod) {
    int threads = Math.min(MAX_THREADS, Math.ceilDiv(assignments.size(), AGENTS_PER_THREAD));
    loops = Endpoint.newLoops(threads, "agent");
    workers = Executors.newFixedThreadPool(threads, new DefaultThreadFactory("worker", true));
    disk =
        Executors.newFixedThreadPool(
            Math.min(MAX_DISK_THREADS, assignments.size()), new DefaultThreadFactory("disk", true));
    var reconnectPacer = new ReconnectPacer(loops, assignments.size());
    var handshakes = new ConcurrentHashMap<EventLoop, HandshakeQueue>();
    facilities =
        new SharedResources(
            disk,
            workers,
            reconnectPacer,
            loop -> handshakes.computeIfAbsent(loop, HandshakeQueue::new),
            new HostResolver(InetAddress::getAllByName),
            new ConnectWait(),
            writeLog,
            rereadPeriod,
            Suppliers.memoize(() -> CompletableFuture.runAsync(AgentWarmUp::run, disk)));
    List<TakeoverQueue> turnstiles =
        Stream.generate(() -> new TakeoverQueue(loops.next())).limit(threads).toList();
    for (AgentSettings assignment : assignments) {
      seats.put(assignment.id(), new Seat(assignment, turnstiles.get(seats.size() % threads)));
    }
  }

  Set<SwitchId> switches() {
    return Collections.unmodifiableSet(seats.keySet());
  }

  AgentLifecycle.State stateOf(SwitchId id) {
    AgentLifecycle agentLifecycle = stations.get(id);
    return agentLifecycle == null ? AgentLifecycle.State.STARTING : agentLifecycle.state();
  }

  /** An agent whose thread hangs counts as not serving. */
  Map<SwitchId, List<Sample>> sample() {
    var asked = new TreeMap<SwitchId, CompletableFuture<List<Sample>>>();
    stations.forEach(
        (id, agentLifecycle) ->
            asked.put(
                id, agentLifecycle.sample().completeOnTimeout(List.of(), 3, TimeUnit.SECONDS)));
    var all = new TreeMap<SwitchId, List<Sample>>();
    asked.forEach(
        (id, answer) -> {
          var samples = new ArrayList<>(answer.join());
          samples.add(new Sample(Sample.Metric.SERVING, "", samples.isEmpty() ? 0 : 1));
          all.put(id, samples);
        });
    return all;
  }

  /** Starts a fresh agent, unless one is running. */
  synchronized void start(SwitchId id) {
    Seat seat = seatOf(id);
    if (!stations.containsKey(id) || !stateOf(id).isRunning()) {
      stop(id);
      var agentLifecycle =
          new AgentLifecycle(
              seat.assignment(), facilities, seat.takeoverQueue(), this::checkFinished);
      stations.put(id, agentLifecycle);
      seat.takeoverQueue().loop().execute(agentLifecycle::connect);
    }
  }

  /** Returns once the agent is dead. */
  synchronized void stop(SwitchId id) {
    EventLoop loop = seatOf(id).takeoverQueue().loop();
    AgentLifecycle agentLifecycle = stations.get(id);
    if (agentLifecycle != null) {
      CompletableFuture.runAsync(agentLifecycle::stop, loop).join();
    }
  }

  private Seat seatOf(SwitchId id) {
    Seat seat = seats.get(id);
    if (seat == null) {
      throw new IllegalArgumentException("switch " + id + " is not in this process");
    }
    return seat;
  }

  /** With some of each it goes on: a restart would take the demoted agents' switches back. */
  private void checkFinished() {
    for (AgentLifecycle.State over :
        List.of(AgentLifecycle.State.DEMOTED, AgentLifecycle.State.FAILED)) {
      if (switches().stream().map(this::stateOf).allMatch(over::equals)) {
        finished.complete(over == AgentLifecycle.State.DEMOTED);
      }
    }
  }

  /** Waits until every agent is demoted or every one has failed, and says whether the former. */
  boolean awaitFinished() {
    finished
        .thenRunAsync(
            () -> {}, CompletableFuture.delayedExecutor(LINGER.toMillis(), TimeUnit.MILLISECONDS))
        .join();
    return finished.join();
  }

  @Override
  public void close() {
    switches().forEach(this::stop);
    disk.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    workers.shutdown();
  }
}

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
import java.util.function.Supplier;

/** The agents of one process, each pinned to one of a few threads. Thread-safe. */
final class AgentServer implements AutoCloseable {
  /**
   * A demoted agent waits this long to close its connections and exit. That is code which it has
   * never run, and on a weak CPU it would hold up its successor's first orders.
   */
  static final Duration LINGER = Duration.ofSeconds(1);

  /**
   * An agent keeps a thread busy for a few thousandths of the time, and most of that goes on waking
   * it. So many share one, and their wake-ups. See journal/decisions/fewer-wake-ups.md.
   */
  private static final int AGENTS_PER_LOOP = 50;

  /** A lane has one takeover under way, one handshake with each controller, and one worker. */
  private static final int AGENTS_PER_LANE = 4;

  private static final int MAX_LANES = 6;

  /** A new epoch reaches all agents at once, and a file system syncs many files in one go. */
  private static final int MAX_DISK_THREADS = 16;

  private record Lane(SharedResources facilities, TakeoverQueue takeoverQueue) {}

  private record Seat(
      AgentSettings assignment, SharedResources facilities, TakeoverQueue takeoverQueue) {}

  private final EventLoopGroup loops;
  private final ExecutorService workers;
  private final ExecutorService disk;
  private final Map<SwitchId, Seat> seats = new LinkedHashMap<>();
  private final Map<SwitchId, AgentLifecycle> stations = new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

  AgentServer(List<AgentSettings> assignments, WriteLog writeLog, Duration rereadPeriod) {
    int mostLanes = Math.min(MAX_LANES, Math.ceilDiv(assignments.size(), AGENTS_PER_LANE));
    int threads = Math.min(mostLanes, Math.ceilDiv(assignments.size(), AGENTS_PER_LOOP));
    loops = Endpoint.newLoops(threads, "agent");
    workers = Executors.newFixedThreadPool(mostLanes, new DefaultThreadFactory("worker", true));
    disk =
        Executors.newFixedThreadPool(
            Math.min(MAX_DISK_THREADS, assignments.size()), new DefaultThreadFactory("disk", true));
    var reconnectPacer = new ReconnectPacer(loops, assignments.size());
    var hostResolver = new HostResolver(InetAddress::getAllByName);
    var connectWait = new ConnectWait();
    Supplier<CompletableFuture<?>> warmUp =
        Suppliers.memoize(() -> CompletableFuture.runAsync(AgentWarmUp::run, disk));
    var lanes = new ArrayList<Lane>();
    // Every loop gets as many.
    while (lanes.size() < mostLanes - mostLanes % threads) {
      EventLoop loop = loops.next();
      var facilities =
          new SharedResources(
              disk,
              workers,
              reconnectPacer,
              new HandshakeQueue(loop),
              hostResolver,
              connectWait,
              writeLog,
              rereadPeriod,
              warmUp);
      lanes.add(new Lane(facilities, new TakeoverQueue(loop)));
    }
    for (AgentSettings assignment : assignments) {
      Lane lane = lanes.get(seats.size() % lanes.size());
      seats.put(assignment.id(), new Seat(assignment, lane.facilities(), lane.takeoverQueue()));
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
              seat.assignment(), seat.facilities(), seat.takeoverQueue(), this::checkFinished);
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

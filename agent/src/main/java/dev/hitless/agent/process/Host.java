package dev.hitless.agent.process;

import dev.hitless.agent.disk.Witness;
import dev.hitless.agent.link.ConnectWait;
import dev.hitless.agent.link.Names;
import dev.hitless.agent.link.Redialer;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.policy.SwitchId;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The agents of one process, each pinned to one of a few threads. Thread-safe. */
final class Host implements AutoCloseable {
  /**
   * A demoted agent waits this long to close its connections and exit. That is code which it has
   * never run, and on a weak CPU it would hold up its successor's first orders.
   */
  static final Duration LINGER = Duration.ofSeconds(1);

  private static final int AGENTS_PER_THREAD = 12;
  private static final int MOST_THREADS = 4;

  /** A new epoch reaches all agents at once, and a file system syncs many files in one go. */
  private static final int MOST_DISK_THREADS = 16;

  private record Seat(Assignment assignment, Turnstile turnstile) {}

  private final EventLoopGroup loops;
  private final EventLoopGroup linkLoops;
  private final ExecutorService disk;
  private final Facilities facilities;
  private final Map<SwitchId, Seat> seats = new LinkedHashMap<>();
  private final Map<SwitchId, Station> stations = new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

  Host(List<Assignment> assignments, Witness witness, Duration rereadPeriod) {
    int threads = Math.min(MOST_THREADS, Math.ceilDiv(assignments.size(), AGENTS_PER_THREAD));
    loops = Endpoint.newLoops(threads, "agent");
    linkLoops = Endpoint.newLoops(Math.ceilDiv(threads, 2), "links");
    disk =
        Executors.newFixedThreadPool(
            Math.min(MOST_DISK_THREADS, assignments.size()),
            new DefaultThreadFactory("disk", true));
    Set<SwitchId> maySucceed = ConcurrentHashMap.newKeySet();
    assignments.forEach(each -> maySucceed.add(each.id()));
    var rehearsed =
        CompletableFuture.supplyAsync(() -> Rehearsal.run(() -> !maySucceed.isEmpty()), disk);
    var redialer = new Redialer(linkLoops, assignments.size());
    facilities =
        new Facilities(
            disk,
            linkLoops,
            redialer,
            new Names(InetAddress::getByName),
            new ConnectWait(),
            witness,
            rereadPeriod,
            rehearsed,
            maySucceed::remove);
    List<Turnstile> turnstiles =
        Stream.generate(() -> new Turnstile(loops.next())).limit(threads).toList();
    for (Assignment assignment : assignments) {
      seats.put(assignment.id(), new Seat(assignment, turnstiles.get(seats.size() % threads)));
    }
  }

  Set<SwitchId> switches() {
    return Collections.unmodifiableSet(seats.keySet());
  }

  Station.State stateOf(SwitchId id) {
    Station station = stations.get(id);
    return station == null ? Station.State.STARTING : station.state();
  }

  /** Starts a fresh agent, unless one is running. */
  synchronized void start(SwitchId id) {
    Seat seat = seatOf(id);
    if (!stations.containsKey(id) || !stateOf(id).isRunning()) {
      stop(id);
      var station =
          new Station(seat.assignment(), facilities, seat.turnstile(), this::checkFinished);
      stations.put(id, station);
      seat.turnstile().loop().execute(station::connect);
    }
  }

  /** Returns once the agent is dead. */
  synchronized void stop(SwitchId id) {
    EventLoop loop = seatOf(id).turnstile().loop();
    Station station = stations.get(id);
    if (station != null) {
      CompletableFuture.runAsync(station::stop, loop).join();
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
    for (Station.State over : List.of(Station.State.DEMOTED, Station.State.FAILED)) {
      if (switches().stream().map(this::stateOf).allMatch(over::equals)) {
        finished.complete(over == Station.State.DEMOTED);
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
    linkLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}

package dev.hitless.softswitch.host;

import dev.hitless.openflow.flow.OpenFlowException;
import dev.hitless.openflow.frame.FrameFate;
import dev.hitless.openflow.plane.Command;
import dev.hitless.openflow.plane.PlaneMessage.Frame;
import dev.hitless.openflow.plane.ProbeHops;
import dev.hitless.softswitch.control.Datapath;
import dev.hitless.softswitch.table.FlowTables;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One switch of a process: on, paused or off. Any thread may hand it a frame or a command. Commands
 * and OpenFlow messages are handled on its control thread, and frames on its forwarding thread, by
 * {@link Turns}. So a large bundle or dump holds up no other switch's frames.
 */
final class HostedSwitch {
  private static final long MAX_WAITING_BYTES = 64 << 20;
  private static final int OVERHEAD_BYTES_PER_FRAME = 160;

  final Ports ports;

  private final Command.AddSwitch settings;
  private final EventLoop loop;
  private final EventLoop forwarder;
  private final PassPacer pacer;
  private final Turns turns;
  private final SwitchProcess process;
  private final AtomicLong waitingBytes = new AtomicLong();

  /** Only the forwarding thread touches this. */
  private final Queue<Frame> waiting = new ArrayDeque<>();

  private final Map<Integer, Integer> limits = new HashMap<>();
  private final Set<OpenFlowConnection> connections = new HashSet<>();

  /** Null while the power is off. */
  private @Nullable Datapath datapath;

  private CompletableFuture<@Nullable Channel> listener = CompletableFuture.completedFuture(null);
  private boolean paused;
  private boolean isKnownGone;
  private long commands;

  HostedSwitch(
      Command.AddSwitch settings,
      EventLoop loop,
      EventLoop forwarder,
      PassPacer pacer,
      SwitchProcess process) {
    this.pacer = pacer;
    this.settings = settings;
    this.loop = loop;
    this.forwarder = forwarder;
    this.turns = new Turns(forwarder, this::forwardWaiting);
    this.process = process;
    this.ports =
        new Ports(process, port -> loop.execute(() -> control(() -> tellOfLiveness(port))));
  }

  private void tellOfLiveness(int port) {
    if (datapath != null && ports.linkAt(port).isPresent()) {
      datapath.tellOfLiveness(port, ports.liveness.isLive(port));
    }
  }

  private void tellNeighboursIfGone(long command) {
    if (command == commands) {
      isKnownGone = true;
      ports.tellNeighbours(settings.id(), LinkLiveness.GONE);
    }
  }

  private void tellNeighbours() {
    long command = ++commands;
    if (paused || datapath == null) {
      var _ =
          loop.schedule(
              () -> control(() -> tellNeighboursIfGone(command)),
              LinkLiveness.DETECTION_MS,
              TimeUnit.MILLISECONDS);
    } else if (isKnownGone) {
      isKnownGone = false;
      ports.tellNeighbours(settings.id(), LinkLiveness.BACK);
    }
  }

  void receive(Frame frame) {
    if (waitingBytes.addAndGet(weight(frame)) > MAX_WAITING_BYTES) {
      waitingBytes.addAndGet(-weight(frame));
      process.feeds.ended(frame, FrameFate.QUEUE_FULL, 0);
    } else {
      forwarder.execute(
          () -> {
            pacer.onFrame();
            waiting.add(frame);
            turns.forward();
          });
    }
  }

  CompletableFuture<?> execute(Command command) {
    return CompletableFuture.completedFuture(command)
        .thenComposeAsync(
            _ -> {
              turns.control(() -> carryOut(command));
              return listener;
            },
            loop);
  }

  private void forwardWaiting() {
    while (!paused && !waiting.isEmpty()) {
      forward(waiting.remove());
    }
  }

  private void forward(Frame frame) {
    waitingBytes.addAndGet(-weight(frame));
    try {
      if (datapath == null) {
        process.feeds.ended(frame, FrameFate.SWITCH_DOWN, 0);
      } else {
        ports.forward(datapath, frame);
      }
    } catch (RuntimeException | Error broken) {
      process.fail(broken);
    }
  }

  private static long weight(Frame frame) {
    return OVERHEAD_BYTES_PER_FRAME + frame.bytes().length + frame.journey().encoded().length;
  }

  private void carryOut(Command command) {
    switch (command) {
      case Command.AddSwitch _ -> powerOn();
      case Command.Link link -> recable(link.port(), () -> ports.link(link));
      case Command.OnPort order -> recable(order.port(), () -> ports.execute(order));
      case Command.Limit limit -> setLimit(limit);
      case Command.OnSwitch order -> {
        switch (order.verb()) {
          case PAUSE -> paused = datapath != null;
          case RESUME -> resume();
          case POWER_ON -> powerOn();
          case POWER_OFF, REMOVE -> powerOff();
        }
        tellNeighbours();
      }
    }
  }

  /**
   * A cable that is moved loses its carrier. One that is cut keeps it, and only carries nothing.
   */
  private void recable(int port, Runnable change) {
    Optional<Command.Link> before = ports.linkAt(port);
    change.run();
    Optional<Command.Link> after = ports.linkAt(port);
    Datapath running = datapath;
    if (running != null && !before.equals(after)) {
      ports.movedCables.onRecabled(running, port, before, after);
    }
  }

  private void setLimit(Command.Limit limit) {
    try {
      FlowTables tables = datapath == null ? new FlowTables(0) : datapath.tables();
      tables.setLimit(limit.table(), limit.entries());
      limits.put(limit.table(), limit.entries());
    } catch (OpenFlowException refusal) {
      throw new IllegalArgumentException(refusal.getMessage(), refusal);
    }
  }

  private void resume() {
    paused = false;
    forwarder.execute(turns::forward);
    connections.forEach(connection -> loop.execute(connection::carryOn));
  }

  private void powerOn() {
    if (datapath != null) {
      return;
    }
    var tables = new FlowTables(settings.capacity());
    limits.forEach(tables::setLimit);
    var fresh =
        new Datapath(
            settings.id(),
            datapathId(),
            tables,
            change -> {
              process.feeds.changed(settings.id(), change);
              ports.onTablesChanged(settings.id(), change);
            },
            frame ->
                ports.send(
                    new Frame(settings.id(), frame.port(), frame.bytes(), ProbeHops.NONE), 0));
    datapath = fresh;
    ports.onTablesLost(settings.id());
    listener =
        settings.openflow().listen(loop, channel -> accept(channel, fresh)).thenApply(c -> c);
    listener.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            loop.execute(() -> turns.control(this::powerOff));
          }
        });
  }

  /** The same at every start, and different for a namesake at another address. */
  private long datapathId() {
    String place = settings.id() + " " + settings.openflow();
    return UUID.nameUUIDFromBytes(place.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
  }

  private void accept(Channel channel, Datapath servedBy) {
    if (datapath != servedBy) {
      channel.close();
      return;
    }
    var connection = new OpenFlowConnection(channel, servedBy, () -> paused, this::control);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
    channel.pipeline().addLast(new FlushConsolidationHandler(), connection);
  }

  private void control(Runnable work) {
    try {
      turns.control(work);
    } catch (RuntimeException | Error broken) {
      process.fail(broken);
      throw broken;
    }
  }

  private void powerOff() {
    datapath = null;
    List.copyOf(connections).forEach(OpenFlowConnection::close);
    listener =
        listener.handle(
            (channel, _) -> {
              if (channel != null) {
                channel.close();
              }
              return null;
            });
    resume();
  }
}

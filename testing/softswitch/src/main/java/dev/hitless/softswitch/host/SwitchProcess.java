package dev.hitless.softswitch.host;

import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.frame.FrameFate;
import dev.hitless.openflow.plane.Command;
import dev.hitless.openflow.plane.PlaneMessage.Frame;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Any number of switches on a few threads. Any thread may call it. */
public final class SwitchProcess implements AutoCloseable {
  private static final int CLOSE_TIMEOUT_SECONDS = 10;

  final Feeds feeds = new Feeds();

  private final EventLoopGroup controlLoops;

  /**
   * These read, forward and write frames. One is cheapest: waking another thread costs more than
   * forwarding a frame does.
   */
  private final EventLoopGroup forwardingLoops;

  private final Map<String, HostedSwitch> switches = new ConcurrentHashMap<>();
  private final Map<EventLoop, PassPacer> pacers = new ConcurrentHashMap<>();
  private final Map<Endpoint, Peer> peers = new ConcurrentHashMap<>();
  private final CompletableFuture<Throwable> broken = new CompletableFuture<>();

  public SwitchProcess(int controlThreads) {
    this(controlThreads, 1);
  }

  public SwitchProcess(int controlThreads, int forwardingThreads) {
    controlLoops = Endpoint.newLoops(controlThreads, "control");
    forwardingLoops = Endpoint.newLoops(forwardingThreads, "forwarding");
  }

  /** Starts to take frames, subscriptions and commands. */
  public CompletableFuture<?> listen(Endpoint endpoint) {
    return endpoint.listen(
        forwardingLoops, channel -> channel.pipeline().addLast(new Doorway(this)));
  }

  /** Completes when the command has taken effect. Commands to one switch keep their order. */
  public CompletableFuture<?> execute(Command command) {
    try {
      if (command instanceof Command.AddSwitch settings) {
        return add(settings);
      }
      HostedSwitch hosted = existing(command.id());
      if (command instanceof Command.OnSwitch order && order.verb() == Command.SwitchVerb.REMOVE) {
        switches.remove(command.id());
      }
      return hosted.execute(command);
    } catch (IllegalArgumentException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  /** Completes with the cause if a switch's state can no longer be trusted. */
  public CompletableFuture<Throwable> broken() {
    return broken.copy();
  }

  /** What to tell a person about a failed command, or nothing if there was no failure. */
  public static String problem(@Nullable Throwable failure) {
    if (failure == null) {
      return "";
    }
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause == null || cause.getMessage() == null ? failure.toString() : cause.getMessage();
  }

  @Override
  public void close() {
    for (EventLoopGroup loops : List.of(controlLoops, forwardingLoops)) {
      loops.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  void fail(Throwable cause) {
    broken.complete(cause);
  }

  HostedSwitch existing(String id) {
    HostedSwitch hosted = switches.get(id);
    if (hosted == null) {
      throw new IllegalArgumentException("this process has no switch '" + id + "'");
    }
    return hosted;
  }

  void receive(Frame frame) {
    HostedSwitch hosted = switches.get(frame.switchId());
    if (hosted == null) {
      feeds.ended(frame, FrameFate.SWITCH_DOWN, 0);
    } else {
      hosted.receive(frame);
    }
  }

  /** Takes a frame over a link: straight to its switch if that is here, or else by a socket. */
  void carry(Frame frame, Endpoint process, Consumer<FrameFate> ifLost) {
    if (switches.containsKey(frame.switchId())) {
      receive(frame);
    } else {
      peers
          .computeIfAbsent(process, _ -> new Peer(process, forwardingLoops.next()))
          .send(frame, ifLost);
    }
  }

  private CompletableFuture<?> add(Command.AddSwitch settings) {
    EventLoop forwarder = forwardingLoops.next();
    PassPacer pacer = pacers.computeIfAbsent(forwarder, PassPacer::new);
    var hosted = new HostedSwitch(settings, controlLoops.next(), forwarder, pacer, this);
    if (switches.putIfAbsent(settings.id(), hosted) != null) {
      throw new IllegalArgumentException("this process already has '" + settings.id() + "'");
    }
    return hosted
        .execute(settings)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                switches.remove(settings.id(), hosted);
              }
            });
  }
}

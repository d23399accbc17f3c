package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Pipe;
import dev.hitless.simulation.engine.Violation;
import dev.hitless.wire.agent.Carried;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * An agent's stream to a hub, or a hub's to a controller. Each end gives it up by itself after a
 * silence, and what waits at a paused end is still there when that wakes.
 */
final class HubStream {
  /** One end. */
  final class End {
    private final Host host;
    private final BooleanSupplier isRunning;
    private final Pipe inward;
    private final BooleanSupplier isCutOff;
    private Runnable onLost = () -> {};
    private long heardMicros = engine.nowMicros();
    private boolean isOpen = true;

    private End(Host host, BooleanSupplier isRunning, Host from, BooleanSupplier isBlocked) {
      this.host = host;
      this.isRunning = isRunning;
      isCutOff = () -> cluster.network().cut(from, host).isOn() || isBlocked.getAsBoolean();
      inward =
          new Pipe(
              engine,
              () -> cluster.network().latencyMicros(from, host),
              () -> !isCutOff.getAsBoolean() && isRunning.getAsBoolean());
    }

    void whenLost(Runnable then) {
      onLost = then;
    }

    long heardMs() {
      return heardMicros / MILLISECOND;
    }

    /** Has that run at the other end. */
    void send(Runnable delivery) {
      if (isOpen) {
        other().inward.send(delivery);
      }
    }

    /** What is on its way from here is lost, or arrives before the end does. */
    void close() {
      if (isOpen) {
        if (cluster.isStormy() && engine.networkDice().percent(30)) {
          other().inward.close();
        }
        send(other()::lose);
        isOpen = false;
        inward.close();
      }
    }

    private void lose() {
      if (isOpen) {
        engine.note(host, () -> "loses its stream with " + other().host);
        close();
        onLost.run();
      }
    }

    private End other() {
      return this == dialler ? listener : dialler;
    }

    private void listen() {
      if (other().isOpen && other().isRunning.getAsBoolean() && !isCutOff.getAsBoolean()) {
        heardMicros = engine.nowMicros();
      } else if (isRunning.getAsBoolean() && engine.nowMicros() - heardMicros > patienceMicros) {
        lose();
      }
    }
  }

  /** A process at one end, and what else than a cut between the two keeps it from hearing. */
  record Party(
      Host host, BooleanSupplier isAlive, BooleanSupplier isRunning, BooleanSupplier isBlocked) {}

  final End dialler;
  final End listener;
  private final Cluster cluster;
  private final Engine engine;
  private final long patienceMicros;

  HubStream(Cluster cluster, Party from, Party to) {
    this.cluster = cluster;
    engine = cluster.engine();
    dialler = new End(from.host(), from.isRunning(), to.host(), from.isBlocked());
    listener = new End(to.host(), to.isRunning(), from.host(), to.isBlocked());
    patienceMicros = engine.networkDice().spread(SECOND, 15 * SECOND);
    engine.repeat(
        () -> 200 * MILLISECOND,
        () -> dialler.isOpen || listener.isOpen,
        () -> {
          if (!to.isAlive().getAsBoolean()) {
            listener.close();
          }
          dialler.listen();
          listener.listen();
        });
  }

  static boolean canOpen(Cluster cluster, Party from, Party to) {
    return Stream.of(from, to)
            .allMatch(each -> each.isRunning().getAsBoolean() && !each.isBlocked().getAsBoolean())
        && cluster.network().carries(from.host(), to.host())
        && cluster.network().carries(to.host(), from.host());
  }

  static <M extends Message> M parse(Parser<M> parser, Carried step) {
    try {
      return parser.parseFrom(step.getContent());
    } catch (InvalidProtocolBufferException e) {
      throw new Violation(Check.CORE_KEEPS_RUNNING, "a channel's content is damaged: " + e);
    }
  }
}

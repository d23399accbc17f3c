package dev.hitless.simulation.engine;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * One direction of a connection: deliveries keep their order, and wait while the way is blocked.
 * Each pipe notices by itself that the way has cleared, so a process that wakes from a pause meets
 * its connections in any order.
 */
public final class Pipe {
  private record Delivery(long dueMicros, Runnable action) {}

  private final Queue<Delivery> queue = new ArrayDeque<>();
  private final Engine engine;
  private final LongSupplier latencyMicros;
  private final BooleanSupplier passable;
  private boolean pumping;
  private boolean closed;

  public Pipe(Engine engine, LongSupplier latencyMicros, BooleanSupplier passable) {
    this.engine = engine;
    this.latencyMicros = latencyMicros;
    this.passable = passable;
  }

  public void send(Runnable delivery) {
    if (closed) {
      return;
    }
    long latency = latencyMicros.getAsLong();
    queue.add(new Delivery(engine.nowMicros() + latency, delivery));
    if (!pumping) {
      pumping = true;
      engine.after(latency, this::pump);
    }
  }

  /** Loses whatever is on its way, and all that is sent later. */
  public void close() {
    closed = true;
    queue.clear();
  }

  private void pump() {
    while (!queue.isEmpty()) {
      long wait = queue.element().dueMicros() - engine.nowMicros();
      if (wait > 0 || !passable.getAsBoolean()) {
        engine.after(
            wait > 0 ? wait : engine.networkDice().between(1, 40) * MILLISECOND, this::pump);
        return;
      }
      queue.remove().action().run();
    }
    pumping = false;
  }
}

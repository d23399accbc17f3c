package dev.hitless.controller.server.stream;

import dev.hitless.wire.agent.Orders;
import io.grpc.Status;
import java.util.Optional;
import java.util.concurrent.Executor;

/** What a {@link Conversation} travels on: a stream of its own, or a channel in a hub's. */
interface Carrier {
  /** False if the reader is too far behind, or it has ended. Nothing is sent then. */
  boolean send(Orders orders);

  /** Lets these orders stand for the next sign of life, if it has such signs. */
  void addSignOfLife(Orders.Builder orders);

  /** The message that has just come holds nothing for the deciding thread. */
  void skip();

  /** The message that has just come is delivered so, on the deciding thread. */
  void handOn(Runnable delivery);

  /** The network's thread that writes it out, once that is known. It never changes after that. */
  default Optional<Executor> thread() {
    return Optional.empty();
  }

  void end(Status why);
}

package dev.hitless.controller.node;

import dev.hitless.controller.decider.Decider;
import dev.hitless.controller.event.Effect;
import dev.hitless.controller.event.Event;
import dev.hitless.controller.work.Workers;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs the few jobs that {@link Workers} has chosen, and the encoding of large records. */
final class WorkerThreads implements AutoCloseable {
  private final Decider decider;
  private final ExecutorService threads;
  private volatile boolean closed;

  WorkerThreads(Decider decider, Consumer<Throwable> onFatal) {
    this.decider = decider;
    threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform()
                .name("worker-", 1)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> onFatal.accept(failure))
                .factory());
  }

  void execute(Runnable work) {
    threads.execute(work);
  }

  void run(Effect.Compute job) {
    threads.execute(
        () -> {
          Event.Computed result = job.run();
          if (!closed) {
            decider.post(result);
          }
        });
  }

  /** A job under way is left to end unheard, and so are the threads once they are idle. */
  @Override
  public void close() {
    closed = true;
  }
}

package dev.hitless.controller.server.node;

import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.controller.server.loop.CoreLoop;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs the few jobs that {@link JobScheduler} has chosen, and the encoding of large records. */
final class WorkerThreads implements AutoCloseable {
  private final CoreLoop coreLoop;
  private final ExecutorService threads;
  private volatile boolean closed;

  WorkerThreads(CoreLoop coreLoop, Consumer<Throwable> onFatal) {
    this.coreLoop = coreLoop;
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
            coreLoop.post(result);
          }
        });
  }

  /** A job under way is left to end unheard, and so are the threads once they are idle. */
  @Override
  public void close() {
    closed = true;
  }
}

package dev.hitless.ledger.raft;

import dev.hitless.ledger.store.StoreFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports the first failure that this member can't survive, and tells its parts to stop. */
final class FatalErrorHandler {
  private final Path directory;
  private final Consumer<LogFailure> onFatal;
  private final AtomicBoolean stopped = new AtomicBoolean();

  FatalErrorHandler(Path directory, Consumer<LogFailure> onFatal) {
    this.directory = directory;
    this.onFatal = onFatal;
  }

  /** True after a failure, and from the moment that the member begins to close. */
  boolean isStopped() {
    return stopped.get();
  }

  /** Stops without a report. Returns false if it had stopped already. */
  boolean silence() {
    return !stopped.getAndSet(true);
  }

  void raise(String message, @Nullable Throwable cause) {
    raise(new LogFailure(message, cause));
  }

  void raise(LogFailure failure) {
    if (silence()) {
      onFatal.accept(failure);
    }
  }

  void diskFailed(Throwable cause) {
    raise(describeDisk(cause), cause);
  }

  /** Runs work that has nobody to throw to. */
  void guard(String doing, Work work) {
    try {
      work.run();
    } catch (IOException | StoreFailure e) {
      diskFailed(e);
    } catch (RuntimeException | Error e) {
      raise("the ledger failed while " + doing + ": " + e, e);
    }
  }

  String describeDisk(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null && !(cause instanceof StoreFailure)) {
      cause = cause.getCause();
    }
    return """
    the ledger's disk is full or damaged: %s. If it is full, make room and start this controller \
    again. Otherwise, if all the others are well, move %s aside and start it again: it will copy \
    the ledger from them. If they are not, delete nothing, and see docs/ledger.md."""
        .formatted(cause.getMessage(), directory);
  }

  interface Work {
    void run() throws IOException;
  }
}

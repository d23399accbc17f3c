package dev.hitless.lab.fault;

import dev.hitless.lab.dataplane.Tap;
import dev.hitless.lab.observe.Observer;
import dev.hitless.lab.workload.Workload;
import dev.hitless.lab.workload.Workload.Scheduled;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Where a run's faults come from. */
public sealed interface Faults permits Injector, Faults.Declared {
  /** Those that this process will inject. */
  List<Scheduled> schedule();

  void beforeClockStarts();

  /** The way for probes into switches that these faults may freeze. */
  default Tap inFrontOf(Tap tap) {
    return tap;
  }

  /** Returns once the last scheduled fault is over. */
  void run(
      long startNanos, Observer observer, Supplier<String> leader, Consumer<Scheduled> onBeginning);

  /** What has happened so far. */
  FaultLog log();

  /** Faults that are injected from outside, and only written down for us, as they happen. */
  record Declared(Optional<Path> file, Workload workload) implements Faults {
    @Override
    public List<Scheduled> schedule() {
      return List.of();
    }

    @Override
    public void beforeClockStarts() {}

    @Override
    public void run(
        long startNanos,
        Observer observer,
        Supplier<String> leader,
        Consumer<Scheduled> onBeginning) {}

    @Override
    public FaultLog log() {
      return file.map(path -> FaultLog.declaredIn(path, workload)).orElseGet(FaultLog::new);
    }
  }
}

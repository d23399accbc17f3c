package dev.hitless.lab.observe;

import dev.hitless.checker.history.DiskHistory;
import dev.hitless.checker.history.Event;
import dev.hitless.checker.model.Fabric;
import dev.hitless.lab.LabException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Writes a run's history, away from the threads whose timing is measured. It also puts names to the
 * tenant numbers that flows carry.
 */
public final class Recorder implements AutoCloseable {
  private static final int THREADS = 2;
  private static final int BACKLOG = 100_000;

  /** An event that can be told only once its tenant numbers have names. */
  interface Numbered {
    Event named(IntFunction<String> names);
  }

  private final DiskHistory history;
  private final List<String> labelled;
  private final Map<Integer, String> names = new ConcurrentHashMap<>();
  private final Queue<Numbered> unnamed = new ConcurrentLinkedQueue<>();
  private final AtomicReference<RuntimeException> failure = new AtomicReference<>();
  private final ThreadPoolExecutor writers =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(BACKLOG),
          Thread.ofPlatform().daemon().name("recorder-", 1).factory(),
          new ThreadPoolExecutor.CallerRunsPolicy());

  public Recorder(Path dir, Fabric fabric) {
    labelled = Labels.switchesOf(fabric);
    try {
      history = DiskHistory.create(dir, fabric);
    } catch (IOException e) {
      throw new LabException("can't start a history in " + dir, e);
    }
  }

  List<String> labelled() {
    return labelled;
  }

  /** Writes on the caller's thread. */
  public void record(Event event) {
    try {
      history.record(event);
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    }
  }

  /** Makes and writes the event on another thread, unless that one is far behind. */
  public void recordSoon(Supplier<Event> event) {
    writers.execute(() -> guard(() -> record(event.get())));
  }

  void recordSoon(Numbered event) {
    writers.execute(() -> guard(() -> record(event)));
  }

  public void learn(int tenantNumber, String tenant) {
    names.put(tenantNumber, tenant);
  }

  /** A new tenant's flows show before the answer that gives its number, so those wait. */
  void record(Numbered event) {
    boolean[] known = {true};
    Event named =
        event.named(
            number -> {
              known[0] &= names.containsKey(number);
              return name(number);
            });
    if (known[0]) {
      record(named);
    } else {
      unnamed.add(event);
    }
  }

  Optional<String> tenant(int number) {
    return Optional.ofNullable(names.get(number));
  }

  /** A number that was never given out in an answer stands for itself. */
  public String name(int number) {
    return tenant(number).orElseGet(() -> "#" + number);
  }

  /** Runs a step of a network thread, whose failure would otherwise leave a silent hole. */
  void guard(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    }
  }

  @Override
  public void close() {
    writers.close();
    unnamed.forEach(event -> record(event.named(this::name)));
    try {
      history.close();
    } catch (IOException e) {
      throw new LabException("can't finish the history", e);
    }
    RuntimeException first = failure.get();
    if (first != null) {
      throw new LabException("the history is incomplete", first);
    }
  }
}

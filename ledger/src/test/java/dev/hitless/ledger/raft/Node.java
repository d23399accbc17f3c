package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;

import dev.hitless.ledger.gate.StartPhase;
import java.lang.reflect.Field;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** One run of one member, in this process. */
final class Node {
  final String name;
  final Notebook notebook = new Notebook();
  final CompletableFuture<LogFailure> failure = new CompletableFuture<>();
  final ExecutorService decider =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  final ReplicatedLog log;

  Node(LogSettings settings) throws LogFailure {
    this(settings, () -> {});
  }

  Node(LogSettings settings, Runnable beforeLoading) throws LogFailure {
    name = settings.name();
    decider.execute(beforeLoading);
    log = ReplicatedLog.start(settings, notebook, MemberPorts.NONE, decider, failure::complete);
    // Stands in for the controller's judge of health.
    notebook.diskHangs = () -> log.syncTimes().waitingMs() >= 2_000;
  }

  StartPhase phase() {
    return log.status().phase();
  }

  Node awaitCaughtUp() {
    eventually(name + " catches up", () -> notebook.caughtUp);
    return this;
  }

  void append(String label) {
    log.append(Notebook.record(label, 0));
  }

  /** Returns once the record is committed, which is when an operator would be told so. */
  void commit(String label) {
    append(label);
    eventually(name + " applies " + label, () -> notebook.labels().contains(label));
  }

  CompletableFuture<List<String>> startRead() {
    var seen = new CompletableFuture<List<String>>();
    log.read(() -> seen.complete(notebook.labels()));
    return seen.orTimeout(Cluster.PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  List<String> read() {
    return startRead().join();
  }

  String awaitFailure() {
    eventually(name + " fails", failure::isDone);
    return String.valueOf(failure.join().getMessage());
  }

  /** A Ratis follower counts no silence while it believes that it is writing an append. */
  void holdElectionTimer() throws ReflectiveOperationException {
    var timer =
        (AtomicReference<?>) inside(log.raftAssembly.raft.division(), "role", "followerState");
    ((AtomicInteger) inside(Objects.requireNonNull(timer.get()), "outstandingOp"))
        .incrementAndGet();
  }

  /** Puts the channel in the place of the file that Ratis is appending to. */
  void writeLogTo(FileChannel channel) throws ReflectiveOperationException {
    Object writer =
        inside(log.raftAssembly.raft.division().getRaftLog(), "fileLogWorker", "out", "out");
    field(writer, "fileChannel").set(writer, channel);
  }

  /** Stops without a last snapshot. */
  void crash() {
    log.raftAssembly.fatalErrorHandler.silence();
    stop();
  }

  void stop() {
    log.close();
    decider.shutdown();
  }

  private static Object inside(Object outer, String... names) throws ReflectiveOperationException {
    Object inner = outer;
    for (String name : names) {
      inner = field(inner, name).get(inner);
    }
    return inner;
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}

package dev.hitless.agent.server.stream;

import dev.hitless.agent.core.Event;
import dev.hitless.wire.agent.Report;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** How one agent reaches the controllers: directly, or through hubs. Any thread may call. */
public interface ControllerStreams extends AutoCloseable {
  /**
   * Begins to dial.
   *
   * @param core takes each event in turn, and completes the future once it has
   * @param coreProgress rises at least once a second for as long as the core's thread works
   */
  static ControllerStreams open(
      ConnectionContext dialer,
      ControllerList addresses,
      Function<Event, CompletableFuture<Void>> core,
      LongSupplier coreProgress) {
    return addresses.areHubs()
        ? new HubConnections(dialer, addresses, core, coreProgress)
        : new ControllerConnections(dialer, addresses, core, coreProgress);
  }

  /** Completes once each controller has answered, is away, or has been waited for long enough. */
  CompletableFuture<Void> connected(ConnectWait wait);

  CompletableFuture<Boolean> hearsAny();

  /** Those given at the start, as the controllers' lists have changed them. */
  ControllerList controllers();

  void send(long stream, List<Report> reports);

  /** Another is then opened. */
  void end(long stream);

  @Override
  void close();
}

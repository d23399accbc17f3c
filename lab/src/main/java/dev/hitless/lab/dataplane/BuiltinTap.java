package dev.hitless.lab.dataplane;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.hitless.lab.Waiting;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.frame.Trace;
import dev.hitless.openflow.plane.Change;
import dev.hitless.openflow.plane.Feed;
import dev.hitless.openflow.plane.PlaneClient;
import dev.hitless.openflow.plane.PlaneListener;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to each process of built-in switches. */
final class BuiltinTap implements Tap {
  private static final int RETRY_MS = 10;

  private final Map<String, Connection> bySwitch = new HashMap<>();
  private final Map<String, Connection> byEndpoint = new HashMap<>();
  private final PlaneListener listener;
  private volatile boolean closed;

  BuiltinTap(LabFile lab, PlaneListener listener) {
    this.listener = listener;
    for (LabFile.Switch one : lab.switches()) {
      bySwitch.put(one.id(), byEndpoint.computeIfAbsent(one.frames(), Connection::new));
    }
    byEndpoint.values().forEach(Connection::open);
  }

  @Override
  public boolean send(String switchId, int port, byte[] frame) {
    PlaneClient client = requireNonNull(bySwitch.get(switchId)).client;
    return client != null && client.send(switchId, port, frame);
  }

  @Override
  public void awaitListening(Collection<String> switchIds) {
    for (String id : switchIds) {
      Connection connection = requireNonNull(bySwitch.get(id));
      Waiting.require(
          Duration.ofMinutes(2),
          () -> connection.client != null,
          () -> id + " can't be reached at " + connection.endpoint);
    }
  }

  @Override
  public void close() {
    closed = true;
    byEndpoint.values().forEach(Connection::close);
  }

  private final class Connection implements PlaneListener {
    private final Endpoint endpoint;

    /** Set only while subscribed. */
    private volatile @Nullable PlaneClient client;

    Connection(String endpoint) {
      this.endpoint = Endpoint.parse(endpoint);
    }

    void open() {
      PlaneClient.connect(Loops.SHARED, endpoint, this)
          .whenComplete(
              (connected, refused) -> {
                if (refused != null) {
                  openLater();
                } else {
                  connected
                      .subscribe(Set.of(Feed.TRACES, Feed.CHANGES))
                      .thenRun(() -> client = connected);
                }
              });
    }

    void close() {
      PlaneClient open = client;
      if (open != null) {
        open.close();
      }
    }

    @Override
    public void onTrace(Trace trace) {
      listener.onTrace(trace);
    }

    @Override
    public void onChange(Change change) {
      listener.onChange(change);
    }

    @Override
    public void onClosed() {
      client = null;
      openLater();
    }

    private void openLater() {
      if (!closed) {
        Loops.SHARED.schedule(this::open, RETRY_MS, MILLISECONDS);
      }
    }
  }
}

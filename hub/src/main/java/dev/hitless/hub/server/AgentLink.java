package dev.hitless.hub.server;

import com.google.protobuf.BytesValue;
import dev.hitless.protocol.OutboundQueue;
import dev.hitless.protocol.RawReports;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Reports;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;

/** One agent's stream. It is read on a thread of the port, and any thread may call the rest. */
final class AgentLink implements StreamObserver<BytesValue> {
  private static final int MAX_SILENT_CHECKS = 3;

  /** One agent that says more than this between two checks waits, or it could choke its hall. */
  private static final long BYTES_PER_CHECK = 8 << 20;

  /** A channel costs a controller far more than its few bytes, so only 100 a second are opened. */
  private static final long BYTES_PER_START = BYTES_PER_CHECK / 100;

  /** As much as an agent lets wait. */
  private static final long MAX_QUEUED_BYTES = 256 << 20;

  interface Listener {
    void onReports(AgentLink link, Reports reports);

    void onEnded(AgentLink link);
  }

  private final long id;
  private final ServerCallStreamObserver<Orders> stream;
  private final OutboundQueue<Orders> outboundQueue;
  private final Listener listener;
  private int silentChecks;
  private long bytesSinceCheck;
  private boolean ended;

  AgentLink(long id, ServerCallStreamObserver<Orders> stream, Listener listener) {
    this.id = id;
    this.stream = stream;
    this.listener = listener;
    stream.setOnCancelHandler(this::onCompleted);
    stream.disableAutoRequest();
    stream.request(1);
    outboundQueue = OutboundQueue.paced(stream, () -> MAX_QUEUED_BYTES);
  }

  long id() {
    return id;
  }

  long backlogBytes() {
    return outboundQueue.backlogBytes();
  }

  void send(Orders orders) {
    if (!outboundQueue.send(orders)) {
      endAsTooSlow();
    }
  }

  void endAsTooSlow() {
    end(Status.RESOURCE_EXHAUSTED.withDescription("the agent doesn't keep up"));
  }

  /** Called every second. Checks are counted, so that a pause of this process blames no agent. */
  synchronized void check() {
    boolean wasHeldBack = bytesSinceCheck > BYTES_PER_CHECK;
    bytesSinceCheck = 0;
    if (wasHeldBack) {
      stream.request(1);
    }
    if (++silentChecks > MAX_SILENT_CHECKS) {
      end(Status.DEADLINE_EXCEEDED.withDescription("the agent has fallen silent"));
    } else {
      outboundQueue.sendUnlessBehind(Orders.getDefaultInstance());
    }
  }

  @Override
  public synchronized void onNext(BytesValue raw) {
    silentChecks = 0;
    try {
      long bytes = RawReports.weigh(raw.getValue());
      requireWithinBudget(bytes);
      Reports reports = RawReports.parse(raw.getValue());
      bytes +=
          BYTES_PER_START
              * reports.getReportsList().stream()
                  .filter(each -> each.getCarried().hasStart())
                  .count();
      requireWithinBudget(bytes);
      if (bytes > 0 && !ended) {
        listener.onReports(this, reports);
      }
      bytesSinceCheck += bytes;
      if (bytesSinceCheck <= BYTES_PER_CHECK) {
        stream.request(1);
      }
    } catch (IOException e) {
      end(Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
    }
  }

  private static void requireWithinBudget(long bytes) throws IOException {
    if (bytes > BYTES_PER_CHECK) {
      throw new IOException("a message has too many reports");
    }
  }

  @Override
  public void onError(Throwable failure) {
    onCompleted();
  }

  @Override
  public void onCompleted() {
    end(Status.CANCELLED);
  }

  private synchronized void end(Status why) {
    if (!ended) {
      ended = true;
      outboundQueue.end(why.asRuntimeException());
      listener.onEnded(this);
    }
  }
}

package dev.hitless.controller.server.loop;

import dev.hitless.ledger.state.ReadAhead;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Call;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a commit's tenant from the store while the call waits for the deciding thread. */
final class CallReadAhead {
  private static final Logger LOG = LoggerFactory.getLogger(CallReadAhead.class);
  private static final int MAX_WAITING = 10_000;
  private static final int IDLE_SECONDS = 10;

  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          IDLE_SECONDS,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().name("read-ahead").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private volatile @Nullable ReadAhead ledger;

  void follow(ReadAhead latest) {
    ledger = latest;
  }

  /** Never blocks. */
  void offer(Call call) {
    if (call.getKind() == Call.Kind.COMMIT) {
      String tenant = call.getTenant();
      String requestId = call.getRequestId();
      thread.execute(() -> read(tenant, requestId));
    }
  }

  private void read(String tenant, String requestId) {
    try {
      if (ledger instanceof ReadAhead present) {
        present.forCommit(new TenantId(tenant), requestId);
      }
    } catch (RuntimeException e) {
      // The store has been replaced, or else the deciding thread will meet the same fault.
      LOG.debug("could not read {} ahead", tenant, e);
    }
  }
}

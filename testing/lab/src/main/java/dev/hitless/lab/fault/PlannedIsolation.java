package dev.hitless.lab.fault;

import dev.hitless.client.HitlessClient;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.wire.api.GetSwitchRequest;
import dev.hitless.wire.api.IsolateSwitchRequest;
import dev.hitless.wire.api.IsolationStatus;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.SwitchStatus;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionException;

/** Takes switches out before their reboot, as {@code hitless switch isolate} does. */
record PlannedIsolation(Lab lab) {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(100);

  /** Where the cluster can't do it, as at an earlier format level, the reboot is unplanned. */
  void takeOut(List<String> ids, Cancellation early) {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    try (HitlessClient client = lab.describe().client()) {
      for (String id : ids) {
        var request = IsolateSwitchRequest.newBuilder().setId(id).build();
        String requestId = UUID.randomUUID().toString();
        client.call(OperatorGrpc.getIsolateSwitchMethod(), request, PATIENCE, requestId).join();
      }
      for (String id : ids) {
        while (isLeaving(client, id)
            && System.nanoTime() - deadlineNanos < 0
            && !early.isCancelled()) {
          early.await(POLL);
        }
      }
    } catch (CompletionException refused) {
      System.err.println(ids + " reboot without being isolated: " + refused.getMessage());
    }
  }

  private static boolean isLeaving(HitlessClient client, String id) {
    var request = GetSwitchRequest.newBuilder().setId(id).build();
    SwitchStatus status = client.call(OperatorGrpc.getGetSwitchMethod(), request, PATIENCE).join();
    return status.getIsolation().getState() == IsolationStatus.State.LEAVING
        || status.getIsolation().getOpenAtCount() > 0;
  }
}

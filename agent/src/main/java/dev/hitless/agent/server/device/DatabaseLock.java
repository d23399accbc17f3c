package dev.hitless.agent.server.device;

import com.google.gson.JsonElement;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lock in Open vSwitch's database, by which the agents of one daemon take turns. It ends with its
 * connection, so a dead agent holds none.
 *
 * @param patience after which work goes on without it, since the database or an agent may be paused
 */
record DatabaseLock(Ovsdb database, String name, Duration patience) {
  private static final Logger log = LoggerFactory.getLogger(DatabaseLock.class);

  interface Work {
    void run() throws IOException;
  }

  void holdFor(Work work) throws IOException, InterruptedException {
    var settled = new CountDownLatch(1);
    Thread holder = Thread.startVirtualThread(() -> holdUntilInterrupted(settled));
    try {
      var _ = settled.await(patience.toMillis(), TimeUnit.MILLISECONDS);
      work.run();
    } finally {
      holder.interrupt();
    }
  }

  private void holdUntilInterrupted(CountDownLatch settled) {
    try (var connection = new JsonRpc(database.socket())) {
      JsonElement answer = connection.call("lock", name);
      if (!answer.getAsJsonObject().get("locked").getAsBoolean()) {
        connection.awaitNotification();
      }
      settled.countDown();
      connection.awaitNotification();
    } catch (IOException e) {
      log.trace("The lock {} has ended", name, e);
    } finally {
      settled.countDown();
    }
  }
}

package dev.hitless.agent.server.device;

import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Waits for the threads by which Open vSwitch revises its flow cache, pass by pass. Emptying the
 * cache instead crashes the kernel datapath's daemon. See journal/decisions/no-purge.md.
 */
final class Revalidators implements AutoCloseable {
  /** The pass that ends first may have begun before the change. */
  private static final int PASSES = 2;

  private static final String SOURCE = "dl_src=02:00:00:00:00:01";
  private static final Pattern KEY_WITH_WHOLE_SOURCE =
      Pattern.compile("^Megaflow: .*" + SOURCE + "(,|$)", Pattern.MULTILINE);

  /** It deletes nothing, but starts a pass, which is otherwise due only every half second. */
  private static final FlowMod START_A_PASS =
      FlowMod.deleteStrict(PipelineLayout.EGRESS, 0xffff, FlowMatch.ANY.with(Field.IN_PORT, 1));

  /** Above any configured limit, so the end of a pass lowers it. */
  private static final String MARKER_LIMIT = "1999999999";

  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,9}");
  private static final Duration POLL_PERIOD = Duration.ofMillis(3);
  private static final Duration LONGEST_FLIP = Duration.ofMillis(500);

  private final Path controlSocket;
  private final BridgeSettings bridge;
  private final boolean emptiesCache;
  private final Pattern markedLimit;
  private final SwitchClient client;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  Revalidators(Path controlSocket, BridgeSettings bridge, SwitchClient client) {
    this.controlSocket = controlSocket;
    this.bridge = bridge;
    this.client = client;
    emptiesCache = !revisesRightly(bridge.datapath(), bridge.version());
    markedLimit =
        Pattern.compile(Pattern.quote(bridge.datapath()) + ":\\n.*\\(limit " + MARKER_LIMIT);
  }

  /** As {@link Vendor#awaitFlowCache}. Each wait has a connection, so that they can overlap. */
  CompletableFuture<Boolean> await() {
    return converse(this::awaitOn);
  }

  /** As {@link Vendor#flip}. It takes the cache away only where the wait for it will do so too. */
  CompletableFuture<Void> flip(Supplier<CompletableFuture<Void>> change) {
    if (!emptiesCache) {
      return change.get();
    }
    // The change is answered at once, and the cache is given back meanwhile.
    var made = new CompletableFuture<Void>();
    Runnable making = () -> made.complete(change.get().join());
    var turn = new DatabaseLock(bridge.database(), "hitless_flip", LONGEST_FLIP);
    var _ =
        converse(
                control -> {
                  new CacheEmptier(control, bridge.datapath()).keepEmptyFor(making, turn);
                  return true;
                })
            .exceptionally(made::completeExceptionally);
    return made;
  }

  private interface Conversation {
    boolean holdOn(JsonRpc control) throws IOException, InterruptedException;
  }

  private CompletableFuture<Boolean> converse(Conversation conversation) {
    try {
      return CompletableFuture.supplyAsync(() -> converseNow(conversation), threads);
    } catch (RejectedExecutionException closed) {
      // The core may ask just before it hears that the connection has ended.
      return CompletableFuture.failedFuture(new IOException("the connection is closed", closed));
    }
  }

  private boolean converseNow(Conversation conversation) {
    try (var control = new JsonRpc(controlSocket)) {
      return conversation.holdOn(control);
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  /**
   * The daemon tells the revalidators of a change only at the start of its main loop's next round.
   * It serves OpenFlow before the control socket, so a barrier after a call is in a later round.
   */
  private boolean awaitOn(JsonRpc control) throws IOException, InterruptedException {
    String trace = control.call("ofproto/trace", bridge.name(), "udp," + SOURCE).getAsString();
    if (!emptiesCache) {
      client.barrier().join();
      for (int pass = 0; pass < PASSES; pass++) {
        awaitEndOfPass(control);
      }
    } else {
      new CacheEmptier(control, bridge.datapath()).empty();
    }
    return KEY_WITH_WHOLE_SOURCE.matcher(trace).find();
  }

  /**
   * Before 3.1.3 the user-space datapath may revise one of two overlapping flows twice, and leave
   * the other stale for good. An unknown version is taken for such a one.
   */
  static boolean revisesRightly(String datapath, String version) {
    int[] numbers =
        NUMBER.matcher(version).results().mapToInt(n -> Integer.parseInt(n.group())).toArray();
    return datapath.startsWith("system@") || Arrays.compare(numbers, new int[] {3, 1, 3}) >= 0;
  }

  private void awaitEndOfPass(JsonRpc control) throws IOException, InterruptedException {
    control.send("revalidator/wait");
    startAPass();
    if (control.receive("revalidator/wait").isEmpty()) {
      awaitEndOfPassByLimit(control);
    }
  }

  /**
   * A daemon with bridges of several datapath types refuses to wait. The only other sign of a
   * pass's end is that it brings the cache's adaptive limit back to the configured one.
   */
  private void awaitEndOfPassByLimit(JsonRpc control) throws IOException, InterruptedException {
    control.call("upcall/set-flow-limit", MARKER_LIMIT);
    startAPass();
    do {
      Thread.sleep(POLL_PERIOD);
    } while (markedLimit.matcher(control.call("upcall/show").getAsString()).find());
  }

  /** A demoted agent is refused, and then waits for the periodic pass. */
  private void startAPass() {
    var _ = client.send(START_A_PASS);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}

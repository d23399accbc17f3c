package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.node.Node;
import dev.hitless.controller.node.NodeSettings;
import dev.hitless.controller.rehearsal.PrivateCluster;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two real controllers in this JVM, whose third never comes. */
class ForceStartTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  @Test
  void bothStartOnceOneIsToldAndTheHoldDoesNotWaitForThatOne(@TempDir Path folder)
      throws Exception {
    List<NodeSettings> founders = PrivateCluster.in(folder, List.of("c1", "c2", "c3"));
    try (var told = new Node(founders.get(0), failures::add);
        var other = new Node(founders.get(1), failures::add)) {
      other.joinWhenCaughtUp();

      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(forceStart(founders.getFirst(), false).succeeded())
                      .contains("c1 is waiting for c3", "Nothing was done", "lost for good"));
      assertThat(told.isReady() || other.isReady()).isFalse();

      await()
          .atMost(PATIENCE)
          .until(() -> forceStart(founders.getFirst(), true).code() == 0 && other.isReady());
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(cluster(founders.get(1), "status").out())
                      .contains("started by force"));
      told.joinWhenCaughtUp();
      await().atMost(PATIENCE).until(told::isReady);
      assertThat(failures).isEmpty();
    }
  }

  private static Finished forceStart(NodeSettings controller, boolean acceptRisk) {
    return cluster(controller, "force-start", "--accept-risk=" + acceptRisk);
  }

  private static Finished cluster(NodeSettings controller, String... words) {
    InetSocketAddress api = controller.listening().api();
    var arguments = new ArrayList<>(List.of("cluster"));
    arguments.addAll(List.of(words));
    arguments.add("--controller=" + api.getHostString() + ":" + api.getPort());
    arguments.add("--ca=" + controller.certificates().resolve("ca.pem"));
    arguments.add("--token-file=" + controller.certificates().resolve("admin.token"));
    return Finished.inProcess(arguments.toArray(String[]::new));
  }
}

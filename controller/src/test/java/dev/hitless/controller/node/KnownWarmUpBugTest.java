package dev.hitless.controller.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.rehearsal.PrivateCluster;
import dev.hitless.knownbug.KnownBug;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownWarmUpBugTest {
  @TempDir private Path folder;

  /** A node that has not been told to join is as one that warms up. */
  @Test
  void aControllerThatVotesCanBeAskedToCountersign() throws Exception {
    NodeSettings settings = PrivateCluster.in(folder, List.of("c1")).getFirst();
    try (var node = new Node(settings, _ -> {})) {
      await()
          .atMost(TestCluster.PATIENCE)
          .until(node.parts.log()::status, log -> log.leader().isPresent());

      boolean listens = listensAt(settings.listening().peers());

      KnownBug.shows(
          "K12", "its peer port", () -> assertThat(listens).as("its peer port").isTrue());
    }
  }

  private static boolean listensAt(InetSocketAddress address) {
    try (var _ = new Socket(address.getAddress(), address.getPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}

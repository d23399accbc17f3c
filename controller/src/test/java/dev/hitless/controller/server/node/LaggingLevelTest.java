package dev.hitless.controller.server.node;

import dev.hitless.protocol.FormatLevel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaggingLevelTest {
  /** The API's copy of the level is as on a replica that has yet to apply the raise. */
  @Test
  void aCommitIsNotRefusedForALevelThatHasBeenRaised(@TempDir Path folder) throws Exception {
    String change =
        """
        {'put': {'rules': [{'switch': 'leaf-1', 'priority': 1, 'action': {'drop': true},
                            'match': {'ipProto': 6, 'opensConnection': true}}]}}""";
    try (var cluster = new TestCluster(folder, "c1")) {
      for (String tenant : new String[] {"a", "b", "c"}) {
        cluster.node(0).parts.readiness().setLevel(FormatLevel.FIRST_RELEASE);

        cluster.api(0).commit(tenant, change).ok();
      }
    }
  }
}

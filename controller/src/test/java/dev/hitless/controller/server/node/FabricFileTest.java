package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FabricFileTest {
  @Test
  void oneThatIsToUndoNothingEndsNoDrainThatCameAfterItWasRead(@TempDir Path folder)
      throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest admin = cluster.api(0);
      String file = TestCluster.FABRIC.replaceFirst("\\{", "{'undoNothing': true, ");
      admin.send("PUT", "/v1/fabric", file).ok();
      admin.send("POST", "/v1/fabric/edits", "{'drainSwitches': ['leaf-2']}").ok();

      assertThat(admin.send("PUT", "/v1/fabric", file).problem(409, "CONFLICT"))
          .contains("end a drain");
    }
  }
}

package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.protocol.FormatLevel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FabricFileTest {
  private static final String TO_THE_EAST =
      "{'moveToHalls': [{'hall': 'east', 'switches': ['leaf-2']}]}";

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

  @Test
  void aSwitchKeepsItsHallUntilAFileOrAnEditNamesAnother(@TempDir Path folder) throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest admin = cluster.api(0);
      admin.send("POST", "/v1/fabric/edits", TO_THE_EAST).ok();
      admin
          .send("POST", "/v1/fabric/edits", "{'putSwitches': [{'id': 'leaf-2', 'capacity': 777}]}")
          .ok();

      assertThat(admin.send("GET", "/v1/fabric", "").ok().findValuesAsText("hall"))
          .containsExactly("east");
      admin.send("PUT", "/v1/fabric", TestCluster.FABRIC).ok();
      assertThat(admin.send("GET", "/v1/fabric", "").ok().findValuesAsText("hall"))
          .containsExactly("east");
      String inNoHall = TestCluster.FABRIC.replace("5},", "5, 'hall': ''},");
      String file = inNoHall.replaceFirst("\\{", "{'undoNothing': true, ");
      assertThat(admin.send("PUT", "/v1/fabric", file).problem(409, "CONFLICT")).contains("halls");
      admin.send("PUT", "/v1/fabric", inNoHall).ok();
      assertThat(admin.send("GET", "/v1/fabric", "").ok().findValuesAsText("hall")).isEmpty();
      assertThat(
              admin
                  .send("POST", "/v1/fabric/edits", TO_THE_EAST.replace("east", "East!"))
                  .problem(400, "INVALID"))
          .contains("hall");
    }
  }

  @Test
  void aHallWaitsForTheRaise(@TempDir Path folder) throws Exception {
    try (var cluster =
        new TestCluster(
            folder, node -> TestCluster.foundAt(FormatLevel.SEVENTH_RELEASE, node), "c1")) {
      assertThat(
              cluster.api(0).send("POST", "/v1/fabric/edits", TO_THE_EAST).problem(400, "INVALID"))
          .contains("format level 11");
    }
  }
}

package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.FabricDescription;
import dev.hitless.wire.api.FabricRevision;
import dev.hitless.wire.api.GetFabricRequest;
import dev.hitless.wire.api.GuardList;
import dev.hitless.wire.api.GuardSpec;
import dev.hitless.wire.api.ListGuardsRequest;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.PutFabricRequest;
import dev.hitless.wire.api.SwitchSpec;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exit code 3 says that nothing has changed. */
class AnswersAfterAChangeTest extends FakeControllers {
  private volatile boolean mayUndo = true;

  @Test
  void aGuardThatEndsDuringTheWaitWasNotRefused() throws IOException {
    assertThat(answer("guard", "add", "smb", "--protocol", "tcp").exitedWith(6))
        .contains("is recorded");
  }

  @Test
  void aRepeatedFabricFileIsLeftToTheClusterToJudge(@TempDir Path scratch) throws IOException {
    Path file =
        Files.writeString(
            scratch.resolve("fabric.json"),
            "{\"switches\": [{\"id\": \"first\", \"capacity\": 9}]}");

    answer("fabric", "apply", "-f", file.toString(), "--request-id", "again").succeeded();

    assertThat(mayUndo).isFalse();
  }

  @Override
  public void getFabric(GetFabricRequest request, StreamObserver<FabricDescription> answer) {
    var later = SwitchSpec.newBuilder().setId("later").setCapacity(9);
    reply(answer, FabricDescription.newBuilder().addSwitches(later).build());
  }

  @Override
  public void putFabric(PutFabricRequest request, StreamObserver<FabricRevision> answer) {
    mayUndo = !request.getUndoNothing();
    reply(answer, FabricRevision.getDefaultInstance());
  }

  @Override
  public void addGuard(GuardSpec request, StreamObserver<Notice> answer) {
    reply(answer, Notice.getDefaultInstance());
  }

  @Override
  public void listGuards(ListGuardsRequest request, StreamObserver<GuardList> answer) {
    reply(answer, GuardList.getDefaultInstance());
  }
}

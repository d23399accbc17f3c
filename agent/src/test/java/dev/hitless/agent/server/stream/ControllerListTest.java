package dev.hitless.agent.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.server.disk.RevokedFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControllerListTest {
  private static final ControllerAddress GIVEN = new ControllerAddress("fd77::11", 7101);
  private static final ControllerAddress LEARNT = new ControllerAddress("fd77::12", 7101);
  private static final ControllerList FLAGS = new ControllerList(List.of(GIVEN), false, false);

  @TempDir Path folder;

  @Test
  void theNextAgentDialsTheIpv6AddressesThatThisOneLearnt() throws IOException {
    new ControllerList(List.of(GIVEN, LEARNT), false, false, List.of(GIVEN))
        .writeTo(new RevokedFolder(folder).controllers(), Runnable::run);

    assertThat(dialledByTheNextAgent()).containsExactly(GIVEN, LEARNT);
  }

  @Test
  void anEarlierReleasesNoteIsReadAndABadLineCostsOnlyItself() throws IOException {
    List<String> lines = List.of("nonsense", "fd77::12:7101", "c3:7101");
    new RevokedFolder(folder).controllers().set("[fd77::11:7101]", lines, Runnable::run);

    assertThat(dialledByTheNextAgent())
        .containsExactly(GIVEN, LEARNT, new ControllerAddress("c3", 7101));
  }

  private List<ControllerAddress> dialledByTheNextAgent() throws IOException {
    return FLAGS.andThoseIn(new RevokedFolder(folder).controllers()).addresses();
  }
}

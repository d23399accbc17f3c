package dev.hitless.lab.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.hitless.lab.process.Supervisor.Lifetime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupervisorTest {
  private static final List<String> SLEEP = List.of("sleep", "600");
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path dir;

  @AfterEach
  void stopAll() {
    supervisor().stopAll();
  }

  @Test
  void laterCommandStopsWhatAnEarlierOneStartedEvenIfItIsPaused() {
    Pid pid = supervisor().start("c1", SLEEP);
    pid.pause();
    await().atMost(PATIENCE).until(pid::isPaused);

    assertThat(supervisor().stopAll()).isEqualTo(1);
    assertThat(pid.isAlive()).isFalse();
  }

  @Test
  void restartReplacesTheProcessAndIsNoCrash() {
    Supervisor supervisor = supervisor();
    Pid first = supervisor.start("c1", SLEEP);
    Pid second = supervisor.restart("c1");

    assertThat(first.isAlive()).isFalse();
    assertThat(supervisor.running()).containsValue(second).hasSize(1);
    assertThat(supervisor.crashes()).isEmpty();
  }

  @Test
  void processWhoseFileAPowerLossLeftEmptyStartsAgain() throws IOException {
    Files.createFile(Files.createDirectory(dir.resolve("pids")).resolve("c1.json"));
    Supervisor supervisor = supervisor();
    assertThat(supervisor.running()).isEmpty();

    assertThat(supervisor.start("c1", SLEEP).isAlive()).isTrue();
  }

  @Test
  void processThatFailsByItselfIsReportedWithItsLastWords() {
    Supervisor supervisor = supervisor();
    supervisor.start("c1", List.of("sh", "-c", "echo the disk is full; exit 3"));
    await().atMost(PATIENCE).until(() -> !supervisor.crashes().isEmpty());

    assertThatThrownBy(() -> supervisor.requireNotCrashed("c1"))
        .hasMessageContainingAll("status 3", "the disk is full");
  }

  @Test
  void strangerWithTheSameNumberIsNeverSignalled() {
    Pid stranger = supervisor().start("c1", SLEEP);
    var earlier = new Pid(stranger.number(), stranger.startTicks() - 1);
    earlier.pause();
    earlier.kill();

    assertThat(earlier.isAlive()).isFalse();
    assertThat(stranger.isAlive()).isTrue();
    assertThat(stranger.isPaused()).isFalse();
  }

  @Test
  void nothingStartsOnceTheLabIsStopping() {
    Supervisor supervisor = supervisor();
    supervisor.stopAll();

    assertThatThrownBy(() -> supervisor.start("c1", SLEEP)).hasMessageContaining("stopping");
  }

  private Supervisor supervisor() {
    return new Supervisor(dir, Lifetime.BOUND);
  }
}

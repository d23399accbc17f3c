package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.process.Folders;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The lab doesn't blame the system for its own faults. Each host here has its own folder. */
class SeveralHostsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(4);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  @BeforeEach
  void generate() {
    new TestLab(scratch, "none")
        .lab("generate steady --scale 0.0002 --seed 1 --seconds 6 --rate 20 --out w")
        .succeeded();
  }

  @Test
  void wrongClocksBreakNoPromiseAndAStaleWriteOnAnotherHostIsFound() throws IOException {
    try (var driver = new TestLab(scratch, "driver");
        var behind = new TestLab(scratch, "behind");
        var ahead = new TestLab(scratch, "ahead")) {
      driver
          .lab(
              "prepare --dir DIR --workload w --controller-hosts 127.0.0.1"
                  + " --switch-hosts 127.0.0.2,127.0.0.3 --switches-per-process 5 --first-port "
                  + Ports.claim(scratch.resolve("driver"), 20).getFirst())
          .succeeded();
      start(behind, "127.0.0.2", "-3s");
      start(ahead, "127.0.0.3", "+3s");
      driver.lab("start --dir DIR 127.0.0.1").succeeded();
      Files.writeString(
          scratch.resolve("ahead/logs/witness/forged"),
          "1 spare epoch 9\n2 spare accepted 8 1 1 0 0\n");

      driver
          .lab("run --attach DIR/lab.json --workload w --report report.json --warm-up-s 0")
          .exitedWith(1);

      JsonNode report = driver.report();
      assertThat(report.get("failures"))
          .map(JsonNode::asText)
          .containsExactly("staleWriteAccepted: 1");
      assertThat(report.at("/repair/rulesRewritten").asLong(-1)).isZero();
      assertThat(report.at("/clocks/127.0.0.2/minAheadMs").asDouble()).isCloseTo(-3e3, within(2e3));
      assertThat(report.at("/clocks/127.0.0.3/maxAheadMs").asDouble()).isCloseTo(3e3, within(2e3));
    }
  }

  @Test
  void aRunWhoseDriverStalledHasNoVerdict() throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      Path output = scratch.resolve("output");
      Process run =
          lab.command(
                  "run --dir DIR --workload w --report report.json --warm-up-s 0"
                      + " --controllers 1 --switches-per-process 10")
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      await().atMost(PATIENCE).until(() -> Files.readString(output).contains("Committing"));
      Pid driver = Pid.of(run.pid());
      driver.pause();
      Waiting.pause(Duration.ofSeconds(7));
      driver.resume();

      await().atMost(PATIENCE).until(() -> !run.isAlive());
      assertThat(run.exitValue()).isEqualTo(2);
      assertThat(Files.readString(output)).contains("no verdict", "own process stalled");
      assertThat(lab.report().get("passed").asBoolean(true)).isFalse();
    }
  }

  private void start(TestLab host, String address, String clockOffset) {
    Folders.copy(scratch.resolve("driver"), scratch.resolve(host.dir()));
    ProcessBuilder command = host.command("start --dir DIR " + address);
    command
        .environment()
        .putAll(
            Map.of(
                "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
                "FAKETIME", clockOffset,
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
    Finished.run(command, scratch).succeeded();
  }
}

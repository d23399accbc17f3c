package dev.hitless.agent.server.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelTrackerTest {
  @Test
  void aSettingThatGivesMoreRoomStaysAndAMissingOneStopsNothing(@TempDir Path settings)
      throws IOException {
    Path ipv4 = Files.createDirectory(settings.resolve("ipv4"));
    Path size = Files.writeString(ipv4.resolve("ipfrag_high_thresh"), "4294967296\n");
    Path time = Files.writeString(ipv4.resolve("ipfrag_time"), "30\n");

    new KernelTracker(settings).widen();

    assertThat(size).hasContent("4294967296");
    assertThat(time).hasContent("5");
  }

  @Test
  void linuxsDefaultTableGetsRoomForNinetySixFullZones(@TempDir Path settings) throws IOException {
    Path tracker = Files.createDirectory(settings.resolve("netfilter"));
    Files.writeString(tracker.resolve("nf_conntrack_buckets"), "262144\n");
    Path most = Files.writeString(tracker.resolve("nf_conntrack_max"), "262144\n");

    new KernelTracker(settings).widen();

    assertThat(most).hasContent(Integer.toString(96 * 32_768));
  }

  @Test
  void theStoresOfTheDaemonsOwnNetworkNamespaceAreWidened() throws IOException {
    String time = "/proc/sys/net/ipv4/ipfrag_time";
    String script = "echo 30 > $0 && echo && { read line; cat $0; }";
    Process daemon = new ProcessBuilder("unshare", "--net", "sh", "-c", script, time).start();
    try (var said = daemon.inputReader()) {
      assumeTrue(
          said.readLine() != null || "true".equals(System.getenv("CI")),
          "this takes the right to set up a network namespace");
      List<String> own = Files.readAllLines(Path.of(time));
      String pid = Long.toString(daemon.pid());
      assertThat(NetworkNamespace.ofOther(pid, "ovs-vswitchd")).isEmpty();

      KernelTracker.OF_THIS_MACHINE.widenStoresIn(
          NetworkNamespace.ofOther(pid, "sh").orElseThrow());

      daemon.getOutputStream().close();
      assertThat(said.readLine()).isEqualTo("5");
      assertThat(Files.readAllLines(Path.of(time))).isEqualTo(own);
    } finally {
      daemon.destroyForcibly();
    }
  }
}

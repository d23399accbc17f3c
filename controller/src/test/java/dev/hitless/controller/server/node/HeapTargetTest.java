package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapTargetTest {
  private static final List<byte[]> LIVE = new ArrayList<>();

  @Test
  void theSoftLimitFollowsWhatIsLiveAndStaysWithinItsBounds() throws Exception {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xmx400m",
                "-XX:SoftMaxHeapSize=100m",
                "-cp",
                System.getProperty("java.class.path"),
                HeapTargetTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();

    List<Integer> limitsMiB =
        java.inputReader()
            .lines()
            .filter(line -> line.matches("[0-9]+"))
            .map(Integer::valueOf)
            .toList();

    assertThat(limitsMiB).hasSize(4).startsWith(100).endsWith(300, 100);
    assertThat(limitsMiB.get(1)).isBetween(160, 250);
  }

  public static void main(String[] arguments) {
    var target = new HeapTarget();
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    for (int liveMiB : List.of(0, 80, 200, 0)) {
      LIVE.clear();
      while (LIVE.size() < liveMiB * 1024) {
        LIVE.add(new byte[1024]);
      }
      System.gc();
      target.adjust();
      System.out.println(Long.parseLong(options.getVMOption("SoftMaxHeapSize").getValue()) >> 20);
    }
  }
}

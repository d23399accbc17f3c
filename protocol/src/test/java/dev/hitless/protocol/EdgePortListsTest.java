package dev.hitless.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Port;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.api.PortStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EdgePortListsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 128})
  void theStateOfEveryPortThatAnInterfaceCanHaveFitsOneReport(int idLength) {
    List<PortStatus> ports =
        IntStream.rangeClosed(InterfaceIds.FIRST_PORT, Port.HIGHEST)
            .mapToObj(
                port ->
                    PortStatus.newBuilder()
                        .setPort(port)
                        .setInterface("x".repeat(idLength))
                        .setState(
                            port < Port.HIGHEST ? PortStatus.State.MISSING : PortStatus.State.UP)
                        .build())
            .toList();

    Report report = Report.newBuilder().setEdgePorts(EdgePortLists.of(ports)).build();

    assertThat(report.getSerializedSize()).isLessThan(256 << 10);
    assertThat(RawReports.edgePorts(report).stream().map(EdgePortListsTest::brief).toList())
        .isEqualTo(ports.stream().map(EdgePortListsTest::brief).toList());
  }

  private static String brief(PortStatus port) {
    return port.getPort() + " " + port.getState();
  }
}

package dev.hitless.cli.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.hosts.HostsTour;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The real hosts of the demo, on both kinds of switch. */
class MovingHostsIT {
  @ParameterizedTest
  @EnumSource
  void machinesMoveWithNoPacketLostAndKeepTheirConnection(
      Dataplane dataplane, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException {
    assumeTrue(
        HostsTour.canRun() || "true".equals(System.getenv("CI")),
        "this user can't make Linux hosts");
    var told = new ArrayList<String>();

    HostsTour.run(folder, dataplane, told::add);

    assertThat(told)
        .contains(
            "web boots on leaf-1, and DHCP gives it 10.0.1.1/16 via 10.0.0.1.",
            "DHCPv6 gives it 2001:db8::101/128 via fe80::1.",
            "SLAAC gives it 2001:db8::5054:ff:fe00:201/64 via fe80::1.",
            "db moves from leaf-2 to leaf-3.",
            "The rule is removed, which cuts the connection.",
            "Under a file that names no mac, the switches find the hosts, and TCP works too.");
  }
}

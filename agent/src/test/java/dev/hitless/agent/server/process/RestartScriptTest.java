package dev.hitless.agent.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.Examples;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.wire.agent.CommitsHeld;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs hitless-restart-ovs on a bridge with no agent. The test does the work of ovs-ctl. */
@Timeout(300)
class RestartScriptTest {
  private static final Path SCRIPT = Path.of("../packaging/bin/hitless-restart-ovs");
  private static final String OVS_CTL =
      """
      #!/bin/sh
      [ "$1" != --no-ovsdb-server ] || { echo "$2" && read -r _; }
      """;

  @TempDir private Path folder;

  @Test
  void aBondWithLacpIsReadyAtTheEndAndItsPartnerHearsOfNoNewcomer() throws Exception {
    Path farFolder = folder.resolve("far");
    try (PrivateOvs far = PrivateOvs.start(farFolder);
        PrivateOvs ovs = PrivateOvs.start(folder)) {
      addBond(far, "pstream=\"p", farFolder);
      addBond(ovs, "stream=\"", farFolder);
      await().atMost(Site.PATIENCE).until(() -> readyMembers(ovs) + readyMembers(far) == 4);
      List<String> known = partnersOf(far);

      Process script = restart(SCRIPT);
      try (var said = script.inputReader(UTF_8);
          var answers = script.outputWriter(UTF_8)) {
        assertThat(said.readLine()).isEqualTo("stop");
        ovs.powerOff();
        answers.append('\n').flush();
        assertThat(said.readLine()).isEqualTo("start");
        ovs.powerOn();
        assertThat(ovs.appctl("lacp/show-stats")).doesNotContainPattern("TX PDUs: [1-9]");
        answers.append('\n').flush();
        while (script.isAlive()) {
          assertThat(partnersOf(far)).isEqualTo(known);
          assertThat(readyMembers(far)).isEqualTo(2);
        }
        assertThat(said.readAllAsString()).startsWith("Open vSwitch has restarted");
      }

      assertThat(script.waitFor()).isZero();
      assertThat(readyMembers(ovs)).isEqualTo(2);
      assertThat(ovs.vsctl("get", "port", "pair", "lacp", "other_config"))
          .startsWith("active")
          .doesNotContain("before-restart");
      assertThat(partnersOf(far)).isEqualTo(known);
    }
  }

  /** Linux has an interface of each port's name, and the second loses its carrier for a moment. */
  @Test
  void aCarrierThatWasLostWhileNoDaemonRanIsMarkedForTheAgent() throws Exception {
    String cables =
        """
        for n in 1 2; do ip link add p$n up type veth peer name far$n; ip link set far$n up; done
        exec "$0"
        """;
    try (PrivateOvs ovs = PrivateOvs.start(folder)) {
      ovs.addPorts(List.of(1, 2), Map.of());
      String mark = "external_ids:hitless-lost-carrier=true";
      ovs.vsctl("set", "interface", "p1", mark);

      Process script = restart(SCRIPT, "unshare", "-rn", "sh", "-ec", cables);
      try (var said = script.inputReader(UTF_8);
          var answers = script.outputWriter(UTF_8)) {
        assertThat(said.readLine()).isEqualTo("stop");
        for (String state : List.of("down", "up")) {
          String command = "nsenter -t %d -U -n --preserve-credentials ip link set far2 %s";
          Process ip =
              new ProcessBuilder(command.formatted(script.pid(), state).split(" ")).start();
          assertThat(ip.waitFor()).isZero();
        }
        answers.append("\n\n").flush();
        assertThat(said.readAllAsString()).contains("Open vSwitch has restarted");
      }

      assertThat(ovs.vsctl("--bare", "--columns=name", "find", "interface", mark).strip())
          .isEqualTo("p2");
    }
  }

  @Test
  void nothingIsStoppedIfLacpCannotBeCarried() throws Exception {
    Path copy = Files.copy(SCRIPT, folder.resolve("restart"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.createSymbolicLink(folder.resolve("hitless-answer-neighbours"), Path.of("/bin/true"));
    Files.createSymbolicLink(folder.resolve("hitless-keep-lacp"), Path.of("/bin/false"));
    try (PrivateOvs _ = PrivateOvs.start(folder)) {
      Process script = restart(copy);
      script.getOutputStream().close();

      assertThat(script.inputReader(UTF_8).readAllAsString())
          .startsWith("Nothing was restarted, since ports that run LACP");
      assertThat(script.waitFor()).isOne();
    }
  }

  /** The switch has no links, and its dummy bridge passes for one of the kernel's datapath. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nothingIsStoppedUntilTheControllersHoldCommits(boolean theyDo) throws Exception {
    String asKernel =
        """
        #!/bin/sh
        case $* in *datapath_type) echo system ;; *) PATH=${PATH#*:} exec ovs-vsctl "$@" ;; esac
        """;
    Files.setPosixFilePermissions(
        Files.writeString(folder.resolve("ovs-vsctl"), asKernel),
        PosixFilePermissions.fromString("rwx------"));
    try (var site = new Site(folder)) {
      PrivateOvs ovs = site.own(PrivateOvs.start(folder));
      site.startAgent(ovs.openflow());
      FakeController.Peer peer = site.surveyed(1, 100);
      peer.ask(Examples.write(1, 7, Examples.settled(1, Examples.forwarding(0, 5)))).join();

      String launch = "PATH=%s:$PATH exec \"$0\" --timeout %d".formatted(folder, theyDo ? 120 : 5);
      Process script = restart(SCRIPT, "sh", "-c", launch);
      site.own(script::destroyForcibly);
      if (theyDo) {
        var echo = Order.newBuilder().setEcho(Echo.newBuilder().setWithLinks(true));
        long id =
            await()
                .atMost(Site.PATIENCE)
                .until(
                    () -> peer.ask(echo).join().getEchoed().getCabling().getRestartId(),
                    told -> told != 0);
        var held = CommitsHeld.newBuilder().setRestartId(id).setController("c1").addOwners("c1");
        peer.send(Orders.newBuilder().addOrders(Order.newBuilder().setCommitsHeld(held)).build());
      }

      assertThat(script.inputReader(UTF_8).readLine())
          .startsWith(theyDo ? "stop" : "Nothing was restarted, since the controllers");
    }
  }

  /** Bridges of one name would have one id, and take the bond for a loop. */
  private static void addBond(PrivateOvs ovs, String option, Path sockets) throws IOException {
    var words = new StringBuilder("add-bond br0 pair m1 m2 lacp=active");
    words.append(" other_config:lacp-system-id=02:00:00:00:00:%02x".formatted(option.length()));
    for (int member = 1; member <= 2; member++) {
      words.append(
          " -- set interface m%d type=dummy options:%s%s\""
              .formatted(member, option, PrivateOvs.port(sockets, member)));
    }
    ovs.vsctl(words.toString().split(" "));
  }

  private static long readyMembers(PrivateOvs ovs) throws IOException {
    return ovs.appctl("lacp/show")
        .lines()
        .filter(line -> line.endsWith("may_enable: true"))
        .count();
  }

  private static List<String> partnersOf(PrivateOvs ovs) throws IOException {
    return ovs.appctl("lacp/show")
        .lines()
        .filter(line -> line.contains("partner") && !line.contains("state"))
        .toList();
  }

  private Process restart(Path program, String... launcher) throws IOException {
    Path scripts = Files.createDirectory(folder.resolve("scripts"));
    Files.createSymbolicLink(scripts.resolve("ovs-save"), Path.of("/bin/true"));
    Files.setPosixFilePermissions(
        Files.writeString(scripts.resolve("ovs-ctl"), OVS_CTL),
        PosixFilePermissions.fromString("rwx------"));
    var script = new ProcessBuilder(launcher).redirectErrorStream(true);
    script.command().add(program.toString());
    script.environment().put("OVS_RUNDIR", folder.toString());
    script.environment().put("OVS_PKGDATADIR", folder.toString());
    return script.start();
  }
}

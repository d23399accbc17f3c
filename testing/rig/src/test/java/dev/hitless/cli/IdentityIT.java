package dev.hitless.cli;

import static dev.hitless.cli.SpineLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.process.Folders;
import dev.hitless.lab.process.Role;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Agents with a switch's certificate that should not have its orders, judged by real tables. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class IdentityIT {
  private Path scratch;
  private SpineLab lab;
  private Supervisor supervisor;
  private LabDir dir;
  private int tenants;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    scratch = folder;
    lab = new SpineLab(scratch);
    supervisor = lab.parts().site().supervisor();
    dir = lab.parts().site().dir();
    lab.parts().agents().awaitServing(List.of("leaf-1", "leaf-2", "spine-1", "spine-2"));
  }

  @AfterAll
  void stop() {
    lab.close();
  }

  @Test
  void anAgentWithAnotherSwitchsAddressDisturbsNeitherSwitch() {
    int resident = commitOn("leaf-2");

    startAgent("misled", "leaf-1", lab.parts().switches().openflow("leaf-2"));

    awaitOutput("switch show leaf-1", "belong to leaf-2");
    awaitOutput("cluster status", "is turned away");
    assertThat(lab.rules("leaf-2", resident)).hasSize(1);
    assertThat(lab.rules("leaf-2", commitOn("leaf-2"))).hasSize(1);
    assertThat(lab.rules("leaf-1", commitOn("leaf-1"))).hasSize(1);
    supervisor.kill("misled");
    eventually().until(() -> !lab.run("switch turned-away").succeeded().contains("leaf-"));
  }

  @Test
  void aSpareGetsNothingUntilTheCommandThatItsRefusalNames() throws IOException {
    startAgent("spare-agent", "spine-1", startSwitch("spare"));

    String shown = awaitOutput("switch show spine-1", "WRONG_DATAPATH");
    assertThat(lab.rules("spine-1", commitOn("spine-1"))).hasSize(1);

    Matcher advice = Pattern.compile("hitless (switch replace .* (\\w{16}))").matcher(shown);
    assertThat(advice.find()).isTrue();
    moveCablesOfSpine1ToTheSpare();
    lab.run(advice.group(1)).succeeded();
    assertThat(lab.rules("spine-1", commitOn("spine-1"))).as("the old hardware").isEmpty();
    awaitOutput("switch show spine-1", "is bound to " + advice.group(2));
    lab.parts().agents().kill(List.of("spine-1"));
  }

  @Test
  void aRevokedCertificateIsRefusedEvenByAControllerWhoseDiskIsOlder() throws IOException {
    String serial = SerialNumber.read(dir.certificates().resolve("spine-2.pem")).toString();
    awaitOutput("switch show spine-2", serial);
    supervisor.kill("c3");
    Folders.copy(dir.controllerDisk("c3"), scratch.resolve("old"));
    restartC3();

    assertThat(lab.run("certificate revoke " + serial).exitedWith(0)).doesNotContain("warning");
    supervisor.kill("c3");
    Folders.delete(dir.controllerDisk("c3"));
    Files.move(scratch.resolve("old"), dir.controllerDisk("c3"));
    int logged = Files.readString(supervisor.log("c3")).length();
    restartC3();

    eventually()
        .until(() -> Files.readString(supervisor.log("c3")).substring(logged).contains(serial));
    for (var controller : lab.file().controllers()) {
      assertThat(lab.run("switch show spine-2 --controller " + controller.url()).succeeded())
          .contains("unreachable");
    }
    assertThat(lab.run("certificate revoked").succeeded()).contains(serial);
    lab.run("certificate reinstate " + serial).succeeded();
    assertThat(lab.rules("spine-2", commitOn("spine-2"))).hasSize(1);
  }

  @Test
  void revokingANumberThatNoAgentUsesWarns() {
    String datapathId = "0000aabbccddeeff";

    assertThat(lab.run("certificate revoke " + datapathId).exitedWith(0))
        .contains("warning: no connected agent uses that certificate");
  }

  private void moveCablesOfSpine1ToTheSpare() {
    String leaves = lab.parts().switches().frames("leaf-1");
    String spare = "unix:" + dir.socket("spare.frames");
    for (int leaf = 1; leaf <= 2; leaf++) {
      link(leaves, "leaf-%d 49 spare %d".formatted(leaf, leaf), spare);
      link(spare, "spare %d leaf-%d 49".formatted(leaf, leaf), leaves);
    }
  }

  private static void link(String process, String ends, String farProcess) {
    String command = "switch admin %s link %s %s".formatted(process, ends, farProcess);
    Finished.inProcess(command.split(" ")).succeeded();
  }

  private void restartC3() {
    supervisor.restart("c3");
    lab.parts().controllers().awaitReady("c3");
  }

  private String awaitOutput(String command, String wanted) {
    return eventually().until(() -> lab.run(command).out(), out -> out.contains(wanted));
  }

  /** Gives a new tenant one rule on that switch, and returns the tenant's number. */
  private int commitOn(String id) {
    var request = CommitRequest.newBuilder().setTenant("tenant-" + ++tenants);
    request.setTimeoutMs((int) SpineLab.PATIENCE.toMillis());
    var rule = request.getPutBuilder().addRulesBuilder().setSwitch(id).setPriority(1);
    rule.getActionBuilder().setDrop(true);
    CommitStatus status = lab.committed(request.setWait(CommitState.COLLECTED));
    assertThat(status.getState()).isEqualTo(CommitState.COLLECTED);
    return status.getTenantNumber();
  }

  private String startSwitch(String id) throws IOException {
    String openflow = "unix:" + dir.socket("spare.sock");
    Path config = Files.writeString(scratch.resolve("spare"), "switch " + id + " 100 " + openflow);
    List<String> usual = supervisor.commandOf(Role.SWITCH.processName(1));
    var command = new ArrayList<>(usual.subList(0, usual.indexOf("switch")));
    command.addAll(List.of("switch", "run", "--config=" + config));
    command.add("--listen=unix:" + dir.socket("spare.frames"));
    supervisor.start("spare", command);
    return openflow;
  }

  private void startAgent(String name, String id, String openflow) {
    var command = new ArrayList<>(supervisor.commandOf(Role.AGENT.processName(1)));
    command.removeIf(word -> word.matches("--(switch|data-dir|witness|control-socket)=.*"));
    command.add("--switch=" + id + "=" + openflow);
    command.add("--data-dir=" + scratch.resolve(name));
    supervisor.start(name, command);
  }
}

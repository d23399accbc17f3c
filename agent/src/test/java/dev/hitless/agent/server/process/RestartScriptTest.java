package dev.hitless.agent.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What hitless-restart-ovs checks first. It finds no ovs-save here, so it never gets further. */
class RestartScriptTest {
  @TempDir private Path folder;

  @Test
  void aSwitchWithLacpIsRefusedBeforeAnythingIsStopped() throws Exception {
    Path scripts = Files.createDirectory(folder.resolve("scripts"));
    Files.createSymbolicLink(scripts.resolve("ovs-ctl"), Path.of("/bin/true"));
    try (PrivateOvs ovs = PrivateOvs.start(folder)) {
      ovs.vsctl(
          "add-bond br0 pair a b -- set interface a type=dummy -- set interface b type=dummy"
              .split(" "));
      assertThat(restart()).contains("ovs-save");

      ovs.vsctl("set", "port", "pair", "lacp=active");

      assertThat(restart()).contains("Nothing was restarted", "30 s: pair.");
      assertThat(restart("--interrupt-lacp", "--timeout", "5")).contains("ovs-save");
      KnownBug.shows("3-T18", "30 s: pair.", () -> assertThat(restart()).contains("ovs-save"));
    }
  }

  private String restart(String... options) throws IOException {
    var script =
        new ProcessBuilder("../packaging/bin/hitless-restart-ovs").redirectErrorStream(true);
    script.command().addAll(List.of(options));
    script.environment().put("OVS_RUNDIR", folder.toString());
    script.environment().put("OVS_PKGDATADIR", folder.toString());
    return new String(script.start().getInputStream().readAllBytes(), UTF_8);
  }
}

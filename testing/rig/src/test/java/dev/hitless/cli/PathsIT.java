package dev.hitless.cli;

import static dev.hitless.cli.SpineLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.plane.Command;
import dev.hitless.openflow.plane.PlaneClient;
import dev.hitless.openflow.plane.PlaneListener;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Links that fail and drain, as operators and tenants see them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PathsIT {
  private final EventLoopGroup loops = Endpoint.newLoops(1, "cables");
  private Path scratch;
  private SpineLab lab;
  private Endpoint switchProcess;
  private PlaneClient plane;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    scratch = folder;
    lab = new SpineLab(scratch);
    switchProcess = Endpoint.parse(lab.parts().switches().frames("leaf-1"));
    plane = PlaneClient.connect(loops, switchProcess, new PlaneListener() {}).join();
  }

  @BeforeEach
  void allLinksAreUp() {
    eventually().until(() -> lab.run("link list --down").out().contains("0 of 4 links down"));
  }

  @AfterAll
  void stop() {
    loops.shutdownGracefully();
    lab.close();
  }

  @Test
  void aLinkWithoutACarrierShowsWhereverAnOperatorLooks() throws IOException {
    lab.run("apply -f " + explicit("first", 1)).succeeded();

    unplug(1, 1);

    eventually()
        .untilAsserted(
            () -> {
              assertThat(lab.run("link list --down").out())
                  .contains("leaf-1:49", "no carrier", "1 of 4 links down")
                  .doesNotContain("spine-2");
              assertThat(lab.run("link list --switch spine-2").out())
                  .contains("leaf-2:50", "up")
                  .doesNotContain("spine-1");
              assertThat(lab.run("status").out())
                  .contains("between leaf-1:49 and spine-1:1 is down");
              assertThat(lab.run("trace first --from leaf-1:1:1 --to 10.0.0.1").out())
                  .contains("Lost after leaf-1", "no carrier");
              assertThat(lab.run("plan -f " + explicit("second", 2)).err())
                  .contains("leaf-1:49", "no carrier");
            });
    plug(1, 1);
    eventually().until(() -> lab.alarmsOfEach().noneMatch(alarms -> alarms.contains("leaf-1:49")));
  }

  @Test
  void aTenantOnTowardsNeedsNoCommitWhileAnyPathIsLeft() throws IOException {
    lab.run("apply -f " + carried("carried", 3)).succeeded();
    String packet = " carried --from leaf-1:1:3 --to 10.0.0.1";

    for (int spine = 1; spine <= 2; spine++) {
      unplug(2, spine);
      String other = "spine-" + (3 - spine);
      eventually()
          .untilAsserted(
              () ->
                  assertThat(lab.run("probe" + packet).exitedWith(0))
                      .contains(other, "Delivered at leaf-2"));
      assertThat(lab.run("trace" + packet).out()).contains("towards=leaf-2", "at leaf-2 port 1");
      plug(2, spine);
      allLinksAreUp();
    }
    unplug(2, 1);
    unplug(2, 2);
    eventually().until(() -> lab.run("trace" + packet).out().contains("no path that works"));
    plug(2, 1);
    plug(2, 2);
    eventually().until(() -> lab.run("probe" + packet).out().contains("Delivered at leaf-2"));
    assertThat(lab.run("status carried").out()).contains("version 1").doesNotContain("version 2");
  }

  @Test
  void aDrainMovesFilesAndTheUnderlayAndListsWhoIsLeft() throws IOException {
    lab.run("apply -f " + file("shared", 4, "{}")).succeeded();
    lab.run("fabric drain spine-1").succeeded();
    lab.run("apply -f " + file("pinned", 5, "{explicit: true}")).succeeded();
    lab.run("fabric undrain spine-1").succeeded();
    Path byHand =
        change("by-hand", 6, "{'switch': 'spine-2', 'priority': 1, 'action': {'output': 2}}");
    lab.run("apply -f " + byHand).succeeded();
    assertThat(lab.run("switch show spine-2").succeeded())
        .contains("pinned")
        .doesNotContain("shared");
    try {
      assertThat(lab.run("fabric drain spine-2 --wait").exitedWith(6))
          .contains("tenant by-hand was not moved")
          .doesNotContain("pinned", "shared");
      lab.run("apply -f " + carried("by-hand", 6)).succeeded();

      assertThat(lab.run("fabric drain spine-2 leaf-1:50 --wait").succeeded())
          .contains("safe to unplug");

      for (int port = 1; port <= 8; port++) {
        assertThat(lab.run("probe shared --from web --to db --port " + port).exitedWith(0))
            .contains("spine-1");
      }
      assertThat(lab.run("probe pinned --from web --to db").succeeded()).contains("spine-1");
      assertThat(lab.run("status shared").succeeded()).doesNotContain("version 2");
    } finally {
      lab.run("fabric undrain spine-2 leaf-1:50").succeeded();
    }
  }

  @Test
  void explicitPathsGoAroundADeadLinkIfTheyCan() throws IOException {
    String apply = "apply -f " + file("around", 8, "{explicit: true}");
    for (int spine = 1; spine <= 2; spine++) {
      unplug(2, spine);
      awaitAlarmsOf("leaf-2:" + (48 + spine));
      lab.run(apply).succeeded();

      assertThat(lab.run("probe around --from web --to db").succeeded())
          .contains("spine-" + (3 - spine), "Delivered");
      plug(2, spine);
      eventually().until(() -> lab.alarmsOfEach().noneMatch(alarms -> alarms.contains("leaf-2:")));
      allLinksAreUp();
    }
    lab.run("apply -f " + file("around", 8, "{}")).succeeded();
  }

  private void awaitAlarmsOf(String link) {
    eventually().until(() -> lab.alarmsOfEach().allMatch(alarms -> alarms.contains(link)));
  }

  @Test
  void aFileGoesThroughItsWaypoint() throws IOException {
    lab.run("apply -f " + file("guarded", 7, "{through: spine-1}")).succeeded();

    for (int port = 1; port <= 8; port++) {
      assertThat(lab.run("probe guarded --from web --to db --port " + port).succeeded())
          .contains("spine-1");
    }
  }

  private Path file(String tenant, int vlan, String paths) throws IOException {
    String text =
        """
        tenant: %s
        endpoints:
          web: {switch: leaf-1, port: 1, vlan: %d, address: 10.0.0.1}
          db: {switch: leaf-2, port: 1, vlan: %<d, address: 10.0.0.2}
        rules:
          - allow: {from: web, to: db}
        paths: %s
        """
            .formatted(tenant, vlan, paths);
    return Files.writeString(scratch.resolve(tenant + ".yaml"), text);
  }

  private Path carried(String tenant, int vlan) throws IOException {
    return change(
        tenant, vlan, "{'switch': 'leaf-1', 'priority': 1, 'action': {'towards': 'leaf-2'}}");
  }

  private Path explicit(String tenant, int vlan) throws IOException {
    return change(
        tenant,
        vlan,
        "{'switch': 'leaf-1', 'priority': 1, 'action': {'output': 49}}, {'switch': 'spine-1', 'priority': 1, 'action': {'output': 2}}");
  }

  /** From port 1 of leaf-1 to port 1 of leaf-2, by those rules. */
  private Path change(String tenant, int vlan, String rules) throws IOException {
    String text =
        """
        {'tenant': '%s', 'replace': true, 'put': {
          'attachments': [{'switch': 'leaf-1', 'port': 1, 'vlan': %d}, {'switch': 'leaf-2', 'port': 1, 'vlan': %<d}],
          'rules': [{'switch': 'leaf-2', 'priority': 1, 'action': {'output': 1, 'vlan': %<d}}, %s]}}
        """
            .formatted(tenant, vlan, rules);
    return Files.writeString(scratch.resolve(tenant + ".json"), text.replace('\'', '"'));
  }

  private void unplug(int leaf, int spine) {
    plane.execute(new Command.OnPort(Command.PortVerb.UNLINK, "leaf-" + leaf, 48 + spine)).join();
    plane.execute(new Command.OnPort(Command.PortVerb.UNLINK, "spine-" + spine, leaf)).join();
  }

  private void plug(int leaf, int spine) {
    plane
        .execute(
            new Command.Link("leaf-" + leaf, 48 + spine, "spine-" + spine, leaf, switchProcess))
        .join();
    plane
        .execute(
            new Command.Link("spine-" + spine, leaf, "leaf-" + leaf, 48 + spine, switchProcess))
        .join();
  }
}

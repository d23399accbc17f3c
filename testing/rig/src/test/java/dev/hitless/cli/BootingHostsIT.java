package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hitless.lab.hosts.HostsTour;
import dev.hitless.lab.hosts.Machine;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A compute service's calls, by the command line, with Linux hosts on Open vSwitch. */
class BootingHostsIT {
  private static final String FABRIC =
      """
      {"switches": [{"id": "leaf-1", "capacity": 1000}, {"id": "leaf-2", "capacity": 1000}],
       "links": [{"a": {"switch": "leaf-1", "port": 49}, "b": {"switch": "leaf-2", "port": 49}}]}
      """;
  private static final String WEB = "--mac 52:54:00:00:01:01 --address 10.0.1.1 --group web";
  private static final String DB = "--mac 52:54:00:00:02:01 --address 10.0.2.1";
  private static final String QUESTIONS = "50";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path folder;

  @Test
  void machinesBootMoveAndLeaveByTheIdsOfTheirInterfaces() throws IOException {
    assumeTrue(
        HostsTour.canRun() || "true".equals(System.getenv("CI")),
        "this user can't make Linux hosts");
    Files.createDirectories(folder.resolve("w/tenants"));
    Files.writeString(folder.resolve("w/fabric.json"), FABRIC);
    try (var own = new TestLab(folder, "lab")) {
      own.lab("up --dir DIR --workload w --dataplane ovs").succeeded();
      LabFile lab = own.file();
      commit(
          "apply -f "
              + Files.writeString(folder.resolve("shop.yaml"), "tenant: shop\nendpoints: {}\n"));
      commit("subnet set shop main --prefix 10.0.0.0/16 --gateway 10.0.0.1 --mtu 1400");
      commit("group set shop web");
      try (var web = new Machine(lab, "52:54:00:00:01:01", folder);
          var db = new Machine(lab, "52:54:00:00:02:01", folder)) {
        // One is plugged in before its call, and the other after.
        plug(lab, web, "leaf-1", 101, "web-id");
        commit("endpoint set shop web-1 --switch leaf-1 --interface web-id " + WEB);
        commit("endpoint set shop db --switch leaf-2 --interface db-id " + DB);
        commit("rule set shop orders allow --from web --to db --ports 5432 --protocol tcp");
        commit("rule set shop asking allow --from web --to db --ports 5432 --protocol udp");
        awaitShown("status shop", "db-id");
        plug(lab, db, "leaf-2", 101, "db-id");
        awaitUp("leaf-2", "db-id");

        assertThat(web.tell("lease")).isEqualTo("10.0.1.1/16 via 10.0.0.1");
        assertThat(db.tell("lease")).isEqualTo("10.0.2.1/16 via 10.0.0.1");
        web.tell("serve", "22");
        db.tell("serve", "5432");
        web.tell("talk", "5432", "10.0.2.1");
        assertThat(db.tell("connects", "10.0.1.1", "22", "5432")).isEqualTo("False");
        assertThat(run("trace shop --from web-1 --to db --port 5432").succeeded())
            .contains("of its network file allows it");

        // Every question is answered through all of this, or the host fails.
        plug(lab, db, "leaf-1", 102, "db-id");
        commit("endpoint set shop db-next --switch leaf-1 --interface db-id " + DB);
        web.tell("await", QUESTIONS);
        db.tell("move");
        web.tell("await", QUESTIONS);
        commit("endpoint set shop db --switch leaf-1 --interface db-id " + DB);
        own.lab("fault --dir DIR {\"do\":\"upgradeAgents\",\"batch\":2}").succeeded();
        commit(
            "endpoint set shop idle --switch leaf-1 --interface idle-id --mac 52:54:00:00:03:01 --address 10.0.3.1");
        commit(
            "apply -f "
                + Files.writeString(
                    folder.resolve("copy.yaml"), run("get shop --source").succeeded()));
        web.tell("await", QUESTIONS);
        web.tell("stop");
        assertThat(run("rollback shop").err()).contains("was an edit of endpoints");

        // The interface passes to another machine, which has none of the first one's rights.
        Path leaf = folderOf(lab, "leaf-1");
        PrivateOvs.vsctl(leaf, "set", "interface", "p101", "external_ids:iface-id=anothers");
        awaitShown("status shop", "web-id");
        assertThat(web.tell("connects", "10.0.2.1", "5432", "40000")).isEqualTo("False");
        PrivateOvs.vsctl(leaf, "set", "interface", "p101", "external_ids:iface-id=web-id");
        awaitUp("leaf-1", "web-id");
        assertThat(web.tell("connects", "10.0.2.1", "5432", "40001")).isEqualTo("True");

        commit("endpoint remove shop db");
        assertThat(web.tell("connects", "10.0.2.1", "5432", "40002")).isEqualTo("False");
        assertThat(PrivateOvs.vsctl(leaf, "get", "Open_vSwitch", ".", "external_ids"))
            .doesNotContain("-id\"");
      }
    }
  }

  static void plug(LabFile lab, Machine machine, String on, int number, String id)
      throws IOException {
    Path ovs = folderOf(lab, on);
    PrivateOvs.vsctl(
        ovs,
        ("add-port br0 p%1$d -- set interface p%1$d type=dummy external_ids:iface-id=%2$s options:pstream=\"p%3$s\""
                .formatted(number, id, PrivateOvs.port(framesOf(lab, on), number)))
            .split(" "));
    machine.plugInto(on, number);
  }

  private static Path framesOf(LabFile lab, String id) {
    String frames =
        lab.switches().stream()
            .filter(each -> each.id().equals(id))
            .findAny()
            .orElseThrow()
            .frames();
    return Path.of(frames.substring("unix:".length()));
  }

  private static Path folderOf(LabFile lab, String id) throws IOException {
    return framesOf(lab, id).toRealPath();
  }

  private void awaitUp(String on, String id) {
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(
            () -> assertThat(run("switch show " + on).out()).containsPattern(id + " +\\d+ +up"));
  }

  private void awaitShown(String command, String text) {
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() -> assertThat(run(command).out()).contains(text));
  }

  private void commit(String words) {
    run(words + " --timeout 2m").succeeded();
  }

  private Finished run(String words) {
    var arguments = new ArrayList<>(List.of(words.split(" ")));
    arguments.add("--lab=" + folder.resolve("lab"));
    return Finished.inProcess(arguments.toArray(String[]::new));
  }
}

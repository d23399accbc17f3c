package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.client.HitlessClient;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator is shown of a real Open vSwitch's ports and settings. */
class PortsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String TRACE = "trace shop --from till --to vault --port 80";
  private static final String NETWORK =
      """
      tenant: shop
      endpoints:
        till: {switch: s1, port: 101, vlan: 10, address: 10.0.0.1}
        vault: {switch: s1, port: 102, vlan: 10, address: 10.0.0.2}
      rules:
        - allow: {from: any, to: any}
      """;

  @TempDir private Path scratch;

  @Test
  void aMissingPortAndAnUnsafeSettingAreShownWithWhatToDo() throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      startWithShop(lab);
      run(TRACE).succeeded();

      vsctl(lab, "del-port vault");
      plug(lab, "lodger", 102);
      awaitShown("status", "s1 port 102 is closed: its interface vault is gone");
      awaitShown("switch show s1", "lodger, which has that number, is not let in");
      assertThat(run("status shop").succeeded())
          .contains("port 102 is closed")
          .doesNotContain("lodger");
      assertThat(run(TRACE).exitedWith(5)).contains("port 102 is closed");
      assertThat(metrics(lab)).contains("hitless_edge_ports{state=\"missing\"} 1");

      String advice =
          run("status shop").out().replaceAll("(?s).*run there: ovs-vsctl (.*?)INTERFACE.*", "$1");
      vsctl(lab, advice + "lodger");
      await().atMost(PATIENCE).until(() -> run(TRACE).code() == 0);

      vsctl(lab, "-- --id=@m create mirror name=m output_vlan=9 -- add bridge br0 mirrors @m");
      awaitShown("cluster status", "a mirror into a VLAN");
    }
  }

  @Test
  void aRollbackGivesAPortTheInterfaceThatItHadAndANewCommitTheOneWithItsNumber()
      throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      startWithShop(lab);
      run("delete shop --wait collected --timeout 2m").succeeded();
      vsctl(lab, "del-port vault");
      plug(lab, "lodger", 102);

      run("rollback shop --to 1 --timeout 2m").succeeded();
      awaitShown("status", "s1 port 102 is closed: its interface vault is gone");

      run("delete shop --wait collected --timeout 2m").succeeded();
      run("apply --timeout 2m -f " + scratch.resolve("shop.yaml")).succeeded();
      awaitServing("lodger");
    }
  }

  @Test
  void aBarredAttachmentIsShownToItsTenantAloneAndATwinOfAnInterfaceToAll() throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      startWithShop(lab);
      run("delete shop --wait collected --timeout 2m").succeeded();
      vsctl(lab, "del-port vault");
      plug(lab, "lodger", 102);
      vsctl(lab, "set interface lodger external_ids:iface-id=guest");
      String bank = NETWORK.replace("shop", "bank").replace("vlan: 10", "vlan: 11");
      run("apply --timeout 2m -f " + Files.writeString(scratch.resolve("bank.yaml"), bank))
          .succeeded();
      awaitServing("iface-id:guest");
      run("delete bank --wait collected --timeout 2m").succeeded();

      run("rollback shop --to 1 --timeout 2m").succeeded();
      run("rollback bank --to 1 --timeout 2m").succeeded();

      awaitShown("switch show s1", "s1 port 102 is up. It doesn't serve VLAN 10");
      assertThat(run("status").out()).contains("It doesn't serve VLAN 10");
      assertThat(run("status shop").succeeded())
          .contains("port 102 is closed")
          .doesNotContain("guest");
      assertThat(run("status bank").succeeded()).doesNotContain("port 102");
      assertThat(run(TRACE).exitedWith(5)).contains("port 102 is closed");

      plug(lab, "twin", 103);
      vsctl(lab, "set interface twin external_ids:iface-id=guest");
      awaitShown("status bank", "Its iface-id is also on twin");
    }
  }

  @Test
  void anEarlierVersionShowsNothingOfWhoeverHasItsPortsNow() throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      startWithShop(lab);
      run("delete shop --wait collected --timeout 2m").succeeded();
      Path bank = Files.writeString(scratch.resolve("bank.yaml"), NETWORK.replace("shop", "bank"));
      run("apply --timeout 2m -f " + bank).succeeded();
      awaitServing("vault");
      vsctl(lab, "del-port vault");
      awaitShown("status bank", "its interface vault is gone");

      try (HitlessClient client = lab.file().client()) {
        var earlier = GetTenantRequest.newBuilder().setTenant("shop").setVersion(1).build();
        assertThat(
                client
                    .call(OperatorGrpc.getGetTenantMethod(), earlier)
                    .join()
                    .getTroubledPortsList())
            .isEmpty();
      }
    }
  }

  @Test
  void aFullTrackerIsShown() throws IOException {
    try (var lab = new TestLab(scratch, "lab")) {
      startWithShop(lab);
      Path tracked =
          Files.writeString(
              scratch.resolve("tracked.yaml"),
              NETWORK.replace("any}", "any, replies: true}") + "groups: []\n");
      run("apply --timeout 2m -f " + tracked).succeeded();
      String zone =
          PrivateOvs.appctl(folderOf(lab), "dpctl/ct-get-limits")
              .replaceAll("(?s).*(zone=\\d+).*", "$1");
      PrivateOvs.appctl(folderOf(lab), "dpctl/ct-set-limits", zone + ",limit=1");
      byte[] datagram = new Probe(1, 0, 10, 0x0a000001, 0x0a000002, 17, 1, 2).toFrame();
      PrivateOvs.appctl(
          folderOf(lab), "netdev-dummy/receive", "till", HexFormat.of().formatHex(datagram));

      awaitShown("status", "the connection tracker of s1 is full for shop");
      assertThat(run("status shop").succeeded()).contains("full on s1");
      assertThat(run(TRACE).err()).contains("tracker of s1 is full");
      assertThat(metrics(lab)).contains("hitless_full_trackers 1");
    }
  }

  private void startWithShop(TestLab lab) throws IOException {
    Files.writeString(
        Files.createDirectory(scratch.resolve("w")).resolve("fabric.json"),
        "{\"links\": [], \"switches\": [{\"id\": \"s1\", \"capacity\": 100}]}");
    lab.lab("up --dir DIR --workload w --controllers 1 --dataplane ovs").succeeded();
    plug(lab, "till", 101);
    plug(lab, "vault", 102);
    run("apply -f " + Files.writeString(scratch.resolve("shop.yaml"), NETWORK)).succeeded();
    awaitServing("vault");
  }

  private void awaitServing(String name) {
    await()
        .atMost(PATIENCE)
        .until(() -> run("switch show s1").out().matches("(?s).*" + name + " +102 +up.*"));
  }

  private void awaitShown(String command, String text) {
    await().atMost(PATIENCE).untilAsserted(() -> assertThat(run(command).out()).contains(text));
  }

  private Finished run(String words) {
    var arguments = new ArrayList<>(List.of(words.split(" ")));
    arguments.add("--lab=" + scratch.resolve("lab"));
    return Finished.inProcess(arguments.toArray(String[]::new));
  }

  private String metrics(TestLab lab) {
    String url = lab.file().controllers().getFirst().url() + "/metrics";
    var curl =
        new ProcessBuilder("curl", "-sS", "--noproxy", "*", "--cacert", lab.file().ca(), url);
    return Finished.run(curl, scratch).succeeded();
  }

  private void plug(TestLab lab, String name, int number) throws IOException {
    vsctl(
        lab,
        "add-port br0 %1$s -- set interface %1$s type=dummy ofport_request=%2$d"
            .formatted(name, number));
  }

  private static void vsctl(TestLab lab, String words) throws IOException {
    PrivateOvs.vsctl(folderOf(lab), words.split(" "));
  }

  private static Path folderOf(TestLab lab) throws IOException {
    Path socket = Path.of(lab.file().switches().getFirst().openflow().substring("unix:".length()));
    return socket.toRealPath().resolveSibling("");
  }
}

package dev.hitless.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hitless.cli.ForeignFabric.Namespace;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.hosts.HostsTour;
import dev.hitless.lab.process.Ports;
import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/adopting.md under traffic. The old controller has fixed flows for the tenant shop,
 * and learns the tenant lab on demand.
 *
 * <p>The hosts' ARP entries last a second or two. With {@code -Dadoption.staySeconds=70} they are
 * left as Linux has them, and each stage lasts that long.
 */
class AdoptionIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final @Nullable Integer STAY_SECONDS = Integer.getInteger("adoption.staySeconds");
  private static final Path BIN = Path.of(System.getProperty("hitless.root"), "packaging/bin");
  private static final String GATEWAY = "02:00:00:00:00:01";
  private static final int CAPACITY = 1_000;
  private static final int FILLER = 850;

  private static final String LEAF_FLOWS =
      """
      priority=100,in_port=1,actions=resubmit(,1)
      table=1,priority=20,tcp,tp_dst=23,actions=drop
      table=1,priority=10,actions=load:0x100a->NXM_OF_VLAN_TCI[],output:49
      priority=100,in_port=49,dl_vlan=10,actions=strip_vlan,output:1
      """;
  private static final String SPINE_FLOWS =
      """
      priority=100,in_port=1,dl_vlan=10,actions=output:2
      priority=100,in_port=2,dl_vlan=10,actions=output:1
      """;
  private static final String ECHO_SERVER =
      """
      python3 -uc 'import socket
      server = socket.create_server(("", 7))
      print("listening")
      peer = server.accept()[0]
      while data := peer.recv(65536): peer.sendall(data)'""";
  private static final String ECHO_CLIENT =
      """
      python3 -c 'import os, select, socket
      peer = socket.create_connection(("10.0.1.2", 7))
      while not select.select([0], [], [], 0.01)[0]:
          peer.sendall(data := os.urandom(1448))
          assert peer.recv(1448, socket.MSG_WAITALL) == data'""";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path scratch;

  private ForeignFabric fabric;
  private final List<Namespace> hosts = new ArrayList<>();
  private List<Integer> ports = List.of();
  private String via = "";

  @BeforeEach
  void startTheOldNetwork() throws IOException {
    fabric = new ForeignFabric(scratch);
    assumeTrue(
        HostsTour.canRun() || "true".equals(System.getenv("CI")),
        "this user can't make Linux hosts");
    via = "OVS_RUNDIR=%s/$1 %s/hitless-steer".formatted(scratch, BIN);
    fabric.cable();
    for (String id : ForeignFabric.SWITCHES) {
      fabric.ovs(id).limitTables(Map.of(0, CAPACITY));
      String others =
          lines(FILLER, n -> "priority=100,dl_vlan=%d,actions=drop".formatted(100 + n), "\n");
      fabric.startController(id, (id.equals("spine") ? SPINE_FLOWS : LEAF_FLOWS) + others);
    }
    for (int port = 1; port <= 2; port++) {
      for (int leaf = 1; leaf <= 2; leaf++) {
        hosts.add(
            fabric.host(
                "leaf-" + leaf,
                port,
                "52:54:00:00:0%d:0%d".formatted(port, leaf),
                "10.0.%d.%d".formatted(port, leaf)));
      }
    }
    awaitPings();
  }

  @AfterEach
  void stop() {
    fabric.close();
  }

  @Test
  void tenantsMoveInAndBackWithNoPacketLost() throws IOException {
    Process controller = startHitless();
    List<Long> lostBefore = lost();
    Process shopPing = hosts.get(0).start("shop", "ping -i 0.005 10.0.1.2");
    Process labPing = hosts.get(2).start("lab", "ping -i 0.005 10.0.2.2");
    hosts.get(1).start("server", ECHO_SERVER);
    await().atMost(PATIENCE).until(() -> log("server").contains("listening"));
    Process transfer = hosts.get(0).start("client", ECHO_CLIENT);

    Process agents = prepareAndImport();
    aPolicyThatDiffersMovesNothing();
    whatTheOldFlowsFloodStopsAtTheGate();
    aMoveThatIsCutShortIsMadeAgain();
    assertThat(adopt("move", "lab").exitedWith(3)).contains("--accept unknown", "old controller");
    stay("move", "moved", true);
    stay("back", "old", false);
    stay("finish", "finished", true);
    await().atMost(PATIENCE).until(() -> hosts.get(3).run("ip neighbour").contains(GATEWAY));
    assertThat(adopt("back", "shop", "lab", "--accept=unknown").succeeded())
        .contains("lab: returning");
    await()
        .atMost(PATIENCE)
        .until(() -> hosts.get(3).run("ip neighbour").contains("52:54:00:00:02:01"));
    assertThat(adopt("complete").exitedWith(3)).contains("lab is not finished");
    stay("finish", "finished", true);
    adopt("complete").succeeded();
    fabric.stopControllers();
    ForeignFabric.SWITCHES.forEach(id -> fabric.ofctl(id, "del-flows br0 cookie=0/-1"));
    outlastArp();

    shopPing.destroy();
    labPing.destroy();
    transfer.getOutputStream().close();
    await().atMost(PATIENCE).until(() -> !transfer.isAlive());
    assertThat(transfer.exitValue()).as(log("client")).isZero();
    await()
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(() -> assertThat(lost()).isEqualTo(lostBefore));
    assertThat((log("shop") + log("lab")).lines().filter(line -> line.endsWith(" ms")))
        .allMatch(line -> line.matches(".* ttl=6[24] .*"));
    System.out.println(
        "Packets sent: "
            + hosts.stream().mapToLong(host -> count(host, "OutMsgs", "OutSegs")).sum());

    steeringComesBackAfterAWipeAndARestart();
    adopt("complete", "--undo", "--accept=unknown").succeeded();
    assertThat(adopt("back", "shop").exitedWith(3)).contains("no flow matches");
    aDeletedTenantIsShownAndGoesBack();
    agents.destroyForcibly();
    await()
        .atMost(PATIENCE)
        .until(() -> !hitless("switch", "list", "-o=json").out().contains("\"reachable\": true"));
    assertThat(adopt("move", "shop").exitedWith(3)).contains("is not reachable");
    controller.destroyForcibly().onExit().join();
    everythingIsUndoneWithNoController();
  }

  @Test
  void noStepThatGoesWrongOrIsUndoneCutsATenantOff() throws IOException {
    Map<String, List<Integer>> links =
        Map.of("leaf-1", List.of(49), "leaf-2", List.of(49), "spine", List.of(1, 2));
    for (var each : links.entrySet()) {
      for (int port : each.getValue()) {
        fabric.ovs(each.getKey()).vsctl("set", "interface", "p" + port, "bfd:enable=true");
      }
    }
    startHitless();
    Process agents = prepare();
    apply("shop.yaml", endpoints("shop", 1) + "rules: [allow: {from: h1, to: h2}]");

    bothBridgesKeepTheirOwnBfd();
    aTrackedTenantIsNotLeftHalfMoved();
    adopt("finish", "shop", "--accept=different,uncarried").succeeded();
    noBridgeIsRemovedUnderATenant();
    aModifiedSteeringFlowIsShownAndMended();
    aBlankSpineKeepsTheBfdOfHitlessDown(agents);
    theOldBfdIsTurnedOffAtOneEnd();

    adopt("complete").succeeded();
    apply("lab.yaml", endpoints("lab", 2) + "rules: [allow: {from: any, to: any}]");
    noUndoJoinsTwoTenantsByTheOldFlows();
    adopt("complete", "--undo", "--accept=unknown").succeeded();
    assertThat(adopt("status").succeeded()).contains("lab: finished", "shop: finished");
    assertThat(trace("in_port=2,ipv6")).contains("bridge(\"hitless\")");

    fabric.ofctl("leaf-1", "add-flow br0 table=1,priority=30,arp,actions=drop");
    assertThat(adopt("back", "shop").exitedWith(3)).contains("an ARP request of 10.0.1.1");
  }

  @Test
  void ipv6AndLearningOutlastTheUndoOfACompletion() throws IOException {
    startHitless();
    prepare();
    for (int n = 1; n <= 2; n++) {
      hosts
          .get(n - 1)
          .run(
              """
              echo 0 >/proc/sys/net/ipv6/conf/eth0/disable_ipv6
              ip ntable change name ndisc_cache dev eth0 base_reachable 1000 delay_probe 1000
              ip address add fd00::%1$d/64 dev eth0 nodad
              ip address add fe80::a%1$d/64 dev eth0 nodad"""
                  .formatted(n));
    }
    String shop =
        endpoints("shop", 1).replaceAll("address: (10.0.1.(\\d))", "addresses: [$1, \"fd00::$2\"]");
    apply("shop.yaml", shop + "rules: [allow: {from: any, to: any, replies: false}]");
    assertThat(advertisementsPass()).isFalse();
    assertThat(adopt("finish", "shop", "--accept=different,uncarried").exitedWith(3))
        .contains("IPv6 is not compared");
    adopt("finish", "shop", "--accept=different,unknown,uncarried").succeeded();
    adopt("complete").succeeded();
    assertThat(advertisementsPass()).isTrue();
    // Ping confirms the entry at its own host, so only the other's expires.
    hosts.get(1).start("ipv6", "ping -i 0.1 fd00::1");
    awaitIpv6Neighbour(GATEWAY);

    adopt("complete", "--undo", "--accept=unknown").succeeded();
    assertThat(trace("in_port=1,arp,arp_op=2,dl_dst=" + GATEWAY)).contains("bridge(\"hitless\")");

    assertThat(advertisementsPass()).isTrue();

    fabric.ofctl("leaf-1", "add-flow br0 table=1,priority=30,ipv6,actions=drop");
    assertThat(adopt("back", "shop").exitedWith(3)).contains("all IPv6 of fd00::1");
    fabric.ofctl("leaf-1", "del-flows br0 table=1,ipv6");
    adopt("back", "shop", "--switch=leaf-1").succeeded();
    assertThat(trace("in_port=1,udp6,dl_dst=" + GATEWAY)).contains("bridge(\"hitless\")");
    assertThat(advertisementsPass()).isFalse();
    awaitIpv6Neighbour("52:54:00:00:01:02");
  }

  @Test
  void goingBackFreesAFormerEdgeUnlessAnotherTenantHasItsPlace() throws IOException {
    startHitless();
    prepare();
    apply("shop.yaml", endpoints("shop", 1));
    apply("lab.yaml", endpoints("lab", 2));
    adopt("move", "shop", "lab", "--accept=different,unknown").succeeded();
    apply("shop.yaml", endpoints("shop", 1).replaceAll("  h2.*\n", ""));
    apply("lab.yaml", endpoints("lab", 2).replaceAll("  h2.*\n", ""));
    apply("next.yaml", endpoints("next", 2).replaceAll("  h1.*\n", ""));

    adopt("back", "shop", "lab", "--accept=different,unknown").succeeded();

    assertThat(adopt("status").succeeded()).contains("shop: old\n", "next: moved");

    Finished made = hitless("token", "create", "ana", "--role=operator", "--tenant=lab", "-o=json");
    Path secret = scratch.resolve("ana.token");
    Files.writeString(secret, JsonFiles.MAPPER.readTree(made.out()).get("secret").asText());
    hitlessWith(secret, "adopt", "back", "lab", "--accept=different,unknown", "--via=" + via)
        .succeeded();

    assertThat(adopt("status").succeeded()).contains("next: moved");

    // The dry run is now refused for the drain, before it meets the other tenant's attachment.
    hitless("fabric", "drain", "leaf-2").succeeded();
    hitlessWith(secret, "adopt", "back", "lab", "--accept=different,unknown", "--via=" + via)
        .succeeded();

    assertThat(adopt("status").succeeded()).contains("next: moved");
  }

  @Test
  void aMachineThatAnEditAddsIsMovedWithItsTenantAndNeedsNoMoveOnceAllIsComplete()
      throws IOException {
    startHitless();
    prepare();
    String rules = "rules: [allow: {from: any, to: any, replies: false}]";
    apply("shop.yaml", endpoints("shop", 1).replaceAll("  h2.*\n", "") + rules);
    adopt("move", "shop", "--accept=different,unknown").succeeded();

    bootOnTheSecondLeaf("shop", 1);
    assertThat(adopt("status").out()).doesNotContain("shop: moved");
    adopt("finish", "shop", "--accept=different,unknown,uncarried").succeeded();
    awaitPingThroughHitless(1);

    adopt("complete").succeeded();
    apply("lab.yaml", endpoints("lab", 2).replaceAll("  h2.*\n", "") + rules);
    bootOnTheSecondLeaf("lab", 2);
    awaitPingThroughHitless(2);

    hitless("endpoint", "remove", "shop", "h2", "--timeout=2m").succeeded();
    assertThat(hosts.get(0).run("ping -c 3 -i 0.2 -W 0.5 10.0.1.2 || true"))
        .contains(" 0 received");
  }

  @Test
  void tenantsPeerOnceAllIsCompleteAndThenItStaysSo() throws IOException {
    startHitless();
    prepare();
    String peering = "  peer: {switch: leaf-1, peer: %s, address: 10.0.%d.0/24}\n";
    String rules = "rules: [allow: {from: any, to: any, replies: false}]";
    apply("shop.yaml", endpoints("shop", 1) + peering.formatted("lab", 2) + rules);
    assertThat(adopt("finish", "shop", "--accept=different,unknown,uncarried").out())
        .contains("has the peering shop>lab");
    hitless("endpoint", "remove", "shop", "peer", "--timeout=2m").succeeded();
    adopt("finish", "shop", "--accept=different,unknown,uncarried").succeeded();
    adopt("complete").succeeded();

    hitless(
            "endpoint set shop peer --switch=leaf-1 --peer=lab --address=10.0.2.0/24 --timeout=2m"
                .split(" "))
        .succeeded();
    apply("lab.yaml", endpoints("lab", 2) + peering.formatted("shop", 1) + rules);

    hosts.get(1).run("ip route add default via 10.0.1.254");
    hosts.get(3).run("ip route add default via 10.0.2.254");
    hosts.get(1).run("timeout 120 sh -c 'until ping -c 1 -W 0.5 10.0.2.2; do :; done'");
    assertThat(adopt("complete", "--undo", "--accept=different").exitedWith(6))
        .contains("leaf-1 stays complete", "has the peering");
  }

  private void bootOnTheSecondLeaf(String tenant, int port) {
    hitless(
            "endpoint set %s h2 --switch=leaf-2 --port=%d --mac=52:54:00:00:0%<d:02 --address=10.0.%<d.2 --timeout=2m"
                .formatted(tenant, port)
                .split(" "))
        .succeeded();
  }

  /** Only hitless takes something off the time to live. */
  private void awaitPingThroughHitless(int port) {
    String ping = "ping -c 1 -W 0.5 10.0.%d.2 || true".formatted(port);
    await().atMost(PATIENCE).until(() -> hosts.get(2 * port - 2).run(ping).contains("ttl=62"));
  }

  @Test
  void noUndoJoinsAPlaceThatATenantHasLeftToAnother() throws IOException {
    startHitless();
    prepare();
    apply("shop.yaml", endpoints("shop", 1));
    adopt("finish", "shop", "--accept=different,uncarried").succeeded();
    adopt("complete").succeeded();
    hitless("delete", "shop", "--timeout=2m").succeeded();
    apply("bank.yaml", endpoints("bank", 1).replaceAll("  h1.*\n", ""));

    assertThat(adopt("complete", "--undo").exitedWith(6))
        .contains("leaf-1 stays complete", "from leaf-1:1", "delivered at leaf-2:1");
  }

  @Test
  void aPortServesNoOtherInterfaceThatGetsItsNumberOnTheOldBridge() throws IOException {
    plugIn("vm-1");
    startHitless();
    prepare();
    String shop = endpoints("shop", 1).replace("leaf-1, port: 1", "leaf-1, port: 3");
    apply("shop.yaml", shop + "rules: [allow: {from: any, to: any, replies: false}]");
    adopt("finish", "shop", "--accept=different,unknown,uncarried").succeeded();
    fabric.launch("keep", new ProcessBuilder("sh", "-c", via + " keep", "sh", "leaf-1"));
    await().atMost(PATIENCE).until(this::portThreeIsServed);

    plugIn("vm-2");
    await().atMost(PATIENCE).during(Duration.ofSeconds(6)).until(() -> !portThreeIsServed());

    plugIn("vm-1");
    await().atMost(PATIENCE).until(this::portThreeIsServed);

    fabric.ovs("leaf-1").vsctl("del-port", "vnet0");
    adopt("back", "shop", "--switch=leaf-1").succeeded();
  }

  @Test
  void anInterfaceIsNamedByItsIdOnlyWhileItsSwitchIsComplete() throws IOException {
    plugIn("vm-1");
    startHitless();
    prepare();
    String shop =
        endpoints("shop", 1).replace("leaf-1, port: 1", "leaf-1, interface: vm-1")
            + "rules: [allow: {from: any, to: any, replies: false}]";
    Path file = Files.writeString(scratch.resolve("shop.yaml"), shop);
    assertThat(adopt("import", file.toString(), "--to=" + scratch).exitedWith(3))
        .contains("names the interface vm-1");
    apply("shop.yaml", shop);
    assertThat(adopt("move", "shop", "--accept=different,unknown").exitedWith(3))
        .contains("names the interface vm-1");

    hitless("delete", "shop", "--timeout=2m").succeeded();
    adopt("complete").succeeded();
    apply("shop.yaml", shop);
    await().atMost(PATIENCE).until(this::portThreeIsServed);

    assertThat(adopt("complete", "--undo", "--accept=different").exitedWith(6))
        .contains("leaf-1 stays complete", "shop names the interface vm-1");
    assertThat(portThreeIsServed()).isTrue();
  }

  @Test
  void noStepPassesOverAGuardOrAPortsSetting() throws IOException {
    startHitless();
    prepareAndImport();
    apply("shop.json", Files.readString(scratch.resolve("shop.json")));
    adopt("move", "shop").succeeded();

    hitless("guard", "add", "other", "--everything", "--tenants=lab").succeeded();
    hitless("guard", "add", "smb", "--protocol=tcp", "--ports=445").succeeded();
    assertThat(adopt("back", "shop").exitedWith(3))
        .contains("to port 445", "the guard smb")
        .doesNotContain("the guard other");
    assertThat(adopt("compare", "shop").exitedWith(3)).contains("the guard smb");
    String said = adopt("back", "shop", "--switch=leaf-1").succeeded();
    KnownBug.shows("TO2", "guard", () -> assertThat(said).contains("guard"));
    hitless("guard", "remove", "smb").succeeded();
    adopt("move", "shop").succeeded();
    adopt("back", "shop").succeeded();

    fabric.ofctl("leaf-1", "mod-port br0 49 no-forward");
    assertThat(adopt("compare", "shop").exitedWith(3)).contains("dropped by the old flows");
    fabric.ofctl("leaf-1", "mod-port br0 49 forward");
    fabric.ofctl("spine", "mod-port br0 2 no-receive");
    assertThat(adopt("compare", "shop").exitedWith(3)).contains("dropped by the old flows");
    fabric.ofctl("spine", "mod-port br0 2 receive");
    fabric.ovs("leaf-1").vsctl("set", "port", "p1", "protected=true");
    adopt("compare", "shop").succeeded();
    fabric.ovs("leaf-1").vsctl("set", "port", "p49", "protected=true");
    assertThat(adopt("move", "shop").exitedWith(3)).contains("dropped by the old flows");
  }

  @Test
  void aMachineKeepsItsPortOnABridgeThatIsMadeAnewAndWhenItGetsAnId() throws IOException {
    plugIn("");
    startHitless();
    prepare();
    String shop = endpoints("shop", 1).replace("leaf-1, port: 1", "leaf-1, port: 3");
    apply("shop.yaml", shop + "rules: [allow: {from: any, to: any, replies: false}]");
    adopt("finish", "shop", "--accept=different,unknown,uncarried").succeeded();
    await().atMost(PATIENCE).until(this::portThreeIsServed);
    PrivateOvs leaf = fabric.ovs("leaf-1");
    leaf.vsctl("del-port", "to-hitless");
    assertThat(adopt("status").exitedWith(3)).contains("leaf-1");

    fabric.launch("keep", new ProcessBuilder("sh", "-c", via + " keep", "sh", "leaf-1"));
    String type = leaf.vsctl("get", "bridge", "br0", "datapath_type").strip();
    leaf.vsctl("del-br", "br0");
    leaf.vsctl(
        "add-br br0 -- set bridge br0 fail_mode=secure datapath_type=".concat(type).split(" "));
    leaf.vsctl("add-port br0 p49 -- set interface p49 ofport_request=49".split(" "));
    await()
        .atMost(PATIENCE)
        .until(() -> !leaf.vsctl("list-ports", "hitless").contains("hitless-3"));
    plugIn("");
    await().atMost(PATIENCE).until(this::portThreeIsServed);

    leaf.vsctl("set", "interface", "vnet0", "external_ids:iface-id=vm-1");
    await().atMost(PATIENCE).until(() -> leaf.vsctl("list", "interface").contains("adopted-vm-1"));
    await().atMost(PATIENCE).during(Duration.ofSeconds(3)).until(this::portThreeIsServed);

    plugIn("");
    await().atMost(PATIENCE).during(Duration.ofSeconds(6)).until(() -> !portThreeIsServed());
    plugIn("vm-1");
    await().atMost(PATIENCE).until(this::portThreeIsServed);
  }

  /** With no id, if that is empty. */
  private void plugIn(String id) throws IOException {
    fabric.ovs("leaf-1").vsctl("--if-exists", "del-port", "vnet0");
    String adding = "add-port br0 vnet0 -- set interface vnet0 type=dummy ofport_request=3";
    String naming = id.isEmpty() ? "" : " external_ids:iface-id=" + id;
    fabric.ovs("leaf-1").vsctl((adding + naming).split(" "));
  }

  private boolean portThreeIsServed() throws IOException {
    String packet = "in_port=3,udp,dl_src=52:54:00:00:01:01,nw_src=10.0.1.1,nw_dst=10.0.1.2";
    return trace(packet + ",nw_ttl=64").contains("output:49");
  }

  private boolean advertisementsPass() throws IOException {
    return fabric
        .ovs("leaf-1")
        .appctl("ofproto/trace", "hitless-gate", "in_port=1,icmp6,icmpv6_type=134")
        .contains("bridge(\"br0\")");
  }

  private void awaitIpv6Neighbour(String mac) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> assertThat(hosts.get(0).run("ip neighbour show fd00::2")).contains(mac));
  }

  private void bothBridgesKeepTheirOwnBfd() {
    for (String name : List.of("hitless-49", "p49")) {
      await()
          .atMost(PATIENCE)
          .until(() -> fabric.ovs("leaf-1").appctl("bfd/show", name).contains("Forwarding: true"));
    }
  }

  private void aBlankSpineKeepsTheBfdOfHitlessDown(Process agents) throws IOException {
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                fabric
                    .ovs("leaf-1")
                    .appctl("bridge/dump-flows", "hitless-gate")
                    .contains(":68:01"));
    Finished.run(new ProcessBuilder("sh", "-c", "kill -STOP " + agents.pid()), scratch, 1)
        .succeeded();
    fabric.ofctl("spine", "-O OpenFlow14 del-flows hitless");
    await()
        .atMost(PATIENCE)
        .during(Duration.ofSeconds(3))
        .until(
            () ->
                fabric
                    .ovs("leaf-1")
                    .appctl("bfd/show", "hitless-49")
                    .contains("Forwarding: false"));
    Finished.run(new ProcessBuilder("sh", "-c", "kill -CONT " + agents.pid()), scratch, 1)
        .succeeded();
    bothBridgesKeepTheirOwnBfd();
  }

  private void noUndoJoinsTwoTenantsByTheOldFlows() throws IOException {
    fabric.ofctl("leaf-1", "add-flow br0 priority=200,in_port=2,arp,actions=output:1");
    assertThat(adopt("complete", "--undo", "--accept=unknown").exitedWith(6))
        .contains("leaf-1 stays complete", "from leaf-1:2", "delivered at leaf-1:1");
    assertThat(trace("in_port=2,arp,arp_op=2")).contains("bridge(\"hitless\")");
    fabric.ofctl("leaf-1", "--strict mod-flows br0 priority=200,in_port=2,arp,actions=normal");
    assertThat(adopt("complete", "--undo").exitedWith(6))
        .contains("leaf-1 stays complete", "--accept unknown");
    fabric.ofctl("leaf-1", "--strict del-flows br0 priority=200,in_port=2,arp");

    String neverSteered = "priority=200,in_port=2,dl_vlan=77,ip";
    fabric.ofctl("leaf-1", "add-flow br0 " + neverSteered + ",actions=strip_vlan,output:1");
    assertThat(adopt("complete", "--undo").exitedWith(6)).contains("leaf-1 stays complete", "77");
    fabric.ofctl("leaf-1", "--strict del-flows br0 " + neverSteered);

    // The bridge has no such port, so this holds back no later undo.
    fabric.ofctl("leaf-1", "add-flow br0 priority=200,in_port=7,actions=output:1");
  }

  private void aTrackedTenantIsNotLeftHalfMoved() {
    String broken = "--via=sed 's/^leaf-2 steer$//' | " + via;
    assertThat(hitless("adopt", "move", "shop", "--accept=different", broken).exitedWith(6))
        .contains("steered back");
    assertThat(adopt("status", "shop").succeeded()).contains("shop: old");
  }

  private void noBridgeIsRemovedUnderATenant() throws IOException {
    assertThat(adopt("prepare", "--undo").exitedWith(3)).contains("leaf-1 still steers");
    assertThat(adopt("prepare", "--undo", "spine").exitedWith(3)).contains("leaf-1 still steers");
    assertThat(fabric.ovs("spine").vsctl("list-br")).contains("hitless-gate");
  }

  private void aModifiedSteeringFlowIsShownAndMended() throws IOException {
    fabric.ofctl("leaf-1", "mod-flows br0 in_port=1,actions=goto_table:1");
    assertThat(adopt("status").exitedWith(3)).contains("leaf-1", "steering flows wrong");
    fabric.launch("keep", new ProcessBuilder("sh", "-c", via + " keep", "sh", "leaf-1"));
    await().atMost(PATIENCE).until(() -> adopt("status").code() == 0);
    assertThat(trace("in_port=1,udp")).contains("bridge(\"hitless\")");
  }

  private void theOldBfdIsTurnedOffAtOneEnd() throws IOException {
    String before = fabric.ovs("leaf-1").vsctl("get", "interface", "hitless-49", "bfd");
    fabric.ovs("leaf-1").vsctl("set", "interface", "p49", "bfd:enable=false");
    adopt("prepare", "leaf-1").succeeded();
    assertThat(fabric.ovs("leaf-1").vsctl("get", "interface", "hitless-49", "bfd"))
        .isEqualTo(before);
  }

  private String trace(String packet) throws IOException {
    return fabric.ovs("leaf-1").appctl("ofproto/trace", "br0", packet);
  }

  private Process prepare() throws IOException {
    assertThat(adopt("prepare").succeeded()).contains("3 of 3 switches prepared");
    var agent =
        new ArrayList<>(
            List.of("agent", "--controller=127.0.0.1:" + ports.get(1), "--data-dir=agents"));
    ForeignFabric.SWITCHES.forEach(
        id -> agent.add("--switch=%s=unix:%s/%1$s/hitless.mgmt".formatted(id, scratch)));
    Process agents = server(agent);
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                hitless("link", "list").out().lines().filter(line -> line.endsWith(" up")).count()
                    == 2);
    return agents;
  }

  private Process prepareAndImport() throws IOException {
    assertThat(adopt("prepare", "--link-vlan=10").exitedWith(3)).contains("VLAN 10 is used by");
    Process agents = prepare();
    String rule = "{\"switch\": \"leaf-%d\", \"priority\": %d, \"action\": {\"drop\": true}}";
    apply(
        "filler.json",
        "{\"tenant\": \"filler\", \"put\": {\"rules\": [%s]}}"
            .formatted(lines(2 * FILLER, n -> rule.formatted(1 + n % 2, 1 + n), ",")));
    Path shop = Files.writeString(scratch.resolve("shop.yaml"), endpoints("shop", 1));
    Path lab = Files.writeString(scratch.resolve("lab.yaml"), endpoints("lab", 2));

    assertThat(adopt("import", shop.toString(), lab.toString(), "--to=" + scratch).exitedWith(6))
        .contains("shop: imported as 8 rules", "lab: held back", "this flow expires");
    assertThat(scratch.resolve("lab.json")).doesNotExist();
    apply("lab.yaml", endpoints("lab", 2) + "rules: [allow: {from: any, to: any}]");
    return agents;
  }

  private void aPolicyThatDiffersMovesNothing() throws IOException {
    apply("shop.yaml", endpoints("shop", 1) + "rules: [allow: {from: any, to: any}]");
    assertThat(adopt("move", "shop").exitedWith(3))
        .contains("to port 23", "tp_dst=23 actions=drop");
    assertThat(adopt("status").succeeded()).contains("shop: old");
    apply("shop.json", Files.readString(scratch.resolve("shop.json")));
    adopt("compare", "shop").succeeded();
  }

  private void whatTheOldFlowsFloodStopsAtTheGate() throws IOException {
    fabric.ofctl("leaf-1", "add-flow br0 dl_type=0x1234,actions=all");
    assertThat(fabric.ovs("leaf-1").appctl("ofproto/trace", "br0", "in_port=1,dl_type=0x1234"))
        .contains("bridge(\"hitless-gate\")")
        .doesNotContain("bridge(\"hitless\")");
  }

  private void aMoveThatIsCutShortIsMadeAgain() {
    assertThat(
            hitless("adopt", "move", "shop", "--via=sed 's/^leaf-2 steer$//' | " + via)
                .exitedWith(6))
        .contains("not steered everywhere");
    assertThat(adopt("status", "shop").succeeded()).contains("shop: 1 old, 1 moved");
    outlastArp();
  }

  private void steeringComesBackAfterAWipeAndARestart() throws IOException {
    fabric.ofctl("leaf-1", "del-flows br0");
    assertThat(adopt("status").exitedWith(3)).contains("leaf-1", "steering flows wrong");
    fabric.launch("keep", new ProcessBuilder("sh", "-c", via + " keep", "sh", "leaf-1"));
    awaitPings();
    fabric.ofctl("leaf-1", "del-flows br0");
    awaitPings();
    fabric.ovs("leaf-1").powerOff();
    fabric.ovs("leaf-1").powerOn();
    awaitPings();
  }

  private void aDeletedTenantIsShownAndGoesBack() {
    hitless("delete", "lab", "--timeout=2m").succeeded();
    assertThat(adopt("status").succeeded()).contains("lab: unattached, and steered at places");
    assertThat(adopt("back", "lab", "--now").succeeded()).contains("lab: old");
  }

  private void everythingIsUndoneWithNoController() throws IOException {
    assertThat(adopt("prepare", "--undo", "leaf-1").exitedWith(3)).contains("still steers");
    assertThat(adopt("back", "*", "--now", "--switch=leaf-1,leaf-2").succeeded())
        .contains("shop: old");
    adopt("prepare", "--undo", "leaf-1", "leaf-2", "spine").succeeded();
    for (String id : ForeignFabric.SWITCHES) {
      assertThat(fabric.ovs(id).vsctl("list-br")).isEqualTo("br0\n");
      assertThat(fabric.ofctl(id, "--no-stats dump-flows br0")).isEmpty();
    }
  }

  /** Only hitless takes something off the time to live. */
  private void stay(String step, String state, boolean isWithHitless) {
    assertThat(adopt(step, "shop", "--accept=uncarried").succeeded()).contains("shop: " + state);
    assertThat(adopt(step, "l*", "--accept=unknown,uncarried").succeeded())
        .contains("lab: " + state);
    outlastArp();
    for (String tenant : List.of("shop", "lab")) {
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  log(tenant)
                      .lines()
                      .toList()
                      .getLast()
                      .contains(isWithHitless ? "ttl=62" : "ttl=64"));
    }
  }

  private static void outlastArp() {
    Waiting.pause(Duration.ofSeconds(STAY_SECONDS == null ? 3 : STAY_SECONDS));
  }

  private Process startHitless() throws IOException {
    if (STAY_SECONDS == null) {
      hosts.forEach(
          host ->
              host.run(
                  "ip ntable change name arp_cache dev eth0 base_reachable 1000 delay_probe 1000"));
    }
    ports = Ports.claim(scratch, 4);
    Finished.inProcess(
            "certs",
            "--dir=" + scratch.resolve("pki"),
            "--controller=c1",
            "--host=127.0.0.1",
            "--agent=leaf-1,leaf-2,spine")
        .succeeded();
    List<String> at = ports.stream().map(port -> "127.0.0.1:" + port).toList();
    Process controller =
        server(
            List.of(
                "controller",
                "--name=c1",
                "--data-dir=c1",
                "--warm-up-ms=0",
                "--api-listen=" + at.get(0),
                "--agent-listen=" + at.get(1),
                "--peer-listen=" + at.get(2),
                "--ledger-listen=" + at.get(3),
                "--member=c1=%s,%s,%s".formatted(at.get(3), at.get(2), at.get(1))));
    String link =
        "{\"a\": {\"switch\": \"leaf-%d\", \"port\": 49}, \"b\": {\"switch\": \"spine\", \"port\": %1$d}}";
    Path file =
        Files.writeString(
            scratch.resolve("fabric.json"),
            "{\"switches\": [%s], \"links\": [%s]}"
                .formatted(
                    lines(
                        3,
                        n ->
                            "{\"id\": \"%s\", \"capacity\": %d}"
                                .formatted(ForeignFabric.SWITCHES.get(n), CAPACITY),
                        ","),
                    lines(2, n -> link.formatted(n + 1), ",")));
    hitless("cluster", "init", "--timeout=2m").succeeded();
    hitless("cluster", "wait", "--timeout=2m").succeeded();
    hitless("fabric", "apply", "-f", file.toString()).succeeded();
    return controller;
  }

  private Process server(List<String> words) throws IOException {
    var command = new ProcessBuilder(BIN + "/hitless").directory(scratch.toFile());
    command.command().addAll(words);
    command.command().add("--certificates=pki");
    command
        .environment()
        .putAll(
            Map.of(
                "JAVA_HOME",
                System.getProperty("java.home"),
                "HITLESS_LIB",
                TestLab.JARS.toString(),
                "HITLESS_JAVA_OPTS",
                "-Xms64m"));
    return fabric.launch(words.getFirst(), command);
  }

  private static String endpoints(String tenant, int port) {
    String endpoint =
        "  h%1$d: {switch: leaf-%1$d, port: %2$d, mac: \"52:54:00:00:0%2$d:0%1$d\", address: 10.0.%2$d.%1$d}\n";
    return "tenant: "
        + tenant
        + "\nsubnets: {main: {prefix: 10.0.%d.0/24}}\nendpoints:\n".formatted(port)
        + lines(2, n -> endpoint.formatted(n + 1, port), "");
  }

  private void apply(String name, String text) throws IOException {
    hitless(
            "apply",
            "--timeout=2m",
            "-f",
            Files.writeString(scratch.resolve(name), text).toString())
        .succeeded();
  }

  private Finished adopt(String... words) {
    return hitless(
        Stream.of(List.of("adopt"), List.of(words), List.of("--via=" + via))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  private Finished hitless(String... words) {
    return hitlessWith(scratch.resolve("pki/admin.token"), words);
  }

  private Finished hitlessWith(Path token, String... words) {
    Stream<String> cluster =
        Stream.of(
            "--controller=127.0.0.1:" + ports.getFirst(),
            "--ca=" + scratch.resolve("pki/ca.pem"),
            "--token-file=" + token);
    return Finished.inProcess(Stream.concat(Stream.of(words), cluster).toArray(String[]::new));
  }

  private void awaitPings() {
    for (int port = 1; port <= 2; port++) {
      hosts
          .get(2 * port - 2)
          .run("timeout 120 sh -c 'until ping -c 1 -W 0.5 10.0.%d.2; do :; done'".formatted(port));
    }
  }

  /** For each host, the ICMP and TCP packets that it has sent, less those that its peer has got. */
  private List<Long> lost() {
    return IntStream.range(0, hosts.size())
        .mapToObj(
            n ->
                count(hosts.get(n), "OutMsgs", "OutSegs", "RetransSegs")
                    - count(hosts.get(n ^ 1), "InMsgs", "InSegs"))
        .toList();
  }

  private static long count(Namespace host, String... counters) {
    List<List<String>> rows =
        host.run("cat /proc/net/snmp").lines().map(line -> List.of(line.split(" "))).toList();
    long sum = 0;
    for (int row = 0; row < rows.size(); row += 2) {
      for (String counter : counters) {
        int column = rows.get(row).indexOf(counter);
        sum += column < 0 ? 0 : Long.parseLong(rows.get(row + 1).get(column));
      }
    }
    return sum;
  }

  private String log(String name) throws IOException {
    return Files.readString(scratch.resolve(name + ".log"));
  }

  private static String lines(int count, IntFunction<String> line, String between) {
    return IntStream.range(0, count).mapToObj(line).collect(joining(between));
  }
}

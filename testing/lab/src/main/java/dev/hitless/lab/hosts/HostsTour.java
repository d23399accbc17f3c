package dev.hitless.lab.hosts;

import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.LabException;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.OwnLab;
import dev.hitless.lab.drive.Cluster;
import dev.hitless.lab.drive.Loader;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.workload.Workload;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Two unmodified Linux machines get their addresses, and talk over IPv4 and IPv6 while they move to
 * other switches, the agents are replaced and the leader dies. Each step is told, and throws {@link
 * LabException} unless it goes as promised.
 */
public final class HostsTour {
  private static final int PATIENCE_MS = 120_000;
  private static final String QUESTIONS_PER_STEP = "100";

  private static final String FABRIC =
      """
      {"switches": [{"id": "leaf-1", "capacity": 1000}, {"id": "leaf-2", "capacity": 1000},
                    {"id": "leaf-3", "capacity": 1000}, {"id": "spine", "capacity": 1000}],
       "links": [{"a": {"switch": "leaf-1", "port": 49}, "b": {"switch": "spine", "port": 11}},
                 {"a": {"switch": "leaf-2", "port": 49}, "b": {"switch": "spine", "port": 12}},
                 {"a": {"switch": "leaf-3", "port": 49}, "b": {"switch": "spine", "port": 13}}]}
      """;

  private static final String SUBNET =
      """
      tenant: shop
      subnets:
        main: {prefix: 10.0.0.0/16, gateway: 10.0.0.1, dhcp: {mtu: 1400}}
        six: {prefix: 2001:db8::/64, gateway: 2001:db8::1, dhcp: {mtu: 1400}}
      endpoints:
      """;

  private static final String RULE =
      "rules:\n- allow: {from: web, to: db, ports: 5432, protocol: tcp}\n- allow: {from: web, to: db, ports: 5432, protocol: udp}\n";

  private static final String WITHOUT_MACS =
      """
      tenant: shop
      endpoints:
        web: {switch: %s, port: 1, vlan: 10, address: 10.0.1.1}
        db: {switch: %s, port: 2, vlan: 10, address: 10.0.2.0/24}
      rules:
      - allow: {from: web, to: db, replies: true}
      """;

  private record Host(
      String name, String address, String ipv6, String mac, int port, List<String> switches) {
    String endpoints() {
      var text = new StringBuilder();
      for (String on : switches) {
        text.append(
            "  %s: {switch: %s, port: %d, mac: %s, addresses: [%s, %s]}\n"
                .formatted(text.isEmpty() ? name : name + "-next", on, port, mac, address, ipv6));
      }
      return text.toString();
    }
  }

  private final boolean usesDhcpv6 = Machine.hasDhcpv6Client();
  private final Host web =
      new Host(
          "web",
          "10.0.1.1",
          usesDhcpv6 ? "2001:db8::101" : "2001:db8::5054:ff:fe00:101",
          "52:54:00:00:01:01",
          1,
          new ArrayList<>(List.of("leaf-1")));
  private final Host db =
      new Host(
          "db",
          "10.0.2.1",
          "2001:db8::5054:ff:fe00:201",
          "52:54:00:00:02:01",
          2,
          new ArrayList<>(List.of("leaf-2")));
  private final Lab lab;
  private final HitlessClient client;
  private final Consumer<String> tell;

  private HostsTour(Lab lab, HitlessClient client, Consumer<String> tell) {
    this.lab = lab;
    this.client = client;
    this.tell = tell;
  }

  /** It takes the right to make network namespaces, Python, BusyBox, iproute2 and ethtool. */
  public static boolean canRun() {
    return Machine.canBeMade();
  }

  /** In a lab of its own, in that folder. */
  public static void run(Path folder, Dataplane dataplane, Consumer<String> tell)
      throws IOException {
    try (var own =
        new OwnLab(folder.resolve("lab"), workload(folder.resolve("workload")), dataplane)) {
      LabFile lab = own.lab().start();
      try (var cluster = new Cluster(lab);
          HitlessClient client = lab.client()) {
        new Loader(cluster, (_, _) -> {}).load(Workload.in(folder.resolve("workload")));
        var tour = new HostsTour(own.lab(), client, tell);
        try (var web = new Machine(lab, tour.web.mac(), folder);
            var db = new Machine(lab, tour.db.mac(), folder)) {
          tour.run(web, db);
        }
      }
    }
  }

  /** Its probes are never sent. They say which edge ports the switches need. */
  private static Workload workload(Path folder) throws IOException {
    Files.createDirectories(folder.resolve("tenants"));
    Files.writeString(folder.resolve("fabric.json"), FABRIC);
    String probe =
        """
        {"tenant": "shop", "switch": "leaf-%d", "port": %d, "untagged": true, "ipSrc": "10.0.1.1", "ipDst": "10.0.2.1"}""";
    Files.write(
        folder.resolve("probes.jsonl"),
        Stream.of(1, 2, 3)
            .flatMap(leaf -> Stream.of(1, 2).map(port -> probe.formatted(leaf, port)))
            .toList());
    return Workload.in(folder);
  }

  private void run(Machine webMachine, Machine dbMachine) throws IOException {
    apply(RULE);
    boot(web, webMachine, usesDhcpv6 ? "DHCPv6" : "SLAAC");
    boot(db, dbMachine, "SLAAC");
    webMachine.tell("serve", "22");
    dbMachine.tell("serve", "5432");
    webMachine.tell("talk", "5432", db.address(), db.ipv6());
    tell.accept(
        "web connects to db's port 5432, and keeps asking over TCP and UDP, in IPv4 and IPv6.");
    requireNo(
        dbMachine.tell("connects", web.ipv6(), "22", "5432"),
        "db can't connect to web's IPv6 address.");
    requireNo(
        dbMachine.tell("connects", web.address(), "22", "5432"),
        "db can't connect to web, not even from that port.");

    move(db, dbMachine, "leaf-3", webMachine);
    upgradeAgents();
    move(web, webMachine, "leaf-2", webMachine);
    killLeader();
    move(db, dbMachine, "leaf-2", webMachine);
    tell.accept(
        "All %s questions were answered, over the same two connections and over UDP."
            .formatted(webMachine.tell("stop")));

    apply("");
    requireNo(webMachine.tell("is answered"), "The rule is removed, which cuts the connection.");
    talkWithoutMacs(webMachine, dbMachine);
  }

  private void talkWithoutMacs(Machine webMachine, Machine dbMachine) throws IOException {
    applyFile(WITHOUT_MACS.formatted(web.switches().getFirst(), db.switches().getFirst()));
    webMachine.tell("join vlan", "10");
    dbMachine.tell("join vlan", "10");
    webMachine.tell("talk", "5432", db.address());
    webMachine.tell("await", QUESTIONS_PER_STEP);
    webMachine.tell("stop");
    tell.accept("Under a file that names no mac, the switches find the hosts, and TCP works too.");
  }

  private void boot(Host host, Machine machine, String how) throws IOException {
    machine.plugInto(host.switches().getFirst(), host.port());
    tell.accept(
        "%s boots on %s, and DHCP gives it %s."
            .formatted(host.name(), host.switches().getFirst(), machine.tell("lease")));
    tell.accept("%s gives it %s.".formatted(how, machine.tell("start ipv6", how)));
  }

  private void move(Host host, Machine machine, String to, Machine asker) throws IOException {
    machine.plugInto(to, host.port());
    host.switches().add(to);
    apply(RULE);
    asker.tell("await", QUESTIONS_PER_STEP);
    machine.tell("move");
    asker.tell("await", QUESTIONS_PER_STEP);
    String from = host.switches().removeFirst();
    apply(RULE);
    asker.tell("await", QUESTIONS_PER_STEP);
    tell.accept("%s moves from %s to %s.".formatted(host.name(), from, to));
  }

  private void upgradeAgents() {
    lab.agents().upgrade(lab.site().layout().switchIds(), lab.site().jvm());
    tell.accept("Every agent is replaced.");
  }

  private void killLeader() {
    var asking =
        client.call(
            OperatorGrpc.getGetClusterMethod(),
            GetClusterRequest.getDefaultInstance(),
            Duration.ofMillis(PATIENCE_MS));
    lab.site().supervisor().kill(Waiting.result("ask who leads", asking).getLeader());
    tell.accept("The leading controller is killed.");
  }

  private void requireNo(String answer, String claim) {
    if (!answer.equals("False")) {
      throw new LabException("this is not so: " + claim);
    }
    tell.accept(claim);
  }

  private void apply(String rules) {
    applyFile(SUBNET + web.endpoints() + db.endpoints() + rules);
  }

  private void applyFile(String text) {
    var request =
        CommitRequest.newBuilder().setTenant("shop").setTimeoutMs(PATIENCE_MS).setNetwork(text);
    Outcome outcome = Waiting.result("apply the network", client.commit(request.build()));
    if (!(outcome instanceof Outcome.Committed)) {
      throw new LabException("the network was not applied: " + outcome);
    }
  }
}

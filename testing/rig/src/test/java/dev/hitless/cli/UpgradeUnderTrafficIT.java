package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.hosts.HostsTour;
import dev.hitless.lab.hosts.Machine;
import dev.hitless.lab.process.Jvm;
import dev.hitless.protocol.Edits;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.RuleSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The main job. Linux hosts on Open vSwitch go from the last release to this build and up a level,
 * under commits.
 *
 * <p>Each tenant's web asks its db over tracked TCP and UDP, in IPv4 and IPv6, and UDP sends
 * nothing again. The shop takes the underlay. The bank's path moves to the other spine with each
 * version, so a packet that meets two versions is lost too. The cloud's db is in a peer, both are
 * attached by their interfaces' ids, and both tenants change by edits.
 */
class UpgradeUnderTrafficIT {
  /** Then it also goes back, and forward again, before the raise. That takes thrice as long. */
  private static final boolean GOES_BACK = "true".equals(System.getenv("GO_BACK"));

  private static final int NODES = 7;
  private static final int COMMITS_PER_STEP = 10;
  private static final String SERVICE = "5432";
  private static final String BLOCKED = "22";
  private static final String GUARDED = "445";
  private static final String WEB = "10.0.1.1";
  private static final String DB = "10.0.2.1";
  private static final String WEB_MAC = "52:54:00:00:01:01";
  private static final String DB_MAC = "52:54:00:00:02:01";
  private static final String DB_IPV6 = "2001:db8::5054:ff:fe00:201";

  private static final String FABRIC =
      """
      {"switches": [{"id": "leaf-1", "capacity": 1000}, {"id": "spine-1", "capacity": 1000},
                    {"id": "leaf-2", "capacity": 1000}, {"id": "spine-2", "capacity": 1000}],
       "links": [{"a": {"switch": "leaf-1", "port": 51}, "b": {"switch": "spine-1", "port": 1}},
                 {"a": {"switch": "leaf-1", "port": 52}, "b": {"switch": "spine-2", "port": 1}},
                 {"a": {"switch": "leaf-2", "port": 51}, "b": {"switch": "spine-1", "port": 2}},
                 {"a": {"switch": "leaf-2", "port": 52}, "b": {"switch": "spine-2", "port": 2}}]}
      """;

  private static final String NETWORK =
      """
      tenant: %1$s
      subnets:
        main: {prefix: 10.0.0.0/16, gateway: 10.0.0.1, dhcp: {mtu: 1400}}
        six: {prefix: 2001:db8::/64, gateway: 2001:db8::1, dhcp: {mtu: 1400}}
      endpoints:
        web: {%2$s, addresses: [10.0.1.1, 2001:db8::5054:ff:fe00:101]}
        db: {%5$s, addresses: [10.0.2.1, 2001:db8::5054:ff:fe00:201]}
      rules:
      - allow: {from: web, to: db, protocol: tcp, ports: [22, 445, 5432, %3$d], replies: true}
      - allow: {from: web, to: db, protocol: udp, ports: 5432, replies: true}
      %4$s
      """;

  private static final int INTERFACE_PORT = 101;

  /** Its changes are the commits of each step. Those of step 0 make it. */
  private record Tenant(
      String name, Machine web, Machine db, IntFunction<List<CommitRequest.Builder>> changes) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  private final List<Machine> machines = new ArrayList<>();
  private final List<CompletableFuture<Void>> background = new ArrayList<>();
  private final AtomicInteger steps = new AtomicInteger();
  private final AtomicInteger forbiddenAttempts = new AtomicInteger();
  private volatile boolean isOver;

  @AfterEach
  void stop() {
    isOver = true;
    machines.forEach(Machine::close);
  }

  @Test
  void noPacketIsLostOrLeakedAndNoCommitIsRefused() throws Exception {
    assumeTrue(
        HostsTour.canRun() || "true".equals(System.getenv("CI")),
        "this user can't make Linux hosts");
    Path earlier = EarlierRelease.NINTH.jars(scratch);
    writeWorkload();
    try (var stepped = new SteppedLab(scratch, Dataplane.OVS, earlier)) {
      Lab lab = stepped.start(Routes.DIRECT);
      stepped.run("cluster wait").succeeded();
      HitlessClient client = stepped.clientOf(stepped.site.layout().controllers());
      List<Tenant> tenants =
          List.of(byPorts("shop", 1, stepped), byPorts("bank", 2, stepped), byInterfaces(stepped));
      for (Tenant tenant : tenants) {
        boot(tenant, client);
      }
      tenants.forEach(tenant -> commit(client, blockOf(tenant)));
      stepped.run("guard add smb --protocol tcp --ports " + GUARDED).succeeded();
      repeat(() -> commitNextStep(client, tenants));
      tenants.forEach(tenant -> repeat(() -> tryWhatIsForbidden(tenant)));

      var upgrade = new OperatorsUpgrade(lab, scratch);
      Jvm current = SteppedLab.jvmOf(TestLab.JARS);
      upgrade.to(current, "true", this::requireNoFailure).succeeded();
      awaitCommits();
      if (GOES_BACK) {
        upgrade.to(stepped.site.jvm(), "true", this::requireNoFailure, "--to=0.9.0").succeeded();
        awaitCommits();
        upgrade.to(current, "true", this::requireNoFailure).succeeded();
      }
      assertThat(stepped.run("cluster raise-level").succeeded())
          .contains("format level " + FormatLevel.SUPPORTED);
      awaitCommits();
      lab.site().supervisor().kill(leader(client));
      lab.agents().upgrade(lab.site().layout().switchIds(), current);
      awaitCommits();

      isOver = true;
      background.forEach(CompletableFuture::join);
      int answered =
          tenants.stream().mapToInt(each -> Integer.parseInt(tell(each.web(), "stop"))).sum();
      assertThat(upgrade.restarted).hasSize(GOES_BACK ? 3 * NODES : NODES);
      assertThat(lab.site().supervisor().crashes()).isEmpty();
      System.out.printf(
          "%d steps, %d questions over each of TCP and UDP, and %d forbidden attempts%n",
          steps.get(), answered, forbiddenAttempts.get());
    }
  }

  /** Its probes are never sent. They say which edge ports the switches need. */
  private void writeWorkload() throws IOException {
    Files.createDirectories(scratch.resolve("tenants"));
    Files.writeString(scratch.resolve("fabric.json"), FABRIC);
    String probe =
        """
        {"tenant": "shop", "switch": "leaf-%d", "port": %d, "untagged": true, "ipSrc": "%s", "ipDst": "%s"}""";
    Files.write(
        scratch.resolve("probes.jsonl"),
        Stream.of(1, 2)
            .flatMap(leaf -> Stream.of(1, 2, 3).map(port -> probe.formatted(leaf, port, WEB, DB)))
            .toList());
  }

  private Tenant byPorts(String name, int port, SteppedLab stepped) throws IOException {
    Machine web = machine(stepped, WEB_MAC);
    Machine db = machine(stepped, DB_MAC);
    web.plugInto("leaf-1", port);
    db.plugInto("leaf-2", port);
    String webPlace = "switch: leaf-1, port: %d, mac: %s".formatted(port, WEB_MAC);
    String dbPlace = "switch: leaf-2, port: %d, mac: %s".formatted(port, DB_MAC);
    return new Tenant(name, web, db, step -> List.of(file(name, webPlace, dbPlace, step)));
  }

  private Tenant byInterfaces(SteppedLab stepped) throws IOException {
    Machine web = machine(stepped, WEB_MAC);
    Machine db = machine(stepped, DB_MAC);
    BootingHostsIT.plug(stepped.file(), web, "leaf-1", INTERFACE_PORT, "web-id");
    BootingHostsIT.plug(stepped.file(), db, "leaf-2", INTERFACE_PORT, "db-id");
    String webPlace = "switch: leaf-1, interface: web-id, mac: " + WEB_MAC;
    String dbPlace = "switch: leaf-2, interface: db-id, mac: " + DB_MAC;
    return new Tenant(
        "cloud",
        web,
        db,
        step ->
            step == 0
                ? List.of(
                    file("cloud", webPlace, "switch: leaf-2, peer: store", 0),
                    file("store", "switch: leaf-2, peer: cloud", dbPlace, 0))
                : List.of(edit("cloud", 1, step), edit("store", 2, step)));
  }

  private static CommitRequest.Builder file(String tenant, String web, String db, int step) {
    String paths =
        tenant.equals("bank")
            ? "paths: {explicit: true, avoid: [spine-%d]}".formatted(1 + step % 2)
            : "";
    return CommitRequest.newBuilder()
        .setTenant(tenant)
        .setNetwork(NETWORK.formatted(tenant, web, 9_000 + step % 100, paths, db));
  }

  /** Another machine comes in one step, and goes in the next. */
  private static CommitRequest.Builder edit(String tenant, int leaf, int step) {
    Map<String, Object> idle =
        Map.of("switch", "leaf-" + leaf, "port", 3, "vlan", 10, "address", "10.0.3.1");
    return CommitRequest.newBuilder()
        .setTenant(tenant)
        .setEdit(
            step % 2 == 1
                ? Edits.setting("endpoints", "idle", idle)
                : Edits.removing("endpoints", "idle"));
  }

  private void boot(Tenant tenant, HitlessClient client) throws IOException {
    tenant.changes().apply(0).forEach(change -> commit(client, change));
    for (Machine machine : List.of(tenant.web(), tenant.db())) {
      machine.tell("lease");
      machine.tell("start ipv6", "SLAAC");
      Stream.of(SERVICE, BLOCKED, GUARDED).forEach(each -> tell(machine, "serve", each));
    }
    for (String later : List.of(BLOCKED, GUARDED)) {
      assertThat(tenant.web().tell("connects", DB, later, "0")).as("at first").isEqualTo("True");
    }
    tenant.web().tell("talk", SERVICE, DB, DB_IPV6);
  }

  private Machine machine(SteppedLab stepped, String mac) throws IOException {
    machines.add(new Machine(stepped.file(), mac, scratch));
    return machines.getLast();
  }

  private static CommitRequest.Builder blockOf(Tenant tenant) {
    var request = CommitRequest.newBuilder().setTenant(tenant.name());
    RuleSpec.Builder block =
        request.getPutBuilder().addRulesBuilder().setSwitch("leaf-1").setPriority(3_000);
    block.getMatchBuilder().setIpProto(6).setDstPort(Integer.parseInt(BLOCKED));
    block.getActionBuilder().setDrop(true);
    return request;
  }

  private void commitNextStep(HitlessClient client, List<Tenant> tenants) {
    int step = steps.get() + 1;
    for (Tenant tenant : tenants) {
      tenant.changes().apply(step).forEach(change -> commit(client, change));
    }
    steps.set(step);
  }

  private static void commit(HitlessClient client, CommitRequest.Builder request) {
    request.setWait(CommitState.IN_FORCE).setTimeoutMs((int) SteppedLab.PATIENCE.toMillis());
    assertThat(client.commit(request.build()).join())
        .isInstanceOfSatisfying(
            Outcome.Committed.class,
            made ->
                assertThat(made.status().getState())
                    .isIn(CommitState.IN_FORCE, CommitState.COLLECTED));
  }

  /** It also fails if a question has been lost meanwhile. */
  private void tryWhatIsForbidden(Tenant tenant) {
    assertThat(tell(tenant.web(), "connects", DB, BLOCKED, "0")).as("block").isEqualTo("False");
    assertThat(tell(tenant.web(), "connects", DB, GUARDED, "0")).as("guard").isEqualTo("False");
    assertThat(tell(tenant.db(), "connects", WEB, SERVICE, SERVICE)).as("reply").isEqualTo("False");
    tell(tenant.web(), "await", "10");
    forbiddenAttempts.addAndGet(3);
  }

  private static String tell(Machine machine, String... order) {
    try {
      return machine.tell(order);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void repeat(Runnable work) {
    Runnable loop =
        () -> {
          while (!isOver) {
            work.run();
          }
        };
    background.add(CompletableFuture.runAsync(loop, Thread.ofPlatform().daemon()::start));
  }

  private void requireNoFailure() {
    background.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
  }

  private void awaitCommits() {
    int goal = steps.get() + COMMITS_PER_STEP;
    SteppedLab.until(
        "commits go on",
        () -> {
          requireNoFailure();
          return steps.get() >= goal;
        });
  }

  private static String leader(HitlessClient client) {
    var request = GetClusterRequest.getDefaultInstance();
    return client
        .call(OperatorGrpc.getGetClusterMethod(), request, SteppedLab.PATIENCE)
        .join()
        .getLeader();
  }
}

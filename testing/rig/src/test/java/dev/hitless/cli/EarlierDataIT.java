package dev.hitless.cli;

import static dev.hitless.cli.SteppedLab.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Message;
import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.OwnLab;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Build;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Role;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.workload.Workload;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.api.ActionSpec;
import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.BackUpRequest;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.GetFabricRequest;
import dev.hitless.wire.api.GetHistoryRequest;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.ListTenantsRequest;
import dev.hitless.wire.api.ListTokensRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.RuleSpec;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.TenantSummary;
import dev.hitless.wire.api.VersionInfo;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The real build of each earlier release writes its folders and a backup. This build must then give
 * the same answers from them as that one did, and go on from there.
 */
class EarlierDataIT {
  private static final List<String> SWITCHES = List.of("left", "right");
  private static final String FABRIC =
      """
      {"switches": [{"id": "left", "capacity": 1000}, {"id": "right", "capacity": 1000}],
       "links": [{"a": {"switch": "left", "port": 49}, "b": {"switch": "right", "port": 49}}]}
      """;

  /** From format level 6 on, replies over UDP have their connections tracked. */
  private static final String NETWORK =
"""
tenant: shop
endpoints:
  web: {switch: left, port: 2, vlan: 20, address: 10.0.1.5, mac: "02:00:00:00:00:05"}
  db: {switch: right, port: 2, vlan: 20, address: 10.0.2.7, mac: "02:00:00:00:00:07"}
rules:
  - allow: {from: web, to: db, protocol: %s, ports: 5432, replies: true}
""";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  @ParameterizedTest
  @EnumSource
  void foldersAndBackupOpenWholeAfterACleanStop(EarlierRelease release) throws IOException {
    openWhole(release, false);
  }

  @ParameterizedTest
  @EnumSource
  void foldersAndBackupOpenWholeAfterACrash(EarlierRelease release) throws IOException {
    openWhole(release, true);
  }

  private void openWhole(EarlierRelease release, boolean crashes) throws IOException {
    Path earlierJars = release.jars(scratch);
    Files.writeString(scratch.resolve("fabric.json"), FABRIC);
    boolean tracks = release.level >= FormatLevel.THIRD_RELEASE;
    Path network =
        Files.writeString(scratch.resolve("shop.yaml"), NETWORK.formatted(tracks ? "udp" : "tcp"));
    try (var own = new OwnLab(scratch.resolve("lab"), Workload.in(scratch), Dataplane.BUILTIN, 2)) {
      LabFile file = labOf(earlierJars, own).start();
      file.write(scratch.resolve("lab/lab.json"));
      Path backup;
      List<Message> inBackup;
      List<Message> inFolders;
      try (HitlessClient client = file.client()) {
        eventually(
            () -> runEarlier(earlierJars, "fabric apply -f " + scratch.resolve("fabric.json")));
        eventually(() -> runEarlier(earlierJars, "apply -f " + network));
        assertThat(
                policyOf(client, "shop").getRulesList().stream()
                    .anyMatch(rule -> rule.getMatch().getReply()))
            .isEqualTo(tracks);
        commit(client, route(10, 3));
        commit(client, route(10, 50).setComment("wider"));
        commit(client, route(11, 5));
        run("token create ana --role operator --tenant t1*").succeeded();
        run("token create gone --role operator --tenant t1*").succeeded();
        run("token revoke gone").succeeded();
        var made = ask(client, OperatorGrpc.getBackUpMethod(), BackUpRequest.getDefaultInstance());
        backup = Files.move(Path.of(made.getDirectory()), scratch.resolve("backup"));
        inBackup = everything(client);
        commit(client, route(11, 7).setConfirmWithinMs(3_600_000));
        commit(client, route(12, 1));
        inFolders = everything(client);
      }

      Lab current = labOf(TestLab.JARS, own);
      stop(current, crashes);
      current.agents().adopt();
      current.agents().revive(SWITCHES);
      startControllers(current);
      try (HitlessClient client = file.client()) {
        assertThat(everything(client)).isEqualTo(inFolders);
        assertThat(levelOf(client)).isEqualTo(release.level);
        int running = Math.max(release.level, FormatLevel.LOWEST);
        eventually("cluster raise-level --to " + running);
        if (crashes) {
          // The raise gives versions from below level 6 their tags.
          List<Message> raised = everything(client);
          assertThat(raised).hasSameSizeAs(inFolders);
          // The log that is replayed now has records from both sides of the raise.
          current.site().supervisor().kill(current.controllers().names().toArray(String[]::new));
          startControllers(current);
          assertThat(everything(client)).isEqualTo(raised);
        }
        assertThat(levelOf(client)).isEqualTo(running);
        commit(client, route(10, 4));
        // Without --overwrite, this needs the stored rules to be recognised as that file's.
        Files.writeString(network, Files.readString(network).replace("5432", "5433"));
        // The built-in switches still run their release, and before 0.3.0 they had no underlay.
        eventually((tracks ? "apply -f " : "plan -f ") + network);
        eventually("cluster raise-level");
        commit(client, rollBack(10, 2));
        assertThat(policyOf(client, "t10").getRulesList())
            .isEqualTo(policyIn(inFolders, "t10").getRulesList());
      }

      restore(current, backup);
      try (HitlessClient client = file.client()) {
        assertThat(everything(client)).isEqualTo(inBackup);
        await()
            .atMost(PATIENCE)
            .until(
                () -> run("restore").out().contains("raise-level --to " + FormatLevel.SUPPORTED));
        eventually("cluster raise-level");
        eventually("restore --confirm");
        commit(client, route(11, 9));
        assertThat(policyOf(client, "t10").getRulesList())
            .isEqualTo(policyIn(inBackup, "t10").getRulesList());
      }
    }
  }

  private static Lab labOf(Path jars, OwnLab own) {
    Site plain = own.lab().site();
    var jvm = new Jvm(Build.of(jars + "/*"), false, Map.of(), List.of(SteppedLab.NO_WARM_UP));
    return Lab.at(
        new Site(plain.dir(), plain.layout(), plain.fabric(), plain.supervisor(), jvm),
        Routes.DIRECT);
  }

  /** The controllers and agents. The switches keep their tables. */
  private static void stop(Lab lab, boolean crashes) {
    Supervisor supervisor = lab.site().supervisor();
    var names = new ArrayList<>(lab.controllers().names());
    names.add(Role.AGENT.processName(1));
    if (crashes) {
      supervisor.kill(names.toArray(String[]::new));
    } else {
      List<Pid> ending = names.stream().map(supervisor::terminate).toList();
      await().atMost(PATIENCE).until(() -> ending.stream().noneMatch(Pid::isAlive));
    }
  }

  private static void startControllers(Lab lab) {
    lab.controllers().names().forEach(name -> lab.controllers().start(name, lab.site().jvm()));
    lab.controllers().names().forEach(lab.controllers()::awaitReady);
  }

  private void restore(Lab lab, Path backup) {
    Supervisor supervisor = lab.site().supervisor();
    supervisor.kill(lab.controllers().names().toArray(String[]::new));
    for (String name : lab.controllers().names()) {
      lab.controllers().emptyDisk(name);
      var command = new ArrayList<>(supervisor.commandOf(name));
      command.add("--restore-from=" + backup);
      Finished.run(new ProcessBuilder(command), scratch).succeeded();
    }
    startControllers(lab);
  }

  /** The fabric, the tokens, and each tenant's every version with its commit. */
  private static List<Message> everything(HitlessClient client) {
    var all = new ArrayList<Message>();
    all.add(ask(client, OperatorGrpc.getGetFabricMethod(), GetFabricRequest.getDefaultInstance()));
    all.add(
        ask(client, OperatorGrpc.getListTokensMethod(), ListTokensRequest.getDefaultInstance()));
    for (TenantSummary tenant :
        ask(client, OperatorGrpc.getListTenantsMethod(), ListTenantsRequest.getDefaultInstance())
            .getTenantsList()) {
      String name = tenant.getTenant();
      all.add(tenant);
      all.add(policyOf(client, name));
      var history = GetHistoryRequest.newBuilder().setTenant(name).build();
      for (VersionInfo version :
          ask(client, OperatorGrpc.getGetHistoryMethod(), history).getVersionsList()) {
        // Releases before 0.3.0 don't say that, and the source itself is compared below.
        all.add(version.toBuilder().clearHasSource().build());
        all.add(
            policyOf(
                client,
                GetTenantRequest.newBuilder().setTenant(name).setVersion(version.getVersion())));
        var commit =
            GetCommitRequest.newBuilder()
                .setTenant(name)
                .setRequestId(version.getRequestId())
                .setWait(CommitState.COMMITTED);
        assertThat(ask(client, OperatorGrpc.getGetCommitMethod(), commit.build()).getVersion())
            .isEqualTo(version.getVersion());
      }
    }
    return all;
  }

  private static TenantPolicy policyOf(HitlessClient client, String tenant) {
    return policyOf(client, GetTenantRequest.newBuilder().setTenant(tenant));
  }

  /** Without what the switches confirm, which is not stored data. */
  private static TenantPolicy policyOf(HitlessClient client, GetTenantRequest.Builder request) {
    return ask(client, OperatorGrpc.getGetTenantMethod(), request.setPolicyOnly(true).build())
        .toBuilder()
        .clearInForceVersion()
        .build();
  }

  private static TenantPolicy policyIn(List<Message> all, String tenant) {
    return (TenantPolicy)
        all.stream()
            .filter(
                each -> each instanceof TenantPolicy policy && policy.getTenant().equals(tenant))
            .findFirst()
            .orElseThrow();
  }

  private static int levelOf(HitlessClient client) {
    return ask(client, OperatorGrpc.getGetClusterMethod(), GetClusterRequest.getDefaultInstance())
        .getLevel();
  }

  private static <Q extends Message, A extends Message> A ask(
      HitlessClient client, MethodDescriptor<Q, A> method, Q request) {
    return client.call(method, request, PATIENCE).join();
  }

  private static void commit(HitlessClient client, CommitRequest.Builder request) {
    request.setWait(CommitState.IN_FORCE).setTimeoutMs((int) PATIENCE.toMillis());
    assertThat(client.commit(request.build()).join()).isInstanceOf(Outcome.Committed.class);
  }

  private static CommitRequest.Builder rollBack(int vlan, int version) {
    return CommitRequest.newBuilder().setTenant("t" + vlan).setRollbackTo(version);
  }

  /** The tenant of that VLAN reaches so many addresses across the link. */
  private static CommitRequest.Builder route(int vlan, int addresses) {
    var policy = Items.newBuilder();
    SWITCHES.forEach(
        id ->
            policy.addAttachments(
                AttachmentSpec.newBuilder().setSwitch(id).setPort(1).setVlan(vlan)));
    for (int host = 1; host <= addresses; host++) {
      var rule = RuleSpec.newBuilder().setPriority(host);
      rule.getMatchBuilder().setIpDst("10.0.0." + host + "/32");
      policy.addRules(rule.setSwitch("left").setAction(ActionSpec.newBuilder().setOutput(49)));
      policy.addRules(
          rule.setSwitch("right").setAction(ActionSpec.newBuilder().setOutput(1).setVlan(vlan)));
    }
    return CommitRequest.newBuilder().setTenant("t" + vlan).setReplace(true).setPut(policy);
  }

  private Finished run(String words) {
    return Finished.inProcess((words + " --lab=" + scratch.resolve("lab")).split(" "));
  }

  /** The command of that release. */
  private Finished runEarlier(Path jars, String words) {
    var command = new ArrayList<>(List.of(jars.resolve("../../../hitless").normalize().toString()));
    command.addAll(List.of((words + " --lab=" + scratch.resolve("lab")).split(" ")));
    return Finished.run(new ProcessBuilder(command), scratch);
  }

  /** For a command that is refused until every agent has been heard. */
  private void eventually(String words) {
    eventually(() -> run(words));
  }

  private static void eventually(Supplier<Finished> command) {
    await().atMost(PATIENCE).pollInSameThread().untilAsserted(() -> command.get().succeeded());
  }
}

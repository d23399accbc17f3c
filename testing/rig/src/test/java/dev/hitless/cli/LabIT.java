package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Loops;
import dev.hitless.lab.observe.Flows;
import dev.hitless.lab.process.Cores;
import dev.hitless.lab.process.Pid;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.wire.api.ActionSpec;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.ListTenantsRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.RuleSpec;
import dev.hitless.wire.api.TenantPolicy;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lab's commands, as tools outside the repository use them. */
class LabIT {
  private static final Duration PATIENCE = Duration.ofMinutes(4);
  private static final String UP = "up --dir DIR --workload w --switches-per-process 5";
  private static final int COMMITS = 20;

  @TempDir Path scratch;
  private TestLab lab;

  @BeforeEach
  void generate() {
    // Longer than a unix socket's path may be.
    lab = new TestLab(scratch, "lab-" + "x".repeat(110));
    lab.lab("generate steady --scale 0.0002 --seed 1 --seconds 3 --out w").succeeded();
  }

  @AfterEach
  void down() {
    lab.close();
    assertThat(lab.processes()).isEmpty();
  }

  @Test
  void acknowledgedCommitsSurviveKillingEveryController() {
    lab.lab(UP).succeeded();
    assertThat(lab.processes()).hasSize(3 + 2 + 2);
    assertThat(lab.lab(UP).exitedWith(2)).contains("a lab is running");
    for (String verb : List.of("isolateController", "powerLoss")) {
      String fault = "{\"do\":\"%s\",\"target\":\"all\",\"forMs\":1}".formatted(verb);
      assertThat(lab.lab("fault --dir DIR " + fault).exitedWith(2)).contains("lab up --relays");
    }

    try (HitlessClient client = lab.file().client()) {
      for (int priority = 1; priority <= COMMITS; priority++) {
        assertThat(client.commit(addingRule(priority)).join())
            .isInstanceOf(Outcome.Committed.class);
      }
      List<Pid> killed = controllers();
      killed.forEach(Pid::kill);
      List.of("c1", "c2", "c3").forEach(name -> lab.lab("restart --dir DIR " + name).succeeded());

      assertThat(controllers()).doesNotContainAnyElementsOf(killed).allMatch(Pid::isAlive);
      await().atMost(PATIENCE).until(() -> policy(client).getInForceVersion() == COMMITS);
      assertThat(policy(client).getRulesCount()).isEqualTo(COMMITS);
      assertThat(client.commit(addingRule(1)).join())
          .isInstanceOfSatisfying(
              Outcome.Committed.class, again -> assertThat(again.status().getVersion()).isOne());
    }
    controllers().getFirst().pause();
  }

  @Test
  void runFailsWhenRulesVanishAndNoFaultExplainsIt() throws IOException {
    lab.lab(UP).succeeded();
    var run =
        CompletableFuture.supplyAsync(
            () ->
                lab.lab(
                    "run --attach DIR/lab.json --workload w --report report.json --warm-up-s 0"));
    try (HitlessClient client = lab.file().client();
        SwitchClient saboteur = Loops.openflow(lab.file().switches().getFirst().openflow())) {
      var all = ListTenantsRequest.getDefaultInstance();
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  client
                      .call(OperatorGrpc.getListTenantsMethod(), all)
                      .join()
                      .getTenantsList()
                      .stream()
                      .anyMatch(tenant -> tenant.getVersion() > 1));
      // An agent that runs may put the rules back before any probe has missed them.
      Pid agent = Pid.of(Objects.requireNonNull(lab.file().switches().getFirst().agentPid()));
      agent.pause();
      try {
        saboteur.send(FlowMod.delete(FlowFilter.ALL.table(Flows.RULES))).join();
        Waiting.pause(Duration.ofSeconds(1));
      } finally {
        agent.resume();
      }
    }

    assertThat(run.join().exitedWith(1)).contains("FAILED");
    assertThat(lab.report().at("/violations/committedRuleRemoved").asLong()).isPositive();
    assertThat(lab.report().at("/violations/dropped").asLong()).isPositive();
    assertThat(Files.readString(scratch.resolve("report.html"))).contains("<svg", "failed");
    assertThat(lab.lab("check DIR").exitedWith(1)).contains("committedRuleRemoved");
  }

  @Test
  void aCommitThatTheLabCannotParseIsRefusedByTheCluster() throws IOException {
    Files.delete(scratch.resolve("w/commits.jsonl.gz"));
    Files.writeString(
        scratch.resolve("w/commits.jsonl"),
        """
        {"atMs": 0, "class": "odd", "tenant": "odd", "put": {"rules": [{"priority": -1}]}}
        {"atMs": 1, "class": "plain", "expect": "either", "timeoutMs": 60000, "tenant": "plain"}
        """);

    lab.lab(
            "run --dir DIR --workload w --report report.json --warm-up-s 0 --switches-per-process 5")
        .exitedWith(1);

    // Only a controller names the place.
    assertThat(lab.report().get("findings").toString()).contains("put.rules[0].priority");
    assertThat(lab.report().get("commitsByClass").toString())
        .isEqualTo(
            """
            {"odd":{"submitted":1,"committed":0,"refused":1},\
            "plain":{"submitted":1,"committed":1,"refused":0}}\
            """);
    assertThat(lab.report().at("/inForceMs/all/max").asDouble()).isEqualTo(1e9);
    assertThat(lab.report().at("/answeredMs/all/count").asInt()).isEqualTo(2);
    assertThat(lab.report().at("/answeredMs/all/max").asDouble()).isLessThan(1e9);
  }

  @Test
  void controllersCanHaveCoresOfTheirOwn() throws IOException {
    assumeTrue(Runtime.getRuntime().availableProcessors() > 1);
    assertThat(lab.lab(UP + " --controller-cores 100000").exitedWith(2)).contains("from 1 to");

    int half = Runtime.getRuntime().availableProcessors() / 2;
    lab.lab(UP + " --controllers 1 --controller-cores " + half).succeeded();

    Pid controller = controllers().getFirst();
    List<Integer> reserved = Cores.of(controller).numbers();
    assertThat(reserved).hasSize(half);
    assertThat(lab.processes()).hasSize(1 + 2 + 2);
    for (Pid other : lab.processes()) {
      if (!other.equals(controller)) {
        assertThat(Cores.of(other).numbers()).doesNotContainAnyElementsOf(reserved);
      }
    }
  }

  @Test
  void startThatFailsOrIsInterruptedLeavesNoProcess() throws IOException {
    assertThat(lab.lab(UP + " --agent-jvm=-XX:+NoSuchFlag").exitedWith(2)).contains("NoSuchFlag");
    assertThat(lab.processes()).isEmpty();

    Process up = lab.command(UP).redirectErrorStream(true).redirectOutput(Redirect.DISCARD).start();
    await().atMost(PATIENCE).until(() -> !lab.processes().isEmpty());
    up.destroy();
    up.onExit().join();
    assertThat(lab.processes()).isEmpty();
  }

  private List<Pid> controllers() {
    return lab.file().controllers().stream()
        .map(one -> Pid.of(Objects.requireNonNull(one.pid())))
        .toList();
  }

  /** Answered as soon as it is durable, so the last may be far from in force when all die. */
  private CommitRequest addingRule(int priority) {
    var rule =
        RuleSpec.newBuilder()
            .setSwitch(lab.file().switches().getFirst().id())
            .setPriority(priority)
            .setAction(ActionSpec.newBuilder().setDrop(true));
    return CommitRequest.newBuilder()
        .setTenant("survivor")
        .setRequestId("r-" + priority)
        .setPut(Items.newBuilder().addRules(rule))
        .setWait(CommitState.COMMITTED)
        .setTimeoutMs((int) PATIENCE.toMillis())
        .build();
  }

  private static TenantPolicy policy(HitlessClient client) {
    var request = GetTenantRequest.newBuilder().setTenant("survivor").build();
    return client.call(OperatorGrpc.getGetTenantMethod(), request, PATIENCE).join();
  }
}

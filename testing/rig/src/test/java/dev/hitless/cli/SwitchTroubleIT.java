package dev.hitless.cli;

import static dev.hitless.cli.SpineLab.CAPACITY;
import static dev.hitless.cli.SpineLab.PATIENCE;
import static dev.hitless.cli.SpineLab.eventually;
import static dev.hitless.wire.api.CommitState.COLLECTED;
import static dev.hitless.wire.api.CommitState.COMMITTED;
import static dev.hitless.wire.api.CommitState.IN_FORCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.client.CallFailure;
import dev.hitless.client.Outcome;
import dev.hitless.wire.api.ActionSpec;
import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.RuleSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Silent, full, new and removed switches, judged by real tables and frames. Each test starts with a
 * tenant whose packets go from leaf-1 through spine-1 to port 1 of leaf-2.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SwitchTroubleIT {
  private static final int REFUSED = 3;
  private static final int ROUTE = 1000;
  private static final int SHORT_TIMEOUT_MS = 2_000;

  private SpineLab lab;
  private int vlan;
  private String tenant = "";
  private int number;

  @BeforeAll
  void start(@TempDir Path scratch) throws IOException {
    lab = new SpineLab(scratch);
  }

  @BeforeEach
  void createTenant() {
    tenant = "tenant-" + ++vlan;
    var create = change(forward("leaf-1", 49), forward("spine-1", 2), deliver(1));
    create
        .getPutBuilder()
        .addAllAttachments(List.of(at("leaf-1", 1), at("leaf-2", 1), at("leaf-2", 2)));
    number = lab.committed(create.setWait(COLLECTED)).getTenantNumber();
    assertThat(probe()).contains("spine-1", "Delivered at leaf-2 port 1");
  }

  @AfterEach
  void emptiedTenantLeavesNothing() {
    assertThat(lab.committed(change().setReplace(true).setWait(COLLECTED)).getState())
        .isEqualTo(COLLECTED);
    for (String id : List.of("leaf-1", "leaf-2", "spine-1", "spine-2")) {
      assertThat(lab.rules(id, number)).as(id).isEmpty();
    }
  }

  @AfterAll
  void stop() {
    lab.close();
  }

  @Test
  void onlyACommitThatChangesASilentSwitchWaitsForIt() {
    lab.silence("spine-1");
    assertThat(lab.committed(change(deliver(2)).setWait(COLLECTED)).getState())
        .isEqualTo(COLLECTED);
    Problem late = lab.refused(change(drop("spine-1", ROUTE)).setTimeoutMs(SHORT_TIMEOUT_MS));
    assertThat(late.getReason()).isEqualTo(Problem.Reason.SWITCH_UNREACHABLE);
    assertThat(late.getMessage()).contains("spine-1", "Version 2 stays in force");

    var patient = lab.client().commit(change(drop("spine-1", ROUTE)).setRequestId("r").build());
    eventually().until(() -> awaitedBy("r").equals(List.of("spine-1")));
    assertThat(probe()).contains("Delivered at leaf-2 port 2");
    lab.revive("spine-1");

    assertThat(patient.join()).isInstanceOf(Outcome.Committed.class);
    assertThat(probe()).contains("Dropped by a rule on spine-1");
  }

  @Test
  void silentEdgePinsItsVersionWhileLaterOnesAreCollected() {
    lab.silence("leaf-1");
    for (int commit = 1; commit <= 100; commit++) {
      var rule = deliver(2);
      rule.getActionBuilder().setSetDscp(commit % 64);
      CommitStatus status = lab.committed(change(rule).setWait(COMMITTED));
      assertThat(status.getState()).isEqualTo(COMMITTED);
      assertThat(status.getPendingSwitchesList()).contains("leaf-1");
    }
    eventually().until(() -> lab.rules("leaf-2", number).size() == 2);
    assertThat(probe()).contains("Delivered at leaf-2 port 1");

    lab.revive("leaf-1");
    eventually().until(() -> lab.rules("leaf-2", number).size() == 1);
    assertThat(probe()).contains("Delivered at leaf-2 port 2");
  }

  @Test
  void silentEdgeGetsAChangeForItsOwnPacketsWhenItIsBack() {
    lab.silence("leaf-1");
    var outcome = (Outcome.Committed) lab.client().commit(move(1, 2).build()).join();
    assertThat(outcome.isInForce()).isFalse();
    assertThat(outcome.isInForceElsewhere()).isTrue();
    assertThat(outcome.status().getPendingSwitchesList()).containsExactly("leaf-1");
    assertThat(probe()).contains("spine-1", "Delivered at leaf-2 port 1");

    lab.revive("leaf-1");
    eventually().until(() -> lab.rules("spine-1", number).isEmpty());
    assertThat(probe()).contains("spine-2", "Delivered at leaf-2 port 1");
  }

  @Test
  void evictedEdgeLosesItsPacketsUntilItReturns() {
    lab.silence("leaf-1");
    lab.committed(change(deliver(2)).setWait(COMMITTED));
    assertThat(probe()).contains("Delivered at leaf-2 port 1");

    lab.run("switch evict leaf-1").succeeded();
    eventually().until(() -> lab.rules("leaf-2", number).size() == 1);
    assertThat(probe()).contains("Dropped on leaf-2");

    lab.revive("leaf-1");
    eventually().until(() -> probe().contains("Delivered at leaf-2 port 2"));
  }

  @Test
  void tenantMovesOffADeadSwitchWhichCleansUpWhenItReturns() {
    lab.silence("spine-1");
    assertThat(lab.committed(move(1, 2)).getState()).isIn(IN_FORCE, COLLECTED);
    assertThat(probe()).contains("spine-2", "Delivered at leaf-2 port 1");
    assertThat(lab.rules("spine-1", number)).hasSize(1);

    lab.revive("spine-1");
    eventually().until(() -> lab.rules("spine-1", number).isEmpty());
  }

  @Test
  void switchThatReturnsBlankIsRebuilt() {
    lab.silence("spine-1");
    lab.parts().switches().powerOff(List.of("spine-1"));
    lab.parts().agents().emptyDisk("spine-1");
    lab.committed(change(deliver(2)));
    lab.parts().switches().powerOn(List.of("spine-1"));
    assertThat(lab.rules("spine-1", number)).isEmpty();

    lab.revive("spine-1");
    eventually().until(() -> probe().contains("Delivered at leaf-2 port 2"));
  }

  @Test
  void timedOutCommitNeverShowsThoughItsPrepareArrivesLate() {
    lab.parts().switches().pause(List.of("spine-1"));
    Problem late =
        lab.refused(change(drop("spine-1", ROUTE), deliver(2)).setTimeoutMs(SHORT_TIMEOUT_MS));
    lab.parts().switches().resume(List.of("spine-1"));
    assertThat(late.getReason()).isIn(Problem.Reason.TIMED_OUT, Problem.Reason.SWITCH_UNREACHABLE);
    assertThat(late.getMessage()).contains("spine-1");
    assertThat(probe()).contains("Delivered at leaf-2 port 1");

    // The next commit takes the version number that the late prepare was made for.
    CommitStatus next = lab.committed(change(drop("leaf-1", 1)));
    assertThat(next.getVersion()).isEqualTo(2);
    assertThat(probe()).contains("Delivered at leaf-2 port 1");
    eventually()
        .until(() -> lab.rules("spine-1", number).size() + lab.rules("leaf-2", number).size() == 2);
  }

  /** Whether or not the hang is noticed before a commit comes, the later commits must succeed. */
  @Test
  void commitsThatFailOnHangingSwitchesStopNoOther() {
    lab.committed(change(forward("spine-2", 2)).setWait(COLLECTED));
    List<String> spines = List.of("spine-1", "spine-2");
    lab.parts().switches().pause(spines);
    try {
      for (String spine : List.of("spine-1", "spine-1", "spine-2")) {
        lab.refused(change(drop(spine, ROUTE)).setTimeoutMs(300));
      }
      assertThat(lab.committed(change(deliver(2)).setTimeoutMs(10_000)).getVersion()).isEqualTo(3);

      // If the switch now carries out the failed commit's prepare, no agent is there to undo it.
      lab.silence("spine-1");
    } finally {
      lab.parts().switches().resume(spines);
    }
    try {
      assertThat(probe()).contains("spine-1", "Delivered at leaf-2 port 2");
      assertThat(lab.committed(change(deliver(1))).getVersion()).isEqualTo(4);
      assertThat(probe()).contains("spine-1", "Delivered at leaf-2 port 1");
    } finally {
      lab.revive("spine-1");
    }
  }

  @Test
  void ofTenantsThatRaceForRoomExactlyOneWins() {
    var cluster = GetClusterRequest.getDefaultInstance();
    eventually()
        .until(
            () -> lab.client().call(OperatorGrpc.getGetClusterMethod(), cluster).join(),
            status -> Set.copyOf(status.getShardOwnersList()).size() == 3);
    List<CompletableFuture<Outcome>> race =
        IntStream.range(0, 12)
            .mapToObj(racer -> fill("spine-2", CAPACITY * 6 / 10).setTenant("racer-" + racer))
            .map(request -> lab.client().commit(request.build()))
            .toList();
    List<Outcome> outcomes = race.stream().map(CompletableFuture::join).toList();

    List<Outcome> won = outcomes.stream().filter(Outcome.Committed.class::isInstance).toList();
    assertThat(won).hasSize(1);
    assertThat(outcomes)
        .filteredOn(
            outcome ->
                outcome instanceof Outcome.Refused(Problem problem)
                    && problem.getReason() == Problem.Reason.TABLE_FULL
                    && problem.getMessage().contains("spine-2 has room for 40 more rules"))
        .hasSize(11);
    String winner = ((Outcome.Committed) won.getFirst()).status().getTenant();
    lab.committed(change().setTenant(winner).setReplace(true).setWait(COLLECTED));
  }

  @Test
  void realTableFollowsTheCapacityAndDeletesWorkWhenItIsFull() {
    var tooMany = fill("spine-2", CAPACITY + 50);
    tooMany.getPutBuilder().addRules(deliver(2));
    assertThat(lab.refused(tooMany).getMessage()).contains("spine-2 has room for 100", "needs 150");
    assertThat(lab.rules("leaf-2", number)).hasSize(1);

    lab.run("fabric capacity spine-2 150").succeeded();
    lab.committed(tooMany.setWait(COLLECTED));
    assertThat(lab.ruleLimit("spine-2")).isEqualTo(150);
    assertThat(lab.rules("spine-2", number)).hasSize(150);
    assertThat(lab.run("fabric capacity spine-2 100").exitedWith(REFUSED)).contains("spine-2");

    lab.committed(change().setDelete(fill("spine-2", 50).getPut()).setWait(COLLECTED));
    lab.run("fabric capacity spine-2 100").succeeded();
    eventually().until(() -> lab.ruleLimit("spine-2") == CAPACITY);
  }

  @Test
  void switchIsAddedUsedDrainedAndRemoved() {
    assertThat(lab.refused(move(1, 3)).getReason()).isEqualTo(Problem.Reason.INVALID);
    lab.run("fabric add spine-3 leaf-1:51=spine-3:1 leaf-2:51=spine-3:2 --capacity 80").succeeded();
    lab.committed(move(1, 3).setWait(COLLECTED));
    assertThat(probe()).contains("spine-3", "Delivered at leaf-2 port 1");
    assertThat(lab.ruleLimit("spine-3")).isEqualTo(80);

    assertThat(lab.run("fabric remove spine-3").exitedWith(REFUSED)).contains(tenant);
    assertThat(lab.run("fabric remove leaf-1:51").exitedWith(REFUSED)).contains(tenant);
    lab.run("fabric drain spine-3").succeeded();
    var newcomer = change(forward("spine-3", 2)).setTenant(tenant + "-new");
    assertThat(lab.refused(newcomer).getMessage()).contains("spine-3", "drain");
    lab.committed(change(drop("spine-3", 1)));
    assertThat(probe()).contains("spine-3", "Delivered at leaf-2 port 1");

    var leave = move(3, 1).setWait(COLLECTED);
    leave.getDeleteBuilder().addRules(drop("spine-3", 1));
    lab.committed(leave);
    eventually().until(() -> lab.run("fabric remove spine-3").code() == 0);
    assertThat(lab.rules("spine-3", number)).isEmpty();
    assertThat(probe()).contains("spine-1", "Delivered at leaf-2 port 1");
  }

  private String probe() {
    Finished probe = lab.run("probe %s --from leaf-1:1:%d --to 10.0.0.1".formatted(tenant, vlan));
    return probe.out() + probe.err();
  }

  private List<String> awaitedBy(String requestId) {
    return lab.client()
        .progress(tenant, requestId)
        .<List<String>>handle(
            (_, failure) ->
                failure instanceof CallFailure underWay
                    ? underWay.problem().getPendingSwitchesList()
                    : List.of())
        .join();
  }

  private CommitRequest.Builder change(RuleSpec.Builder... rules) {
    var request =
        CommitRequest.newBuilder().setTenant(tenant).setTimeoutMs((int) PATIENCE.toMillis());
    List.of(rules).forEach(request.getPutBuilder()::addRules);
    return request;
  }

  private CommitRequest.Builder move(int fromSpine, int toSpine) {
    return change(forward("leaf-1", 48 + toSpine), forward("spine-" + toSpine, 2))
        .setDelete(Items.newBuilder().addRules(forward("spine-" + fromSpine, 2)));
  }

  private CommitRequest.Builder fill(String id, int rules) {
    return change(
        IntStream.rangeClosed(1, rules)
            .mapToObj(priority -> drop(id, priority))
            .toArray(RuleSpec.Builder[]::new));
  }

  private AttachmentSpec at(String id, int port) {
    return AttachmentSpec.newBuilder().setSwitch(id).setPort(port).setVlan(vlan).build();
  }

  private RuleSpec.Builder deliver(int port) {
    RuleSpec.Builder rule = forward("leaf-2", port);
    rule.getActionBuilder().setVlan(vlan);
    return rule;
  }

  private static RuleSpec.Builder forward(String id, int port) {
    return drop(id, ROUTE).setAction(ActionSpec.newBuilder().setOutput(port));
  }

  private static RuleSpec.Builder drop(String id, int priority) {
    return RuleSpec.newBuilder()
        .setSwitch(id)
        .setPriority(priority)
        .setAction(ActionSpec.newBuilder().setDrop(true));
  }
}

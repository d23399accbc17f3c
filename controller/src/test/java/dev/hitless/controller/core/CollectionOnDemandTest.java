package dev.hitless.controller.core;

import static dev.hitless.controller.core.event.CoreCounters.Name.GRACE_DRAINS;
import static dev.hitless.controller.core.event.CoreCounters.Name.GRACE_ECHOES;
import static dev.hitless.controller.core.event.CoreCounters.Name.GRACE_REPORTS;
import static dev.hitless.controller.core.event.CoreCounters.Name.WRITES_SENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Packets go from west to east over two spines, or over the one that a tenant is given. */
class CollectionOnDemandTest {
  private static final TenantId ACME = ThreeSwitches.ACME;
  private static final SwitchId WEST = ThreeSwitches.WEST;
  private static final SwitchId EAST = ThreeSwitches.EAST;
  private static final List<SwitchId> SPINES = List.of(new SwitchId("s0"), new SwitchId("s1"));
  private static final int UP = 48;
  private static final int LINKS = 4;

  /** West asks its two links, and each spine the one to east. */
  private static final int ASKERS = 3;

  /** One for each link of a path, of which there could be four, and one to spare. */
  private static final int HOPS = 5;

  private final Bench bench = new Bench(fabric(SPINES), CoreSettings.DEFAULT, 0, 0, 0);
  private int requests;

  private static Fabric fabric(List<SwitchId> spines) {
    var fabric = new Fabric.Builder().add(WEST, 100, false).add(EAST, 100, false);
    for (SwitchId spine : spines) {
      int up = UP + SPINES.indexOf(spine);
      fabric.add(spine, 100, false);
      fabric.link(new Port(WEST, up), new Port(spine, 1), false);
      fabric.link(new Port(EAST, up), new Port(spine, 2), false);
    }
    return fabric.build();
  }

  @BeforeEach
  void createTenant() {
    for (Fabric.Switch each : bench.ledger().fabric().switches()) {
      each.links().keySet().forEach(port -> bench.agent(each.id()).linkDelaysMs.put(port, 0L));
      bench.disconnect(each.id());
      bench.connect(each.id());
    }
    bench.run(100);
    commit(ACME, over(SPINES, 10), Stage.COLLECTED);
  }

  @Test
  void aVersionThatNothingWaitsForCostsNoQuestionAndGoesAfterTwelveSeconds() {
    int records = bench.records.size();
    long writes = bench.total(WRITES_SENT);

    touch(ACME, Stage.IN_FORCE);
    bench.run(11_950);
    assertThat(live(ACME)).isEqualTo(2);
    bench.run(300);

    assertThat(bench.ledger().tenantOrUnborn(ACME).isUnfinished()).isFalse();
    assertThat(bench.total(GRACE_DRAINS) + bench.total(GRACE_ECHOES)).isZero();
    assertThat(bench.total(WRITES_SENT) - writes).as("prepare, two flips, collect").isEqualTo(4);
    assertThat(bench.records.stream().skip(records).filter(each -> each.hasTenant())).hasSize(5);
  }

  @Test
  void oneDrainServesAllWaitingVersionsAndAnAgentReportsOnceForEachHop() {
    IntStream.range(0, 5).forEach(_ -> touch(ACME, Stage.IN_FORCE));

    assertThat(timed(() -> touch(ACME, Stage.COLLECTED))).isLessThan(600);

    assertThat(live(ACME)).isEqualTo(1);
    assertThat(bench.total(GRACE_DRAINS)).isEqualTo(HOPS * LINKS);
    assertThat(bench.total(GRACE_REPORTS)).isEqualTo(HOPS * ASKERS);
  }

  @Test
  void aNewOwnerDoesNotBeginTheTwelveSecondsAgain() {
    touch(ACME, Stage.IN_FORCE);
    bench.run(6_000);
    touch(ACME, Stage.IN_FORCE);
    bench.run(3_000);

    bench.kill(ownerOf(ACME));

    bench.run(2_950);
    assertThat(live(ACME)).isEqualTo(3);
    bench.run(1_500);
    assertThat(live(ACME)).isEqualTo(2);
    bench.run(4_500);
    assertThat(live(ACME)).isEqualTo(2);
    bench.run(1_500);
    assertThat(live(ACME)).isEqualTo(1);
  }

  @Test
  void aCallerDoesNotWaitForAnEarlierDrainToEnd() {
    bench.agents.values().forEach(agent -> agent.linkDelaysMs.replaceAll((_, _) -> 100L));
    long aloneMs = timed(() -> touch(ACME, Stage.COLLECTED));
    IntStream.range(0, 8).forEach(_ -> touch(ACME, Stage.IN_FORCE));
    bench.run(50);

    assertThat(timed(() -> touch(ACME, Stage.COLLECTED))).isLessThan(aloneMs * 7 / 4);
  }

  @Test
  void theTenantsOfAnOwnerShareTheirQuestions() {
    List<TenantId> tenants = tenantsOf(ownerOf(ACME), 10);
    tenants.forEach(id -> commit(id, over(SPINES, 20 + tenants.indexOf(id)), Stage.COLLECTED));
    tenants.forEach(id -> touch(id, Stage.IN_FORCE));
    bench.run(100);

    bench.demandCollection();
    bench.run(1_000);

    assertThat(tenants).allMatch(id -> live(id) == 1);
    assertThat(bench.total(GRACE_DRAINS)).isLessThanOrEqualTo(2 * HOPS * LINKS);
  }

  @Test
  void aBusyTenantIsDrainedOnceForEightVersions() {
    int mostLive = 0;
    for (int i = 0; i < 80; i++) {
      assertThat(timed(() -> touch(ACME, Stage.IN_FORCE))).isLessThan(50);
      bench.run(100);
      mostLive = Math.max(mostLive, live(ACME));
    }

    assertThat(mostLive).isLessThan(16);
    assertThat(bench.total(GRACE_DRAINS)).isLessThanOrEqualTo(10 * HOPS * LINKS);
  }

  @Test
  void aCommitThatWaitsForRoomHasAnotherOwnersVersionDrained() {
    TenantId other = tenantOfAnotherOwner();
    commit(ACME, drops(true, 30), Stage.COLLECTED);
    commit(ACME, drops(false, 30), Stage.IN_FORCE);
    bench.run(3_000);
    assertThat(live(ACME)).isEqualTo(2);

    assertThat(timed(() -> commit(other, drops(true, 80), Stage.IN_FORCE))).isLessThan(1_000);
  }

  @Test
  void aDrainThatBeginsLateIsNotTakenForOneThatWasHeldUp() {
    touch(ACME, Stage.IN_FORCE);
    bench.run(3_000);

    bench.demandCollection();
    bench.run(300);

    assertThat(live(ACME)).isEqualTo(1);
    assertThat(bench.total(CoreCounters.Name.GRACE_PERIODS_STRETCHED)).isZero();
  }

  @Test
  void anAttachmentThatIsGivenUpIsFreedUnasked() {
    var host = new Attachment(7, 77, Attachment.NO_MAC);
    commit(ACME, new Change.Builder().put(WEST, host), Stage.IN_FORCE);
    bench.run(1_000);
    assertThat(live(ACME)).as("adding one drains nothing").isEqualTo(2);
    commit(ACME, new Change.Builder().delete(WEST, host), Stage.IN_FORCE);
    bench.run(600);

    assertThat(live(ACME)).isEqualTo(1);
    assertThat(bench.total(GRACE_DRAINS)).isEqualTo(HOPS * LINKS);
  }

  @Test
  void aCommitThatWaitsForAnAttachmentHasOnlyItsHolderDrained() {
    TenantId bystander =
        tenantsOf(ownerOf(ACME), 2).stream()
            .filter(id -> !id.equals(ACME))
            .findFirst()
            .orElseThrow();
    commit(bystander, over(SPINES, 20), Stage.COLLECTED);
    var host = new Attachment(7, 77, Attachment.NO_MAC);
    commit(ACME, new Change.Builder().put(WEST, host), Stage.COLLECTED);
    commit(bystander, new Change.Builder().put(WEST, ThreeSwitches.rule(7)), Stage.IN_FORCE);
    commit(ACME, new Change.Builder().delete(WEST, host), Stage.IN_FORCE);

    commit(tenantOfAnotherOwner(), new Change.Builder().put(WEST, host), Stage.IN_FORCE);

    bench.run(1_000);
    assertThat(live(bystander)).isEqualTo(2);
  }

  @Test
  void aWideTenantsAttachmentIsFreedOnDemand() {
    var fabric = new Fabric.Builder();
    var wide = new Change.Builder();
    var host = new Attachment(7, 77, Attachment.NO_MAC);
    for (int number = 0; number < 130; number++) {
      fabric.add(new SwitchId("leaf" + number), 100, false);
      wide.put(new SwitchId("leaf" + number), host);
    }
    var leaf = new SwitchId("leaf0");
    var large = new Bench(fabric.build(), CoreSettings.DEFAULT, 0, 0, 0);
    BiFunction<TenantId, Change.Builder, Answer> commit =
        (tenant, change) ->
            large.await(
                large.call(
                    large.controllers.firstKey(),
                    Bench.commitOf(tenant, "r" + ++requests, change.build(false), Stage.IN_FORCE)
                        .setTimeoutMs(1_000)));
    var _ = commit.apply(ACME, wide);
    var _ = commit.apply(ACME, new Change.Builder().delete(leaf, host));
    large.run(3_000);
    assertThat(large.ledger().tenantOrUnborn(ACME).live()).hasSize(2);

    Answer taken = commit.apply(new TenantId("bolt"), new Change.Builder().put(leaf, host));

    assertThat(taken.hasCommitted()).as("%s", taken).isTrue();
  }

  @Test
  void aVersionThatTakesMostOfATablesSpareRoomIsDrainedUnasked() {
    commit(ACME, drops(true, 60), Stage.COLLECTED);
    commit(ACME, drops(false, 60), Stage.IN_FORCE);
    bench.run(1_000);

    assertThat(live(ACME)).isEqualTo(1);
  }

  @Test
  void aSpineCanBeRemovedAsSoonAsItsTenantHasLeftIt() {
    var leave = over(SPINES.subList(0, 1), 10).build(true);
    bench.await(bench.call(ownerOf(ACME), Bench.commitOf(ACME, "leave", leave, Stage.IN_FORCE)));

    var edit = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric(SPINES.subList(0, 1))));
    Answer answer = bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(edit)));

    assertThat(answer.hasDone()).as("%s", answer).isTrue();
  }

  @Test
  void aDeadAgentHoldsNoVersionAndDelaysNoCommit() {
    bench.disconnect(SPINES.getFirst());
    var calls = new ArrayList<CallId>();
    for (int i = 0; i < 200; i++) {
      var rollback = Bench.commitOf(ACME, "back" + i, drops(true, 1).build(false), Stage.IN_FORCE);
      calls.add(bench.call(ownerOf(ACME), rollback.clearChange().setRollbackTo(1)));
      bench.run(50);
      assertThat(bench.isAnswered(calls.getLast())).isTrue();
    }

    assertThat(calls.stream().map(bench::await)).allMatch(Answer::hasCommitted);
    assertThat(timed(() -> touch(ACME, Stage.COLLECTED))).isLessThan(700);
  }

  @Test
  void anAgentThatHangsIsPassedOverForTheOtherEndOfItsLinks() {
    commit(ACME, new Change.Builder().put(WEST, ThreeSwitches.rule(7)), Stage.IN_FORCE);
    bench.agent(EAST).connected = false;

    bench.demandCollection();
    bench.run(1_500);

    assertThat(live(ACME)).isEqualTo(1);
  }

  @Test
  void aLinkWithNoAgentAtEitherEndGivesNoEvidence() {
    commit(ACME, new Change.Builder().put(EAST, ThreeSwitches.rule(7)), Stage.IN_FORCE);
    bench.disconnect(WEST);
    bench.disconnect(SPINES.getFirst());

    bench.demandCollection();
    bench.run(11_900);

    assertThat(live(ACME)).isEqualTo(2);
  }

  @Test
  void aPausedSpineHoldsUpOnlyTheTenantsThatCrossItAndIsAskedEverLessOften() {
    TenantId other = tenantsOf(ownerOf(ACME), 1).getFirst();
    commit(other, over(SPINES.subList(1, 2), 20), Stage.COLLECTED);
    touch(ACME, Stage.IN_FORCE);
    touch(other, Stage.IN_FORCE);
    bench.run(100);
    bench.pause(SPINES.getFirst(), 10_000);

    bench.demandCollection();
    bench.run(1_500);
    assertThat(live(other)).isEqualTo(1);
    long asked = bench.total(GRACE_DRAINS);
    bench.run(8_000);

    assertThat(live(ACME)).isEqualTo(2);
    assertThat(bench.total(GRACE_DRAINS) - asked).isLessThanOrEqualTo(2 * 8);
  }

  @Test
  void aNewOwnerWritesNothingUntilTheOldVersionsTimeIsUp() {
    touch(ACME, Stage.IN_FORCE);
    bench.run(1_000);
    bench.agents.values().forEach(agent -> agent.writes.clear());

    bench.kill(ownerOf(ACME));
    bench.run(11_000);
    assertThat(bench.agents.values()).allMatch(agent -> agent.writes.isEmpty());
    bench.run(2_000);

    assertThat(bench.ledger().tenantOrUnborn(ACME).isUnfinished()).isFalse();
  }

  private static Change.Builder over(List<SwitchId> spines, int vlan) {
    var host = new Attachment(1, vlan, Attachment.NO_MAC);
    var change = new Change.Builder().put(WEST, host).put(EAST, host);
    for (SwitchId spine : spines) {
      int index = SPINES.indexOf(spine);
      change.put(WEST, new Rule(1, Row.to(index), output(UP + index)));
      change.put(spine, new Rule(1, Row.to(index), output(2)));
    }
    return change;
  }

  private static Action output(int port) {
    return new Action.Output(port, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
  }

  private static Change.Builder drops(boolean put, int count) {
    var change = new Change.Builder();
    for (int priority = 100; priority < 100 + count; priority++) {
      Rule rule = ThreeSwitches.rule(priority);
      change = put ? change.put(EAST, rule) : change.delete(EAST, rule);
    }
    return change;
  }

  /** It adds or deletes one rule on east. */
  private void touch(TenantId tenant, Stage wait) {
    boolean has = bench.ledger().tenantOrUnborn(tenant).committed().sliceOn(EAST).ruleCount() > 0;
    commit(tenant, drops(!has, 1), wait);
  }

  private void commit(TenantId tenant, Change.Builder change, Stage wait) {
    var call = Bench.commitOf(tenant, "r" + ++requests, change.build(false), wait);
    Answer answer = bench.await(bench.call(bench.controllers.firstKey(), call));
    assertThat(answer.getCommitted().getStageValue())
        .as("%s", answer)
        .isGreaterThanOrEqualTo(wait.getNumber());
  }

  /** On the bench's clock. */
  private long timed(Runnable action) {
    long beganMs = bench.nowMs();
    action.run();
    return bench.nowMs() - beganMs;
  }

  private int live(TenantId tenant) {
    return bench.ledger().tenantOrUnborn(tenant).live().size();
  }

  private ControllerId ownerOf(TenantId tenant) {
    Ownership ownership = bench.ledger().ownership();
    return ownership.owners().get(ownership.shardOf(tenant));
  }

  private TenantId tenantOfAnotherOwner() {
    ControllerId other =
        bench.controllers.keySet().stream()
            .filter(id -> !id.equals(ownerOf(ACME)))
            .findFirst()
            .orElseThrow();
    return tenantsOf(other, 1).getFirst();
  }

  private List<TenantId> tenantsOf(ControllerId owner, int count) {
    return IntStream.range(0, 1_000)
        .mapToObj(i -> new TenantId("t" + i))
        .filter(id -> ownerOf(id).equals(owner))
        .limit(count)
        .toList();
  }
}

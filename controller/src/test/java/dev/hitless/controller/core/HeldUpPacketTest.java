package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.LinkFinding;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Acme's packets go along a row of five switches, each of which has one of its hosts. */
class HeldUpPacketTest {
  private static final TenantId ACME = new TenantId("acme");
  private static final List<SwitchId> ROW =
      IntStream.range(0, 5).mapToObj(i -> new SwitchId("s" + i)).toList();
  private static final SwitchId LAST = ROW.getLast();
  private static final int BACK = 48;
  private static final int ON = 49;

  private int requests;

  @Test
  void whereNothingIsHeldUpAVersionGoesAfterTheGracePeriod() {
    Bench bench = start();
    long echoes = bench.total(CoreCounters.Name.GRACE_ECHOES);

    commit(bench);
    bench.run(550);

    assertThat(acme(bench).live()).hasSize(1);
    assertThat(bench.total(CoreCounters.Name.GRACE_ECHOES) - echoes).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 2_000, 9_000})
  void aVersionOutlastsAPacketThatWaitsInALink(int delayMs) {
    Bench bench = start();
    delay(bench, 1, delayMs);

    commit(bench);
    bench.run(delayMs);

    assertThat(acme(bench).live()).hasSize(2);
    delay(bench, 1, 0);
    bench.run(1_500);
    assertThat(acme(bench).live()).hasSize(1);
  }

  /** That edge loses no rule yet, but the next commit may raise its floor. */
  @Test
  void aVersionOutlastsAPacketOnItsWayToAnEdgeThatOnlyDeliversAndHasNoAgent() {
    Bench bench = start();
    delay(bench, 3, 5_000);
    bench.await(submit(bench, new Change.Builder().put(ROW.getFirst(), drop(2)), Stage.IN_FORCE));

    bench.disconnect(LAST);
    bench.run(4_900);

    assertThat(acme(bench).live()).hasSize(2);
    delay(bench, 3, 0);
    bench.run(1_500);
    assertThat(acme(bench).live()).hasSize(1);
  }

  /** Neither link makes an answer late, nor is either slow for longer than its packet needs. */
  @Test
  void aVersionOutlastsAPacketThatWaitsInEachLinkInTurn() {
    Bench bench = start();
    commit(bench);

    for (int link = 0; link < ROW.size() - 1; link++) {
      for (int leftMs = 200; leftMs > 0; leftMs--) {
        delay(bench, link, leftMs);
        bench.run(1);
      }
    }

    assertThat(acme(bench).live()).hasSize(2);
  }

  @Test
  void aVersionOutlastsShortPausesAlongThePathAndThenALongOne() {
    Bench bench = start();
    for (int shortMs = 40; shortMs < 320; shortMs += 20) {
      commit(bench);
      for (SwitchId id : ROW.subList(1, 4)) {
        bench.pause(id, shortMs);
        bench.run(shortMs - 2);
      }
      bench.pause(LAST, 2_000);
      bench.run(1_990);

      assertThat(acme(bench).live()).as("after pauses of %d ms", shortMs).hasSize(2);
      bench.runUntil(() -> !acme(bench).isUnfinished());
    }
  }

  @Test
  void aCutLinkIsWaitedForOnlyUntilItsAgentsCallItSilent() {
    Bench bench = start();
    cut(bench);
    commit(bench);
    bench.run(9_000);
    assertThat(acme(bench).live()).hasSize(2);

    call(bench, ROW.get(1), ON, LinkFinding.State.SILENT);
    call(bench, ROW.get(2), BACK, LinkFinding.State.SILENT);
    bench.run(1_500);
    assertThat(acme(bench).live()).hasSize(1);

    commit(bench);
    bench.run(550);
    assertThat(acme(bench).live()).hasSize(1);
  }

  /** So the tenants that move off it needn't wait for the room of their old paths. */
  @Test
  void aLinkThatHasLostItsCarrierIsNotWaitedForThoughItsSwitchesAre() {
    Bench bench = start();
    cut(bench);
    commit(bench);
    bench.pause(ROW.get(2), 3_000);

    tell(bench, ROW.get(1), Cabling.newBuilder().addUnproven(ON));
    tell(bench, ROW.get(2), Cabling.newBuilder().addUnproven(BACK));
    bench.run(3_000);
    assertThat(acme(bench).live()).hasSize(2);
    bench.run(1_500);

    assertThat(acme(bench).live()).hasSize(1);
  }

  /** Its agents go on calling it wrong, and never silent, until a right cable answers. */
  @Test
  void aWrongCableThatWasPulledOutIsNotWaitedFor() {
    Bench bench = start();
    cut(bench);
    commit(bench);

    call(bench, ROW.get(1), ON, LinkFinding.State.WRONG);
    call(bench, ROW.get(2), BACK, LinkFinding.State.WRONG);
    bench.run(1_500);

    assertThat(acme(bench).live()).hasSize(1);
  }

  /** It has room for two versions of those 40 rules, and its agents never own up to the cut. */
  @Test
  void besideACutLinkACommitGetsItsRoomAfterTwelveSecondsAndNoSooner() {
    Bench bench = start();
    assertThat(bench.await(submit(bench, swapForty(0), Stage.COLLECTED)).hasCommitted()).isTrue();
    cut(bench);
    bench.await(submit(bench, swapForty(1), Stage.IN_FORCE));

    Answer hasty = bench.await(submit(bench, swapForty(2), Stage.COMMITTED));
    assertThat(hasty.getRefused().getReason()).isEqualTo(Refusal.Reason.TABLE_FULL);
    bench.run(5_000);
    CallId patient = submit(bench, swapForty(2), Stage.COMMITTED);
    bench.run(1_500);
    assertThat(bench.isAnswered(patient)).isFalse();
    assertThat(bench.await(patient).hasCommitted()).isTrue();
  }

  @Test
  void aCutLinkKeepsNoCommitFromItsRow() {
    Bench bench = start();
    cut(bench);
    var calls = new ArrayList<CallId>();

    for (int i = 0; i < 400; i++) {
      var change = new Change.Builder().put(ROW.getFirst(), drop(2 + i % 2));
      calls.add(submit(bench, change, Stage.COMMITTED));
      bench.run(50);
    }

    assertThat(calls.stream().map(bench::await)).allMatch(Answer::hasCommitted);
    bench.run(15_000);
    assertThat(acme(bench).isUnfinished()).isFalse();
  }

  private static Change.Builder swapForty(int round) {
    var change = new Change.Builder();
    for (int n = 100 * round; n < 100 * round + 40; n++) {
      change.delete(LAST, drop(1_000 + n)).put(LAST, drop(1_100 + n));
    }
    return change;
  }

  private Bench start() {
    var fabric = new Fabric.Builder();
    var policy = new Change.Builder();
    ROW.forEach(id -> fabric.add(id, 100, false));
    ROW.forEach(id -> policy.put(id, new Attachment(1, 10, Attachment.NO_MAC)));
    var onwards = new Action.Output(ON, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
    for (int link = 0; link < ROW.size() - 1; link++) {
      fabric.link(new Port(ROW.get(link), ON), new Port(ROW.get(link + 1), BACK), false);
      policy.put(ROW.get(link), new Rule(1, Match.ALL, onwards));
    }
    var bench = new Bench(fabric.build());
    IntStream.range(0, ROW.size() - 1).forEach(link -> delay(bench, link, 0));
    ROW.forEach(bench::disconnect);
    ROW.forEach(bench::connect);
    bench.run(100);
    assertThat(bench.await(submit(bench, policy, Stage.COLLECTED)).hasCommitted()).isTrue();
    bench.demandCollection();
    bench.run(1_000);
    return bench;
  }

  private static void delay(Bench bench, int link, long delayMs) {
    bench.agent(ROW.get(link)).linkDelaysMs.put(ON, delayMs);
    bench.agent(ROW.get(link + 1)).linkDelaysMs.put(BACK, delayMs);
  }

  private static void cut(Bench bench) {
    bench.agent(ROW.get(1)).linkDelaysMs.remove(ON);
    bench.agent(ROW.get(2)).linkDelaysMs.remove(BACK);
  }

  private static void call(Bench bench, SwitchId id, int port, LinkFinding.State state) {
    var finding = LinkFinding.newBuilder().setPort(port).setState(state);
    tell(bench, id, Cabling.newBuilder().addLinks(finding));
  }

  private static void tell(Bench bench, SwitchId id, Cabling.Builder cabling) {
    Report report = Report.newBuilder().setCabling(cabling.setAnswered(true)).build();
    bench.tellAll(new Event.AgentSaid(bench.streamsOf(id).getLast(), report));
  }

  private void commit(Bench bench) {
    var change = new Change.Builder().put(LAST, drop(2 + requests));
    assertThat(bench.await(submit(bench, change, Stage.IN_FORCE)).hasCommitted()).isTrue();
  }

  private CallId submit(Bench bench, Change.Builder change, Stage wait) {
    return bench.call(
        bench.controllers.firstKey(),
        Bench.commitOf(ACME, "r" + ++requests, change.build(false), wait));
  }

  private static Rule drop(int priority) {
    return ThreeSwitches.rule(priority);
  }

  private static Tenant acme(Bench bench) {
    return bench.ledger().tenantOrUnborn(ACME);
  }
}

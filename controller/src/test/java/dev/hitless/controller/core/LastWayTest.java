package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No isolation closes the last way between hosts on other switches. */
class LastWayTest extends IsolatingEast {
  private static final TenantId BANK = new TenantId("bank");
  private static final TenantId SHOP = new TenantId("shop");
  private static final SwitchId NORTH = new SwitchId("north");

  private int requests;

  @Test
  void anIsolationThatHadToWaitWaitsOnWhileItsSwitchIsTheLastWay() {
    bench.disconnect(WEST);
    administer(SPINE, Isolation.Stage.LEAVING);
    bench.run(10_000);
    assertThat(isolated()).isEmpty();

    say(EAST, Cabling.newBuilder().addNoCarrier(TO_CORE));
    bench.connect(WEST);
    bench.run(20_000);
    assertThat(isolated()).isEmpty();

    say(EAST, Cabling.newBuilder());
    bench.runUntil(() -> isolated().contains(SPINE));
  }

  @Test
  void theRoutesLeaveASwitchThoughTheOtherWayIsHeldBackForFlapping() {
    for (int failure = 0; failure < 4; failure++) {
      say(CORE, Cabling.newBuilder().addBfdDown(1).addBfdDown(2));
      bench.run(300);
      say(CORE, Cabling.newBuilder());
      bench.run(300);
    }
    int east = bench.ledger().fabric().labels().of(EAST);

    administer(SPINE, Isolation.Stage.LEAVING);
    bench.runUntil(
        () -> bench.ledger().isolations().stageOf(SPINE) == Isolation.Stage.AWAITING_REBOOT);

    assertThat(bench.agent(WEST).routes.portsOf(east)).containsExactly(TO_CORE);
  }

  @Test
  void aFlapOfBfdOnTheOtherWayDoesNotGetAnIsolationRefused() {
    say(WEST, Cabling.newBuilder().addBfdDown(TO_CORE));
    var record = AdminRecord.newBuilder();
    record
        .getIsolateBuilder()
        .addStepsBuilder()
        .setSwitch(SPINE.value())
        .setStage(Isolation.Stage.LEAVING);
    var call = bench.administer(record);
    bench.run(1_000);
    assertThat(bench.ledger().isolations().all()).isEmpty();

    say(WEST, Cabling.newBuilder());

    assertThat(bench.await(call).hasDone()).isTrue();
  }

  @Test
  void theOtherWayCannotBeRemovedWhileAnIsolationWaits() {
    bench.disconnect(WEST);
    administer(SPINE, Isolation.Stage.LEAVING);

    assertThat(tryFabric(linked().unlink(new Port(EAST, TO_CORE))).hasRefused()).isTrue();
  }

  @Test
  void aCallerDoesNotIsolateTheOnlyWayThatTheFabricHas() {
    putFabric(linked().unlink(new Port(WEST, TO_SPINE)));
    bench.run(500);
    bench.disconnect(CORE);

    urgently(ACME, new Change.Builder().put(CORE, rule(2)));

    assertThat(isolated()).isEmpty();
  }

  @Test
  void twoMuteEdgesWithALinkBetweenThemAreNotCalledIsolated() {
    putFabric(linked().link(new Port(WEST, 60), new Port(EAST, 60), false));
    bench.runUntil(() -> bench.ledger().unready().isEmpty());
    List.of(WEST, EAST).forEach(bench::disconnect);

    Answer answer = urgently(ACME, new Change.Builder().put(CORE, rule(2)).put(WEST, rule(2)));

    assertThat(isolated()).containsExactly(EAST, WEST);
    assertThat(answer.getCommitted().getPendingSwitchesList()).contains("west");
    assertThat(answer.getCommitted().getIsolatedSwitchesList()).isEmpty();
  }

  @Test
  void aPeeringsSwitchIsTheLastWayBetweenItsTenantsUntilOneEndsIt() {
    peerOnNorth(EAST);

    assertThat(administer(NORTH, Isolation.Stage.LEAVING).getRefused().getMessage())
        .contains("peering", "bank", "shop");

    commitTo(SHOP, new Change.Builder().delete(NORTH, half(SHOP, BANK)));
    assertThat(administer(NORTH, Isolation.Stage.LEAVING).hasDone()).isTrue();
  }

  @Test
  void butNotIfOneOfThemHasNoHostsElsewhere() {
    peerOnNorth(NORTH);

    assertThat(administer(NORTH, Isolation.Stage.LEAVING).hasDone()).isTrue();
  }

  @Test
  void onlyACommitOfOneOfThePeersMayHaveItIsolated() {
    peerOnNorth(EAST);
    bench.disconnect(NORTH);

    urgently(ACME, needing(NORTH, rule(2)));
    assertThat(isolated()).isEmpty();

    urgently(SHOP, new Change.Builder().put(WEST, rule(2)));
    assertThat(isolated()).containsExactly(NORTH);
  }

  private void peerOnNorth(SwitchId banksEdge) {
    putFabric(
        linked()
            .add(NORTH, 100, false)
            .link(new Port(NORTH, TO_CORE), new Port(CORE, 3), false)
            .link(new Port(NORTH, TO_SPINE), new Port(SPINE, 3), false));
    bench.connect(NORTH);
    bench.runUntil(() -> bench.ledger().unready().isEmpty());
    var host = new Attachment(5, 20, Attachment.NO_MAC);
    commitTo(SHOP, new Change.Builder().put(WEST, host).put(NORTH, half(SHOP, BANK)));
    commitTo(BANK, new Change.Builder().put(banksEdge, host).put(NORTH, half(BANK, SHOP)));
  }

  private static Attachment half(TenantId tenant, TenantId peer) {
    String id = new Peering(tenant, peer).id();
    var addresses = List.of(Prefix.parse("10.0.0.0/8"));
    return new Attachment(
        InterfaceIds.portsOf(id).getFirst(),
        Attachment.UNTAGGED,
        Peering.MAC,
        new Addressing(addresses, List.of(), List.of(), false, id));
  }

  private void commitTo(TenantId tenant, Change.Builder change) {
    assertCommitted(
        bench.await(
            submit(Bench.commitOf(tenant, "q" + ++requests, change.build(false), Stage.IN_FORCE))));
  }

  private Answer urgently(TenantId tenant, Change.Builder change) {
    var call = Bench.commitOf(tenant, "q" + ++requests, change.build(false), Stage.IN_FORCE);
    return bench.await(submit(call.setIsolateSilent(true)));
  }
}

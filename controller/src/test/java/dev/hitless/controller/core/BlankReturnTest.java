package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.policy.Change;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** A switch that comes back blank holds nothing wrong, so its links need not await its refill. */
class BlankReturnTest extends IsolatingEast {
  @Test
  void itsLinksOpenThoughItHasYetToConfirmTheCommitsThatItMissed() {
    missACommit();
    bench.slowDownWrites(EAST, 3_000);
    rebootEast();
    say(EAST, Cabling.newBuilder());
    bench.run(100);

    assertThat(bench.agent(CORE).openLinks).contains(2);
    assertThat(acme().leftovers()).contains(EAST);
    assertThat(stageOfEast()).isEqualTo(Isolation.Stage.REFILLING);

    bench.runUntil(() -> stageOfEast() == Isolation.Stage.IN);
    assertEastIsRight();
  }

  @Test
  void commitsWaitForItFromThenOn() {
    missACommit();
    bench.agent(EAST).declinesWrites = true;
    rebootEast();
    say(EAST, Cabling.newBuilder());
    bench.runUntil(() -> isolated().isEmpty());

    assertThat(commit(new Change.Builder().put(EAST, rule(3)), Stage.COMMITTED).hasRefused())
        .isTrue();
  }

  /** A clone is blank too, and the original may still be cabled, with the rules that it had. */
  @Test
  void untilALinkAnswersItGetsNoSliceAndCommitsGoOnWithoutIt() {
    missACommit();
    rebootEast();
    bench.run(1_000);
    long beforeMs = bench.nowMs();
    assertCommitted(commit(new Change.Builder().put(EAST, rule(3)), Stage.COMMITTED));

    assertThat(bench.nowMs() - beforeMs).isLessThan(100);
    assertThat(bench.agent(EAST).slices).isEmpty();
    assertThat(bench.agent(CORE).openLinks).containsExactly(1);
  }

  @Test
  void ifNoneDoesItIsRefilledBehindItsClosedLinks() {
    missACommit();
    rebootEast();
    bench.runUntil(() -> !bench.agent(EAST).slices.isEmpty());

    assertThat(isolated()).containsExactly(EAST);
    assertEastIsRight();
  }

  @Test
  void anotherInstanceThatHoldsSlicesStaysOutUntilTheyAreRight() {
    missACommit();
    bench.agent(EAST).declinesWrites = true;
    bench.agent(EAST).claim.setInstance(2);
    lightEast();
    bench.run(100);
    say(EAST, Cabling.newBuilder());
    bench.run(10_000);
    assertThat(bench.agent(CORE).openLinks).containsExactly(1);

    bench.agent(EAST).declinesWrites = false;
    bench.runUntil(() -> isolated().isEmpty());
    assertEastIsRight();
  }

  @Test
  void noSliceIsWrittenTwiceHoweverOftenItWasSurveyedMeanwhile() {
    isolateEast();
    long before = bench.total(CoreCounters.Name.SLICES_SUSPECTED);
    rebootEast();
    bench.run(1_000);
    say(EAST, Cabling.newBuilder());
    bench.runUntil(() -> stageOfEast() == Isolation.Stage.IN);

    assertThat(bench.total(CoreCounters.Name.SLICES_SUSPECTED) - before).isOne();
    assertThat(bench.agent(EAST).writes).hasSize(1);
  }

  @Test
  void itsAgentIsStillToldOfTheAttachmentsThatWereAddedWhileItWasAway() {
    isolateEast();
    assertCommitted(commit(new Change.Builder().delete(EAST, HOST), Stage.COMMITTED));
    var bank = new TenantId("bank");
    Change taking = new Change.Builder().put(EAST, HOST).build(false);
    assertCommitted(bench.await(submit(Bench.commitOf(bank, "take", taking, Stage.COMMITTED))));
    rebootEast();
    say(EAST, Cabling.newBuilder());
    administer(EAST, Isolation.Stage.IN);
    bench.runUntil(() -> stageOfEast() == Isolation.Stage.IN);

    int number = bench.ledger().tenantOrUnborn(bank).number().value();
    assertThat(bench.agent(EAST).writes)
        .filteredOn(write -> write.getTenant() == number)
        .isNotEmpty()
        .allSatisfy(write -> assertThat(write.getLateFreePortsList()).containsExactly(HOST.port()));
  }

  @Test
  void oneThatGoesDarkInItsRefillIsIsolatedAgainAndHeldOut() {
    missACommit();
    bench.agent(EAST).declinesWrites = true;
    rebootEast();
    say(EAST, Cabling.newBuilder());
    bench.runUntil(() -> isolated().isEmpty());
    bench.run(200);

    isolateEast();
    assertCommitted(commit(new Change.Builder().put(EAST, rule(3)), Stage.COMMITTED));
    rebootEast();
    say(EAST, Cabling.newBuilder());
    bench.run(700);
    assertThat(isolated()).containsExactly(EAST);
    bench.run(500);
    assertThat(isolated()).isEmpty();
  }

  @Test
  void itsRefillTakesNoPlaceUnderTheLimitOfIsolations() {
    missACommit();
    bench.agent(EAST).declinesWrites = true;
    rebootEast();
    say(EAST, Cabling.newBuilder());
    bench.runUntil(() -> isolated().isEmpty());
    bench.run(200);
    bench.disconnect(SPINE);
    say(WEST, Cabling.newBuilder().addNoCarrier(TO_SPINE));
    say(EAST, Cabling.newBuilder().addNoCarrier(TO_SPINE));
    bench.runUntil(() -> isolated().contains(SPINE));

    bench.disconnect(EAST);
    say(CORE, Cabling.newBuilder().addNoCarrier(2));
    bench.run(1_500);

    assertThat(isolated()).containsExactly(EAST, SPINE);
  }

  @Test
  void aSpineThatIsBeingRefilledIsNotYetAnotherWay() {
    assertCommitted(commit(new Change.Builder().put(SPINE, rule(2)), Stage.IN_FORCE));
    administer(SPINE, Isolation.Stage.LEAVING);
    bench.runUntil(() -> isolated().contains(SPINE));
    bench.disconnect(SPINE);
    FakeAgent spine = bench.agent(SPINE);
    spine.slices.clear();
    spine.claim.setInstance(2);
    spine.declinesWrites = true;
    bench.connect(SPINE);
    bench.run(100);
    say(SPINE, Cabling.newBuilder());
    bench.runUntil(() -> isolated().isEmpty() && bench.ledger().unready().isEmpty());

    assertThat(administer(CORE, Isolation.Stage.LEAVING).getRefused().getMessage())
        .contains("last way that works");
    assertThat(administer(SPINE, Isolation.Stage.LEAVING).hasDone()).isTrue();
  }

  private void missACommit() {
    isolateEast();
    assertCommitted(commit(new Change.Builder().put(EAST, rule(2)), Stage.COMMITTED));
  }

  /** No link has answered its agent yet. */
  private void rebootEast() {
    FakeAgent east = bench.agent(EAST);
    east.slices.clear();
    east.writes.clear();
    east.claim.setInstance(east.claim.getInstance() + 1);
    lightEast();
    bench.run(100);
  }

  private Isolation.Stage stageOfEast() {
    return bench.ledger().isolations().stageOf(EAST);
  }

  private void assertEastIsRight() {
    assertThat(bench.agent(EAST).slices.values())
        .extracting(LiveSlice::stamp)
        .containsExactly(acme().stamp());
  }
}

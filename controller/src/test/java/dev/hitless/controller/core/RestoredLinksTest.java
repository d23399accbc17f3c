package dev.hitless.controller.core;

import static dev.hitless.controller.core.RestoredUnderlayTest.LOST_SLICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with core linked to west and east, and a start that no agent has joined yet. */
class RestoredLinksTest extends ThreeSwitches {
  private static final Rule UP =
      new Rule(5, Match.ALL, new Action.Output(49, 0, Action.Output.KEEP_DSCP));

  @BeforeEach
  void startWithoutAgents() {
    Fabric fabric =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, 100, false)
            .add(EAST, 100, false)
            .link(new Port(WEST, 49), new Port(CORE, 1), false)
            .link(new Port(EAST, 49), new Port(CORE, 2), false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
    bench.run(1_000);
    bench.startFrom(bench.copyLedger());
    bench.run(15_000);
  }

  @Test
  void aRestoreClosesNoLinkToASwitchThatWasHeardJustBeforeTheHold() {
    returnAhead(CORE);
    assertThat(bench.ledger().distrusts(CORE)).isTrue();
    returnAhead(EAST);
    connect(WEST);

    confirm();

    assertThat(bench.ledger().distrusts(CORE)).isFalse();
    for (int ms = 0; ms < 3_000; ms++) {
      bench.run(1);
      assertThat(bench.agent(WEST).openLinks).containsExactly(49);
      assertThat(bench.agent(EAST).openLinks).containsExactly(49);
    }
    assertSettles();
  }

  @Test
  void aSwitchThatWasLeftOutIsToldThatItsRefillOverwritesALostHistory() {
    connect(WEST);
    startByForce();
    connect(EAST);
    assertThat(accept(CORE).hasDone()).isTrue();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    FakeAgent core = bench.agent(CORE);
    core.slices.put(acme().number().value(), LOST_SLICE);

    connect(CORE);
    bench.runUntil(() -> !bench.ledger().distrusts(CORE));

    assertThat(core.writes.getLast().getOverwritesHistory()).isTrue();
    commit(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE);
    assertThat(core.writes.getLast().getOverwritesHistory()).isFalse();
  }

  @Test
  void soIsOneThatWasEvictedToo() {
    List.of(WEST, CORE, EAST).forEach(this::connect);
    // An eviction cuts off a switch that is in the way, as the second on which a commit fails is.
    for (SwitchId id : List.of(WEST, CORE)) {
      var change = id.equals(WEST) ? needing(id, rule(2)) : new Change.Builder().put(id, rule(2));
      var doomed = submit(call(change, Stage.COMMITTED));
      bench.runUntil(() -> acme().open().isPresent());
      bench.disconnect(id);
      assertThat(bench.await(doomed).hasRefused()).isTrue();
    }
    connect(WEST);
    bench.await(bench.administer(AdminRecord.newBuilder().setEvict(CORE.value())));
    assertThat(bench.ledger().isolatedSwitches().contains(CORE)).isTrue();
    bench.startFrom(bench.copyLedger());
    bench.run(15_000);
    connect(WEST);
    startByForce();
    connect(EAST);
    assertThat(accept(CORE).hasDone()).isTrue();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());
    assertThat(bench.ledger().isolatedSwitches().contains(CORE)).isTrue();
    FakeAgent core = bench.agent(CORE);
    core.slices.put(acme().number().value(), LOST_SLICE);

    connect(CORE);
    bench.runUntil(() -> !bench.ledger().distrusts(CORE));

    assertThat(core.writes.getLast().getOverwritesHistory()).isTrue();
  }

  @Test
  void aRestoreOpensNoLinkThatTheQuarantineHasClosed() {
    connect(WEST);
    returnAhead(CORE);
    assertThat(bench.agent(WEST).openLinks).isEmpty();
    returnAhead(EAST);
    bench.agent(CORE).declinesSurveys = true;

    confirm();

    for (int ms = 0; ms < 3_000; ms++) {
      bench.run(1);
      assertThat(bench.agent(WEST).openLinks).isEmpty();
    }
    bench.startFrom(bench.copyLedger());
    bench.run(15_000);
    List.of(WEST, EAST).forEach(this::connect);
    assertThat(bench.agent(WEST).openLinks).isEmpty();
  }

  @Test
  void aRestoreClosesNoOtherLinkBesideOneThatTheQuarantineHasClosed() {
    connect(WEST);
    returnAhead(CORE);
    returnAhead(EAST);
    assertThat(bench.agent(EAST).openLinks).containsExactly(49);

    confirm();

    assertOnlyWestsLinkIsClosedUntilRestored();
  }

  @Test
  void norBesideOneThatAHelloShowsClosedByThisLedger() {
    connect(WEST);
    returnAhead(CORE);
    returnAhead(EAST);
    bench.disconnect(WEST);
    connect(WEST);

    confirm();

    assertOnlyWestsLinkIsClosedUntilRestored();
  }

  @Test
  void aRestoreClosesNoLinkThatTheHoldCameJustInTimeFor() {
    holdBeforeWestHearsOfTheQuarantine();

    confirm();

    assertWestsLinkStaysOpen();
  }

  @Test
  void aNewHelloShowsThatSuchALinkIsOpen() {
    holdBeforeWestHearsOfTheQuarantine();
    bench.disconnect(WEST);
    connect(WEST);

    confirm();

    assertWestsLinkStaysOpen();
  }

  @Test
  void aSwitchWithNoOpenLinkStaysDistrusted() {
    connect(WEST);
    connect(EAST);
    returnAhead(CORE);
    bench.await(bench.administer(AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR)));

    confirm();

    assertThat(bench.ledger().distrusts(CORE)).isTrue();
  }

  @Test
  void aRestoreOpensNoLinkThatTheLostHistoryHasClosed() {
    bench.agent(WEST).openLinks = List.of();
    returnAhead(WEST);
    returnAhead(EAST);
    connect(CORE);

    confirm();

    assertThat(bench.ledger().distrusts(CORE)).isTrue();
  }

  @Test
  void aSwitchThatTheLostHistoryHasEmptiedAndRemovedIsRestoredLikeAnyOther() {
    bench.agent(WEST).openLinks = List.of();
    bench.agent(CORE).slices.clear();
    bench.agent(CORE).saysItIsEmpty = true;
    returnAhead(WEST);
    returnAhead(EAST);
    connect(CORE);

    confirm();
    bench.runUntil(
        () ->
            bench.agent(WEST).slices.values().stream()
                .allMatch(slice -> slice.stamp().version().value() > 1));

    assertThat(bench.agent(WEST).openLinks).containsExactly(49);
    assertThat(bench.agent(CORE).slices).isNotEmpty();
  }

  @Test
  void noTenantIsFlippedOntoAHeardSwitchWhileItsOldRulesKeepItShutOut() {
    flipOntoTheShutOutCore(new Change.Builder());

    assertWestsLinkIsOpen();
    assertThat(bench.agent(CORE).slices).containsValue(acme().sliceOn(CORE));
  }

  @Test
  void norOntoAnEdge() {
    flipOntoTheShutOutCore(
        new Change.Builder().put(CORE, new Attachment(3, 10, Attachment.NO_MAC)));

    KnownBug.shows("3-O6", "open links", this::assertWestsLinkIsOpen);
  }

  private void assertWestsLinkIsOpen() {
    assertThat(bench.agent(WEST).openLinks).as("west's open links").contains(49);
  }

  private void flipOntoTheShutOutCore(Change.Builder change) {
    List.of(WEST, CORE, EAST).forEach(this::connect);
    commit(change.put(WEST, UP), Stage.COLLECTED);
    bench.startFrom(bench.copyLedger());
    bench.run(15_000);
    FakeAgent west = bench.agent(WEST);
    int number = acme().number().value();
    west.slices.put(number, LOST_SLICE);
    west.openLinks = List.of();
    returnAhead(WEST);
    returnAhead(EAST);
    connect(CORE);

    confirm();
    bench.runUntil(
        () ->
            west.slices.values().stream()
                .noneMatch(slice -> slice.stamp().equals(LOST_SLICE.stamp())));
  }

  @Test
  void aLinkThatIsGoneCanBeRemovedThoughTheRestoredTenantsUseIt() {
    List.of(WEST, CORE, EAST).forEach(this::connect);
    var overTheLink = new Rule(5, Match.ALL, new Action.Output(49, 0, Action.Output.KEEP_DSCP));
    commit(new Change.Builder().put(WEST, overTheLink), Stage.COLLECTED);
    assertThat(removeWestsLink().hasRefused()).isTrue();
    bench.startFrom(bench.copyLedger());
    bench.run(15_000);
    List.of(WEST, CORE, EAST).forEach(this::returnAhead);

    assertThat(removeWestsLink().hasDone()).isTrue();
    confirm();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());

    assertThat(bench.agent(WEST).openLinks).isEmpty();
    assertThat(
            commit(new Change.Builder().delete(WEST, overTheLink), Stage.COLLECTED).hasCommitted())
        .isTrue();
    assertSettles();
  }

  @Test
  void aCommitGetsNoWindowIfItsRollbackWouldNeedALinkThatIsGone() {
    List.of(WEST, CORE, EAST).forEach(this::connect);
    commit(new Change.Builder().put(WEST, UP), Stage.COLLECTED);
    holdForLostRecords();
    assertThat(removeWestsLink().hasDone()).isTrue();
    confirm();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());

    Answer answer = commitWithAWindow(new Change.Builder().delete(WEST, UP));

    assertThat(answer.getRefused().getMessage()).contains("could not be put back by a rollback");
    assertThat(commitWithAWindow(new Change.Builder().put(WEST, rule(6))).hasCommitted()).isTrue();
  }

  @Test
  void beforeARestoreARollbackLosesNothingButLinks() {
    List.of(WEST, CORE, EAST).forEach(this::connect);
    var many = new Change.Builder().put(WEST, UP);
    var none = new Change.Builder().delete(WEST, UP);
    for (int priority = 10; priority < 30; priority++) {
      many.put(WEST, rule(priority));
      none.delete(WEST, rule(priority));
    }
    commit(many, Stage.COLLECTED);
    commitWithAWindow(none);
    holdForLostRecords();

    assertThat(removeWestsLink(10).getRefused().getMessage()).contains("rollback of tenant acme");
    assertThat(removeWestsLink().hasDone()).isTrue();
  }

  /** East's hello comes while core's quarantine is being recorded. */
  private void holdBeforeWestHearsOfTheQuarantine() {
    connect(WEST);
    markAhead(CORE);
    bench.connect(CORE);
    bench.run(1);
    returnAhead(EAST);
    assertThat(bench.ledger().distrusts(CORE)).isTrue();
    assertThat(bench.agent(WEST).openLinks).containsExactly(49);
  }

  private void assertWestsLinkStaysOpen() {
    for (int ms = 0; ms < 3_000; ms++) {
      bench.run(1);
      assertThat(bench.agent(WEST).openLinks).as("west's open links").containsExactly(49);
    }
  }

  private void assertOnlyWestsLinkIsClosedUntilRestored() {
    assertThat(bench.ledger().quarantines().isRestoring()).isTrue();
    for (int ms = 0; ms < 3_000; ms++) {
      assertThat(bench.agent(EAST).openLinks).as("east's open links").containsExactly(49);
      if (bench.ledger().quarantines().isRestoring()) {
        assertThat(bench.agent(WEST).openLinks).isEmpty();
      }
      bench.run(1);
    }
    assertSettles();
    assertThat(bench.agent(WEST).openLinks).containsExactly(49);
    assertThat(bench.ledger().unready()).isEmpty();
  }

  private Answer commitWithAWindow(Change.Builder change) {
    return bench.await(submit(call(change, Stage.COLLECTED).setConfirmWithinMs(600_000)));
  }

  private void holdForLostRecords() {
    bench.startFrom(bench.copyLedger());
    bench.run(15_000);
    List.of(WEST, CORE, EAST).forEach(this::returnAhead);
  }

  private Answer removeWestsLink() {
    return removeWestsLink(100);
  }

  private Answer removeWestsLink(int westsCapacity) {
    Fabric fabric =
        new Fabric.Builder()
            .add(WEST, westsCapacity, false)
            .add(CORE, 100, false)
            .add(EAST, 100, false)
            .link(new Port(EAST, 49), new Port(CORE, 2), false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    return bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
  }

  private void confirm() {
    assertThat(bench.ledger().quarantines().isHeld()).isTrue();
    var accept = AdminRecord.newBuilder().setAcceptLedger(AcceptLedger.getDefaultInstance());
    assertThat(bench.await(bench.administer(accept)).hasDone()).isTrue();
  }

  private void returnAhead(SwitchId id) {
    markAhead(id);
    connect(id);
  }

  private void markAhead(SwitchId id) {
    bench.agent(id).mark = bench.markOfALostRecord();
  }

  private void connect(SwitchId id) {
    bench.connect(id);
    bench.run(4_000);
  }
}

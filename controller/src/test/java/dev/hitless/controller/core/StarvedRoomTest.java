package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Event;
import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.PeerMessage;
import dev.hitless.wire.peer.RoomWanted;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StarvedRoomTest extends ThreeSwitches {
  private final List<CallId> busy = new ArrayList<>();
  private int round;
  private int busyWindowMs;

  /** Core has room for 100, and acme needs 11, or 21 while it changes them. */
  @ParameterizedTest
  @ValueSource(ints = {3_000, 20_000})
  void aCommitThatFitsGetsInBesideATenantThatNeverPauses(int timeoutMs) {
    changeTenRulesFor(2_000);

    CallId patient = submitAs("bolt", rules(CORE, 1, 79), timeoutMs);
    changeTenRulesFor(2_400);

    assertThat(bench.isAnswered(patient)).isTrue();
    assertCommitted(patient);
    changeTenRulesFor(5_000);
    busy.forEach(this::assertCommitted);
  }

  @Test
  void aTenantsOwnLaterCommitsDoNotKeepItsLargeOneOut() {
    changeTenRulesFor(2_000);

    CallId patient = submitAs("acme", rules(CORE, 5_001, 5_079), 5_000);
    changeTenRulesFor(5_000);

    assertCommitted(patient);
    busy.forEach(this::assertCommitted);
  }

  @Test
  void twoStarvedCommitsDoNotWaitForEachOther() {
    changeTenRulesFor(2_000);

    CallId first = submitAs("bolt", rules(CORE, 1, 75), 5_000);
    CallId second = submitAs("cog", rules(CORE, 1, 75), 5_000);
    changeTenRulesFor(2_400);

    assertThat(List.of(first, second)).allMatch(bench::isAnswered);
    assertThat(List.of(bench.await(first), bench.await(second)))
        .filteredOn(Answer::hasCommitted)
        .hasSize(1);
  }

  /** East is dead, and pins the 60 rules that acme has deleted. */
  @ParameterizedTest
  @ValueSource(ints = {2_500, 60_000})
  void commitsThatWaitInVainDelayOthersOnlyBrieflyAndNowAndThen(int timeoutMs) {
    commit(rules(CORE, 101, 160), Stage.COLLECTED);
    bench.disconnect(EAST);
    var emptying = new Change.Builder();
    IntStream.rangeClosed(101, 160).forEach(n -> emptying.delete(CORE, rule(n)));
    commit(emptying, Stage.COMMITTED);

    CallId hopeless = submitAs("bolt", rules(CORE, 1, 60), timeoutMs);
    long heldMs = 0;
    for (long until = bench.nowMs() + 50_000; bench.nowMs() < until; bench.run(100)) {
      if (bench.isAnswered(hopeless)) {
        assertThat(bench.await(hopeless).getRefused().getReason())
            .isEqualTo(Refusal.Reason.TABLE_FULL);
        hopeless = submitAs("bolt", rules(CORE, 1, 60), timeoutMs);
      }
      long sentMs = bench.nowMs();
      var change = new Change.Builder().delete(CORE, rule(++round)).put(CORE, rule(round + 1));
      assertCommitted(submitAs("cog", change, round % 2 == 0 ? 400 : 60_000));
      assertThat(bench.nowMs() - sentMs).isLessThan(2_100);
      heldMs += bench.nowMs() - sentMs > 50 ? bench.nowMs() - sentMs : 0;
    }

    assertThat(heldMs).isLessThan(14_000);
  }

  /** Bolt waits in vain for the 60 rules that east pins, so core is held when the window ends. */
  @ParameterizedTest
  @ValueSource(ints = {50, 500, 1_000})
  void aHoldDoesNotMakeACommitMissTheWindowThatItConfirms(int leftMs) {
    commit(rules(CORE, 101, 160), Stage.COLLECTED);
    bench.disconnect(EAST);
    var emptying = new Change.Builder();
    IntStream.rangeClosed(101, 160).forEach(n -> emptying.delete(CORE, rule(n)));
    commit(emptying, Stage.COMMITTED);
    assertCommitted(submitAs("cog", rules(CORE, 1, 1), 5_000));
    assertCommitted(
        submit(
            call(rules(CORE, 2, 2), Stage.COMMITTED).setTenant("cog").setConfirmWithinMs(5_000)));
    bench.run(3_500 - leftMs);
    submitAs("bolt", rules(CORE, 1, 60), 60_000);
    bench.run(1_500);

    assertCommitted(
        submit(
            call(rules(CORE, 3, 3), Stage.COMMITTED)
                .setTenant("cog")
                .setBaseVersion(2)
                .setTimeoutMs(10_000)));
    bench.run(5_000);

    assertThat(bench.rollbacks).isEmpty();
    assertThat(bench.ledger().tenantOrUnborn(new TenantId("cog")).committed().sliceOn(CORE))
        .containsExactly(rule(1), rule(2), rule(3));
  }

  @Test
  void aHeldCommitThatConfirmsNothingDoesNotPutOffTheRollback() {
    assertCommitted(submit(call(rules(CORE, 2, 2), Stage.COMMITTED).setConfirmWithinMs(500)));
    var starved = RoomWanted.newBuilder().setTenant("bolt").addStarvedOn(CORE.value());
    bench.tellAll(
        new Event.PeerSaid(owner(), PeerMessage.newBuilder().setRoomWanted(starved).build()));

    submitAs("acme", rules(CORE, 3, 3), 10_000);
    bench.run(700);

    assertThat(bench.rollbacks).hasSize(1);
  }

  @Test
  void aTenantWhoseCommitsAllHaveLongWindowsIsHeldLikeAnyOther() {
    busyWindowMs = 10_000;
    changeTenRulesFor(2_000);

    CallId patient = submitAs("bolt", rules(CORE, 1, 69), 3_000);
    changeTenRulesFor(3_000);

    assertCommitted(patient);
  }

  @Test
  void aCommitThatFitsGetsInBesideATenantWhoseCommitsAllHaveShortWindows() {
    busyWindowMs = 1_500;
    changeTenRulesFor(2_000);

    CallId patient = submitAs("bolt", rules(CORE, 1, 78), 10_000);
    changeTenRulesFor(5_000);
    assertThat(bench.rollbacks).isEmpty();
    changeTenRulesFor(6_000);

    assertCommitted(patient);
  }

  /**
   * Acme needs room for 1, or 2 while it changes that rule, and sends again what is turned away.
   */
  @Test
  void aCommitThatFitsGetsInBesideATenantWhoseCommitsCannotWait() {
    IntStream.range(0, 20).forEach(_ -> changeTheRuleInHaste());

    CallId patient = submitAs("bolt", rules(CORE, 1, 98), 10_000);
    while (!bench.isAnswered(patient)) {
      changeTheRuleInHaste();
    }

    assertCommitted(patient);
  }

  private void changeTheRuleInHaste() {
    var change = new Change.Builder().delete(CORE, rule(++round)).put(CORE, rule(round + 1));
    Answer answer = untilDecided(call(change, Stage.COMMITTED).setTimeoutMs(300));
    assertThat(answer.hasCommitted()).as("%s", answer).isTrue();
    bench.run(50);
  }

  private void assertCommitted(CallId call) {
    Answer answer = bench.await(call);
    assertThat(answer.hasCommitted()).as("%s", answer).isTrue();
  }

  private CallId submitAs(String tenant, Change.Builder change, int timeoutMs) {
    return submit(call(change, Stage.COMMITTED).setTenant(tenant).setTimeoutMs(timeoutMs));
  }

  private static Change.Builder rules(SwitchId on, int first, int last) {
    var change = new Change.Builder();
    IntStream.rangeClosed(first, last).forEach(n -> change.put(on, rule(n)));
    return change;
  }

  private void changeTenRulesFor(long ms) {
    for (long until = bench.nowMs() + ms; bench.nowMs() < until; bench.run(200)) {
      var change = new Change.Builder();
      round++;
      for (int n = 10 * round; n < 10 * round + 10; n++) {
        change.delete(CORE, rule(n)).put(CORE, rule(n + 10));
      }
      busy.add(
          submit(
              call(change, Stage.COMMITTED)
                  .setConfirmWithinMs(busyWindowMs)
                  .setConfirmsUpTo(Integer.MAX_VALUE)));
    }
  }
}

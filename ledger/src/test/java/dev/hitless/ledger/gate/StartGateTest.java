package dev.hitless.ledger.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StartGateTest {
  private static final Voters THREE = Voters.of("a", "b", "c");
  private static final Voters FIVE = Voters.of("a", "b", "c", "d", "e");
  private static final LogPosition OLD = new LogPosition(2, 10);
  private static final LogPosition BEST = new LogPosition(7, 90);

  private final StartGate shut = StartGate.shut("a");

  private StartGate afterRollCall(Voters voters, MemberReport... others) {
    return shut.onRollCall(shut.answer(2, false, OLD, voters), List.of(others), true);
  }

  private static MemberReport leader(String name, Voters voters) {
    return new MemberReport(name, StartPhase.OPEN, 7, true, BEST, voters, false, false);
  }

  private static MemberReport follower(String name, Voters voters) {
    return new MemberReport(name, StartPhase.OPEN, 7, false, BEST, voters, false, false);
  }

  private static MemberReport restarted(String name, LogPosition log) {
    return new MemberReport(name, StartPhase.SHUT, log.term(), false, log, THREE, false, false);
  }

  @Test
  void aMemberThatAloneWasFilledFromABackupCountsAsAbsent() {
    var seed = new LogPosition(Terms.firstOfNextEra(2), 5);

    StartGate gate = afterRollCall(THREE, restarted("b", BEST), restarted("c", seed));

    assertThat(gate.phase()).isEqualTo(StartPhase.SHUT);
    assertThat(gate.waitingFor()).startsWith("c:").contains("backup");
  }

  @Test
  void emptyVotersFoundNoClusterOverAListenersLedger() {
    LogPosition empty = LogPosition.EMPTY;
    List<MemberReport> all =
        List.of(
            restarted("a", empty),
            restarted("b", empty),
            restarted("c", empty),
            restarted("d", BEST));

    for (MemberReport own : all) {
      List<MemberReport> others = all.stream().filter(each -> !each.equals(own)).toList();
      StartGate gate = StartGate.shut(own.member()).override().onRollCall(own, others, true);

      assertThat(gate.phase()).isEqualTo(StartPhase.SHUT);
      assertThat(gate.waitingFor()).contains("only a listener");
    }
    MemberReport own = all.getFirst();
    StartGate waiting = shut.onRollCall(own, all.subList(1, 4), true);
    assertThat(waiting.onRollCall(own, all.subList(1, 3), true).phase()).isEqualTo(StartPhase.SHUT);
    assertThat(waiting.onRollCall(own, List.of(all.get(1), restarted("c", BEST)), true).phase())
        .isEqualTo(StartPhase.COLD_START);
  }

  @Test
  void aListenersBetterLogIsWaitedForIfCommitsMayBeLost() {
    MemberReport listener = restarted("d", new LogPosition(OLD.term(), OLD.index() + 1));
    MemberReport forced = StartGate.shut("b").override().answer(2, false, OLD, THREE);
    StartGate told = shut.override();

    assertThat(
            List.of(
                told.onRollCall(told.answer(2, false, OLD, THREE), List.of(forced, listener), true),
                afterRollCall(
                    THREE, restarted("b", LogPosition.EMPTY), restarted("c", OLD), listener),
                afterRollCall(
                    THREE, restarted("b", OLD), restarted("c", OLD), restarted("d", BEST))))
        .allSatisfy(
            gate -> {
              assertThat(gate.phase()).isEqualTo(StartPhase.SHUT);
              assertThat(gate.waitingFor()).endsWith("The listener is d");
            });
    assertThat(afterRollCall(THREE, restarted("b", OLD), restarted("c", OLD), listener).phase())
        .as("an entry that was under way when the power failed")
        .isEqualTo(StartPhase.COLD_START);
  }

  @Test
  void aLogThatAVoterHasLostMeanwhileIsNotTakenForAListeners() {
    MemberReport own = restarted("a", LogPosition.EMPTY);
    MemberReport third = restarted("c", LogPosition.EMPTY);
    StartGate gate = shut.onRollCall(own, List.of(restarted("b", BEST), third), true);

    gate = gate.onRollCall(own, List.of(restarted("b", LogPosition.EMPTY), third), true);

    assertThat(gate.mayBack(BEST.term() + 1, LogPosition.EMPTY)).isTrue();
  }

  @Test
  void aListenersLogIsRememberedInAColdStartThoughAVoterIsAwayForAMoment() {
    MemberReport own = restarted("a", LogPosition.EMPTY);
    MemberReport second = restarted("b", LogPosition.EMPTY);
    MemberReport third = restarted("c", LogPosition.EMPTY);

    StartGate gate =
        shut.onRollCall(own, List.of(restarted("b", BEST), third), true)
            .onRollCall(own, List.of(second, third, restarted("d", BEST)), true)
            .onRollCall(own, List.of(second), true)
            .onRollCall(own, List.of(second, third), true);

    assertThat(gate.mayBack(BEST.term() + 1, LogPosition.EMPTY)).isFalse();
  }

  @Test
  void theLeaderAloneIsNotEnoughBecauseItMayBeDeposed() {
    StartGate gate = afterRollCall(THREE, leader("b", THREE));

    assertThat(gate.mayFollow(7)).isFalse();
    assertThat(gate.mayBack(8, BEST)).isFalse();
    assertThat(gate.waitingFor()).startsWith("c:");
  }

  @Test
  void aMajorityOfOthersGivesTheTermButNoVoteUntilCaughtUp() {
    StartGate gate =
        afterRollCall(FIVE, leader("b", FIVE), follower("c", FIVE), follower("d", FIVE));

    assertThat(gate.mayFollow(7)).isTrue();
    assertThat(gate.mayFollow(6)).isFalse();
    assertThat(gate.mayBack(8, BEST)).isFalse();
    assertThat(gate.onCaughtUp().mayBack(8, BEST)).isTrue();
  }

  @Test
  void anAbsentMemberMayStillBeCountingAForgottenVote() {
    MemberReport own = shut.answer(2, false, OLD, FIVE);
    var most = List.of(leader("b", FIVE), follower("c", FIVE), follower("d", FIVE));
    var all = List.of(most.get(0), most.get(1), most.get(2), follower("e", FIVE));

    assertThat(shut.onRollCall(own, most, false).mayFollow(7)).isFalse();
    assertThat(shut.onRollCall(own, all, false).mayFollow(7)).isTrue();
  }

  @Test
  void membersThatAreGatedThemselvesMakeNoMajority() {
    var gated = new MemberReport("d", StartPhase.CATCHING_UP, 7, false, OLD, FIVE, false, false);

    assertThat(afterRollCall(FIVE, leader("b", FIVE), follower("c", FIVE), gated).phase())
        .isEqualTo(StartPhase.SHUT);
  }

  @Test
  void aColdStartBacksOnlyTheBestLogAndOnlyInANewTerm() {
    StartGate gate = afterRollCall(THREE, restarted("b", BEST), restarted("c", OLD));

    assertThat(gate.mayBack(8, BEST)).isTrue();
    assertThat(gate.mayBack(8, new LogPosition(7, 89))).isFalse();
    assertThat(gate.mayBack(7, BEST)).isFalse();
  }

  @Test
  void runningMembersWithoutALeaderGetTheVoteWhenAllArePresent() {
    var deposed = new MemberReport("c", StartPhase.OPEN, 3, true, OLD, THREE, false, false);

    StartGate gate = afterRollCall(THREE, follower("b", THREE), deposed);

    assertThat(gate.mayBack(8, BEST)).isTrue();
    assertThat(gate.mayFollow(3)).isFalse();
  }

  @Test
  void theBestLogIsLookedForAgainWhenItsHolderLosesItsDisk() {
    StartGate gate = afterRollCall(THREE, restarted("b", BEST), restarted("c", OLD));

    gate =
        gate.onRollCall(
            gate.answer(2, false, OLD, THREE),
            List.of(restarted("b", LogPosition.EMPTY), restarted("c", OLD)),
            true);

    assertThat(gate.mayBack(8, OLD)).isTrue();
    assertThat(gate.termFloor()).isEqualTo(7);
  }

  @Test
  void votersAddedSinceTheOldDiskMustBePresentToo() {
    StartGate gate = afterRollCall(THREE, follower("b", FIVE), restarted("c", OLD));

    assertThat(gate.phase()).isEqualTo(StartPhase.SHUT);
    assertThat(gate.waitingFor()).startsWith("d, e:");
  }

  @Test
  void aHalfDoneChangeOfMembersNeedsBothMajorities() {
    var joint = new Voters(Set.of("b", "d", "e"), Set.of("a", "b", "c"));

    assertThat(afterRollCall(joint, leader("b", joint), follower("d", joint)).phase())
        .isEqualTo(StartPhase.SHUT);
  }

  @Test
  void eachMemberWithoutAProofIsForcedItselfAndThatStillNeedsAMajority() {
    MemberReport told = StartGate.shut("b").override().answer(7, false, BEST, THREE);
    StartGate alone = shut.override();

    MemberReport own = alone.answer(2, false, OLD, THREE);
    StartGate proven = shut.onIntactDisk();

    assertThat(afterRollCall(THREE, told).phase()).isEqualTo(StartPhase.SHUT);
    assertThat(afterRollCall(THREE, told).waitingFor()).contains("forced at a too");
    assertThat(alone.onRollCall(own, List.of(restarted("b", BEST)), true).waitingFor())
        .contains("forced at b too");
    assertThat(alone.onRollCall(own, List.of(told), true).mayBack(8, BEST)).isTrue();
    assertThat(alone.onRollCall(own, List.of(told), true).mayBack(8, OLD)).isFalse();
    assertThat(proven.onRollCall(proven.answer(2, false, OLD, THREE), List.of(told), true).phase())
        .isEqualTo(StartPhase.COLD_START);
    assertThat(alone.onRollCall(alone.answer(2, false, OLD, THREE), List.of(), true).phase())
        .isEqualTo(StartPhase.SHUT);
  }

  @Test
  void anOverrideDoesNotOutliveTheStartThatItWasFor() {
    assertThat(shut.override().onCaughtUp().overridden()).isFalse();
    assertThat(shut.onCaughtUp().override().overridden()).isFalse();
  }
}

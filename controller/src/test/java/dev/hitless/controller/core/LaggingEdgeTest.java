package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** West sends the packets for one address to east, which is silent or slow. */
class LaggingEdgeTest extends TwoSpines {
  private static final Match SENT = Match.ALL.between(Prefix.ANY, Prefix.parse("10.0.0.1/32"));
  private static final Match UNSENT = Match.ALL.between(Prefix.ANY, Prefix.parse("10.0.0.2/32"));

  @BeforeEach
  void sendOneAddressEast() {
    var change = new Change.Builder().delete(WEST, towards(EAST)).put(WEST, routing(SENT));
    assertCommitted(commit(change, Stage.COLLECTED));
    assertSettles();
  }

  private static Rule routing(Match match) {
    return new Rule(1, match, towards(EAST).action());
  }

  private static Change.Builder denyingAtEast(int priority, Match match) {
    return new Change.Builder().put(EAST, new Rule(priority, match, Action.DROP));
  }

  private static void assertRefusedForEast(Answer answer) {
    assertThat(answer.getRefused().getReason()).isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
    assertThat(answer.getRefused().getMessage()).contains("needs east");
  }

  @Test
  void aChangeThatOnlyItsOwnPacketsMeetIsAnsweredAtOnceAndItCatchesUpByDifferences() {
    bench.disconnect(EAST);
    bench.run(11_000);
    long sentWhole = bench.total(CoreCounters.Name.ENTRIES_SENT_WHOLE);

    for (int priority = 2; priority < 6; priority++) {
      CallId sent = submit(call(denyingAtEast(priority, UNSENT), Stage.IN_FORCE));
      bench.run(100);
      assertThat(bench.isAnswered(sent)).isTrue();
      Standing standing = bench.await(sent).getCommitted();
      assertThat(standing.getStage()).isEqualTo(Stage.COMMITTED);
      assertThat(standing.getInForceElsewhere()).isTrue();
      assertThat(standing.getPendingSwitchesList()).containsExactly("east");
    }

    bench.connect(EAST);
    assertSettles();
    assertThat(acme().lagging()).isEmpty();
    assertThat(bench.total(CoreCounters.Name.WRITES_MISMATCHED)).isZero();
    assertThat(bench.total(CoreCounters.Name.ENTRIES_SENT_WHOLE)).isEqualTo(sentWhole);
  }

  @Test
  void aNewOwnerWritesToNoOtherEdgeAndStillKnowsWhichIsPending() {
    bench.disconnect(EAST);
    assertCommitted(commit(denyingAtEast(2, UNSENT), Stage.COMMITTED));
    // Until a survey has ended the doubts that the earlier writes raised.
    bench.run(70_000);
    assertThat(acme().flipped()).isEqualTo(acme().version());
    bench.agent(WEST).writes.clear();

    bench.kill(owner());
    bench.run(5_000);

    assertThat(bench.agent(WEST).writes).isEmpty();
    var read = Call.newBuilder().setKind(Call.Kind.STATUS).setTenant(ACME.value());
    Standing standing = bench.await(submit(read.setTimeoutMs(1_000))).getCommitted();
    assertThat(standing.getPendingSwitchesList()).containsExactly("east");
    bench.connect(EAST);
    assertSettles();
  }

  @Test
  void aCallerWaitsForAnEdgeThatHasOnlyJustFallenSilent() {
    bench.disconnect(EAST);
    CallId sent = submit(call(denyingAtEast(2, UNSENT), Stage.IN_FORCE));
    bench.run(3_000);
    assertThat(bench.isAnswered(sent)).isFalse();

    bench.connect(EAST);
    Standing standing = bench.await(sent).getCommitted();
    assertThat(standing.getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(standing.getInForceElsewhere()).isFalse();
  }

  @Test
  void anEdgeThatIsSlowHoldsUpNoOtherEdgeForLong() {
    bench.agent(EAST).connected = false;
    CallId sent = submit(call(denyingAtEast(2, UNSENT).put(WEST, rule(2)), Stage.COMMITTED));
    bench.run(200);

    assertThat(bench.isAnswered(sent)).isTrue();
    assertThat(acme().lagging()).containsExactly(EAST);
  }

  @Test
  void aChangeThatOthersPacketsMeetIsRefused() {
    bench.disconnect(EAST);

    assertRefusedForEast(commit(denyingAtEast(2, SENT), Stage.COMMITTED));
  }

  @Test
  void soIsOneThatBeginsToSendItPacketsForWhatItHasMissed() {
    bench.disconnect(EAST);
    assertCommitted(commit(denyingAtEast(2, UNSENT), Stage.COMMITTED));

    assertRefusedForEast(commit(new Change.Builder().put(WEST, routing(UNSENT)), Stage.COMMITTED));
  }

  private Call.Builder lockingOutForAWhile() {
    var change = denyingAtEast(2, SENT).delete(WEST, routing(SENT));
    return call(change, Stage.COMMITTED).setConfirmWithinMs(2_000);
  }

  @Test
  void aLockOutIsRolledBackWithoutItIfItWasSentNothing() {
    bench.disconnect(EAST);
    assertCommitted(bench.await(submit(lockingOutForAWhile())));
    assertThat(acme().committed().sliceOn(WEST).rules()).isEmpty();

    bench.run(3_000);

    assertThat(acme().committed().sliceOn(WEST).rules()).hasSize(1);
    assertThat(acme().committed().sliceOn(EAST).rules()).isEmpty();
  }

  @Test
  void aLockOutIsRefusedIfItMayHaveArrivedSinceItsRollbackWouldWait() {
    CallId sent = submit(lockingOutForAWhile());
    bench.runUntil(() -> acme().open().isPresent());
    bench.disconnect(EAST);

    assertRefusedForEast(bench.await(sent));
  }

  @Test
  void wavesThatAreAbortedForAnotherSwitchLeaveItAsItWas() {
    bench.disconnect(EAST);
    for (int priority = 2; priority < 5; priority++) {
      var doomed = call(denyingAtEast(priority, UNSENT).put(SPINE, rule(2)), Stage.COMMITTED);
      CallId sent = submit(doomed.setTimeoutMs(300));
      bench.runUntil(() -> acme().open().isPresent());
      bench.disconnect(SPINE);
      assertThat(bench.await(sent).hasRefused()).isTrue();
      bench.connect(SPINE);
      bench.run(1_000);
    }

    assertCommitted(commit(denyingAtEast(9, UNSENT), Stage.COMMITTED));
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Change;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** A commit waits for a switch, and a later one with a confirm window passes it. */
class OvertakenCommitTest extends Unconfirmed {
  private final Call.Builder earlier =
      call(needing(EAST, rule(9)), Stage.COMMITTED).setTimeoutMs(100_000);

  private CallId overtake(CallId sent) {
    bench.run(500);
    bench.await(submit(call(rules(2, 2), Stage.COMMITTED).setConfirmWithinMs(20_000)));
    return sent;
  }

  private CallId sendAndOvertake() {
    bench.disconnect(EAST);
    CallId sent = overtake(submit(earlier));
    bench.connect(EAST);
    bench.run(1_000);
    return sent;
  }

  private void assertFollowsTheRollback(CallId sent) {
    assertThat(bench.await(sent).getCommitted().getVersion()).isEqualTo(4);
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1));
  }

  @Test
  void itFollowsTheRollback() {
    assertFollowsTheRollback(sendAndOvertake());
  }

  @Test
  void soItDoesIfItHasAWindowOfItsOwn() {
    earlier.setConfirmWithinMs(60_000);

    assertFollowsTheRollback(sendAndOvertake());
  }

  @Test
  void soItDoesIfItIsSentAgainToTheNextOwner() {
    bench.disconnect(EAST);
    overtake(bench.call(owner(), earlier));
    bench.kill(owner());
    bench.connect(EAST);

    assertFollowsTheRollback(submit(earlier));
  }

  @Test
  void soItDoesIfTheOwnerDiesAndTheLaterOneReachesTheNextFirst() {
    assertThat(versionAfterTheOwnersDeath()).isEqualTo(4);
  }

  @Test
  void alsoIfItHasAWindowOfItsOwnThen() {
    earlier.setConfirmWithinMs(60_000);

    assertThat(versionAfterTheOwnersDeath()).isEqualTo(4);
  }

  @Test
  void andIfItConfirmsOnlyWhatItsAuthorHadSeen() {
    earlier.setConfirmWithinMs(60_000).setConfirmsUpTo(1);

    assertThat(versionAfterTheOwnersDeath()).isEqualTo(4);
  }

  @Test
  void aChangeWhoseAuthorHasSeenTheUnconfirmedVersionConfirmsIt() {
    commitUnconfirmed(2, 20_000);

    assertThat(bench.await(submit(earlier.setConfirmsUpTo(2))).getCommitted().getVersion())
        .isEqualTo(3);
    assertThat(acme().rollback()).isEmpty();
  }

  @Test
  void anEmptyCommitThatNamesNoVersionIsRefusedAndConfirmsNothing() {
    commitUnconfirmed(2, 20_000);

    assertThat(commit(new Change.Builder(), Stage.COMMITTED).getRefused().getMessage())
        .contains("hitless confirm acme");
    assertThat(acme().rollback()).isPresent();
  }

  @Test
  void soItDoesIfNoControllerEverSawItsFirstAttempt() {
    commitUnconfirmed(2, 20_000);

    assertFollowsTheRollback(submit(earlier));
  }

  @Test
  void itDoesNotConfirmByJoiningTheWaveOfAWindow() {
    bench.slowDownWrites(WEST, 200);
    submit(call(new Change.Builder().put(WEST, rule(5)), Stage.COMMITTED));
    bench.run(20);
    submit(call(rules(2, 2), Stage.COMMITTED).setConfirmWithinMs(20_000));

    assertThat(bench.await(submit(earlier)).getCommitted().getVersion()).isEqualTo(5);
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1));
  }

  @Test
  void aChangeThatNamesTheUnconfirmedVersionConfirmsIt() {
    commitUnconfirmed(2, 20_000);

    assertThat(bench.await(submit(earlier.setBaseVersion(2))).getCommitted().getVersion())
        .isEqualTo(3);
    assertThat(acme().rollback()).isEmpty();
  }

  private int versionAfterTheOwnersDeath() {
    bench.disconnect(EAST);
    bench.call(owner(), earlier);
    bench.run(500);
    bench.kill(owner());
    bench.await(submit(call(rules(2, 2), Stage.COMMITTED).setConfirmWithinMs(20_000)));
    bench.connect(EAST);

    return bench.await(submit(earlier)).getCommitted().getVersion();
  }

  @Test
  void itFollowsAConfirmation() {
    CallId sent = sendAndOvertake();

    assertThat(confirmAcme().getCommitted().getVersion()).isEqualTo(3);
    assertThat(bench.await(sent).getCommitted().getVersion()).isEqualTo(4);
    assertThat(bench.rollbacks).isEmpty();
  }

  @Test
  void itGoesAheadOfTheNextCommitWithAWindowWhichStillCanBeRolledBack() {
    CallId sent = sendAndOvertake();
    assertThat(acme().version().value()).isEqualTo(2);

    commitUnconfirmed(3, 1_000);

    assertThat(bench.await(sent).getCommitted().getVersion()).isEqualTo(3);
    assertSettles();
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1), rule(2));
    assertThat(acme().committed().sliceOn(EAST)).contains(rule(9));
  }

  @Test
  void itIsRefusedWithTheWayOutIfTheWindowOutlastsIt() {
    earlier.setTimeoutMs(10_000);

    assertThat(bench.await(sendAndOvertake()).getRefused().getMessage())
        .contains("hitless confirm acme");
    assertThat(acme().rollback()).isPresent();
  }

  @Test
  void itHoldsUpNoLaterCommitThatCannotShareItsWave() {
    sendAndOvertake();
    Call.Builder later = call(needing(EAST, rule(9)), Stage.COMMITTED);

    var answer = bench.await(submit(later.setBaseVersion(2).setTimeoutMs(100_000)));

    assertThat(answer.getCommitted().getVersion()).isEqualTo(3);
    assertThat(bench.rollbacks).isEmpty();
  }
}

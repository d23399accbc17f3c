package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tenant of another owner wants acme's attachment on west, while acme's commits are slow. */
class OvertakenRemovalTest extends ThreeSwitches {
  private static final Attachment OTHER_HOST = new Attachment(3, 30, Attachment.NO_MAC);

  private TenantId taker = ACME;

  @BeforeEach
  void chooseTaker() {
    // Until then the owners are new.
    bench.run(3_000);
    Ownership ownership = bench.ledger().ownership();
    taker =
        IntStream.range(0, 100)
            .mapToObj(number -> new TenantId("t" + number))
            .filter(id -> !ownership.owners().get(ownership.shardOf(id)).equals(owner()))
            .findFirst()
            .orElseThrow();
  }

  @Test
  void aCommitWaitsForTheRemovalThatItHasOvertaken() {
    holdUpAcme();
    CallId removal = submit(removal());
    bench.run(50);

    Answer taken = bench.await(take(new Change.Builder().put(WEST, HOST)));

    assertThat(taken.hasCommitted()).as("%s", taken).isTrue();
    assertThat(bench.await(removal).hasCommitted()).isTrue();
  }

  @Test
  void ifItsTimeRunsOutItIsToldWhatItWaitsFor() {
    holdUpAcme();
    submit(removal());
    bench.run(50);
    Change change = new Change.Builder().put(WEST, HOST).build(false);
    long sentMs = bench.nowMs();

    Answer answer =
        bench.await(submit(Bench.commitOf(taker, "r", change, Stage.IN_FORCE).setTimeoutMs(1_000)));

    assertThat(answer.getUndecided().getMessage()).contains("tenant acme, whose commit that gives");
    assertThat(bench.nowMs() - sentMs).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void itWaitsForARemovalThatWasToldToComeAgain() {
    holdUpAcme();
    Call.Builder removal = removal();
    assertThat(bench.await(submit(removal.setTimeoutMs(400))).hasUndecided()).isTrue();

    CallId taken = take(new Change.Builder().put(WEST, HOST));
    bench.run(1_000);
    submit(removal.setTimeoutMs(10_000));

    assertThat(bench.await(taken).hasCommitted()).isTrue();
  }

  @Test
  void soItDoesIfTheOwnerThatTurnedTheRemovalAwayHasBeenReplaced() {
    holdUpAcme();
    Call.Builder removal = removal();
    assertThat(bench.await(submit(removal.setTimeoutMs(400))).hasUndecided()).isTrue();
    replaceOwner();

    CallId taken = take(new Change.Builder().put(WEST, HOST));
    bench.run(1_000);
    submit(removal.setTimeoutMs(10_000));

    assertThat(bench.await(taken).hasCommitted()).isTrue();
  }

  @Test
  void aTrueConflictWaitsForANewOwnerForAQuarterOfItsTimeAtMost() {
    replaceOwner();
    Change change = new Change.Builder().put(WEST, HOST).build(false);

    assertConflict(
        submit(Bench.commitOf(taker, "r", change, Stage.IN_FORCE).setTimeoutMs(1_000)), 350);
  }

  @Test
  void itIsRefusedIfThatRemovalNeverReturns() {
    holdUpAcme();
    assertThat(bench.await(submit(removal().setTimeoutMs(400))).hasUndecided()).isTrue();

    assertConflict(take(new Change.Builder().put(WEST, HOST)), 3_500);
  }

  @Test
  void aTrueConflictIsRefusedAtOnceBesideTheHoldersOtherLateCommits() {
    holdUpAcme();
    Call.Builder late = call(new Change.Builder().delete(EAST, HOST), Stage.IN_FORCE);
    assertThat(bench.await(submit(late.setTimeoutMs(400))).hasUndecided()).isTrue();
    submit(late.setTimeoutMs(10_000));

    assertConflict(take(new Change.Builder().put(WEST, HOST)), 100);
  }

  @Test
  void twoTenantsThatWantEachOthersAttachmentsAreBothRefused() {
    assertThat(bench.await(take(new Change.Builder().put(WEST, OTHER_HOST))).hasCommitted())
        .isTrue();

    Call.Builder swap =
        call(new Change.Builder().delete(WEST, HOST).put(WEST, OTHER_HOST), Stage.IN_FORCE);
    bench.controllers.keySet().forEach(id -> bench.holdUp(id, swap));
    CallId one = submit(swap);
    CallId other = take(new Change.Builder().delete(WEST, OTHER_HOST).put(WEST, HOST));

    assertConflict(one, 500);
    assertConflict(other, 500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"c1", "c2", "c3"})
  void itWaitsForARemovalThatIsHeldUpAtAnyController(String at) {
    Call.Builder removal = removal();
    bench.holdUp(new ControllerId(at), removal);
    bench.run(10_000);

    assertWaitsFor(removal);
  }

  @Test
  void butTwoTenantsWhoseRemovalsStayOutsideDoNotWaitForEachOtherForEver() {
    assertThat(bench.await(take(new Change.Builder().put(EAST, OTHER_HOST))).hasCommitted())
        .isTrue();
    Change leaving = new Change.Builder().delete(EAST, OTHER_HOST).build(false);
    bench.holdUp(owner(), Bench.commitOf(taker, "leaving", leaving, Stage.IN_FORCE));
    bench.holdUp(owner(), removal());

    Change taking = new Change.Builder().put(WEST, HOST).build(false);
    CallId first = submit(Bench.commitOf(taker, "r", taking, Stage.IN_FORCE).setTimeoutMs(10_000));
    bench.run(1_000);
    submit(call(new Change.Builder().put(EAST, OTHER_HOST), Stage.IN_FORCE).setTimeoutMs(10_000));

    assertConflict(first, 5_000);
  }

  @Test
  void soItDoesIfThatIsADeletion() {
    Call.Builder deletion = call(new Change.Builder(), Stage.IN_FORCE).setRollbackTo(0);
    bench.holdUp(bench.controllers.lastKey(), deletion);

    assertWaitsFor(deletion);
  }

  @Test
  void itWaitsIfACommitThatCouldBeTheHoldersWasTurnedAwayUnread() {
    bench.tellAll(new Event.CommitUnread("cloud", ACME::equals));
    bench.run(10_000);

    assertWaitsFor(removal());
  }

  @Test
  void otherCommitsThatAreHeldUpDelayNoTrueConflict() {
    bench.tellAll(new Event.CommitUnread("stranger", id -> !id.equals(ACME)));
    bench.holdUp(owner(), call(new Change.Builder().delete(EAST, HOST), Stage.IN_FORCE));
    Call.Builder decided = call(new Change.Builder(), Stage.IN_FORCE).setRollbackTo(1);
    bench.holdUp(owner(), decided);
    assertThat(bench.await(submit(decided)).hasUndecided()).isFalse();

    assertConflict(take(new Change.Builder().put(WEST, HOST)), 100);
  }

  @Test
  void aRemovalThatNeverComesIsForgotten() {
    bench.holdUp(owner(), removal());
    bench.tellAll(new Event.CommitUnread("cloud", ACME::equals));
    bench.run(20_010);

    assertConflict(take(new Change.Builder().put(WEST, HOST)), 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7})
  void aTimeOutThatIsTooShortToAskEverybodyStillEndsInARefusal(int timeoutMs) {
    Change change = new Change.Builder().put(WEST, HOST).build(false);

    Answer answer =
        untilDecided(Bench.commitOf(taker, "r", change, Stage.IN_FORCE).setTimeoutMs(timeoutMs));

    assertThat(answer.hasRefused()).as("%s", answer).isTrue();
  }

  @Test
  void aDeadControllerIsNotWaitedFor() {
    bench.kill(bench.controllers.lastKey());
    bench.run(6_000);

    assertConflict(take(new Change.Builder().put(WEST, HOST)), 100);
  }

  private void assertWaitsFor(Call.Builder removal) {
    CallId taken = take(new Change.Builder().put(WEST, HOST));
    bench.run(1_000);
    submit(removal);

    Answer answer = bench.await(taken);
    assertThat(answer.hasCommitted()).as("%s", answer).isTrue();
  }

  private void replaceOwner() {
    ControllerId old = owner();
    bench.handOver(old);
    bench.runUntil(() -> !owner().equals(old));
  }

  private void holdUpAcme() {
    bench.slowDownWrites(CORE, 1_500);
    submit(call(new Change.Builder().put(CORE, rule(2)), Stage.IN_FORCE));
    bench.run(50);
  }

  private Call.Builder removal() {
    return call(new Change.Builder().delete(WEST, HOST), Stage.IN_FORCE);
  }

  private CallId take(Change.Builder change) {
    return submit(Bench.commitOf(taker, "at" + bench.nowMs(), change.build(false), Stage.IN_FORCE));
  }

  private void assertConflict(CallId call, long withinMs) {
    long sentMs = bench.nowMs();
    Answer answer = bench.await(call);
    assertThat(answer.getRefused().getReason()).as("%s", answer).isEqualTo(Refusal.Reason.CONFLICT);
    assertThat(bench.nowMs() - sentMs).isLessThan(withinMs);
  }
}

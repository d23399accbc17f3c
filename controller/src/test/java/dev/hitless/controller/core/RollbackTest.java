package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.policy.Version;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RollbackTest extends ThreeSwitches {
  @Test
  void anUnconfirmedCommitIsRolledBackByTheNextOwner() {
    commitUnconfirmed(2, 3_000);
    bench.kill(owner());

    assertSettles();
    assertThat(acme().version()).isEqualTo(new Version(3));
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1));
    assertThat(bench.rollbacks).singleElement().matches(told -> told.newVersion() == 3);
  }

  @Test
  void aRollbackThatIsRefusedIsGivenUpWithAnAlarm() {
    commit(new Change.Builder().put(CORE, rule(2)), Stage.COLLECTED);
    bench.await(
        submit(
            call(new Change.Builder().delete(CORE, rule(2)), Stage.IN_FORCE)
                .setConfirmWithinMs(3_000)));
    var greedy = new Change.Builder();
    IntStream.rangeClosed(1, 99).forEach(priority -> greedy.put(CORE, rule(priority)));
    bench.await(submit(call(greedy, Stage.IN_FORCE).setTenant("bolt")));

    assertSettles();
    assertThat(acme().version()).isEqualTo(new Version(3));
    assertThat(bench.alarms).singleElement().asString().contains("acme could not be rolled back");
  }

  @Test
  void aRollbackIsOnTimeEvenJustAfterAnother() {
    commitUnconfirmed(2, 100);
    bench.runUntil(() -> acme().version().equals(new Version(3)));

    commitUnconfirmed(3, 100);
    bench.run(1_000);

    assertThat(acme().version()).isEqualTo(new Version(5));
  }

  @Test
  void aCommitWithAWindowOfItsOwnConfirmsTheOneBefore() {
    commitUnconfirmed(2, 600_000);
    commitUnconfirmed(3, 1_000);

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1), rule(2));
  }

  private void commitUnconfirmed(int priority, int confirmWithinMs) {
    var change = new Change.Builder().put(CORE, rule(priority));
    bench.await(submit(call(change, Stage.IN_FORCE).setConfirmWithinMs(confirmWithinMs)));
  }
}

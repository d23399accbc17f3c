package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Version;
import dev.hitless.protocol.FormatLevel;
import org.junit.jupiter.api.Test;

/** At the first release's level, an edit of the fabric can take the room that a rollback needs. */
class FirstLevelRollbackTest extends Unconfirmed {
  @Override
  int level() {
    return FormatLevel.FIRST_RELEASE;
  }

  @Test
  void aRollbackOutlastsALackOfRoom() {
    dropRulesUnconfirmed();
    assertThat(setCore(5, false).hasDone()).isTrue();
    bench.run(30_000);
    assertThat(setCore(100, false).hasDone()).isTrue();

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
    assertThat(bench.alarms).isEmpty();
  }

  @Test
  void aRollbackThatIsRefusedIsGivenUpWithAnAlarm() {
    dropRulesUnconfirmed();
    assertThat(setCore(5, false).hasDone()).isTrue();
    bench.run(300_000);
    assertThat(acme().rollback()).isPresent();
    bench.run(120_000);

    assertSettles();
    assertThat(acme().version()).isEqualTo(new Version(3));
    assertThat(acme().reserved()).isEmpty();
    assertThat(bench.alarms).hasSize(2);
    assertThat(bench.alarms.getFirst()).contains("acme is not yet rolled back");
    assertThat(bench.alarms.getLast()).contains("acme could not be rolled back");
  }

  @Test
  void anOwnerThatSawTheCommitTakesNoStallOffItsWindow() {
    commitThroughAStall();

    assertRolledBackBetween(5_900, 6_500);
  }
}

package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Core is paused with packets of acme's version, which go on to east when it wakes. */
class KnownStalledSwitchBugsTest extends ThreeSwitches {
  private static final long PAUSE_MS = 10_000;

  @Test
  void aPauseOnAFullTableLosesNoPacket() {
    commit(rulesOnEast(100, 160), Stage.COLLECTED);
    Version held = acme().version();
    bench.pause(CORE, PAUSE_MS);
    var emptying = new Change.Builder();
    IntStream.range(100, 160).forEach(priority -> emptying.delete(EAST, rule(priority)));
    commit(emptying, Stage.IN_FORCE);

    submit(call(rulesOnEast(200, 260), Stage.COMMITTED));
    bench.run(PAUSE_MS - 100);

    assertStillLive(held);
  }

  /** Rollbacks go to the workers, so each takes a wave and a row of its own. */
  @Test
  void aPauseBesideManyCommitsThatShareNoWaveLosesNoPacket() {
    Version held = acme().version();
    bench.pause(CORE, PAUSE_MS);

    for (int ms = 0; ms < PAUSE_MS - 100; ms += 50) {
      submit(call(new Change.Builder(), Stage.COMMITTED).clearChange().setRollbackTo(1));
      bench.run(50);
    }

    assertStillLive(held);
  }

  @Test
  void aPauseOfOverAMinuteLosesNoPacket() {
    Version held = acme().version();
    bench.pause(CORE, 70_000);

    commit(rulesOnEast(100, 101), Stage.IN_FORCE);
    bench.run(65_000);

    assertStillLive(held);
  }

  /** The search for the longest path gives up at the first switch. */
  @Test
  void shortPausesOnALongPathOfALargeTenantAndThenALongOneLoseNoPacket() {
    var row = new Row(FormatLevel.SUPPORTED, 12);
    var many = new Change.Builder();
    for (int address = 1; address < Row.ROOM - 100; address++) {
      many.put(row.switches.getFirst(), new Rule(1, Row.to(address), Action.DROP));
    }
    assertThat(row.bench.await(row.submit(many, Stage.COLLECTED, 5_000)).hasCommitted()).isTrue();

    row.commit();
    row.pauseInTurn(40);

    KnownBug.shows(
        "K10",
        "live versions",
        () -> assertThat(row.liveVersions()).as("live versions").isEqualTo(2));
  }

  private void assertStillLive(Version held) {
    KnownBug.shows(
        "K10",
        "live versions",
        () ->
            assertThat(acme().live().stream().map(Policy::version))
                .as("live versions")
                .contains(held));
  }

  private static Change.Builder rulesOnEast(int from, int until) {
    var change = new Change.Builder();
    IntStream.range(from, until).forEach(priority -> change.put(EAST, rule(priority)));
    return change;
  }
}

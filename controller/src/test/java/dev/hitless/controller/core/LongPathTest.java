package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Rule;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongPathTest {
  @ParameterizedTest
  @ValueSource(ints = {6, 12})
  void aVersionOutlastsAShortPauseOfEachSwitchAndThenALongOne(int links) {
    var row = new Row(links);

    for (int shortMs = 40; shortMs <= 280; shortMs += 40) {
      row.commit();
      row.pauseInTurn(shortMs);

      assertThat(row.liveVersions()).as("after pauses of %d ms", shortMs).isEqualTo(2);
      row.bench.runUntil(() -> row.liveVersions() == 1);
    }
  }

  /** No search through so many rules would fit on a deciding thread. */
  @Test
  void soDoesThatOfALargeTenant() {
    var row = new Row(12);
    var many = new Change.Builder();
    for (int address = 1; address < Row.ROOM - 100; address++) {
      many.put(row.switches.getFirst(), new Rule(1, Row.to(address), Action.DROP));
    }
    assertThat(row.bench.await(row.submit(many, Stage.COLLECTED, 5_000)).hasCommitted()).isTrue();

    row.commit();
    row.pauseInTurn(40);

    assertThat(row.liveVersions()).isEqualTo(2);
  }

  @Test
  void twelveLinksDrainWithinASecond() {
    var row = new Row(12);

    row.commit();
    row.bench.run(1_000);

    assertThat(row.liveVersions()).isEqualTo(1);
  }

  /** It takes over 2 s to drain, and the last switch has room for two versions of 40 rules. */
  @Test
  void aVeryLongPathKeepsNoCommitFromItsRoom() {
    var row = new Row(70);
    var calls = new ArrayList<CallId>();

    for (int i = 0; i < 5; i++) {
      var change = new Change.Builder();
      for (int n = 100 * i + 1; n <= 100 * i + 40; n++) {
        change.delete(row.switches.getLast(), ThreeSwitches.rule(n));
        change.put(row.switches.getLast(), ThreeSwitches.rule(n + 100));
      }
      calls.add(row.submit(change, Stage.COMMITTED, 5_000));
      row.bench.await(calls.getLast());
    }

    assertThat(calls.stream().map(row.bench::await)).allMatch(Answer::hasCommitted);
  }
}

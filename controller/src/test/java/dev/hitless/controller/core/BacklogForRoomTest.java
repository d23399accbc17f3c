package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.policy.Change;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Core has room for 100. Acme replaces 30 rules there, much faster than collection frees them. Its
 * commits have confirm windows and undo each other, so they share no wave.
 */
class BacklogForRoomTest extends ThreeSwitches {
  private final List<CallId> backlog = new ArrayList<>();

  @Test
  void thoseThatWaitedBehindTheOthersAreTurnedAwayAndNoneIsRefused() {
    replaceRulesFor(12_000);

    assertThat(backlog.stream().map(bench::await))
        .noneMatch(Answer::hasRefused)
        .anyMatch(Answer::hasCommitted)
        .anyMatch(Answer::hasUndecided);
  }

  @Test
  void eachIsJudgedAFewTimesHoweverLongItWaits() {
    replaceRulesFor(12_000);

    assertThat(bench.total(CoreCounters.Name.COMMITS_JUDGED)).isLessThan(3L * backlog.size());
  }

  @Test
  void anotherTenantsLargerCommitGetsIn() {
    replaceRulesFor(8_000);
    var large = new Change.Builder();
    IntStream.rangeClosed(1, 35).forEach(n -> large.put(CORE, rule(n)));

    CallId quiet = submit(call(large, Stage.COMMITTED).setTenant("bolt"));
    replaceRulesFor(2_500);

    assertThat(bench.isAnswered(quiet)).isTrue();
    assertThat(bench.await(quiet).hasCommitted()).isTrue();
  }

  @Test
  void aCommitIsNotJudgedAgainWhileTheRoomStaysAsItIs() {
    commit(rules(101, 160), Stage.COLLECTED);
    bench.disconnect(EAST);
    var emptying = new Change.Builder();
    IntStream.rangeClosed(101, 160).forEach(n -> emptying.delete(CORE, rule(n)));
    commit(emptying, Stage.COMMITTED);
    submit(call(rules(1, 60), Stage.COMMITTED).setTenant("bolt").setTimeoutMs(60_000));
    bench.run(5_000);
    long before = bench.total(CoreCounters.Name.COMMITS_JUDGED);

    bench.run(20_000);

    assertThat(bench.total(CoreCounters.Name.COMMITS_JUDGED)).isEqualTo(before);
  }

  private static Change.Builder rules(int first, int last) {
    var change = new Change.Builder();
    IntStream.rangeClosed(first, last).forEach(n -> change.put(CORE, rule(n)));
    return change;
  }

  private void replaceRulesFor(long ms) {
    for (long until = bench.nowMs() + ms; bench.nowMs() < until; bench.run(40)) {
      int first = 30 * backlog.size() + 2;
      Change all = rules(first, first + 29).put(WEST, HOST).put(EAST, HOST).build(true);
      backlog.add(
          submit(
              Bench.commitOf(ACME, "b" + first, all, Stage.COMMITTED)
                  .setConfirmWithinMs(600_000)
                  .setConfirmsUpTo(Integer.MAX_VALUE)));
    }
  }
}

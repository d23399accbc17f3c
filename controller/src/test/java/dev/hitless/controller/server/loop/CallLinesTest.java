package dev.hitless.controller.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.peer.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallLinesTest {
  private static final CallLines.Name FLOOD = new CallLines.Name("flood", false);
  private static final CallLines.Name POLLS = new CallLines.Name("flood", true);
  private static final CallLines.Name QUIET = new CallLines.Name("quiet", false);

  private final List<String> delivered = new ArrayList<>();
  private long nowNanos;
  private final CallLines lines = new CallLines(() -> nowNanos);

  @Test
  void aTokenThatSendsLittleWaitsForOneTurnOfEachOtherLine() {
    IntStream.range(0, 1_000).forEach(number -> offer(FLOOD, "t" + number, "commit" + number));
    IntStream.range(0, 1_000).forEach(number -> offer(POLLS, "t" + number, "poll" + number));
    offer(QUIET, "acme", "quiet");

    takeTurns(4);

    assertThat(delivered).containsExactly("commit0", "poll0", "quiet", "commit1");
  }

  @Test
  void aTenantsCallsGoTogetherAndInOrderButNotAllBeforeAnotherTenants() {
    List<String> many = IntStream.range(0, 800).mapToObj(number -> "busy" + number).toList();
    many.forEach(id -> offer(FLOOD, "busy", id));
    offer(FLOOD, "acme", "calm");

    takeTurns(5);

    assertThat(delivered.indexOf("calm")).isEqualTo(CallLines.MAX_COMMITS_PER_TURN);
    assertThat(delivered).filteredOn(id -> id.startsWith("busy")).isEqualTo(many);
    assertThat(lines.size()).isZero();
  }

  @Test
  void aBusyTenantKeepsUpWithARoundThatTakesSeconds() {
    for (int round = 0; round < 10; round++) {
      for (int number = 0; number < 1_000; number++) {
        nowNanos += 2_000_000;
        String id = round + "/" + number;
        assertThat(offer(FLOOD, number % 10 == 0 ? "busy" : id, id)).isTrue();
      }
      takeTurns(901);
    }

    assertThat(lines.size()).isZero();
  }

  @Test
  void extraTurnsForCommitsGoRoundTheTokensAndCostNoLookupItsPlace() {
    offer(POLLS, "t0", "poll");
    IntStream.range(0, 3).forEach(number -> offer(FLOOD, "t" + number, "commit" + number));
    offer(QUIET, "acme", "quiet");

    IntStream.range(0, 3).forEach(_ -> lines.takeTurnOfCommits().forEach(Runnable::run));
    takeTurns(1);

    assertThat(delivered).containsExactly("commit0", "quiet", "commit1", "poll");
  }

  @Test
  void aRepeatOfACallThatStillWaitsIsDeliveredOnce() {
    offer(FLOOD, "acme", "first");
    nowNanos += 2 * CallLines.MAX_WAIT.toNanos();

    assertThat(offer(FLOOD, "acme", "first")).isTrue();
    takeTurns(2);

    assertThat(delivered).containsExactly("first");
  }

  @Test
  void aLineThatIsSecondsLongTurnsOnlyItsOwnTokenAway() {
    offer(FLOOD, "one", "a");
    offer(FLOOD, "two", "b");
    assertThat(lines.isTooLong("flood")).isFalse();

    nowNanos += CallLines.MAX_WAIT.toNanos() + 1;
    assertThat(lines.isTooLong("flood")).isTrue();
    assertThat(lines.isTooLong("quiet")).isFalse();

    takeTurns(2);
    assertThat(lines.isTooLong("flood")).isFalse();
  }

  @Test
  void oneTenantsFloodTurnsOnlyThatTenantAway() {
    long taken =
        IntStream.range(0, 2 * CallLines.MAX_CALLS)
            .filter(number -> offer(FLOOD, "busy", "busy" + number))
            .count();
    assertThat(taken).isEqualTo(CallLines.MAX_CALLS);

    nowNanos += CallLines.MAX_WAIT.toNanos() + 1;
    takeTurns(1);

    assertThat(offer(FLOOD, "busy", "late")).isFalse();
    assertThat(lines.isTooLong("flood")).isFalse();
    assertThat(offer(FLOOD, "acme", "calm")).isTrue();
  }

  private boolean offer(CallLines.Name line, String tenant, String id) {
    return lines.offer(
        line, Call.newBuilder().setTenant(tenant).build(), id, () -> delivered.add(id));
  }

  private void takeTurns(int turns) {
    IntStream.range(0, turns).forEach(_ -> lines.takeTurn().forEach(Runnable::run));
  }
}

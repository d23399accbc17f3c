package dev.hitless.controller.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.TenantId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottleTest {
  private static final TenantId QUIET = new TenantId("quiet");

  private final Throttle throttle = new Throttle(20_000);
  private final Deque<Long> admittedMs = new ArrayDeque<>();

  @ParameterizedTest
  @ValueSource(ints = {200, 2_000})
  void whateverTheOwnersSpeedAFloodIsDecidedPromptlyAndAQuietTenantGetsIn(int perSecond) {
    long tookMs = 0;
    for (long nowMs = 0; nowMs < 20_000; nowMs += 5) {
      for (int offered = 0; offered < 30; offered++) {
        var tenant = new TenantId("flood-" + (nowMs * 6 + offered) % 300);
        if (throttle.delayFor(tenant, false, nowMs).isEmpty()) {
          throttle.count(1, 0, 1);
          admittedMs.add(nowMs);
        }
      }
      assertThat(nowMs < 10_000 || throttle.delayFor(QUIET, false, nowMs).isEmpty()).isTrue();
      for (int decided = 0; decided < perSecond / 200; decided++) {
        tookMs = nowMs - admittedMs.remove();
        throttle.count(1, 0, -1);
        throttle.onDecided(tookMs);
      }
    }
    assertThat(tookMs).isBetween(200L, 1_000L);
  }

  @Test
  void tenantsAreGivenTurnsAndAllCommitsOfOneComeBackTogether() {
    List<TenantId> tenants = IntStream.range(0, 900).mapToObj(n -> new TenantId("t" + n)).toList();
    tenants.forEach(_ -> throttle.count(1, 0, 1));
    assertThat(delays(tenants, 0)).containsOnly(200);

    List<Integer> turns = delays(tenants, 200);
    assertThat(turns).isSorted().doesNotHaveDuplicates();
    assertThat(delays(tenants, 200)).isEqualTo(turns);
  }

  @Test
  void aBusyOwnerThatLagsTurnsAwayWhatWouldMissItsDeadline() {
    assertThat(throttle.isHopeless(10_000, 5_000)).as("just woken from a pause").isFalse();
    for (int tenants = 0; tenants < 20; tenants++) {
      throttle.count(1, 0, 1);
    }
    assertThat(throttle.isHopeless(10_000, 1_000)).isTrue();
    assertThat(throttle.isHopeless(60_000, 1_000)).isFalse();
    assertThat(throttle.isHopeless(1, 20)).isFalse();
  }

  @Test
  void aFreshOwnerLetsInLittleUntilItHasShownItsSpeed() {
    IntStream.range(0, 200).forEach(_ -> throttle.count(1, 0, 1));
    assertThat(throttle.delayFor(QUIET, false, 0)).isPresent();

    IntStream.range(0, 1_000).forEach(_ -> throttle.onDecided(20));
    assertThat(throttle.delayFor(QUIET, false, 0)).isEmpty();
  }

  private List<Integer> delays(List<TenantId> tenants, long nowMs) {
    return tenants.stream().map(id -> throttle.delayFor(id, false, nowMs).orElseThrow()).toList();
  }

  @Test
  void commitsThatAreHeldBackTakeNoRoom() {
    for (int tenants = 0; tenants < 1_000; tenants++) {
      throttle.count(1, 1, 1);
    }
    assertThat(throttle.delayFor(QUIET, true, 0)).isEmpty();
  }
}

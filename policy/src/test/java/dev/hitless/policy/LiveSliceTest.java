package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LiveSliceTest {
  private static final SwitchId HERE = new SwitchId("here");
  private static final SwitchId THERE = new SwitchId("there");
  private static final DigestKey KEY = new DigestKey(1, 2);
  private static final TenantNumber TENANT = new TenantNumber(7);

  private static Rule rule(int priority) {
    return new Rule(priority, Match.ALL, Action.DROP);
  }

  private static Policy next(Policy policy, Change.Builder change) {
    return policy.after(policy.differenceMadeBy(change.build(false)), policy.version().plus(1));
  }

  private final Policy first =
      next(Policy.NONE, new Change.Builder().put(HERE, rule(1)).put(HERE, rule(2)));

  @Test
  void aSliceThatDoesNotChangeNeedsNoWrite() {
    Policy second = next(first, new Change.Builder().put(THERE, rule(1)));
    long digest = LiveSlice.of(HERE, List.of(first), first).digest(TENANT, KEY);

    assertThat(LiveSlice.of(HERE, List.of(first, second), second).digest(TENANT, KEY))
        .isEqualTo(digest);
    assertThat(LiveSlice.of(HERE, List.of(second), second).digest(TENANT, KEY)).isEqualTo(digest);
  }

  @Test
  void onlyChangedRulesAreDoubled() {
    Policy second = next(first, new Change.Builder().delete(HERE, rule(2)).put(HERE, rule(3)));

    assertThat(LiveSlice.of(HERE, List.of(first, second), first).size().rules()).isEqualTo(3);
  }

  @Test
  void aCollectedVersionSeesNothing() {
    Policy second = next(first, new Change.Builder().put(HERE, rule(3)));
    LiveSlice collected = LiveSlice.of(HERE, List.of(second), second);

    assertThat(collected.at(first.version())).isEmpty();
    assertThat(collected.at(new Version(9))).hasSize(3);
  }

  @Test
  void anEmptiedSliceServesOnlyItsOldVersion() {
    Policy second = next(first, new Change.Builder().delete(HERE, rule(1)).delete(HERE, rule(2)));
    LiveSlice both = LiveSlice.of(HERE, List.of(first, second), second);

    assertThat(both.at(first.version())).hasSize(2);
    assertThat(both.at(second.version())).isEmpty();
  }
}

package dev.hitless.controller.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.health.ShareDamper.Pace;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class ShareDamperTest {
  private static final long HOUR_MS = 3_600_000;

  private final ShareDamper damper = new ShareDamper();
  private long nowMs;

  private int changesWithin(long forMs, LongFunction<Pace> paceAt) {
    int changes = 0;
    for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += 50) {
      Share before = damper.share();
      damper.observe(paceAt.apply(nowMs), false, nowMs);
      changes += before == damper.share() ? 0 : 1;
    }
    return changes;
  }

  @Test
  void oneThatIsSlowOnlyWithItsWholeShareIsTriedEverMoreRarely() {
    LongFunction<Pace> pace = _ -> damper.share() == Share.WHOLE ? Pace.SLOW : Pace.EVEN;

    assertThat(changesWithin(HOUR_MS, pace)).isBetween(10, 20);
    assertThat(changesWithin(HOUR_MS, pace)).isBetween(10, 12);
  }

  @Test
  void slowSpellsOfAFewSecondsChangeNothing() {
    assertThat(changesWithin(HOUR_MS, ms -> ms % 12_000 < 8_000 ? Pace.SLOW : Pace.EVEN)).isZero();
  }

  @Test
  void oneThatStaysSlowerIsNotTriedWithMore() {
    assertThat(changesWithin(11_000, _ -> Pace.SLOW)).isOne();

    assertThat(changesWithin(HOUR_MS, _ -> Pace.UNCLEAR)).isZero();
  }

  @Test
  void aRestartEndsIt() {
    changesWithin(30_000, _ -> Pace.SLOW);
    assertThat(damper.share()).isEqualTo(Share.FEW);

    damper.forget(nowMs);
    assertThat(damper.share()).isEqualTo(Share.WHOLE);
  }
}

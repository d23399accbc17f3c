package dev.hitless.trust.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FairSharePoolTest {
  private final FairSharePool fairSharePool = new FairSharePool(10, 8);
  private final List<String> evicted = new ArrayList<>();

  private boolean take(String holder, String name, long size, boolean busy) {
    FairSharePool.Claim claim = fairSharePool.claim(holder, () -> evicted.add(name));
    claim.setBusy(busy);
    return claim.resize(size);
  }

  @Test
  void holderAtItsLimitGivesUpItsIdleClaimsAndThenIsRefused() {
    take("a", "busy", 4, true);
    take("a", "idle", 4, false);
    assertThat(take("a", "new", 4, true)).isTrue();
    assertThat(take("a", "refused", 1, true)).isFalse();
    assertThat(evicted).containsExactly("idle");
  }

  @Test
  void newcomerTakesFromTheLargestHolderIdleFirst() {
    take("small", "small", 2, false);
    take("large", "busy", 6, true);
    take("large", "idle", 2, false);
    assertThat(take("new", "new", 2, true)).isTrue();
    assertThat(take("newer", "newer", 1, true)).isTrue();
    assertThat(evicted).containsExactly("idle", "busy");
  }

  @Test
  void equalHoldersDoNotPushEachOtherOut() {
    take("a", "a", 5, true);
    take("b", "b", 5, true);
    assertThat(take("a", "more", 1, true)).isFalse();
    assertThat(evicted).isEmpty();
  }

  @Test
  void crowdOfSmallHoldersMakesWayOldestFirst() {
    for (int i = 0; i < 12; i++) {
      assertThat(take("address-" + i, "" + i, 1, false)).isTrue();
    }
    assertThat(evicted).containsExactly("0", "1");
  }

  @Test
  void whatIsUsedIsWhatWasGrantedAndNotTakenBack() {
    var random = new Random(1);
    var sizes = new HashMap<Integer, Integer>();
    var claims = new ArrayList<FairSharePool.Claim>();
    for (int step = 0; step < 20_000; step++) {
      int number = claims.size();
      claims.add(fairSharePool.claim(random.nextInt(4), () -> sizes.remove(number)));
      int chosen = Math.max(0, number - random.nextInt(8));
      int size = random.nextInt(10);
      claims.get(chosen).setBusy(random.nextBoolean());
      if (claims.get(chosen).resize(size)) {
        sizes.put(chosen, size);
      }
      if (number >= 8) {
        claims.get(number - 8).release();
        sizes.remove(number - 8);
      }
      assertThat(fairSharePool.used())
          .isEqualTo(sizes.values().stream().mapToLong(each -> each).sum())
          .isLessThanOrEqualTo(10);
    }
  }
}

package dev.hitless.ledger.raft;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;

/** Those who have lately found that {@link ForkDetector#isLeftOut} is true of them. Any thread. */
final class LeftOutVoters {
  private final Cache<String, Boolean> callers =
      CacheBuilder.newBuilder().maximumSize(16).expireAfterWrite(Duration.ofSeconds(10)).build();
  private volatile boolean self;

  void setOwn(boolean leftOut) {
    self = leftOut;
  }

  boolean includeSelf() {
    return self;
  }

  void onCall(String name) {
    callers.put(name, true);
  }

  List<String> alarms() {
    return callers.asMap().keySet().stream()
        .sorted()
        .map(
            name ->
                name
                    + " is a voter that this cluster was started without, and may hold commits that"
                    + " it lacks. Its log says how to get them back")
        .toList();
  }
}

package dev.hitless.controller.server.service;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.hitless.wire.api.VersionInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/**
 * The descriptions of recent commits, which all watchers share. Making one asks the deciding thread
 * and unpacks the whole change, and thousands may want it at once. Thread-safe.
 *
 * @param <K> names a commit
 */
final class SharedDescriptions<K> {
  private static final Duration KEPT_FOR = Duration.ofMinutes(1);
  private static final int MAX_BYTES = 8 << 20;
  private static final int BYTES_PER_ENTRY = 400;

  private final Runnable awaitTurn;
  private final Cache<K, Optional<VersionInfo>> made =
      CacheBuilder.newBuilder()
          .expireAfterWrite(KEPT_FOR)
          .maximumWeight(MAX_BYTES)
          .weigher(
              (K _, Optional<VersionInfo> info) ->
                  BYTES_PER_ENTRY + info.map(VersionInfo::getSerializedSize).orElse(0))
          .build();

  /** {@code awaitTurn} blocks until the caller is one of the few that may make descriptions. */
  SharedDescriptions(Runnable awaitTurn) {
    this.awaitTurn = awaitTurn;
  }

  /**
   * In order, and without the commits that the history no longer keeps.
   *
   * @param describe gives one result for each of the commits that nobody has described yet
   */
  List<VersionInfo> of(List<K> commits, Function<List<K>, List<Optional<VersionInfo>>> describe) {
    Map<K, Optional<VersionInfo>> known = new HashMap<>(made.getAllPresent(commits));
    if (known.size() < commits.size()) {
      awaitTurn.run();
      // Those who had their turn meanwhile have most likely described the same.
      known.putAll(made.getAllPresent(commits));
    }
    List<K> missing = commits.stream().filter(each -> !known.containsKey(each)).toList();
    List<Optional<VersionInfo>> described = missing.isEmpty() ? List.of() : describe.apply(missing);
    for (int index = 0; index < missing.size(); index++) {
      known.put(missing.get(index), described.get(index));
      made.put(missing.get(index), described.get(index));
    }
    return commits.stream()
        .flatMap(each -> Objects.requireNonNull(known.get(each)).stream())
        .toList();
  }
}

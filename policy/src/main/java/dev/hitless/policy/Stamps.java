package dev.hitless.policy;

import java.util.ArrayList;
import java.util.List;

/**
 * The stamps of one tenant's live versions.
 *
 * @param shared the series that have more than one version, oldest first. Usually there is none
 */
public record Stamps(List<Series> shared) {
  /** Every version is a series of its own. */
  public static final Stamps UNSHARED = new Stamps(List.of());

  public record Series(Version first, Version last) {
    boolean includes(Version version) {
      return !version.isBefore(first) && !last.isBefore(version);
    }
  }

  public Stamp of(Version version) {
    return new Stamp(version, seriesOf(version).first());
  }

  /** Whether a later version is in the same series. */
  public boolean continuesAfter(Version version) {
    return version.isBefore(seriesOf(version).last());
  }

  private Series seriesOf(Version version) {
    for (Series series : shared) {
      if (series.includes(version)) {
        return series;
      }
    }
    return new Series(version, version);
  }

  /** With the series of {@code newest} made to end at that version, which may be itself. */
  public Stamps endingAt(Version newest, Version last) {
    var all = new ArrayList<>(shared);
    Series series = seriesOf(newest);
    all.remove(series);
    if (series.first().isBefore(last)) {
      all.add(new Series(series.first(), last));
    }
    return of(all);
  }

  /** Without the series that none of these policies is in. */
  public Stamps among(List<Policy> live) {
    return of(
        shared.stream()
            .filter(series -> live.stream().map(Policy::version).anyMatch(series::includes))
            .toList());
  }

  public static Stamps of(List<Series> shared) {
    return shared.isEmpty() ? UNSHARED : new Stamps(List.copyOf(shared));
  }
}

package dev.hitless.network.compile;

import dev.hitless.policy.Action;
import dev.hitless.policy.Action.NextStage;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Groups;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Puts the lookups that one switch has in the place of those that it should get, where they differ
 * only for addresses and groups that no longer count. See {@link Sparing}.
 */
final class SparedLookups {
  private final StagedRules had;
  private final StagedRules wanted;
  private final NavigableSet<Prefix> addresses;
  private final Function<SwitchId, NavigableSet<Prefix>> carried;
  private final Map<Integer, NavigableSet<Prefix>> admittedByPort = new HashMap<>();
  private final Groups testedOfSources;
  private final Groups testedOfTargets;

  /**
   * @param addresses those of all of the tenant's endpoints
   * @param carried the targets for which a switch takes packets from others
   */
  SparedLookups(
      StagedRules had,
      StagedRules wanted,
      List<Attachment> attachments,
      NavigableSet<Prefix> addresses,
      Function<SwitchId, NavigableSet<Prefix>> carried) {
    this.had = had;
    this.wanted = wanted;
    this.addresses = addresses;
    this.carried = carried;
    attachments.forEach(at -> admittedAt(at.port()).addAll(at.addressing().addresses()));
    testedOfSources = wanted.testedIn(MatchField.SRC_GROUP);
    testedOfTargets = wanted.testedIn(MatchField.DST_GROUP);
  }

  private NavigableSet<Prefix> admittedAt(int port) {
    return admittedByPort.computeIfAbsent(port, _ -> new TreeSet<>());
  }

  /** The ways on come first, since a target that they lead nowhere may have any groups. */
  void keepWhatServes() {
    for (IpVersion version : IpVersion.values()) {
      wanted.lookups.computeIfPresent(Lookup.ofWaysOn(version), this::waysOn);
    }
    wanted.lookups.replaceAll(
        (lookup, entries) ->
            lookup.kind() == Lookup.Kind.WAY_ON ? entries : groups(lookup, entries));
  }

  private NavigableMap<Prefix, Action> waysOn(Lookup lookup, NavigableMap<Prefix, Action> next) {
    var kept = new TreeMap<>(had.entriesOf(lookup));
    kept.entrySet()
        .removeIf(each -> delivers(each.getValue()) || !overlaps(addresses, each.getKey()));
    next.forEach(
        (prefix, action) -> {
          if (delivers(action)) {
            kept.put(prefix, action);
          }
        });
    for (Prefix region : regionsThatDiffer(kept, next, List.of(addresses))) {
      Optional<Prefix> holder = longestAround(region, addresses);
      // An endpoint that no rule lets this switch reach has no entry, and may lie in a gateway's.
      Optional<Prefix> way =
          longestAround(region, next.keySet())
              .filter(entry -> !addresses.contains(entry) || holder.equals(Optional.of(entry)));
      // A longer entry would outrank the one that keeps a gateway's own packets from it.
      boolean isLonger =
          longestAround(region, kept.keySet()).map(Prefix::length).orElse(0)
              > way.map(Prefix::length).orElse(0);
      boolean serves =
          actionFor(region, kept).equals(way.map(next::get))
              && !(isLonger && isOfAGatewayHere(way));
      if (way.isPresent()
          && !serves
          && (addresses.contains(region) || !leadsNowhere(region, kept))) {
        return next;
      }
    }
    return kept;
  }

  private boolean isOfAGatewayHere(Optional<Prefix> entry) {
    return entry.isPresent()
        && admittedByPort.values().stream().anyMatch(own -> own.contains(entry.get()));
  }

  private static boolean delivers(Action action) {
    return action instanceof Action.Output to && to.delivers();
  }

  private boolean leadsNowhere(Prefix target, NavigableMap<Prefix, Action> ways) {
    return actionFor(target, ways).orElse(null) instanceof Action.Towards to
        && !overlaps(carried.apply(to.target()), target);
  }

  /** An address that counts, and would get the wrong groups, gets an entry of its own. */
  private NavigableMap<Prefix, Action> groups(Lookup lookup, NavigableMap<Prefix, Action> next) {
    boolean ofSources = lookup.kind() == Lookup.Kind.SOURCE_GROUPS;
    NavigableSet<Prefix> held = ofSources ? admittedAt(lookup.port()) : addresses;
    NavigableMap<Prefix, Action> ways = wanted.entriesOf(Lookup.ofWaysOn(lookup.version()));
    NavigableMap<Prefix, Action> present = had.entriesOf(lookup);
    var kept = new TreeMap<>(present);
    kept.keySet().removeIf(prefix -> !overlaps(held, prefix));
    for (Prefix region : regionsThatDiffer(kept, next, List.of(held, ways.navigableKeySet()))) {
      Optional<Action> now = actionFor(region, kept);
      Action then = actionFor(region, next).orElse(Action.DROP);
      // A gateway may not send as an endpoint inside it, nor yet as one that has been removed.
      boolean isStopped =
          ofSources
              ? now.equals(Optional.of(Action.DROP)) && !held.contains(region)
              : leadsNowhere(region, ways);
      if (longestAround(region, held).isPresent()
          && !isStopped
          && !areAlike(now.orElse(Action.DROP), then)) {
        kept.put(region, then);
      }
    }
    return newIn(kept, present) < newIn(next, present) ? kept : next;
  }

  private static long newIn(Map<Prefix, Action> entries, Map<Prefix, Action> present) {
    return entries.entrySet().stream().filter(each -> !present.entrySet().contains(each)).count();
  }

  private boolean areAlike(Action one, Action other) {
    return one instanceof NextStage mine && other instanceof NextStage theirs
        ? mine.stage() == theirs.stage()
            && mine.setSrcGroups()
                .and(testedOfSources)
                .equals(theirs.setSrcGroups().and(testedOfSources))
            && mine.setDstGroups()
                .and(testedOfTargets)
                .equals(theirs.setDstGroups().and(testedOfTargets))
        : one.equals(other);
  }

  /** Prefixes that make up all in which the two may differ, and that no entry or name divides. */
  private static List<Prefix> regionsThatDiffer(
      NavigableMap<Prefix, Action> one,
      NavigableMap<Prefix, Action> other,
      List<NavigableSet<Prefix>> named) {
    var dividing = new ArrayList<>(named);
    dividing.addAll(List.of(one.navigableKeySet(), other.navigableKeySet()));
    var regions = new ArrayList<Prefix>();
    Stream.concat(one.keySet().stream(), other.keySet().stream())
        .filter(prefix -> !Objects.equals(one.get(prefix), other.get(prefix)))
        .sorted()
        .forEach(
            prefix -> {
              if (regions.isEmpty() || regions.getLast().last().compareTo(prefix.last()) < 0) {
                divide(prefix, dividing, regions);
              }
            });
    return regions;
  }

  private static void divide(Prefix prefix, List<NavigableSet<Prefix>> by, List<Prefix> regions) {
    if (by.stream().allMatch(prefixes -> inside(prefixes, prefix).isEmpty())) {
      regions.add(prefix);
    } else {
      divide(prefix.first().withLength(prefix.length() + 1), by, regions);
      divide(prefix.last().withLength(prefix.length() + 1), by, regions);
    }
  }

  private static NavigableSet<Prefix> inside(NavigableSet<Prefix> prefixes, Prefix outer) {
    return prefixes.subSet(outer, false, outer.last(), true);
  }

  private static boolean overlaps(NavigableSet<Prefix> prefixes, Prefix other) {
    return longestAround(other, prefixes).isPresent() || !inside(prefixes, other).isEmpty();
  }

  private static Optional<Action> actionFor(Prefix region, Map<Prefix, Action> entries) {
    return longestAround(region, entries.keySet()).map(entries::get);
  }

  private static Optional<Prefix> longestAround(Prefix inner, Set<Prefix> prefixes) {
    for (int length = inner.length(); length >= 0; length--) {
      if (prefixes.contains(inner.withLength(length))) {
        return Optional.of(inner.withLength(length));
      }
    }
    return Optional.empty();
  }
}

package dev.hitless.checker.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every version of one tenant's policy, as switches hold it. Version 0 is the empty one before its
 * first commit.
 */
public final class Policy {
  private record Level(String switchId, int priority) {}

  private final Map<Entry, Timeline> timelines = new LinkedHashMap<>();
  private final Map<String, List<Timeline>> rulesBySwitch = new HashMap<>();
  private final Map<Level, List<Timeline>> rulesByLevel = new HashMap<>();
  private final Map<String, List<Timeline>> askingAboutConnections = new HashMap<>();
  private final Set<Attachment> everPeering = new LinkedHashSet<>();
  private @Nullable WrittenRules written;
  private int version;

  public int version() {
    return version;
  }

  /** Makes the next version, valid or not, and returns the rules gained or lost by switch. */
  public Map<String, Integer> apply(Change asked) {
    if (written == null && asked.namesRange()) {
      written = new WrittenRules(latest());
    }
    Change change = written == null ? asked : written.apply(asked);
    version++;
    var growth = new HashMap<String, Integer>();
    for (Entry entry : change.replace() ? latest().toList() : change.delete()) {
      Timeline timeline = timelines.get(entry.identity());
      if (timeline != null) {
        set(timeline, null, growth);
      }
    }
    for (Entry entry : change.put()) {
      if (entry instanceof Attachment at && !at.peer().isEmpty()) {
        everPeering.add(at.identity());
      }
      set(timelines.computeIfAbsent(entry.identity(), this::newTimeline), entry, growth);
    }
    return growth;
  }

  /** Two rules of the latest version that share a block of ports, and treat it differently. */
  Optional<String> clashOfRanges() {
    return Optional.ofNullable(written).flatMap(WrittenRules::clash);
  }

  /** An attachment counts whatever its address is, which shows only in what it delivers. */
  public boolean has(Entry entry, int inVersion) {
    Entry held = at(entry, inVersion);
    return held instanceof Attachment || entry.equals(held);
  }

  /**
   * Whether the version needs the flow that a switch reports as this entry. An attachment has a
   * flow for each of its sources, or one for all if it names none.
   */
  public boolean needsFlow(Entry flow, int inVersion) {
    if (flow instanceof Attachment ingress && at(flow, inVersion) instanceof Attachment held) {
      return ingress.sources().isEmpty()
          ? held.sources().isEmpty()
          : held.sources().containsAll(ingress.sources());
    }
    return has(flow, inVersion);
  }

  /** The place at which that version takes the packets of a peer on a switch. */
  public Optional<Attachment> placeOfPeer(String peer, String switchId, int inVersion) {
    return everPeering.stream()
        .filter(place -> place.switchId().equals(switchId))
        .filter(
            place -> at(place, inVersion) instanceof Attachment held && held.peer().equals(peer))
        .findFirst();
  }

  /** The entry with that one's identity. */
  @Nullable Entry at(Entry entry, int inVersion) {
    Timeline timeline = timelines.get(entry.identity());
    return timeline == null ? null : timeline.at(inVersion);
  }

  /** The versions that have a rule on that switch which asks about a packet's connection. */
  public BitSet versionsTrackingOn(String switchId) {
    var tracking = new BitSet();
    for (Timeline timeline : askingAboutConnections.getOrDefault(switchId, List.of())) {
      IntStream.rangeClosed(1, version)
          .filter(each -> timeline.at(each) != null)
          .forEach(tracking::set);
    }
    return tracking;
  }

  public boolean everTracked() {
    return !askingAboutConnections.isEmpty();
  }

  public boolean everHad(Entry entry) {
    Timeline timeline = timelines.get(entry.identity());
    return timeline != null && timeline.everWas(entry);
  }

  public Stream<Entry> latest() {
    return timelines.values().stream().map(Timeline::latest).filter(Objects::nonNull);
  }

  /** Every rule that was ever on the switch. */
  List<Timeline> rulesOn(String switchId) {
    return rulesBySwitch.getOrDefault(switchId, List.of());
  }

  /** Every rule that ever had this one's switch and priority. */
  List<Timeline> peersOf(Rule rule) {
    return rulesByLevel.getOrDefault(new Level(rule.switchId(), rule.priority()), List.of());
  }

  private void set(Timeline timeline, @Nullable Entry entry, Map<String, Integer> growth) {
    int gained = (entry == null ? 0 : 1) - (timeline.latest() == null ? 0 : 1);
    if (timeline.identity() instanceof Rule rule) {
      growth.merge(rule.switchId(), gained, Integer::sum);
    }
    timeline.set(version, entry);
  }

  private Timeline newTimeline(Entry identity) {
    var timeline = new Timeline(identity);
    if (identity instanceof Rule rule) {
      rulesBySwitch.computeIfAbsent(rule.switchId(), _ -> new ArrayList<>()).add(timeline);
      if (rule.match().details().namesConnection()) {
        askingAboutConnections
            .computeIfAbsent(rule.switchId(), _ -> new ArrayList<>())
            .add(timeline);
      }
      var level = new Level(rule.switchId(), rule.priority());
      rulesByLevel.computeIfAbsent(level, _ -> new ArrayList<>()).add(timeline);
    }
    return timeline;
  }
}

package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BaseFlows;
import dev.hitless.agent.core.pipeline.EntryForm;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.pipeline.MacLearningFlows;
import dev.hitless.agent.core.pipeline.OpenerBit;
import dev.hitless.agent.core.pipeline.TrackerFixtures;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.Zones;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction.CommitCopy.Turning;
import dev.hitless.policy.Stamp;
import dev.hitless.protocol.Feature;
import java.util.ArrayList;
import java.util.List;

/** Which {@link EntryForm} a switch's slices are written in, and the fixtures that it needs. */
final class EntryForms {
  private final Zones zones;
  private boolean hasMarks = true;
  private boolean ignoresSctpPorts;
  private Turning fromLink = Turning.AT_ONCE;

  /**
   * It outlasts a restore to a lower level, since slices and cached flows may rely on the fixtures.
   */
  private boolean isRaised;

  EntryForms(Zones zones) {
    this.zones = zones;
  }

  void describe(Event.HasTracker tracker) {
    hasMarks = tracker.hasMarks();
    ignoresSctpPorts = tracker.ignoresSctpPorts();
    fromLink = tracker.isInKernel() ? Turning.AFTER_LOOKUP : Turning.AT_ONCE;
  }

  /** Returns what undoes it, should the switch refuse the fixtures. */
  Runnable follow(int level) {
    boolean before = isRaised;
    isRaised |= Feature.MARKED_CONNECTIONS.isOnAt(level);
    return () -> isRaised = before;
  }

  /** These are the fixtures that an agent has found, or remembers. */
  void recall(List<Flow> fixtures) {
    isRaised |=
        fixtures.contains(TrackerFixtures.LOOKING_UP)
            || fixtures.stream().anyMatch(OpenerBit::isReading);
  }

  boolean isCurrent() {
    return isRaised && hasMarks;
  }

  /** For the slice with that stamp, which takes the place of the one that is held. */
  EntryForm after(InstalledSlice held, Stamp stamp) {
    if (!isCurrent()) {
      return EntryForm.EARLIER;
    }
    boolean beginsSeries =
        stamp.version().equals(stamp.series()) && !stamp.equals(held.live().stamp());
    boolean named =
        held instanceof InstalledSlice.Intact intact
            && intact.placement().form() == EntryForm.NAMING_OPENERS;
    return beginsSeries || named ? EntryForm.NAMING_OPENERS : EntryForm.CURRENT;
  }

  /** Those of the earlier form come and go with the zones, as the release before expects. */
  List<Flow> trackerFixtures(Ipv6Fixtures ipv6) {
    if (isCurrent()) {
      return ipv6.withTwins(TrackerFixtures.current(ignoresSctpPorts, fromLink));
    }
    return zones.anyInUse() ? ipv6.withTwins(TrackerFixtures.earlier(ignoresSctpPorts)) : List.of();
  }

  /** Those fixtures, with these in place of any others. */
  List<Flow> addTo(List<Flow> fixtures, Ipv6Fixtures ipv6) {
    var all = new ArrayList<>(fixtures);
    all.removeIf(flow -> TrackerFixtures.isAt(flow) || OpenerBit.isReading(flow));
    all.remove(MacLearningFlows.ENDING_COPIES);
    all.addAll(trackerFixtures(ipv6));
    if (isCurrent()) {
      all.replaceAll(MacLearningFlows::sparingCopies);
      all.add(MacLearningFlows.ENDING_COPIES);
    }
    // A built-in switch from before IPv6 can't change single bits.
    if (isRaised && (hasMarks || ipv6 != Ipv6Fixtures.NONE)) {
      BaseFlows.linkPortsAmong(fixtures)
          .forEach(port -> all.addAll(ipv6.withTwins(List.of(OpenerBit.reading(port, hasMarks)))));
    }
    return all;
  }
}

package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BaseFlows;
import dev.hitless.agent.core.pipeline.EntryForm;
import dev.hitless.agent.core.pipeline.ErrorFixtures;
import dev.hitless.agent.core.pipeline.FragmentBan;
import dev.hitless.agent.core.pipeline.FragmentFlows;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.pipeline.MacLearningFlows;
import dev.hitless.agent.core.pipeline.OpenerBit;
import dev.hitless.agent.core.pipeline.TrackerFixtures;
import dev.hitless.agent.core.tables.Zones;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction.CommitCopy.Turning;
import dev.hitless.protocol.Feature;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Which {@link EntryForm} a switch's slices are written in, and the fixtures that it needs. */
final class EntryForms {
  private final Zones zones;
  private boolean hasMarks = true;
  private boolean ignoresSctpPorts;
  private Turning fromLink = Turning.AT_ONCE;

  /** This and the next are false only for old tables, and until the first survey. */
  private boolean isRaised;

  private boolean isRaisedForFragments;

  private boolean guesses = true;
  private boolean checksErrors;
  private boolean clearsOpenings;
  private boolean isInUserSpace;

  /** The last agent's bans stay until the store has been looked at. */
  private Set<FragmentBan> banned = Set.of();

  private boolean isStale;

  EntryForms(Zones zones) {
    this.zones = zones;
  }

  void describe(Event.HasTracker tracker) {
    hasMarks = tracker.hasMarks();
    isInUserSpace = tracker.isInUserSpace();
    ignoresSctpPorts = tracker.ignoresSctpPorts();
    fromLink = tracker.isInKernel() ? Turning.AFTER_LOOKUP : Turning.AT_ONCE;
  }

  /** Returns what undoes it, should the switch refuse the fixtures. */
  Runnable onSurvey(int level) {
    boolean before = isRaised;
    isRaised = true;
    boolean beforeForFragments = isRaisedForFragments;
    isRaisedForFragments = true;
    boolean guessed = guesses;
    guesses = !Feature.ONLY_KNOWN_OPENERS.isOnAt(level);
    boolean checked = checksErrors;
    checksErrors = Feature.OWN_ERRORS.isOnAt(level);
    boolean cleared = clearsOpenings;
    clearsOpenings = Feature.OPENINGS_ARE_REQUESTS.isOnAt(level);
    return () -> {
      clearsOpenings = cleared;
      checksErrors = checked;
      guesses = guessed;
      isRaised = before;
      isRaisedForFragments = beforeForFragments;
    };
  }

  /** These are the fixtures that an agent has found, or remembers. */
  void recall(List<Flow> fixtures) {
    isRaised |=
        fixtures.contains(TrackerFixtures.LOOKING_UP)
            || fixtures.stream().anyMatch(OpenerBit::isReading);
    isRaisedForFragments |=
        FragmentFlows.fixtures(List.of(), Ipv6Fixtures.NONE).stream().anyMatch(fixtures::contains);
    guesses &= !fixtures.contains(TrackerFixtures.VOUCHED_FOR);
    checksErrors |= fixtures.contains(ErrorFixtures.ENDING_VISITS);
    clearsOpenings |= fixtures.contains(TrackerFixtures.CLEARING_OPENINGS);
    banned = new LinkedHashSet<>(FragmentFlows.bannedBy(fixtures));
  }

  /** Whether the switch has the {@link FragmentFlows}, which then carry out the bans. */
  boolean passesFragments() {
    return isCurrent() && isRaisedForFragments && isInUserSpace;
  }

  void banFragments(Set<FragmentBan> bans) {
    isStale |= passesFragments() && !banned.equals(bans);
    banned = bans;
  }

  /** Whether the fixtures have changed since the last call. */
  boolean takeStale() {
    boolean was = isStale;
    isStale = false;
    return was;
  }

  boolean isCurrent() {
    return isRaised && hasMarks;
  }

  /** The form in which this switch's slices are written. */
  EntryForm latest() {
    if (!isCurrent()) {
      return EntryForm.EARLIER;
    }
    return passesFragments() ? EntryForm.PASSING_FRAGMENTS : EntryForm.NAMING_OPENERS;
  }

  /** Those of the earlier form come and go with the zones. */
  List<Flow> trackerFixtures(Ipv6Fixtures ipv6) {
    if (isCurrent()) {
      var flows = new ArrayList<>(TrackerFixtures.current(ignoresSctpPorts, fromLink, guesses));
      boolean isOpenVswitch = isInUserSpace || fromLink == Turning.AFTER_LOOKUP;
      flows.addAll(
          guesses ? TrackerFixtures.guessing() : TrackerFixtures.refusingToGuess(isOpenVswitch));
      if (clearsOpenings) {
        flows.addAll(TrackerFixtures.takingOpeningsForRequests(fromLink));
      }
      var all = new ArrayList<>(ipv6.withTwins(flows));
      if (isOpenVswitch && !guesses) {
        all.addAll(checksErrors ? ErrorFixtures.checking(ipv6) : ErrorFixtures.believing(ipv6));
      }
      return all;
    }
    return zones.anyInUse() ? ipv6.withTwins(TrackerFixtures.earlier(ignoresSctpPorts)) : List.of();
  }

  /** Those fixtures, with these in place of any others. */
  List<Flow> addTo(List<Flow> fixtures, Ipv6Fixtures ipv6) {
    var all = new ArrayList<>(fixtures);
    all.removeIf(
        flow ->
            TrackerFixtures.isAt(flow) || FragmentFlows.isAt(flow) || OpenerBit.isReading(flow));
    all.remove(MacLearningFlows.ENDING_COPIES);
    all.remove(ErrorFixtures.ENDING_VISITS);
    all.addAll(trackerFixtures(ipv6));
    if (isCurrent()) {
      all.replaceAll(MacLearningFlows::sparingCopies);
      all.add(MacLearningFlows.ENDING_COPIES);
    }
    if (passesFragments()) {
      all.addAll(FragmentFlows.fixtures(banned, ipv6));
    }
    // A built-in switch from before IPv6 can't change single bits.
    if (isRaised && (hasMarks || ipv6 != Ipv6Fixtures.NONE)) {
      BaseFlows.linkPortsAmong(fixtures)
          .forEach(port -> all.addAll(ipv6.withTwins(List.of(OpenerBit.reading(port, hasMarks)))));
    }
    return all;
  }
}

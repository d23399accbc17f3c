package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.pipeline.LinkFrames.NewestGuard;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.wire.agent.Guard;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Lets no packet enter at a switch that has been off, until a survey has brought the guards that
 * came meanwhile. Only a switch that was cut off before, or was away just for a moment, gives up
 * after a short wait, unless a controller or a neighbour's agent has told of a guard that this one
 * lacks.
 */
final class EntryHold {
  private static final int CHECKS_FOR_A_STREAM = 2;
  private static final int CHECKS_FOR_A_SURVEY = 6;

  private final Outbox outbox;
  private final CablingChecks cablingChecks;
  private final Supplier<List<Flow>> fixtures;
  private final Set<Integer> askedSinceCheck = new HashSet<>();
  private final SortedSet<Integer> owedAnswers = new TreeSet<>();

  /** The revision of a guard that others have and this switch lacks; 0 if none is known. */
  private long missingGuard;

  private boolean isOn;
  private boolean awaitsSurvey;
  private boolean mayGiveUp;
  private int checks;
  private boolean isStale;

  EntryHold(Outbox outbox, CablingChecks cablingChecks, Supplier<List<Flow>> fixtures) {
    this.outbox = outbox;
    this.cablingChecks = cablingChecks;
    this.fixtures = fixtures;
  }

  void begin(boolean isLimited) {
    isOn = true;
    awaitsSurvey = true;
    mayGiveUp = isLimited;
  }

  /** Whether only a survey can end the wait, also after the next reboot. */
  boolean needsSurvey() {
    return isOn && (!mayGiveUp || missingGuard != 0);
  }

  void end() {
    isOn = false;
    awaitsSurvey = false;
    missingGuard = 0;
  }

  void onCheck(boolean hasStream) {
    askedSinceCheck.clear();
    if (isOn
        && !needsSurvey()
        && ++checks >= (hasStream ? CHECKS_FOR_A_SURVEY : CHECKS_FOR_A_STREAM)) {
      isOn = false;
      isStale = true;
    }
  }

  /** The switch has lost its place while it was off, however late that is heard. */
  void onTurnedAway() {
    holdAgain();
  }

  void onFrame(PortFrame frame) {
    if (NewestGuard.isAskedFor(frame.bytes()) && cablingChecks.ports().contains(frame.port())) {
      owedAnswers.add(frame.port());
    }
    NewestGuard.in(frame.bytes())
        .filter(_ -> cablingChecks.isOpen(frame.port()))
        .ifPresent(told -> onGuard(told.revision()));
  }

  void onGuard(long revision) {
    if (awaitsSurvey && revision > newestKnownGuard()) {
      missingGuard = revision;
      holdAgain();
    }
  }

  /** Asks over each open link until a survey has come, and answers the neighbours that ask. */
  void speak() {
    var frames = new ArrayList<PortFrame>();
    if (awaitsSurvey && missingGuard == 0) {
      cablingChecks.ports().stream()
          .filter(cablingChecks::isOpen)
          .filter(askedSinceCheck::add)
          .forEach(port -> frames.add(new PortFrame(port, NewestGuard.request())));
    }
    if (!owedAnswers.isEmpty()) {
      byte[] answer = new NewestGuard(newestKnownGuard()).frame();
      owedAnswers.forEach(port -> frames.add(new PortFrame(port, answer)));
      owedAnswers.clear();
    }
    if (!frames.isEmpty()) {
      outbox.emit(new Effect.SendFrames(frames));
    }
  }

  private long newestKnownGuard() {
    return GuardEntries.read(fixtures.get()).stream()
        .mapToLong(Guard::getRevision)
        .reduce(missingGuard, Math::max);
  }

  private void holdAgain() {
    isStale |= awaitsSurvey && !isOn;
    isOn = awaitsSurvey;
  }

  /** Whether the caller must write the fixtures anew. */
  boolean takeStale() {
    boolean wasStale = isStale;
    isStale = false;
    return wasStale;
  }

  List<Flow> addTo(List<Flow> fixtures, Ipv6Fixtures ipv6) {
    return isOn ? GuardEntries.DENYING_ALL.addTo(fixtures, ipv6) : fixtures;
  }
}

package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.LinkFrames;
import dev.hitless.openflow.frame.PortFrame;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * A link that has failed may come back with a blank switch at its far end, whose carrier and BFD
 * return long before its routes. So routes avoid it until the far agent says that it has them.
 */
final class ReturningNeighbours {
  private final Outbox outbox;
  private Set<Integer> down = Set.of();
  private final SortedSet<Integer> awaited = new TreeSet<>();
  private final Set<Integer> askedSinceCheck = new HashSet<>();
  private final SortedSet<Integer> owedAnswers = new TreeSet<>();

  ReturningNeighbours(Outbox outbox) {
    this.outbox = outbox;
  }

  void follow(Set<Integer> nowDown) {
    down = nowDown;
    await(nowDown);
  }

  void await(Set<Integer> ports) {
    awaited.addAll(ports);
    askedSinceCheck.removeAll(ports);
  }

  /**
   * If all its links have failed, it was this switch that stood still, and none is better than
   * another.
   */
  Set<Integer> avoidedAmong(Set<Integer> links) {
    awaited.retainAll(links);
    return awaited.size() == links.size() ? Set.of() : Set.copyOf(awaited);
  }

  void onCheck() {
    askedSinceCheck.clear();
  }

  void onFrame(PortFrame frame) {
    if (LinkFrames.OfRoutes.QUESTION.isIn(frame.bytes())) {
      owedAnswers.add(frame.port());
    } else if (LinkFrames.OfRoutes.HAS_THEM.isIn(frame.bytes()) && !down.contains(frame.port())) {
      awaited.remove(frame.port());
    }
  }

  /** The questions that came while this switch was blank were lost. */
  void answerUnasked(Set<Integer> links) {
    owedAnswers.addAll(links);
  }

  /**
   * @param carriesOn whether this switch would pass on the frames that come in by a port
   */
  void speak(IntPredicate carriesOn) {
    var frames = new ArrayList<PortFrame>();
    for (int port : awaited) {
      if (!down.contains(port) && askedSinceCheck.add(port)) {
        frames.add(new PortFrame(port, LinkFrames.OfRoutes.QUESTION.frame()));
      }
    }
    for (int port : List.copyOf(owedAnswers)) {
      if (carriesOn.test(port)) {
        owedAnswers.remove(port);
        frames.add(new PortFrame(port, LinkFrames.OfRoutes.HAS_THEM.frame()));
      }
    }
    if (!frames.isEmpty()) {
      outbox.emit(new Effect.SendFrames(frames));
    }
  }
}

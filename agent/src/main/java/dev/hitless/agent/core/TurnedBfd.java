package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BfdEntries;
import dev.hitless.agent.core.pipeline.LinkFrames;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.protocol.Feature;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Makes BFD depend on the routes. Its settings outlast a restart and its packets pass no table, so
 * a session would come up on a blank switch and draw traffic. With {@link Feature#TURNED_BFD} each
 * packet is instead turned back by the {@link BfdEntries} of both ends, which a switch has only
 * with its routes. A session begins to send that way once the far agent has said that it has them.
 */
final class TurnedBfd {
  /** Sessions that are down send once a second, and take three packets to come up. */
  private static final int CHECKS_TO_COME_UP = 6;

  private final Outbox outbox;
  private final SortedSet<Integer> agreed = new TreeSet<>();
  private final SortedSet<Integer> owedAnswers = new TreeSet<>();
  private final Set<Integer> askedSinceCheck = new HashSet<>();
  private boolean isOn;
  private boolean isSurveyed;
  private boolean readdresses;
  private boolean hasRoutes;
  private int checksToComeUp;

  TurnedBfd(Outbox outbox) {
    this.outbox = outbox;
  }

  void recall(List<Flow> fixtures) {
    isOn = fixtures.stream().anyMatch(BfdEntries::includes);
    isSurveyed = false;
  }

  void adopt(SwitchSettings settings) {
    isOn = settings.turnsBfd();
    isSurveyed = true;
    readdresses = Feature.READDRESSED_BFD.isOnAt(settings.level());
    if (!isOn) {
      agreed.clear();
    }
  }

  void setHasRoutes(boolean now) {
    hasRoutes = now;
  }

  /** The switch has got the last of its routes. */
  void onRouted() {
    hasRoutes = true;
    checksToComeUp = isOn ? CHECKS_TO_COME_UP : 0;
  }

  /** Whether the tables are to have the entries. */
  boolean turns() {
    return isOn && hasRoutes;
  }

  boolean awaitsRoutes() {
    return isOn && !hasRoutes;
  }

  /** Whether sessions may be down only because this switch lacks routes, or did until just now. */
  boolean isWithheld() {
    return awaitsRoutes() || checksToComeUp > 0;
  }

  /** Of those links, the ones whose sessions are to send by way of the entries. */
  Set<Integer> turnedAmong(Set<Integer> links) {
    agreed.retainAll(links);
    return turns() ? agreed : Set.of();
  }

  /** Whether no session may, as when a restore has gone back to a fabric with no underlay. */
  boolean isOff() {
    return isSurveyed && !isOn;
  }

  /** The far agent must do the same, or the session would stay down. */
  boolean readdresses() {
    return readdresses;
  }

  void onCheck(boolean isAnySessionDown) {
    askedSinceCheck.clear();
    checksToComeUp = isAnySessionDown ? Math.max(0, checksToComeUp - 1) : 0;
  }

  void onFrame(PortFrame frame) {
    boolean asks = LinkFrames.OfRoutes.TURNS_BFD.isIn(frame.bytes());
    if (asks) {
      owedAnswers.add(frame.port());
    }
    if (asks || LinkFrames.OfRoutes.TURNS_BFD_TOO.isIn(frame.bytes())) {
      agreed.add(frame.port());
    }
  }

  /** The fixtures must be up to date. */
  void speak(Set<Integer> links) {
    if (!turns()) {
      return;
    }
    var frames = new ArrayList<PortFrame>();
    for (int port : links) {
      if (owedAnswers.remove(port)) {
        frames.add(new PortFrame(port, LinkFrames.OfRoutes.TURNS_BFD_TOO.frame()));
      } else if (!agreed.contains(port) && askedSinceCheck.add(port)) {
        frames.add(new PortFrame(port, LinkFrames.OfRoutes.TURNS_BFD.frame()));
      }
    }
    if (!frames.isEmpty()) {
      outbox.emit(new Effect.SendFrames(frames));
    }
  }
}

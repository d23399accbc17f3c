package dev.hitless.protocol;

import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.LinkFinding;
import dev.hitless.wire.api.LinkStatus.State;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** What an agent's report says against its links. */
public final class LinkFaults {
  /** Only the underlay avoids such a link. */
  public static final String ANSWERS_WITHOUT_BFD = "proven, but BFD hears nothing";

  private LinkFaults() {}

  /** By port, the gravest. A link that is up has none. */
  public static SortedMap<Integer, State> in(Cabling cabling) {
    SortedMap<Integer, State> faults = apartFromBfdIn(cabling);
    cabling
        .getBfdDownList()
        .forEach(port -> faults.merge(port, State.BFD_DOWN, LinkFaults::graver));
    return faults;
  }

  public static SortedMap<Integer, State> apartFromBfdIn(Cabling cabling) {
    var faults = new TreeMap<Integer, State>();
    BiConsumer<Integer, State> note =
        (port, state) -> faults.merge(port, state, LinkFaults::graver);
    for (LinkFinding link : cabling.getLinksList()) {
      if (link.getState() == LinkFinding.State.SILENT) {
        note.accept(link.getPort(), State.SILENT);
      } else if (link.getState() == LinkFinding.State.WRONG) {
        note.accept(link.getPort(), State.MISWIRED);
      }
    }
    cabling.getUnprovenList().forEach(port -> note.accept(port, State.UNPROVEN));
    cabling.getNoCarrierList().forEach(port -> note.accept(port, State.NO_CARRIER));
    return faults;
  }

  public static State graver(State one, State other) {
    return one.getNumber() > other.getNumber() ? one : other;
  }

  public static boolean isDown(State state) {
    return state != State.UP && state != State.UNKNOWN;
  }

  /**
   * A link that is closed or has no carrier is cut. One that only went quiet may lead to a paused
   * switch.
   */
  public static boolean mayBeAStall(State state) {
    return state == State.BFD_DOWN || state == State.SILENT;
  }

  /** As it follows "is". */
  public static String describe(State state) {
    return switch (state) {
      case UP -> "up";
      case SILENT -> "silent";
      case UNPROVEN -> "closed: unproven";
      case BFD_DOWN -> "down: BFD hears nothing";
      case MISWIRED -> "closed: miswired";
      case DISTRUSTED -> "closed: distrusted";
      case AWAITS_AGENT -> "closed: awaits a silent agent";
      case NO_CARRIER -> "down: no carrier";
      case UNKNOWN, UNRECOGNIZED -> "unknown";
    };
  }
}

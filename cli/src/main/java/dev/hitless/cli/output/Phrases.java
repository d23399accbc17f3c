package dev.hitless.cli.output;

import com.google.protobuf.Timestamp;
import dev.hitless.wire.api.CommitStatus;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The phrases that several commands print. */
public final class Phrases {
  private static final int MAX_NAMES = 5;
  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");
  private static final Pattern TERMINAL_CONTROL = Pattern.compile("(?![\\n\\t]|\\r\\n)\\p{Cc}");

  private static final String ONLY_PENDING_EDGES_LAG =
      " Only the packets that enter there may still get an older version.";

  private Phrases() {}

  /** A comment is anybody's text, and must not be able to drive the reader's terminal. */
  public static String printable(String text) {
    return text.isEmpty() ? "-" : CONTROL.matcher(text).replaceAll(" ");
  }

  /** Keeps lines and tabs, and spells out what else a terminal would obey. JSON stays the same. */
  public static String escaped(String text) {
    return TERMINAL_CONTROL
        .matcher(text)
        .replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
  }

  public static String count(long number, String noun) {
    String ending = number == 1 ? "" : noun.endsWith("ch") ? "es" : "s";
    return String.format(Locale.ROOT, "%,d %s%s", number, noun, ending);
  }

  public static String some(List<String> names) {
    return names.size() <= MAX_NAMES
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, MAX_NAMES))
            + " and "
            + (names.size() - MAX_NAMES)
            + " more";
  }

  public static String percent(long used, long capacity) {
    return 100 * used / Math.max(1, capacity) + "%";
  }

  /** All that the fabric says of a switch or a link, which may be dead either way. */
  public static String draining(boolean draining) {
    return draining ? "draining" : "not-draining";
  }

  public static String time(Timestamp time) {
    return Instant.ofEpochSecond(time.getSeconds()).toString();
  }

  /** As in "3 of 5 edges; waiting for leaf-1, leaf-2". */
  public static String tally(int total, String noun, List<String> pending) {
    return (total - pending.size())
        + " of "
        + count(total, noun)
        + (pending.isEmpty() ? "" : "; waiting for " + some(pending));
  }

  public static String standing(CommitStatus status) {
    String subject = status.getTenant() + ": version " + status.getVersion();
    return switch (status.getState()) {
      case IN_FORCE, COLLECTED ->
          status.hasReplacedBy()
              ? subject
                  + " took effect, and the later version "
                  + status.getReplacedBy()
                  + " is in force."
              : subject + " is in force.";
      default ->
          subject
              + " is committed, and in force at "
              + tally(status.getEdgeCount(), "edge", status.getPendingSwitchesList())
              + "."
              + (status.getInForceElsewhere() ? ONLY_PENDING_EDGES_LAG : "")
              + (status.getIsolatedSwitchesCount() == 0
                  ? ""
                  : " Isolated, so that no packet leaves there: "
                      + some(status.getIsolatedSwitchesList())
                      + ".");
    };
  }
}

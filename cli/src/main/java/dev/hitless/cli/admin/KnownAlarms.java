package dev.hitless.cli.admin;

import dev.hitless.wire.api.ClusterStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells new alarms from those that were there when an upgrade began. It goes by their words, which
 * are all that a controller sends of them.
 */
final class KnownAlarms {
  /** One alarm for many subjects. What follows their number only gives examples. */
  private static final Pattern SUMMARY =
      Pattern.compile("([a-z ]*?)(\\d{1,9}) (more \\w+ are \\w+|of the switches since)");

  /** An agent that is turned away calls from another port each time. */
  private static final Pattern SOURCE_PORT = Pattern.compile(":\\d+ with certificate \\S+");

  /**
   * A notice of a certificate's end says nothing against the next restart, which may be its cure.
   */
  private static final Pattern NOTICE =
      Pattern.compile("the certificates? of .* expires? (at|within) ");

  private record Alarm(String subject, int count) {
    static Alarm of(String text) {
      Matcher summary = SUMMARY.matcher(text);
      return summary.lookingAt()
          ? new Alarm(summary.group(1) + summary.group(3), Integer.parseInt(summary.group(2)))
          : new Alarm(SOURCE_PORT.matcher(text).replaceAll(""), 1);
    }

    boolean covers(Alarm later) {
      return subject.equals(later.subject) && count >= later.count;
    }
  }

  private final List<String> atStart;

  /** Each controller has alarms of its own, and those of its first answer may be old. */
  private final Map<String, List<Alarm>> byController = new HashMap<>();

  KnownAlarms(List<ClusterStatus> answers) {
    atStart = answers.stream().flatMap(each -> each.getAlarmsList().stream()).toList();
    answers.forEach(this::knownTo);
  }

  List<String> newIn(List<ClusterStatus> answers) {
    return answers.stream().flatMap(each -> newIn(each).stream()).distinct().toList();
  }

  private List<String> newIn(ClusterStatus now) {
    List<Alarm> known = knownTo(now);
    return now.getAlarmsList().stream()
        .filter(text -> !NOTICE.matcher(text).lookingAt())
        .filter(text -> known.stream().noneMatch(old -> old.covers(Alarm.of(text))))
        .toList();
  }

  private List<Alarm> knownTo(ClusterStatus answer) {
    return byController.computeIfAbsent(
        answer.getAnsweredBy(),
        _ ->
            Stream.concat(atStart.stream(), answer.getAlarmsList().stream())
                .map(Alarm::of)
                .toList());
  }
}

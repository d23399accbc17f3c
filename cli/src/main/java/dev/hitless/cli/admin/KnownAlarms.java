package dev.hitless.cli.admin;

import dev.hitless.wire.api.ClusterStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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

  /** A tenant's machine that is off. They come and go all the time, and their alarms come last. */
  private static final Pattern MISSING_INTERFACE =
      Pattern.compile("(\\S+) port \\d+ is closed: the switch has no free interface");

  /** Of these only the first few are named, and one more alarm counts the rest. */
  private enum Series {
    PORTS("\\S+ port \\d+ (is|has only) ", "more ports are missing"),
    DEAD_LINKS("the link between ", "more links are down"),
    WRONG_LINKS("\\S+( port \\d+)? leads to |nothing answers between ", "more links are wrong");

    private final Pattern named;
    private final String rest;

    Series(String named, String rest) {
      this.named = Pattern.compile(named);
      this.rest = rest;
    }

    boolean names(String text) {
      return named.matcher(text).lookingAt();
    }

    int unnamedIn(ClusterStatus answer) {
      return answer.getAlarmsList().stream()
          .map(Alarm::of)
          .filter(alarm -> alarm.subject().equals(rest))
          .mapToInt(Alarm::count)
          .sum();
    }

    long totalIn(ClusterStatus answer) {
      return unnamedIn(answer) + answer.getAlarmsList().stream().filter(this::names).count();
    }

    /** Whether one that is named now may only have moved up from among those that were counted. */
    boolean mayHaveMovedUp(ClusterStatus before, ClusterStatus now) {
      return unnamedIn(before) > 0 && totalIn(now) <= totalIn(before);
    }
  }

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

  private final List<ClusterStatus> atStart;

  /** Each controller has alarms of its own, and those of its first answer may be old. */
  private final Map<String, List<ClusterStatus>> byController = new HashMap<>();

  KnownAlarms(List<ClusterStatus> answers) {
    atStart = List.copyOf(answers);
    answers.forEach(this::knownTo);
  }

  List<String> newIn(List<ClusterStatus> answers) {
    return answers.stream()
        .flatMap(now -> unknownTo(knownTo(now), now).filter(text -> !isNotice(text, now)))
        .distinct()
        .toList();
  }

  /** The interfaces that have gone missing on those switches, while their agents restarted. */
  static List<String> interfacesLost(
      List<ClusterStatus> before, List<ClusterStatus> now, List<String> switches) {
    return now.stream()
        .flatMap(each -> unknownTo(before, each))
        .filter(
            text -> {
              Matcher missing = MISSING_INTERFACE.matcher(text);
              return missing.lookingAt() && switches.contains(missing.group(1));
            })
        .distinct()
        .toList();
  }

  private static boolean isNotice(String text, ClusterStatus now) {
    Predicate<String> isOfAnInterface = each -> MISSING_INTERFACE.matcher(each).lookingAt();
    return NOTICE.matcher(text).lookingAt()
        || isOfAnInterface.test(text)
        || (Alarm.of(text).subject().equals(Series.PORTS.rest)
            && now.getAlarmsList().stream().anyMatch(isOfAnInterface));
  }

  private static Stream<String> unknownTo(List<ClusterStatus> known, ClusterStatus now) {
    return now.getAlarmsList().stream()
        .filter(text -> known.stream().noneMatch(before -> explains(before, text, now)));
  }

  private static boolean explains(ClusterStatus before, String text, ClusterStatus now) {
    Alarm alarm = Alarm.of(text);
    return before.getAlarmsList().stream().anyMatch(old -> Alarm.of(old).covers(alarm))
        || Stream.of(Series.values())
            .anyMatch(series -> series.names(text) && series.mayHaveMovedUp(before, now));
  }

  private List<ClusterStatus> knownTo(ClusterStatus answer) {
    return byController.computeIfAbsent(
        answer.getAnsweredBy(), _ -> Stream.concat(atStart.stream(), Stream.of(answer)).toList());
  }
}

package dev.hitless.cli.adopt;

import com.google.common.base.Splitter;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.SwitchId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a switch says that it sends to hitless.
 *
 * @param wrongFlows how many steering flows are missing, altered or left over
 * @param neighbours as of its preparation; empty if it is not prepared, or was by 0.3.0
 * @param ports those of the old bridge; empty if its script is of a release that doesn't say
 */
record Steering(
    boolean isPrepared,
    boolean isComplete,
    int wrongFlows,
    Map<Place, Steered> places,
    Optional<List<SwitchId>> neighbours,
    Optional<List<Integer>> ports) {
  private static final Pattern PLACE =
      Pattern.compile(
          "(?m)^at-(\\d{1,5})-(\\d{1,4}) ([a-z0-9-]+)\\.(moved|finished|completed|returning|moved-again)$");
  private static final Pattern NEIGHBOURS = Pattern.compile("(?m)^neighbours (\\.[a-z0-9.-]*)$");
  private static final Pattern NUMBER = Pattern.compile("\\d{1,5}");
  private static final Pattern WRONG = Pattern.compile("(?m)^wrong (\\d{1,9})$");

  record Place(int port, int vlan) {
    static Place of(Attachment attachment) {
      return new Place(attachment.port(), attachment.vlan());
    }
  }

  record Steered(String tenant, Stage stage) {}

  static Steering read(String report) {
    var places = new LinkedHashMap<Place, Steered>();
    Set<String> lines = Set.copyOf(report.lines().toList());
    for (Matcher line = PLACE.matcher(report); line.find(); ) {
      Stage stored = Stage.valueOf(line.group(4).toUpperCase(Locale.ROOT).replace('-', '_'));
      boolean hasIpv6 =
          lines.contains("ipv6-%s-%s %s".formatted(line.group(1), line.group(2), line.group(3)));
      places.put(
          new Place(Integer.parseInt(line.group(1)), Integer.parseInt(line.group(2))),
          new Steered(
              line.group(3), stored == Stage.FINISHED && hasIpv6 ? Stage.COMPLETED : stored));
    }
    Matcher wrong = WRONG.matcher(report);
    boolean isPrepared = wrong.find();
    Optional<String> ports = lines.stream().filter(line -> line.startsWith("ports .")).findAny();
    return new Steering(
        isPrepared,
        lines.contains("complete true"),
        isPrepared ? Integer.parseInt(wrong.group(1)) : 0,
        places,
        NEIGHBOURS
            .matcher(report)
            .results()
            .findFirst()
            .map(
                line ->
                    Splitter.on('.')
                        .omitEmptyStrings()
                        .splitToStream(line.group(1))
                        .map(SwitchId::new)
                        .toList()),
        ports.map(
            line ->
                NUMBER
                    .matcher(line)
                    .results()
                    .map(port -> Integer.valueOf(port.group()))
                    .toList()));
  }

  static String request(Map<Place, Steered> changes) {
    return request("steer", changes);
  }

  /** Also tells the switch as which stage to store {@link Stage#COMPLETED} from now on. */
  static String request(Map<Place, Steered> changes, Stage completedAs) {
    return request("steer " + completedAs.word(), changes);
  }

  private static String request(String firstLine, Map<Place, Steered> changes) {
    var text = new StringJoiner("\n").add(firstLine);
    changes.forEach(
        (at, to) ->
            text.add(at.port() + " " + at.vlan() + " " + to.tenant() + " " + to.stage().word()));
    return text.toString();
  }

  boolean steersAny() {
    return isComplete || !places.isEmpty();
  }

  Stage stageOf(Place place) {
    Steered steered = places.get(place);
    return steered == null ? Stage.OLD : steered.stage();
  }
}

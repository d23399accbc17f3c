package dev.hitless.network.adopt;

import dev.hitless.policy.InvalidPolicyException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One switch's flows and groups, as {@code ovs-ofctl dump-flows} and {@code dump-groups} print
 * them, and the settings of its ports.
 */
public final class FlowDump {
  private static final String ACTIONS = "actions=";

  /** Marks the flows that {@code hitless-steer} has added. */
  private static final String STEERING_COOKIE = "cookie=0x6869";

  private static final Pattern STEERING = Pattern.compile(STEERING_COOKIE + "\\p{XDigit}{12}");
  private static final Pattern COLOUR = Pattern.compile("\u001b\\[[0-9;]*[mK]");
  private static final Pattern HEADING =
      Pattern.compile("(nxst|ofpst)_(flow|group_desc) reply[^:]*:( flags=\\S*)?");
  private static final Pattern PROMPT =
      Pattern.compile(
          "ovs-ofctl .{0,200}dump-(flows|groups)|^\\[?[\\w.-]+@[\\w.-]+[: ]\\S*$|^\\$$");
  private static final Pattern GROUP = Pattern.compile("group_id=(\\w+), ?type=(\\w+)");

  private final String file;
  private final Map<Integer, OldTable> tables = new HashMap<>();
  private final Map<Long, List<List<OldAction>>> groups = new HashMap<>();
  private final PortSettings ports = new PortSettings();
  private boolean hasExpiringFlows;

  private FlowDump(String file) {
    this.file = file;
  }

  /**
   * Passes over headings, comments, colours and the command that made the dump.
   *
   * @throws InvalidPolicyException naming the first line that is none of those, and no flow or
   *     group
   */
  public static FlowDump read(String file, String text) {
    var dump = new FlowDump(file);
    var sharedActions = new HashMap<String, List<OldAction>>();
    String lastHeading = "";
    int number = 0;
    for (Iterator<String> lines = text.lines().iterator(); lines.hasNext(); ) {
      number++;
      String whole = lines.next();
      dump.ports.read(whole);
      String line = withoutDecoration(whole);
      String lower = line.toLowerCase(Locale.ROOT);
      try {
        if (lower.contains(STEERING_COOKIE) && STEERING.matcher(lower).find()) {
          continue;
        } else if (lower.startsWith("group_id=")) {
          dump.addGroup(lower);
        } else if (lower.contains(ACTIONS)) {
          int at = lower.indexOf(ACTIONS);
          List<OldAction> actions =
              sharedActions.computeIfAbsent(
                  lower.substring(at + ACTIONS.length()), ActionText::read);
          dump.add(new MatchText(lower.substring(0, at)).toFlow(file, number, line, actions));
        } else if (HEADING.matcher(lower).matches()) {
          lastHeading = lower;
        } else if (!line.isEmpty() && !PROMPT.matcher(lower).find()) {
          throw new InvalidPolicyException(
              "\"%.60s\" is not a flow, since it has no actions=. If the line was wrapped or cut, save the dump again"
                  .formatted(line));
        }
      } catch (InvalidPolicyException e) {
        throw new InvalidPolicyException("%s:%d: %s".formatted(file, number, e.reason()));
      }
    }
    if (lastHeading.contains("[more]")) {
      throw new InvalidPolicyException(
          "%s:%d: the dump ends before its last part. Save it again".formatted(file, number));
    }
    return dump;
  }

  private static String withoutDecoration(String line) {
    String plain = line.indexOf('\u001b') < 0 ? line : COLOUR.matcher(line).replaceAll("");
    int comment = plain.indexOf('#');
    return (comment < 0 ? plain : plain.substring(0, comment)).replace('\u00a0', ' ').strip();
  }

  private void add(OldFlow flow) {
    tables.computeIfAbsent(flow.table(), _ -> new OldTable()).add(flow);
    hasExpiringFlows |= flow.expires();
  }

  private void addGroup(String line) {
    Matcher group = GROUP.matcher(line);
    if (!group.lookingAt()) {
      throw new InvalidPolicyException("a group begins with its group_id and its type");
    }
    List<List<OldAction>> buckets =
        Stream.of(line.split("bucket=", -1))
            .skip(1)
            .map(
                bucket ->
                    bucket.contains(ACTIONS)
                        ? bucket.substring(bucket.indexOf(ACTIONS) + ACTIONS.length())
                        : bucket)
            .map(ActionText::read)
            .toList();
    if (group.group(2).equals("all") && buckets.size() > 1) {
      buckets = List.of(List.of(new OldAction.Copies(buckets)));
    }
    groups.put(
        ValueText.number(group.group(1), Integer.SIZE),
        buckets.isEmpty() ? List.of(List.of()) : buckets);
  }

  String file() {
    return file;
  }

  PortSettings ports() {
    return ports;
  }

  Stream<OldFlow> flows() {
    return tables.values().stream().flatMap(OldTable::flows);
  }

  /** Highest priority first. All that match some packet with that header are among them. */
  List<OldFlow> candidates(int table, Header header) {
    OldTable flows = tables.get(table);
    return flows == null ? List.of() : flows.candidates(header);
  }

  /** A packet takes any one of them. */
  List<List<OldAction>> buckets(long group) {
    List<List<OldAction>> buckets = groups.get(group);
    return buckets != null
        ? buckets
        : List.of(
            List.of(
                new OldAction.Unsupported(
                    "uses group %d, which the dump lacks. Add what ovs-ofctl dump-groups prints"
                        .formatted(group))));
  }

  /** Before OpenFlow 1.3 a miss goes to the controller, and a dump doesn't say which is spoken. */
  boolean mayAskControllerOnAMiss() {
    return hasExpiringFlows || tables.isEmpty();
  }
}

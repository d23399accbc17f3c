package dev.hitless.lab.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Something that is done to a running lab. */
public sealed interface Fault {
  /** Which controllers a fault hits, decided when it begins. */
  enum Target {
    LEADER,
    FOLLOWER,
    /** All controllers of the site that has the leader. */
    LEADER_SITE,
    /** All controllers of another site. */
    FOLLOWER_SITE,
    ALL
  }

  /** What a killed controller comes back with. */
  enum Disk {
    KEPT,
    EMPTY,
    OLD
  }

  /** A fault that names switches. */
  sealed interface OnSwitches extends Fault {
    List<String> switches();
  }

  /** A fault that kills controllers, and starts them again. */
  sealed interface Kill extends Fault {
    Target target();
  }

  /** A fault that freezes switches. Their agents run on. */
  sealed interface Freeze extends OnSwitches {
    Duration length();
  }

  /** A fault that leaves a controller running and in reach of some, so it is never absent. */
  sealed interface Partial extends Fault {}

  record KillController(Target target, Duration length, Disk disk) implements Kill {}

  record PowerLoss(Target target, Duration length) implements Kill {}

  record PauseController(Target target, Duration length) implements Fault {}

  record IsolateController(Target target, Duration length) implements Fault {}

  record SlowDisk(Target target, Duration length, Duration delay) implements Partial {}

  record CutBetween(Target target, Target other, Duration length) implements Partial {
    public CutBetween {
      if (target == Target.LEADER_SITE || target == Target.FOLLOWER_SITE) {
        throw new IllegalArgumentException("to cut off a site, use isolateController");
      }
      if (other != Target.FOLLOWER && (other != Target.LEADER || target == Target.LEADER)) {
        throw new IllegalArgumentException("other must be one controller that isn't the target");
      }
    }
  }

  /** A {@code cutBetween} that names switches. */
  record CutFromSwitches(Target target, List<String> switches, Duration length)
      implements Partial, OnSwitches {
    @Override
    public String name() {
      return "cutBetween";
    }
  }

  /** A fault that names hubs. It excuses nothing. */
  sealed interface OnHubs extends Fault {
    List<String> hubs();
  }

  /** Whom a hub is cut off from. */
  enum Side {
    AGENTS,
    CONTROLLERS,
    BOTH
  }

  record KillHubs(List<String> hubs, Duration length) implements OnHubs {}

  record PauseHubs(List<String> hubs, Duration length) implements OnHubs {}

  record CutHubs(List<String> hubs, Side side, Duration length) implements OnHubs {}

  record UpgradeHubs() implements Fault {}

  /** What a hall's agents dial. */
  enum Dialled {
    HUBS,
    CONTROLLERS
  }

  record MoveHall(String hall, Dialled to) implements Fault {}

  record UpgradeControllers() implements Fault {}

  /** The last step of an upgrade. It excuses nothing. */
  record RaiseLevel() implements Fault {}

  record KillAgents(List<String> switches, Duration length) implements OnSwitches {}

  record UpgradeAgents(int batch) implements Fault {}

  record CutControl(List<String> switches, Duration length) implements OnSwitches {}

  /**
   * @param isPlanned whether the switches are isolated first
   */
  record RebootSwitches(List<String> switches, Duration length, boolean isPlanned)
      implements OnSwitches {}

  record CutLink(String switchId, int port, Duration length) implements Fault {}

  record PauseSwitches(List<String> switches, Duration length) implements Freeze {}

  record HangSwitches(List<String> switches, Duration length) implements Freeze {}

  record SlowControl(List<String> switches, Duration length, Duration delay)
      implements OnSwitches {}

  record CorruptTables(List<String> switches, int rules) implements OnSwitches {}

  /** The fault's name in a workload: its {@code "do"}. */
  default String name() {
    String type = getClass().getSimpleName();
    return Character.toLowerCase(type.charAt(0)) + type.substring(1);
  }

  /** Reads one line of {@code faults.jsonl}. */
  static Fault parse(JsonNode line) {
    return switch (line.required("do").asText()) {
      case "killController" ->
          new KillController(
              target(line), length(line), choice(Disk.class, line.path("disk").asText("kept")));
      case "powerLoss" -> new PowerLoss(target(line), length(line));
      case "pauseController" -> new PauseController(target(line), length(line));
      case "isolateController" -> new IsolateController(target(line), length(line));
      case "slowDisk" -> new SlowDisk(target(line), length(line), delay(line));
      case "cutBetween" -> cutBetween(line);
      case "upgradeControllers" -> new UpgradeControllers();
      case "killHubs" -> new KillHubs(names(line, "hubs"), length(line));
      case "pauseHubs" -> new PauseHubs(names(line, "hubs"), length(line));
      case "cutHubs" ->
          new CutHubs(
              names(line, "hubs"),
              choice(Side.class, line.path("side").asText("both")),
              length(line));
      case "upgradeHubs" -> new UpgradeHubs();
      case "moveHall" ->
          new MoveHall(
              line.required("hall").asText(), choice(Dialled.class, line.required("to").asText()));
      case "raiseLevel" -> new RaiseLevel();
      case "killAgents" -> new KillAgents(switches(line), length(line));
      case "upgradeAgents" -> new UpgradeAgents(number(line, "batch", 1));
      case "cutControl" -> new CutControl(switches(line), length(line));
      case "rebootSwitches" ->
          new RebootSwitches(switches(line), length(line), line.path("planned").asBoolean());
      case "cutLink" ->
          new CutLink(line.required("switch").asText(), number(line, "port", 1), length(line));
      case "pauseSwitches" -> new PauseSwitches(switches(line), length(line));
      case "hangSwitches" -> new HangSwitches(switches(line), length(line));
      case "slowControl" -> new SlowControl(switches(line), length(line), delay(line));
      case "corruptTables" -> new CorruptTables(switches(line), number(line, "rules", 0));
      default -> throw new IllegalArgumentException("there is no fault " + line.get("do"));
    };
  }

  private static Fault cutBetween(JsonNode line) {
    if (line.hasNonNull("other") == line.hasNonNull("switches")) {
      throw new IllegalArgumentException("cutBetween takes either other or switches");
    }
    return line.hasNonNull("other")
        ? new CutBetween(
            target(line), choice(Target.class, line.get("other").asText()), length(line))
        : new CutFromSwitches(target(line), switches(line), length(line));
  }

  private static Duration delay(JsonNode line) {
    return Duration.ofMillis(number(line, "delayMs", 0));
  }

  private static Target target(JsonNode line) {
    return choice(Target.class, line.required("target").asText());
  }

  private static Duration length(JsonNode line) {
    return Duration.ofMillis(number(line, "forMs", 0));
  }

  private static List<String> switches(JsonNode line) {
    return names(line, "switches");
  }

  private static List<String> names(JsonNode line, String field) {
    if (!line.required(field).isArray()) {
      throw new IllegalArgumentException(field + " must be a list of ids");
    }
    return line.get(field).valueStream().map(JsonNode::asText).distinct().toList();
  }

  private static int number(JsonNode line, String field, int least) {
    int number = line.required(field).asInt(-1);
    if (number < least) {
      throw new IllegalArgumentException(field + " must be a number, " + least + " or more");
    }
    return number;
  }

  private static <E extends Enum<E>> E choice(Class<E> type, String word) {
    List<E> choices = List.of(type.getEnumConstants());
    return choices.stream()
        .filter(choice -> choice.name().equalsIgnoreCase(word))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    word + " is none of " + choices.toString().toLowerCase(Locale.ROOT)));
  }
}

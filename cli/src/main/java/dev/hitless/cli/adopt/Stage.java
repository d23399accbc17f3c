package dev.hitless.cli.adopt;

import java.util.Collection;
import java.util.EnumMap;
import java.util.Locale;
import java.util.StringJoiner;

/** Which of an attachment's packets go to hitless. {@code hitless-steer} has the flows of each. */
enum Stage {
  /** None. */
  OLD,
  /** Unicast IPv4. Hosts still learn each other's own addresses, so they can go back at once. */
  MOVED,
  /** All IPv4, and ARP requests. Hosts learn the address of hitless. */
  FINISHED,
  /** As when finished, and IPv6 too, which has gone to hitless since the adoption was complete. */
  COMPLETED,
  /** Only those that a host still sends to the address of hitless. */
  RETURNING,
  /** As when moved, but hosts may have the address of hitless. */
  MOVED_AGAIN;

  /** The stage in which no packet is lost, if that one is asked for. */
  Stage towards(Stage goal) {
    return switch (goal) {
      case MOVED -> this == OLD ? MOVED : this == RETURNING ? MOVED_AGAIN : this;
      case RETURNING -> this == OLD || this == MOVED ? OLD : RETURNING;
      case FINISHED -> this == COMPLETED ? this : FINISHED;
      case OLD, COMPLETED, MOVED_AGAIN -> goal;
    };
  }

  boolean isWithHitless() {
    return this != OLD && this != RETURNING;
  }

  /** Whether hitless answers its ARP. */
  boolean isFinished() {
    return this == FINISHED || this == COMPLETED;
  }

  /** The stage that undoes a step from that one to this. Hosts may have learnt addresses since. */
  Stage backTo(Stage former) {
    return towards(former.isFinished() ? former : former.isWithHitless() ? MOVED : RETURNING);
  }

  private Stage asShown() {
    return this == MOVED_AGAIN ? MOVED : this == COMPLETED ? FINISHED : this;
  }

  String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** One word if they are alike, and otherwise such as "2 old, 3 moved". */
  static String summary(Collection<Stage> stages) {
    var counts = new EnumMap<Stage, Integer>(Stage.class);
    stages.forEach(stage -> counts.merge(stage.asShown(), 1, Integer::sum));
    var text = new StringJoiner(", ").setEmptyValue("unattached");
    counts.forEach(
        (stage, count) -> text.add((counts.size() == 1 ? "" : count + " ") + stage.word()));
    return text.toString();
  }
}

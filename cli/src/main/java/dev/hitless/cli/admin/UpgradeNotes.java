package dev.hitless.cli.admin;

import dev.hitless.cli.admin.ClusterSnapshot.Node;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What an upgrade leaves with the controllers for the next run. To them it is a list of numbers, so
 * those that are yet to be upgraded keep it whole too.
 *
 * <p>A node that is due is noted by its start id, which is another once it has restarted.
 */
final class UpgradeNotes {
  private final Set<Integer> numbers;

  UpgradeNotes(Collection<Integer> numbers) {
    this.numbers = new LinkedHashSet<>(numbers);
  }

  List<Integer> numbers() {
    return List.copyOf(numbers);
  }

  void addDue(Node node) {
    numbers.remove(unheard(node.name()));
    numbers.add(node.startId());
  }

  /** It is due, whatever its start id turns out to be. */
  void addDueByName(Node node) {
    numbers.remove(node.startId());
    numbers.add(unheard(node.name()));
  }

  boolean isDue(Node node) {
    return (node.startId() != 0 && numbers.contains(node.startId()))
        || numbers.contains(unheard(node.name()));
  }

  void beginRestart(String controller) {
    numbers.remove(unheard(controller));
    numbers.add(restarting(controller));
  }

  void endRestart(String controller) {
    numbers.remove(restarting(controller));
  }

  boolean isRestarting(String controller) {
    return numbers.contains(restarting(controller));
  }

  void keepOnlyRestartsOf(List<Node> controllers) {
    numbers.retainAll(controllers.stream().map(node -> restarting(node.name())).toList());
  }

  private static int unheard(String name) {
    return ("unheard " + name).hashCode();
  }

  private static int restarting(String name) {
    return ("restarting " + name).hashCode();
  }
}

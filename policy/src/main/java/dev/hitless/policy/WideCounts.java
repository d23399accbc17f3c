package dev.hitless.policy;

import java.util.HashSet;
import java.util.Set;

/**
 * What only a look at each of a slice's extensions would tell.
 *
 * @param rangedPriorities all at which some rule has a range, and perhaps more
 */
record WideCounts(
    long wideFlows,
    int attachmentFlows,
    long ipv6Rules,
    long connectionRules,
    Set<Integer> rangedPriorities) {
  static final WideCounts NONE = new WideCounts(0, 0, 0, 0, Set.of());

  WideCounts replacing(WideCounts less, WideCounts more) {
    Set<Integer> priorities = rangedPriorities;
    if (!priorities.containsAll(more.rangedPriorities)) {
      priorities = new HashSet<>(priorities);
      priorities.addAll(more.rangedPriorities);
    }
    return new WideCounts(
        wideFlows - less.wideFlows + more.wideFlows,
        attachmentFlows - less.attachmentFlows + more.attachmentFlows,
        ipv6Rules - less.ipv6Rules + more.ipv6Rules,
        connectionRules - less.connectionRules + more.connectionRules,
        priorities);
  }
}

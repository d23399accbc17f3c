package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.policy.Change;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The policy that is being compiled. It refuses a file that takes too much work or memory. */
final class Entries {
  private final Change.Builder policy = new Change.Builder();
  private final Set<Map.Entry<SwitchId, Rule>> shared = new HashSet<>();
  private final Effort effort;

  Entries(Effort effort) {
    this.effort = effort;
  }

  void put(SwitchId on, Entry entry) {
    effort.spend(Effort.PER_ITEM);
    policy.put(on, entry);
  }

  /** For a rule that many paths share, and that is the same whichever of them puts it. */
  void putOnce(SwitchId on, Rule rule) {
    if (shared.add(Map.entry(on, rule))) {
      put(on, rule);
    }
  }

  Change asWholePolicy() {
    return policy.build(true);
  }
}

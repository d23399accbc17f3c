package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.policy.Change;
import dev.hitless.policy.Entry;
import dev.hitless.policy.SwitchId;

/** The policy that is being compiled. It refuses a file that takes too much work or memory. */
final class Entries {
  private final Change.Builder policy = new Change.Builder();
  private final Effort effort;

  Entries(Effort effort) {
    this.effort = effort;
  }

  void put(SwitchId on, Entry entry) {
    effort.spend(Effort.PER_ITEM);
    policy.put(on, entry);
  }

  Change asWholePolicy() {
    return policy.build(true);
  }
}

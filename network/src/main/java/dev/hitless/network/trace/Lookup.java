package dev.hitless.network.trace;

import dev.hitless.policy.Action;
import dev.hitless.policy.Groups;

/** What a switch knows of a packet beside its headers, each time that it looks the packet up. */
record Lookup(int inPort, int stage, Groups srcGroups, Groups dstGroups) {
  static Lookup first(int inPort) {
    return new Lookup(inPort, 0, Groups.NONE, Groups.NONE);
  }

  Lookup after(Action.NextStage next) {
    return new Lookup(
        inPort,
        next.stage(),
        next.setSrcGroups().isEmpty() ? srcGroups : next.setSrcGroups(),
        next.setDstGroups().isEmpty() ? dstGroups : next.setDstGroups());
  }

  Lookup ofCopy() {
    return new Lookup(inPort, Action.Output.COPY_STAGE, srcGroups, dstGroups);
  }
}

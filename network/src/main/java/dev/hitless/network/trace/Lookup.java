package dev.hitless.network.trace;

import dev.hitless.policy.Action;

/** What a switch knows of a packet beside its headers, each time that it looks the packet up. */
record Lookup(int inPort, int stage, int srcGroups, int dstGroups) {
  static Lookup first(int inPort) {
    return new Lookup(inPort, 0, 0, 0);
  }

  Lookup after(Action.NextStage next) {
    return new Lookup(
        inPort,
        next.stage(),
        next.setSrcGroups() == Action.NextStage.KEEP ? srcGroups : next.setSrcGroups(),
        next.setDstGroups() == Action.NextStage.KEEP ? dstGroups : next.setDstGroups());
  }
}

package dev.hitless.agent.pipeline;

import dev.hitless.openflow.flow.Action;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;

/** What an entry's actions write into a packet. */
final class Assigned {
  private Assigned() {}

  static long field(Flow flow, Field field, long otherwise) {
    for (Action action : flow.actions()) {
      if (action instanceof Action.SetField set && set.field() == field) {
        return set.value();
      }
    }
    return otherwise;
  }

  static long metadata(Flow flow) {
    for (Action action : flow.actions()) {
      if (action instanceof Action.WriteMetadata write) {
        return write.value();
      }
    }
    return 0;
  }
}

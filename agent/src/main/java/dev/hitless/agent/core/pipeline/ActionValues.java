package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;

/** What an entry's actions write into a packet. */
final class ActionValues {
  private ActionValues() {}

  static long field(Flow flow, Field field, long otherwise) {
    for (FlowAction action : flow.actions()) {
      if (action instanceof FlowAction.SetField set && set.field() == field) {
        return set.value();
      }
    }
    return otherwise;
  }

  static long[] note(Flow flow) {
    for (FlowAction action : flow.actions()) {
      if (action instanceof FlowAction.Note note) {
        return note.words().stream().mapToLong(Long::longValue).toArray();
      }
    }
    return new long[0];
  }

  static long metadata(Flow flow) {
    for (FlowAction action : flow.actions()) {
      if (action instanceof FlowAction.WriteMetadata write) {
        return write.value();
      }
    }
    return 0;
  }
}

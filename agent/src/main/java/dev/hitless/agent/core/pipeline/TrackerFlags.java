package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.Load;
import dev.hitless.openflow.flow.FlowAction.SetField;

/** The bits of the register in which the tracker's entries note how far a packet has come. */
final class TrackerFlags {
  static final Field FIELD = Field.REG11;

  /** The tracker has had it, and it has not been admitted again yet. */
  static final int LOOKED_UP = 1;

  /** It has entered on this switch, and its connection is yet to be committed. */
  static final int ENTERED = 2;

  /** Its sender opened its connection. */
  static final int OPENER = 4;

  /** Every switch on its way knows the {@link OpenerBit}. */
  static final int MAY_TELL = 8;

  private TrackerFlags() {}

  static FlowAction becoming(int flags) {
    return new SetField(FIELD, flags);
  }

  static FlowAction setting(int flag) {
    return new Load(FIELD, Integer.numberOfTrailingZeros(flag), 1, 1);
  }

  static FlowAction clearing(int flag) {
    return new Load(FIELD, Integer.numberOfTrailingZeros(flag), 1, 0);
  }
}

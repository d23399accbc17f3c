package dev.hitless.openflow.flow;

/** Receives a dump entry by entry, in no particular order. */
@FunctionalInterface
public interface FlowSink {
  void accept(Flow flow, long packets);

  /** An entry that somebody else put on a switch that can do more than {@link Flow} can say. */
  default void foreign(ForeignFlow flow) {}
}

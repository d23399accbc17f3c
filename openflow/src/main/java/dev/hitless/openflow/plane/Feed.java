package dev.hitless.openflow.plane;

/** What a connection can ask a switch process to report. The order is part of the wire format. */
public enum Feed {
  /** The trace of every probe that ends in this process. */
  TRACES,
  /** Every frame that leaves by an edge port. */
  FRAMES,
  /** Every change to a flow table. */
  CHANGES
}

package dev.hitless.controller.core.health;

/** A controller's longest delays of late, against which the others' present ones are judged. */
record PeakDelays(long heartbeatMs, long deciderMs, long replicaMs, long diskMs, long roundMs) {
  static final PeakDelays NONE = new PeakDelays(0, 0, 0, 0, 0);
}

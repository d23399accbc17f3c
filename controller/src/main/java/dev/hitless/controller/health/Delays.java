package dev.hitless.controller.health;

/** A controller's longest delays of late, against which the others' present ones are judged. */
record Delays(long heartbeatMs, long deciderMs, long replicaMs, long diskMs) {
  static final Delays NONE = new Delays(0, 0, 0, 0);
}

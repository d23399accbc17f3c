package dev.hitless.controller.core.health;

import static dev.hitless.controller.core.health.Fitness.DOUBTFUL;
import static dev.hitless.controller.core.health.Fitness.DOWN;
import static dev.hitless.controller.core.health.Fitness.FIT;
import static dev.hitless.controller.core.health.Fitness.IMPAIRED;

/**
 * Everything that can count against a controller, worst first. A symptom that comes with work, and
 * so goes when the shards do, has a long probation.
 */
public enum Symptom {
  ABSENT(DOWN, DOWN, 0, 0),
  SILENT(DOWN, DOWN, 0, 1_000),
  STUCK(DOWN, DOWN, 0, 10_000),
  LEAVING(DOWN, FIT, 0, 0),
  SLOW_DISK(IMPAIRED, IMPAIRED, 0, 2_000),
  STARVED(IMPAIRED, IMPAIRED, 3_000, 10_000),
  REPLICA_BEHIND(IMPAIRED, IMPAIRED, 200, 2_000),
  /** A burst is over by then, and moving the shards would have added to it. */
  OVERLOADED(IMPAIRED, IMPAIRED, 25_000, 10_000),
  /** It does work, so it is relieved, and kept on probation, only while the others can spare it. */
  SLOW_ROUNDS(IMPAIRED, IMPAIRED, 2_000, 20_000),
  CUT_OFF(IMPAIRED, IMPAIRED, 0, 0),
  /** It hears the others, and most of them say that they don't hear it. */
  UNHEARD(IMPAIRED, IMPAIRED, 1_500, 0),
  /** Its heartbeats come, and say that it hears none of the majority. So no call gets to it. */
  PEER_PORT_UNREACHABLE(IMPAIRED, IMPAIRED, 300, 0),
  WRONG_CLOCK(IMPAIRED, FIT, 0, 0),
  /** By then the agents have found a way through another controller, if there is one. */
  MAX_SWITCHES_MISSING(IMPAIRED, FIT, 3_000, 0),
  SOME_SWITCHES_MISSING(DOUBTFUL, FIT, 0, 0),
  WARMING_UP(DOUBTFUL, FIT, 0, 0);

  final Fitness toOwn;
  final Fitness toLead;

  /** How long it must last to count. */
  final long minDurationMs;

  /** How long it leaves a doubt, the first time. */
  final long probationMs;

  Symptom(Fitness toOwn, Fitness toLead, long minDurationMs, long probationMs) {
    this.toOwn = toOwn;
    this.toLead = toLead;
    this.minDurationMs = minDurationMs;
    this.probationMs = probationMs;
  }

  /** Whether it is a delay that is measured, and so drops to nothing whenever a step ends. */
  boolean isDelay() {
    return probationMs > 0 && this != SILENT;
  }

  /** Whether it may come back with the shards, and so these should come back by degrees. */
  boolean isSlowness() {
    return this == STARVED || this == SLOW_ROUNDS;
  }

  /** Whether somebody should look into it. The rest are part of every start and stop. */
  public boolean isFault() {
    return this != ABSENT && this != LEAVING && this != SOME_SWITCHES_MISSING && this != WARMING_UP;
  }

  /** What it means and what to do, to follow a controller's name. */
  public String description() {
    return switch (this) {
      case ABSENT -> "has stopped, or is still starting";
      case SILENT -> "sends no heartbeats. Check its host, and the network to its peer port";
      case STUCK -> "has a stuck deciding thread. If that lasts, take a thread dump and restart it";
      case LEAVING -> "has handed over";
      case SLOW_DISK -> "has a disk that syncs far more slowly than the others'. Check that disk";
      case STARVED -> "is behind with its work and gets little CPU. Check what else its host runs";
      case REPLICA_BEHIND ->
          "is behind with the ledger. Check the network between its ledger port and the leader's";
      case OVERLOADED -> "has long been far busier than the others. Look for a costly tenant";
      case SLOW_ROUNDS ->
          "writes to the switches far more slowly than the others. Check its host, and the network to its agent port";
      case CUT_OFF -> "hears few of the other controllers. Check the network to their peer ports";
      case UNHEARD ->
          "is heard by few of the other controllers. Check the network from it to their peer ports";
      case PEER_PORT_UNREACHABLE ->
          "hears no other controller that could pass it a call. Check its peer address, and the network to that port";
      case WRONG_CLOCK -> "has a wrong clock. Check time synchronization on its host";
      case MAX_SWITCHES_MISSING ->
          "reaches under half of the switches that another does. Check the network to its agent port";
      case SOME_SWITCHES_MISSING -> "reaches fewer switches than another";
      case WARMING_UP -> "is warming up, and takes shards only if it is needed";
    };
  }
}

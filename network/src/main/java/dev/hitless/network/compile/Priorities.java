package dev.hitless.network.compile;

/** The bands of priority. Within one, a longer prefix ranks higher. */
final class Priorities {
  static final int TO_DESTINATION = 100;
  static final int TO_WAYPOINT = 500;
  static final int DENY_THE_REST = 900;
  static final int FILTER = 1000;
  static final int FORGED_SOURCE = 2000;

  private Priorities() {}
}

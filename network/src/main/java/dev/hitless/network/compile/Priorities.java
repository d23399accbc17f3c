package dev.hitless.network.compile;

import dev.hitless.policy.Rule;

/** The bands of priority. Within one, a longer prefix ranks higher. */
final class Priorities {
  static final int TO_DESTINATION = 100;
  static final int TO_SECOND_PLACE = 200;

  /** Its longest prefixes reach beyond the one above. */
  static final int TO_SECOND_PLACE_IN_IPV6 = 300;

  static final int TO_WAYPOINT = 500;
  static final int DENY_THE_REST = 900;
  static final int COPIES = 950;
  static final int FILTER = 1000;

  // Stages share the band of FILTER. Each kind has its own part, which spares the ambiguity check.
  static final int SOURCE_GROUPS = FILTER;
  static final int DESTINATION_GROUPS = 1040;
  static final int ALLOWED = 1080;
  static final int UNDECIDED = 1199;
  static final int CLAUSES = 1200;

  /** Only in the stages that look sources up, which have no clauses. */
  static final int CONNECTION_ENDS = Rule.LOWEST_PRIORITY_OF_ERROR_LOOKUPS;

  static final int RELATED = 1998;
  static final int NO_REPLY = 1999;

  static final int FORGED_SOURCE = Rule.LOWEST_PRIORITY_OF_BLOCKS - 1;

  private Priorities() {}
}

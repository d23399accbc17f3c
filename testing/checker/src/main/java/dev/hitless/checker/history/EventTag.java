package dev.hitless.checker.history;

/** The first byte of a stored event. Add only at the end, so that kept histories stay readable. */
enum EventTag {
  END,
  LOADED,
  SUBMITTED,
  ANSWERED,
  LOOKED_UP,
  VERSION_READ,
  PROBE,
  OUTAGE,
  CORRUPTED,
  TABLE_CHANGED,
  AGENT_ACCEPTED,
  FINAL_TABLE,
  TABLES_READ,
  IN_FORCE_ELSEWHERE
}

package dev.hitless.openflow.flow;

/** A connection's role, and the highest generation that the switch has seen. */
public record RoleState(Role role, long generation) {
  /** The generation of a switch that has been told none since it started. */
  public static final long NO_GENERATION = -1;
}

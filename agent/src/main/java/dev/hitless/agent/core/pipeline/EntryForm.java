package dev.hitless.agent.core.pipeline;

/**
 * How the entries of a slice are written if it tracks connections or learns addresses. Other slices
 * have only the first form. The order is that of handover.proto.
 */
public enum EntryForm {
  /** That of a switch that can't mark connections, and of tables from format level 6. */
  EARLIER,

  /** Earlier releases left it on some edges. It is read, and then converted. */
  CURRENT,

  /** Its packets may also carry the {@link OpenerBit}. */
  NAMING_OPENERS,

  /** Its banned fragments are judged without the tracker, by {@link FragmentFlows}. */
  PASSING_FRAGMENTS;

  public boolean namesOpeners() {
    return compareTo(NAMING_OPENERS) >= 0;
  }
}

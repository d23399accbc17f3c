package dev.hitless.policy;

/**
 * What to delete from a slice, by identity, and then put in it. One made by {@link #between} is
 * exact: it deletes only entries that are there, puts only ones that aren't, and can be undone.
 */
public record Edit(Slice delete, Slice put) {
  public static Edit between(Slice before, Slice after) {
    return new Edit(before.minus(after), after.minus(before));
  }

  public Slice applyTo(Slice slice) {
    return slice.edited(delete, put);
  }

  public Edit inverse() {
    return new Edit(put, delete);
  }

  public boolean isEmpty() {
    return delete.isEmpty() && put.isEmpty();
  }
}

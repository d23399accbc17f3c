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
    return slice.after(delete, put);
  }

  /** The exact edit that this one comes to on that slice. It costs as much as the edit is large. */
  Edit exactFor(Slice slice) {
    return between(slice.withIdentities(delete.with(put)), put);
  }

  /** Of two exact edits, the one that does what both do in turn. */
  public Edit then(Edit later) {
    return between(delete.with(later.delete.minus(put)), put.minus(later.delete).with(later.put));
  }

  public Edit inverse() {
    return new Edit(put, delete);
  }

  boolean interferesWith(Edit larger) {
    if (namesAttachments() || larger.namesAttachments()) {
      return true;
    }
    return delete.with(put).rules().stream()
        .anyMatch(rule -> larger.delete.indexOf(rule) >= 0 || larger.put.indexOf(rule) >= 0);
  }

  private boolean namesAttachments() {
    return delete.attachmentCount() + put.attachmentCount() > 0;
  }

  public boolean isEmpty() {
    return delete.isEmpty() && put.isEmpty();
  }
}

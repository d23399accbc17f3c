package dev.hitless.network.apply;

/** Applying a file would undo something that its author may not know of. The message says what. */
public final class OverwriteException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public OverwriteException(String message) {
    super(message, null, false, false);
  }
}
